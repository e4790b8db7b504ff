package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// singleTextValue makes a string flag take one value. pflag keeps the last of several, so revoke
// and erase would omit a target.
type singleTextValue struct {
	pflag.Value
	isSet bool
}

// Set implements pflag.Value.
func (v *singleTextValue) Set(text string) error {
	if v.isSet && text != v.String() {
		return fmt.Errorf("the flag takes one value, and is already %q", v.String())
	}
	v.isSet = true
	return v.Value.Set(text)
}

// singleLineValue makes a comma-separated list refuse a line break, after which pflag ignores the rest.
type singleLineValue struct {
	pflag.Value
	pflag.SliceValue
}

// Set implements pflag.Value.
func (v singleLineValue) Set(text string) error {
	if strings.Contains(strings.TrimRight(text, "\r\n"), "\n") {
		return errors.New("the list has a line break; separate its elements with commas")
	}
	return v.Value.Set(text)
}

func requireSingleText(flag *pflag.Flag) {
	switch flag.Value.Type() {
	case "string":
		flag.Value = &singleTextValue{Value: flag.Value}
	case "stringSlice":
		flag.Value = singleLineValue{flag.Value, flag.Value.(pflag.SliceValue)}
		flag.DefValue = strings.TrimPrefix(flag.DefValue, "[]") // pflag hides that default only for its own types.
	}
}

// refuseEmptyFlags keeps an unset shell variable from counting as an omitted flag. The exception
// is --after, whose empty value starts a loop over pages.
func refuseEmptyFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		if flag.Name != "after" && (len(values) == 0 || slices.Contains(values, "")) {
			err = newUsageError("--%s is empty; give it a value, or omit it", flag.Name)
		}
	})
	return err
}
