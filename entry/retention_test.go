package entry_test

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRetentionPeriodOfYearsIsNeverShorterThanTheCalendars(t *testing.T) {
	for yearCount, text := range map[int]string{1: "1y", 4: "4y", 7: "7y", 10: "10y", 1000: "1000y"} {
		period := testutil.Must(entry.ParseRetentionPeriod(text))
		if period.String() != text {
			t.Errorf("%s prints as %s", text, period)
		}
		for year := 2024; year < 2028; year++ {
			start := time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)
			if calendarSeconds := start.AddDate(yearCount, 0, 0).Unix() - start.Unix(); int64(period) < calendarSeconds {
				t.Errorf("%s is %d s, but %d s from %d", text, uint64(period), calendarSeconds, year)
			}
		}
	}
}

func TestRetentionPeriodRefusesAmbiguousText(t *testing.T) {
	for _, text := range []string{"", "0", "0s", "7", "-1d", "1.5y", "7Y", "1h30m", "010d", "6mo", "2000y", "99999999999y", " 1d"} {
		if period, err := entry.ParseRetentionPeriod(text); entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("%q parses as %s with error %v", text, period, err)
		}
	}
}

func FuzzParseRetentionPeriod(f *testing.F) {
	for _, text := range []string{"never", "90s", "60m", "36h", "365d", "366d", "7y"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if period, err := entry.ParseRetentionPeriod(text); err == nil && testutil.Must(entry.ParseRetentionPeriod(period.String())) != period {
			t.Errorf("%q prints as %s, which is another period", text, period)
		}
	})
}
