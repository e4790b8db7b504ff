package epcis

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// Logs hold the results of this file's functions, in the members that narrowing adds, so they must not change.
// They are 64-bit sums, and only inputs of an Identity.

// hashTransformation returns the number in a generated transformationID.
func hashTransformation(event jsonscan.Value, facts *Facts) uint64 {
	eventID := event.GetMember("eventID").GetString()
	sum := hashTexts(uint64(facts.Time.UnixNano()), eventID, facts.Holder, "", "0", "false")
	if eventID != "" {
		return sum
	}
	for name, value := range event.VisitChildren {
		if isIdentifyingMember(name, value) {
			sum += hashTexts(hashValue(value, maxValueDepth), name)
		}
	}
	return sum + summarizeLists(event).objectsHash
}

// hashObjects covers the normalized identifiers and the quantities in the object lists of event.
func hashObjects(event jsonscan.Value) (sum uint64) {
	for name, value := range event.VisitChildren {
		if isObjectList(name) && value.HasElements() {
			sum += hashTexts(hashValue(value, maxValueDepth), name)
		}
	}
	return sum
}

// hashValue ignores the order of members and elements, and takes every string for an identifier.
func hashValue(value jsonscan.Value, depth int) (sum uint64) {
	switch {
	case value.GetKind() == jsonscan.Number:
		return hashNumber(value.GetNumber())
	case value.GetKind() == jsonscan.String:
		return hashTexts(0, normalizeStored(normalizeTerm(value.GetString())))
	case !value.IsObject() && !value.IsArray(), depth == 0:
		return hashTexts(1, value.GetRaw())
	}
	for name, element := range value.VisitChildren {
		sum += hashTexts(hashValue(element, depth-1), name)
	}
	return sum
}

func hashNumber(number float64) uint64 { return hashTexts(math.Float64bits(number)) }

// normalizeStored is NormalizeIdentifier for only GS1 identifiers whose scheme is in lower case.
func normalizeStored(identifier string) string {
	if isPlainLink(identifier) {
		return identifier
	}
	return cmp.Or(convertSpelling(identifier, shortNames), identifier)
}

func hashTexts(seed uint64, texts ...string) uint64 {
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, 256), seed)
	digest := sha256.Sum256(appendTexts(buffer, texts...))
	return binary.BigEndian.Uint64(digest[:])
}

func appendTexts(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = codec.AppendBytes(buffer, text)
	}
	return buffer
}
