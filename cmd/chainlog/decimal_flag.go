package main

import (
	"fmt"
	"math/big"

	"github.com/spf13/pflag"
)

// decimalValue makes an integer flag take one decimal number. pflag reads "010" as 8 and keeps the
// last of several values, so erase and revoke would act on another position than those given.
type decimalValue struct {
	pflag.Value
	isSet bool
}

// Set implements pflag.Value.
func (v *decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return fmt.Errorf("%q is not a decimal integer", text)
	}
	if v.isSet && number.String() != v.String() {
		return fmt.Errorf("the flag takes one value, and is already %s", v.String())
	}
	v.isSet = true
	return v.Value.Set(number.String())
}

// requireDecimalValue applies decimalValue to a flag that can name a position or an event's index.
func requireDecimalValue(flag *pflag.Flag) {
	if flag.Value.Type() == "uint64" || flag.Name == "index" {
		flag.Value = &decimalValue{Value: flag.Value}
	}
}
