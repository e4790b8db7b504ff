package epcis

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// timePattern matches the other spellings of an instant that ISO 8601 and common tools give.
var timePattern = regexp.MustCompile(`^ *(\d{4})-?(\d\d)-?(\d\d)[T ](\d\d):?(\d\d)(?::?(\d\d)([.,]\d+)?)? ?(?:Z|UTC|([+-]\d\d)(?::?(\d\d))?) *$`)

// ParseEventTime parses an RFC 3339 time, including the forms that time.Parse refuses: lower case, and a leap second, which becomes the
// last nanosecond of its minute. It also takes a space for the T, UTC for the Z, and a time or an offset without separators or its last field.
func ParseEventTime(text string) (time.Time, error) {
	text = strings.ToUpper(text)
	parsed, err := parseRFC3339(text)
	if err == nil || text == "" {
		return parsed, err
	} else if part := timePattern.FindStringSubmatch(text); part != nil {
		return parseRFC3339(fmt.Sprintf("%s-%s-%sT%s:%s:%s%s%s:%s", part[1], part[2], part[3], part[4], part[5], cmp.Or(part[6], "00"), part[7], cmp.Or(part[8], "+00"), cmp.Or(part[9], "00")))
	}
	return parsed, err
}

func parseRFC3339(text string) (time.Time, error) {
	const secondOffset = len("2006-01-02T15:04:")
	if len(text) < secondOffset || !strings.HasPrefix(text[secondOffset:], "60") {
		return time.Parse(time.RFC3339, text)
	}
	parsed, err := time.Parse(time.RFC3339, text[:secondOffset]+"59"+text[secondOffset+2:])
	return parsed.Truncate(time.Second).Add(time.Second - time.Nanosecond), err
}
