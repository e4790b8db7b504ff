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
			spelled, _ := hashSpellings(name, value, maxValueDepth)
			sum += hashTexts(spelled, name)
		}
	}
	return sum + summarizeLists(event).objectsHash
}

// hashObjects covers the normalized identifiers and the quantities in the object lists of event. canonical is the
// spelled hash of the same lists in the form of listSummary.canonical.
func hashObjects(event jsonscan.Value) (spelled, canonical uint64) {
	for name, value := range event.VisitChildren {
		if !isObjectList(name) {
			continue
		}
		listSpelled, listCanonical := hashSpellings(name, value, maxValueDepth)
		if value.HasElements() {
			listSpelled, listCanonical = hashPair(listSpelled, listCanonical, name)
			spelled, canonical = spelled+listSpelled, canonical+listCanonical
		} else if value.GetString() != "" {
			// JSON-LD reads a string as a list of one.
			canonical += hashTexts(hashTexts(listCanonical, ""), name)
		}
	}
	return spelled, canonical
}

// hashSpellings is hashObjects for the value of the member name. It ignores the order of members and elements, and takes every string for an identifier.
func hashSpellings(name string, value jsonscan.Value, depth int) (spelled, canonical uint64) {
	switch kind := value.GetKind(); {
	case kind == jsonscan.Number:
		spelled = hashNumber(value.GetNumber())
		return spelled, spelled
	case kind == jsonscan.String:
		return hashString(name, value)
	case !value.IsObject() && !value.IsArray(), depth == 0:
		spelled = hashTexts(1, value.GetRaw())
		return spelled, spelled
	}
	// Two equal quantities add up, but an object that is listed twice is one object.
	isListed := map[uint64]bool{}
	for childName, child := range value.VisitChildren {
		childSpelled, childCanonical := hashSpellings(childName, child, depth-1)
		childSpelled, childCanonical = hashPair(childSpelled, childCanonical, childName)
		spelled += childSpelled
		if value.IsObject() && isEmptyValue(child) || isListed[childCanonical] {
			continue
		}
		if canonical += childCanonical; value.IsArray() && child.GetKind() == jsonscan.String {
			isListed[childCanonical] = true
		}
	}
	return spelled, canonical
}

func hashString(name string, value jsonscan.Value) (spelled, canonical uint64) {
	text := normalizeStored(normalizeTerm(value.GetString()))
	spelled = hashTexts(0, text)
	if name == "quantity" {
		if amount, isAmount := parseAmount(value); isAmount {
			return spelled, hashNumber(amount)
		}
	}
	if normalized := NormalizeIdentifier(text); normalized != text {
		return spelled, hashTexts(0, normalized)
	}
	return spelled, spelled
}

// hashPair applies hashTexts with name to each of two seeds.
func hashPair(spelledSeed, canonicalSeed uint64, name string) (spelled, canonical uint64) {
	if spelled = hashTexts(spelledSeed, name); canonicalSeed == spelledSeed {
		return spelled, spelled
	}
	return spelled, hashTexts(canonicalSeed, name)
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
