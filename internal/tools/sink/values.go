package sink

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// These bounds are well within PostgreSQL's stack and its type numeric. They also bound how much larger than a payload its jsonb is.
const (
	maxJSONDepth    = 100
	maxNumberBytes  = 1000
	maxJSONExponent = 400
)

// selectColumn returns value for its typed column or else for its bytea column, and NULL for the other.
func selectColumn(value []byte, isStorable bool) (typed, raw []byte) {
	if isStorable {
		return value, nil
	}
	return nil, append([]byte{}, value...) // A nil slice would be NULL.
}

func isStorableText(text []byte) bool { return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 }

func replaceUnstorable(text string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "\uFFFD")
}

// isStorableJSON reports whether the type jsonb accepts payload. One that it refused would stop the sink for good.
func isStorableJSON(payload []byte) bool {
	document := jsonscan.Parse(payload)
	defer document.Release()
	return document.GetRoot().Exists() && !jsonscan.HasMalformedText(payload) && isStorableValue(document.GetRoot(), maxJSONDepth)
}

func isStorableValue(value jsonscan.Value, depth int) bool {
	switch value.GetKind() {
	case jsonscan.String:
		return !strings.Contains(value.GetString(), "\x00")
	case jsonscan.Number:
		_, exponentText, hasExponent := strings.Cut(strings.ToLower(value.GetRaw()), "e")
		exponent, err := strconv.Atoi(exponentText)
		return len(value.GetRaw()) <= maxNumberBytes && (!hasExponent || err == nil && -maxJSONExponent <= exponent && exponent <= maxJSONExponent)
	case jsonscan.Array, jsonscan.Object:
		for name, child := range value.VisitChildren {
			if depth == 0 || strings.Contains(name, "\x00") || !isStorableValue(child, depth-1) {
				return false
			}
		}
	}
	return true
}
