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

// SharedContent is what all payloads that MapEvent yields for one event have in common.
type SharedContent struct {
	// hash covers every member that narrowing keeps. Unless HasEventID is set, it also covers the objects.
	hash uint64
	// transactionsHash covers the business transactions of an event that has those as its keys. It is empty if the payload does not tell.
	transactionsHash string
	// HasEventID reports that narrowed copies do not identify the event's objects, so that events which reuse an eventID can be equal.
	HasEventID bool
}

// ParseSharedContent reports false if payload is not an EPCIS event.
func ParseSharedContent(payload []byte) (content SharedContent, isEvent bool) {
	object, isObject := jsonscan.ParseObject(payload, "Time")
	if !isObject || jsonscan.GetMemberString(object, "eventTime") == "" || jsonscan.GetMemberString(object, "type") == "" {
		return content, false
	}
	lists := summarizeLists(object)
	if content.HasEventID = jsonscan.GetMemberString(object, "eventID") != ""; !content.HasEventID {
		content.hash = lists.objectsHash
		if lists.hasTransactionKeys {
			content.transactionsHash = lists.detailsHash
		}
	}
	for name, value := range object.ForEach {
		if !isObjectList(name.Str) && (name.Str != "bizTransactionList" || !lists.hasTransactionKeys) && !isGeneratedMember(name.Str, value) {
			content.hash += hashTexts(0, name.Str, value.Raw)
		}
	}
	return content, true
}

// EventSet is a set of EPCIS events. It maps the content of a member to true, and the same without its transactionsHash at least to false.
type EventSet map[SharedContent]bool

// Add adds the event that has content.
func (set EventSet) Add(content SharedContent) {
	set[content] = true
	if content.transactionsHash = ""; !set[content] {
		set[content] = false
	}
}

// Contains reports whether content can be that of a copy of a member.
func (set EventSet) Contains(content SharedContent) bool {
	if _, isPresent := set[content]; isPresent {
		return true
	}
	content.transactionsHash = ""
	return set[content]
}
