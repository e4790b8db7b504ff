package jsonlines

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// ParseKey returns the key in a result of ReadRawLine: text, a JSON string, or a JSON object with
// a "key". It refuses a line that could mean two different keys.
func ParseKey(rawLine []byte) (string, error) {
	line := bytes.Trim(rawLine, whiteSpace)
	switch {
	case bytes.ContainsRune(line, utf8.RuneError), bytes.IndexByte(line, 0) >= 0:
		return "", errors.New("it is not valid UTF-8; save the file as UTF-8")
	case bytes.ContainsRune(line, '\r'):
		return "", errors.New("it has a bare CR; save the file with LF or CRLF line endings")
	case line[0] == '"' || line[0] == '{':
		return parseJSONKey(line)
	case bytes.ContainsAny(rawLine, ",;\t"):
		return "", errors.New("it has a comma, semicolon or tab, like a row of a table; keep only the key, or write it as a JSON string")
	case len(bytes.TrimSpace(rawLine)) != len(rawLine):
		return "", fmt.Errorf("key %.80q begins or ends with white space; remove it, or write the key as a JSON string", rawLine)
	}
	return string(line), nil
}

func parseJSONKey(line []byte) (string, error) {
	if !IsValid(line) {
		return "", errors.New("it begins like JSON, but is not one JSON string or object")
	}
	value := gjson.ParseBytes(line)
	if !value.IsObject() {
		return decodeText("key", value)
	}
	var key gjson.Result
	for name, member := range value.ForEach {
		if name.Str == "key" {
			if key.Exists() {
				return "", errors.New(`"key" appears twice`)
			}
			key = member
		}
	}
	return decodeText("key", key)
}
