package epcis

import (
	"strings"
	"time"
)

// ParseEventTime parses an RFC 3339 time, including the forms that time.Parse refuses: lower case,
// and a leap second, which becomes the last nanosecond of its minute.
func ParseEventTime(text string) (time.Time, error) {
	const secondOffset = len("2006-01-02T15:04:")
	if text = strings.ToUpper(text); len(text) < secondOffset || !strings.HasPrefix(text[secondOffset:], "60") {
		return time.Parse(time.RFC3339, text)
	}
	parsed, err := time.Parse(time.RFC3339, text[:secondOffset]+"59"+text[secondOffset+2:])
	return parsed.Truncate(time.Second).Add(time.Second - time.Nanosecond), err
}
