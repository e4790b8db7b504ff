package epcis

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// maxValueDepth bounds the recursion into a member's value. Deeper values count as they are spelled.
const maxValueDepth = 8

var (
	transactionTypePrefixes = []string{"urn:epcglobal:cbv:btt:", "https://ref.gs1.org/cbv/BTT-", "cbv:BTT-"}
	sensorTermPrefixes      = []string{"https://gs1.org/voc/", "https://ref.gs1.org/voc/", "gs1:", "https://ref.gs1.org/cbv/Comp-", "cbv:Comp-"}
)

// canonicalEncoder gives JSON values equal encodings if they differ only in the order of their members and
// elements, in empty members, and in the spelling of numbers, identifiers, vocabulary terms and sensor times.
type canonicalEncoder struct {
	buffer []byte
	// linkDetails has what the encoding omits from the links of objects, places and parties.
	linkDetails []string
	// keepsRedundancy encodes empty members and the path before a link's GS1 key. hasOmittedRedundancy reports that the encoding lacks one.
	keepsRedundancy, hasOmittedRedundancy bool
	// isKeyList reports that the value is a list of business transactions that are an event's keys. A repeated element is then redundant too.
	isKeyList bool
}

// isEmptyValue reports whether JSON-LD reads a member with value as absent.
func isEmptyValue(value jsonscan.Value) bool {
	return value.GetKind() == jsonscan.Null || value.IsArray() && !value.HasElements()
}

// isOmitted reports whether the encoding lacks a member with value, and records that.
func (e *canonicalEncoder) isOmitted(value jsonscan.Value) bool {
	isOmitted := !e.keepsRedundancy && isEmptyValue(value)
	e.hasOmittedRedundancy = e.hasOmittedRedundancy || isOmitted
	return isOmitted
}

// addMembers encodes the members of event for which isSelected returns true.
func (e *canonicalEncoder) addMembers(event jsonscan.Value, isSelected func(name string, value jsonscan.Value) bool) {
	offsets := make([]int, 0, 16)
	for name, value := range event.VisitChildren {
		if isSelected(name, value) && !e.isOmitted(value) {
			offsets = append(offsets, len(e.buffer))
			e.addValue(name, name, value, maxValueDepth)
		}
	}
	e.sortParts(offsets)
}

// addValue encodes a value within the event's member eventMember. name is empty for an element of an array.
func (e *canonicalEncoder) addValue(eventMember, name string, value jsonscan.Value, depth int) {
	switch {
	case value.GetKind() == jsonscan.Number:
		e.buffer = binary.BigEndian.AppendUint64(appendTexts(append(e.buffer, 'n'), name, getLargeDigits(value)), math.Float64bits(value.GetNumber()))
	case value.GetKind() == jsonscan.String:
		text, detail := e.normalizeString(eventMember, name, value.GetString())
		e.buffer = appendTexts(append(e.buffer, 's'), name, text, detail)
	case !value.IsObject() && !value.IsArray(), depth == 0:
		e.buffer = appendTexts(append(e.buffer, 'r'), name, value.GetRaw())
	default:
		e.buffer = appendTexts(append(e.buffer, '('), name)
		offsets := make([]int, 0, 8)
		for elementName, element := range value.VisitChildren {
			if value.IsObject() && e.isOmitted(element) {
				continue
			}
			offsets = append(offsets, len(e.buffer))
			e.addValue(eventMember, elementName, element, depth-1)
		}
		e.sortParts(offsets)
	}
}

// sortParts sorts and terminates the encodings that start at offsets and end the buffer.
func (e *canonicalEncoder) sortParts(offsets []int) {
	if end := len(e.buffer); len(offsets) > 1 {
		parts, partEnd := make([][]byte, 0, 16), end
		for _, offset := range slices.Backward(offsets) {
			parts, partEnd = append(parts, e.buffer[offset:partEnd]), offset
		}
		slices.SortFunc(parts, bytes.Compare)
		if e.isKeyList && !e.keepsRedundancy {
			parts = slices.CompactFunc(parts, bytes.Equal)
		}
		for _, part := range parts {
			e.buffer = append(e.buffer, part...)
		}
		e.buffer = append(e.buffer[:offsets[0]], e.buffer[end:]...)
	}
	e.buffer = append(e.buffer, ')')
}

