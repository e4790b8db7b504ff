package epcis

import (
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// scalarHasher hashes a string or a number within the event's member eventMember. name is that of the
// innermost member, or empty for an element of an array.
type scalarHasher func(eventMember, name string, value gjson.Result) uint64

// hashStoredScalar is the scalarHasher of the hashes that narrowing stores in logs, so its results must not change.
// It takes every string for an identifier, and every number for a float64.
func hashStoredScalar(_, _ string, value gjson.Result) uint64 {
	if value.Type == gjson.Number {
		return hashTexts(math.Float64bits(value.Num))
	}
	return hashTexts(0, NormalizeGS1Identifier(normalizeTerm(jsonscan.GetString(value))))
}

var (
	transactionTypePrefixes = []string{"urn:epcglobal:cbv:btt:", "https://ref.gs1.org/cbv/BTT-", "cbv:BTT-"}
	sensorTermPrefixes      = []string{"https://gs1.org/voc/", "https://ref.gs1.org/voc/", "gs1:", "https://ref.gs1.org/cbv/Comp-", "cbv:Comp-"}
)

// hashScalar is the scalarHasher of Facts.Fingerprint. It ignores the spelling of numbers, identifiers,
// vocabulary terms and sensor times.
func hashScalar(eventMember, name string, value gjson.Result) uint64 {
	if value.Type == gjson.Number {
		return hashNumber(value)
	}
	text := jsonscan.GetString(value)
	switch eventMember + "." + name {
	case "parentID.parentID", "readPoint.id", "bizLocation.id", "sourceList.source", "destinationList.destination":
		return hashStoredScalar(eventMember, name, value)
	case "bizTransactionList.type":
		text = trimAnyPrefix(text, transactionTypePrefixes)
	case "sensorElementList.type", "sensorElementList.exception", "sensorElementList.component":
		text = trimAnyPrefix(text, sensorTermPrefixes)
	case "sensorElementList.time", "sensorElementList.startTime", "sensorElementList.endTime":
		if parsed, err := ParseEventTime(text); err == nil {
			text = parsed.UTC().Format(time.RFC3339Nano)
		}
	}
	return hashString(normalizeTerm(text))
}

// hashNumber also covers the significant digits from 2^53 on, where distinct integers share a float64.
func hashNumber(value gjson.Result) uint64 {
	var digits string
	if math.Abs(value.Num) >= 1<<53 {
		mantissa, _, _ := strings.Cut(strings.ToLower(value.Raw), "e")
		digits = strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
	}
	return hashTexts(math.Float64bits(value.Num), digits)
}

// hashString normalizes a GS1 identifier. If a link has more than the identifier, all that follows its host counts too.
func hashString(text string) uint64 {
	identifier := NormalizeGS1Identifier(text)
	if identifier == text || strings.HasPrefix(text, "urn:") {
		return hashTexts(0, identifier)
	}
	link, _ := url.Parse(text) // NormalizeIdentifier has parsed it.
	// A location's extension 0 means that it has none.
	path := strings.TrimSuffix(strings.Trim(link.EscapedPath(), "/"), "/254/0")
	if link.RawQuery == "" && link.Fragment == "" && strings.Count(path, "/") == strings.Count(identifier[len(digitalLinkPrefix):], "/") {
		return hashTexts(0, identifier)
	}
	return hashTexts(0, path, link.RawQuery, link.Fragment)
}
