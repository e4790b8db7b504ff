// Package jsonscan reads a few members of an untrusted JSON object without reflection. It agrees
// with encoding/json's decoding into a map: invalid JSON has no members, names are case-sensitive
// and may be escaped, and the last of several members with one name counts.
package jsonscan

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// maxRecursiveBytes bounds the input of gjson's validator, whose recursion has no limit. Valid
// JSON of this size is within encoding/json's limit of 10,000 levels.
const maxRecursiveBytes = 20_000

// ParseObject returns data as an object. It reports false if data is not a valid JSON object. It
// may also report false, without parsing, if no member's name contains nameFragment. That search
// is fastest if the first byte of nameFragment is rare.
func ParseObject(data []byte, nameFragment string) (gjson.Result, bool) {
	if len(data) != 0 && data[0] <= ' ' {
		data = bytes.TrimLeft(data, " \t\r\n")
	}
	switch {
	case len(data) == 0 || data[0] != '{',
		!bytes.Contains(data, []byte(nameFragment)) && !bytes.Contains(data, []byte(`\u`)),
		len(data) <= maxRecursiveBytes && !gjson.ValidBytes(data),
		len(data) > maxRecursiveBytes && !json.Valid(data):
		return gjson.Result{}, false
	}
	return gjson.ParseBytes(data), true
}

// GetString returns value's text, or "" if value is not a string.
func GetString(value gjson.Result) string {
	if value.Type != gjson.String || !strings.Contains(value.Raw, `\u`) && utf8.ValidString(value.Str) {
		return value.Str
	}
	// gjson treats unpaired surrogates and invalid UTF-8 differently.
	var text string
	_ = json.Unmarshal([]byte(value.Raw), &text) // ParseObject has validated it.
	return text
}

// GetMemberString returns the text of object's member name, or "" if it has no such string.
func GetMemberString(object gjson.Result, name string) (text string) {
	for memberName, value := range object.ForEach {
		if memberName.Str == name {
			text = GetString(value)
		}
	}
	return text
}

// escapePattern matches a surrogate pair, an unpaired surrogate, or the start of any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..|\\.`)

// HasMalformedText reports whether the JSON text data has invalid UTF-8 or an unpaired surrogate.
func HasMalformedText(data []byte) bool {
	return !utf8.Valid(data) || slices.ContainsFunc(escapePattern.FindAll(data, -1), func(escape []byte) bool { return len(escape) == len(`\ud800`) })
}
