package epcis

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

const (
	// objectsHashName is the extension member that stands for the objects which narrowing removed.
	// Without it, an event that corrects only its list of objects would equal the withdrawn one.
	objectsHashName = "urn:chainlog:objectsHash"
	// maxHashDepth bounds the recursion of hashValue. Deeper values are hashed as they are spelled.
	maxHashDepth = 8
)

// computeFingerprint identifies an event by its eventID, or without one by its members. Writers
// reuse IDs by mistake, so the facts count in either case.
func computeFingerprint(event gjson.Result, eventID string, facts *Facts, hasher scalarHasher) uint64 {
	sum := hashTexts(uint64(facts.Time.UnixNano()), eventID, facts.Holder, facts.Container, strconv.Itoa(int(facts.Packing)), strconv.FormatBool(facts.UnpacksAll))
	if eventID != "" {
		return sum
	}
	for name, value := range event.ForEach {
		switch name.Str {
		case "@context", "recordTime", "errorDeclaration", "eventTime", "eventTimeZoneOffset":
		default:
			if !isObjectList(name.Str) && !isGeneratedMember(name.Str, value) {
				sum += hashTexts(hasher.hashValue(name.Str, name.Str, value, maxHashDepth), name.Str)
			}
		}
	}
	return sum + hashObjects(event)
}

func isObjectList(name string) bool {
	switch name {
	case "epcList", "childEPCs", "inputEPCList", "outputEPCList", "quantityList", "childQuantityList", "inputQuantityList", "outputQuantityList":
		return true
	}
	return false
}

// buildIdentityMembers returns the members that a narrowed copy of event needs to keep its fingerprint.
func buildIdentityMembers(event []byte) []member {
	object := gjson.ParseBytes(event)
	if jsonscan.GetMemberString(object, "eventID") != "" || jsonscan.GetMemberString(object, objectsHashName) != "" {
		return nil
	}
	return []member{newMember(objectsHashName, encodeString(strconv.FormatUint(hashObjects(object), 16)))}
}

// hashObjects returns the hash of the object lists that event had before any narrowing.
func hashObjects(event gjson.Result) (sum uint64) {
	for name, value := range event.ForEach {
		if name.Str == objectsHashName {
			if stored, err := strconv.ParseUint(value.Str, 16, 64); err == nil {
				return stored
			}
		} else if isObjectList(name.Str) && value.Get("0").Exists() {
			sum += hashTexts(scalarHasher(hashStoredScalar).hashValue(name.Str, name.Str, value, maxHashDepth), name.Str)
		}
	}
	return sum
}

// hashValue ignores the order of members and elements, since EPCIS lists are unordered.
func (hasher scalarHasher) hashValue(eventMember, name string, value gjson.Result, depth int) (sum uint64) {
	switch {
	case value.Type == gjson.String, value.Type == gjson.Number:
		return hasher(eventMember, name, value)
	case value.Type != gjson.JSON, depth == 0:
		return hashTexts(1, value.Raw)
	}
	for elementName, element := range value.ForEach {
		sum += hashTexts(hasher.hashValue(eventMember, elementName.Str, element, depth-1), elementName.Str)
	}
	return sum
}

func hashTexts(seed uint64, texts ...string) uint64 {
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, 256), seed)
	for _, text := range texts {
		buffer = codec.AppendBytes(buffer, text)
	}
	digest := sha256.Sum256(buffer)
	return binary.BigEndian.Uint64(digest[:])
}
