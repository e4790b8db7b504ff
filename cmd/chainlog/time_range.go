package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// timeValue is a flag that takes an instant, a date in UTC, or a duration before now. It is nil until the flag is given.
type timeValue struct {
	instant *time.Time
	isAge   bool
}

// Set implements pflag.Value.
func (v *timeValue) Set(text string) error {
	instant, err := epcis.ParseEventTime(text)
	if err != nil {
		instant, err = time.Parse(time.DateOnly, text)
	}
	v.isAge = err != nil
	if dayText, hasDays := strings.CutSuffix(text, "d"); hasDays {
		if dayCount, dayErr := strconv.ParseUint(dayText, 10, 16); dayErr == nil {
			instant, err = time.Now().UTC().AddDate(0, 0, -int(dayCount)), nil
		}
	} else if age, ageErr := time.ParseDuration(text); ageErr == nil && age >= 0 {
		instant, err = time.Now().Add(-age), nil
	}
	if err != nil {
		return errors.New("expected a time with its offset, such as 2026-03-01T08:00:00+01:00, a date in UTC, or an age such as 8h or 30d")
	}
	v.instant = &instant
	return nil
}

// String implements pflag.Value.
func (v *timeValue) String() string {
	if v.instant == nil {
		return ""
	}
	return v.instant.UTC().Format(time.RFC3339Nano)
}

// Type implements pflag.Value.
func (*timeValue) Type() string { return "time" }

// timeRange is the log times from since on and before until.
type timeRange struct{ since, until timeValue }

func (r *timeRange) addFlags(flags *pflag.FlagSet) {
	flags.Var(&r.since, "since", "print only what was saved from `TIME` on: RFC 3339, a date in UTC, or an age such as 8h or 30d")
	flags.Var(&r.until, "until", "print only what was saved before `TIME`")
}

func (r *timeRange) checkOrder() error {
	if r.since.instant != nil && r.until.instant != nil && r.until.instant.Before(*r.since.instant) {
		return newUsageError("--until is %s, before --since %s", &r.until, &r.since)
	}
	return nil
}

func (r *timeRange) containsTimestamp(timestamp int64) bool {
	logTime := time.UnixMicro(timestamp)
	return (r.since.instant == nil || !logTime.Before(*r.since.instant)) && (r.until.instant == nil || logTime.Before(*r.until.instant))
}
