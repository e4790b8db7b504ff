package epcis

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// transformationIDPrefix starts the transformationID that links the narrowed copies of an event.
const transformationIDPrefix = "urn:chainlog:transformation:"

// buildSchemaMembers returns the members that a narrowed copy of event needs to satisfy GS1's schema.
func buildSchemaMembers(event []byte, fields *eventFields, members []member) (added []member) {
	// A transformation may list only inputs or only outputs if an ID links it to its other parts.
	if fields.Type == "TransformationEvent" && !slices.ContainsFunc(members, func(m member) bool { return m.name == "transformationID" }) {
		facts, _ := ParseFacts(nil, event)
		return []member{newMember("transformationID", encodeString(transformationIDPrefix+strconv.FormatUint(hashTransformation(gjson.ParseBytes(event), &facts), 16)))}
	}
	// An event without any object is valid only with the empty lists of its type.
	listNames := []string{"epcList", "quantityList"}
	if fields.Type == "AggregationEvent" || fields.Type == "AssociationEvent" {
		listNames = []string{"childEPCs", "childQuantityList"}
	}
	for _, m := range members {
		if isObjectList(m.name) && len(m.elements) > 0 {
			return nil
		}
		if slices.Contains(listNames, m.name) {
			added = append(added, m)
		}
	}
	return added
}

// isGeneratedMember reports whether narrowing added the member.
func isGeneratedMember(name string, value gjson.Result) bool {
	return name == objectsHashName || (name == "transformationID" && strings.HasPrefix(value.Str, transformationIDPrefix))
}

// HashSharedContent returns a hash that is equal for all payloads that MapEvent yields for one
// event. It reports false if payload is not an EPCIS event.
func HashSharedContent(payload []byte) (sum uint64, isEvent bool) {
	object, isObject := jsonscan.ParseObject(payload, "Time")
	if !isObject || jsonscan.GetMemberString(object, "eventTime") == "" || jsonscan.GetMemberString(object, "type") == "" {
		return 0, false
	}
	for name, value := range object.ForEach {
		if !isObjectList(name.Str) && name.Str != "bizTransactionList" && !isGeneratedMember(name.Str, value) {
			sum += hashTexts(0, name.Str, value.Raw)
		}
	}
	return sum, true
}
