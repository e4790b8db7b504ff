package epcis

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// transformationIDPrefix starts the transformationID that links the narrowed copies of an event.
const transformationIDPrefix = "urn:chainlog:transformation:"

// buildSchemaMembers returns the members that a narrowed copy of event needs to satisfy GS1's schema.
func buildSchemaMembers(event jsonscan.Value, fields *eventFields, members []member) (added []member) {
	// A transformation may list only inputs or only outputs if an ID links it to its other parts.
	if fields.Type == "TransformationEvent" && !slices.ContainsFunc(members, func(m member) bool { return m.name == "transformationID" }) {
		facts, _ := readFacts(nil, event)
		return []member{newMember("transformationID", encodeString(transformationIDPrefix+strconv.FormatUint(hashTransformation(event, &facts), 16)))}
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
func isGeneratedMember(name string, value jsonscan.Value) bool {
	return name == objectsHashName || (name == "transformationID" && strings.HasPrefix(value.GetString(), transformationIDPrefix))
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
	document := jsonscan.Parse(payload)
	defer document.Release()
	object := document.GetRoot()
	if object.GetMember("eventTime").GetString() == "" || object.GetMember("type").GetString() == "" {
		return content, false
	}
	lists := summarizeLists(object)
	if content.HasEventID = object.GetMember("eventID").GetString() != ""; !content.HasEventID {
		content.hash = lists.objectsHash
		if lists.hasTransactionKeys {
			content.transactionsHash = lists.detailsHash
		}
	}
	for name, value := range object.VisitChildren {
		if !isObjectList(name) && (name != "bizTransactionList" || !lists.hasTransactionKeys) && !isGeneratedMember(name, value) {
			content.hash += hashTexts(0, name, value.GetRaw())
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