// normalizeString returns the canonical form of text, and the result of splitLink unless that goes to linkDetails.
func (e *canonicalEncoder) normalizeString(eventMember, name, text string) (normalized, detail string) {
	type path struct{ eventMember, name string }
	switch (path{eventMember, name}) {
	case path{"parentID", "parentID"}, path{"readPoint", "id"}, path{"bizLocation", "id"}, path{"sourceList", "source"}, path{"destinationList", "destination"}:
		if normalized, detail = splitLink(text); detail != "" && !e.keepsRedundancy {
			_, remainder := splitLink(removeLinkStem(text, normalized))
			detail, e.hasOmittedRedundancy = remainder, e.hasOmittedRedundancy || remainder != detail
		}
		if detail != "" {
			e.linkDetails = append(e.linkDetails, eventMember+detail)
		}
		return normalized, ""
	case path{"bizTransactionList", "type"}:
		text = trimAnyPrefix(text, transactionTypePrefixes)
	case path{"sensorElementList", "type"}, path{"sensorElementList", "exception"}, path{"sensorElementList", "component"}:
		text = trimAnyPrefix(text, sensorTermPrefixes)
	case path{"sensorElementList", "time"}, path{"sensorElementList", "startTime"}, path{"sensorElementList", "endTime"}:
		if parsed, err := ParseEventTime(text); err == nil {
			text = parsed.UTC().Format(time.RFC3339Nano)
		}
	}
	text = normalizeTerm(text)
	if normalized, detail = splitLink(text); detail != "" && e.isKeyList && !e.keepsRedundancy {
		_, detail = splitLink(removeLinkStem(text, normalized))
	}
	return normalized, detail
}

// splitLink normalizes text. If that is a link with more than its identifier, detail is all that follows its host.
func splitLink(text string) (identifier, detail string) {
	if identifier = NormalizeIdentifier(text); identifier == text || strings.EqualFold(text[:len("urn:")], "urn:") {
		return identifier, ""
	}
	link, _ := url.Parse(text) // NormalizeIdentifier has parsed it.
	// A location's extension 0 means that it has none.
	path := strings.TrimSuffix(strings.Trim(link.EscapedPath(), "/"), "/254/0")
	if link.RawQuery == "" && link.Fragment == "" && strings.Count(path, "/") == strings.Count(identifier[len(digitalLinkPrefix):], "/") {
		return identifier, ""
	}
	return identifier, "/" + path + "?" + link.RawQuery + "#" + link.Fragment
}

// removeLinkStem returns link on id.gs1.org, without the path before its GS1 key. identifier is its normalized form.
func removeLinkStem(link, identifier string) string {
	primary, _, _ := strings.Cut(identifier[len(digitalLinkPrefix):], "/")
	_, path, _ := strings.Cut(link, "://")
	for hasSlash := true; hasSlash; {
		_, path, hasSlash = strings.Cut(path, "/")
		if name, _, _ := strings.Cut(path, "/"); name == primary || shortNames[name] == primary {
			// An earlier segment can have that name too. The link then stays as it is, which bounds the work.
			if NormalizeIdentifier(digitalLinkPrefix+path) == identifier {
				return digitalLinkPrefix + path
			}
			break
		}
	}
	return link
}

// getLargeDigits returns the significant digits of a number from 2^53 on, where distinct integers share a float64.
func getLargeDigits(value jsonscan.Value) string {
	if math.Abs(value.GetNumber()) < 1<<53 {
		return ""
	}
	mantissa, _, _ := strings.Cut(strings.ToLower(value.GetRaw()), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}
