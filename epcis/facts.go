package epcis

import (
	"cmp"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// Packing says how an event changes whether its key is inside a container.
type Packing uint8

// The zero Packing means no change.
const (
	Packed Packing = iota + 1
	Unpacked
)

// Facts is what one EPCIS event says about the custody of one key. Identifiers and vocabulary
// terms are normalized, and an empty field means that the event does not change that fact.
type Facts struct {
	// Identity is zero unless the event hands over, packs or unpacks.
	Identity Identity
	// IsErrorDeclaration reports that the event withdraws another. The other fields repeat the
	// withdrawn event's.
	IsErrorDeclaration bool
	// IsPlainJSON reports that the payload has no eventID, and a type that is neither one of EPCIS nor the URI of an extension.
	IsPlainJSON bool
	// Time is the eventTime, in UTC.
	Time time.Time
	// Holder is the possessing party after the event: the destination of an accepting,
	// consigning or receiving step, or the source of a shipping step.
	Holder string
	// Recipient is the possessing party that any other step names as its intended destination.
	Recipient string
	// Container is the parent that the key is packed into or unpacked from.
	Container string
	Packing   Packing
	// IsByQuantity reports that Packing applies only to Quantity of the key, which is a class such as a lot.
	IsByQuantity bool
	Quantity     Quantity
	// IsParent reports that the key is the parent of an aggregation or association.
	IsParent bool
	// UnpacksAll reports that the key is a parent, emptied without a list of its children.
	UnpacksAll bool
	// IsAssociation reports that Packing and UnpacksAll apply to associations, not aggregations.
	IsAssociation bool
	// Location is where the object is after the event.
	Location    string
	Disposition string
}

// ParseFacts returns the facts that payload states about key. It reports false if payload is not
// an EPCIS event, and then sets only Time, if payload has a valid eventTime. The result depends
// only on the arguments, so a view's Reduce may call it.
func ParseFacts(key, payload []byte) (Facts, bool) {
	object, isObject := jsonscan.ParseObject(payload, "Time")
	if !isObject {
		return Facts{}, false
	}
	fields := readFactFields(object)
	eventTime, err := ParseEventTime(fields.eventTime)
	if err != nil {
		return Facts{}, false
	} else if fields.eventType == "" {
		return Facts{Time: eventTime.UTC()}, false
	}
	facts := Facts{
		IsErrorDeclaration: fields.isErrorDeclaration,
		IsPlainJSON:        fields.eventID == "" && !isEventType(fields.eventType),
		Time:               eventTime.UTC(),
		Location:           NormalizeIdentifier(fields.location),
		Disposition:        normalizeTerm(fields.disposition),
	}
	var holders []string
	switch getHolderRole(fields.step) {
	case "destination":
		holders = listPossessingParties(fields.destinations, "destination")
	case "source":
		holders = listPossessingParties(fields.sources, "source")
		fallthrough
	default:
		facts.Recipient = cmp.Or(listPossessingParties(fields.destinations, "destination")...)
	}
	facts.Holder = cmp.Or(holders...)
	facts.setPacking(key, object, &fields)
	if facts.Holder != "" || facts.Packing != 0 || facts.UnpacksAll || fields.hasHolderMember {
		facts.Identity = computeIdentity(object, fields.eventID, &facts, holders)
	}
	return facts, true
}

// getHolderRole returns whether the "source" or the "destination" of an event with step has the objects afterwards, or "" if step is no hand-over.
func getHolderRole(step string) string {
	switch normalizeTerm(step) {
	case "accepting", "consigning", "receiving":
		return "destination"
	case "shipping":
		return "source"
	}
	return ""
}

// ComputeLooseIdentity returns the Identity.Loose of an event, also if it neither hands over nor packs. It reports false if payload is no EPCIS event.
func ComputeLooseIdentity(key, payload []byte) (_ Digest, isEvent bool) {
	facts, isEvent := ParseFacts(key, payload)
	if isEvent && facts.Identity.Loose == (Digest{}) {
		object := gjson.ParseBytes(payload)
		facts.Identity = computeIdentity(object, jsonscan.GetMemberString(object, "eventID"), &facts, nil)
	}
	return facts.Identity.Loose, isEvent
}

// factFields are the members of an event that its facts depend on. A member of the wrong JSON
// type counts as absent.
type factFields struct {
	eventID, eventType, eventTime, action, step, disposition, parent, location string
	sources, destinations, childInstances, childQuantities                     gjson.Result
	isErrorDeclaration, hasHolderMember                                        bool
}

// readFactFields makes one pass without reflection, since every view runs it on every event.
func readFactFields(object gjson.Result) (fields factFields) {
	for name, value := range object.ForEach {
		switch name.Str {
		case "eventID":
			fields.eventID = jsonscan.GetString(value)
		case "type":
			fields.eventType = jsonscan.GetString(value)
		case "eventTime":
			fields.eventTime = jsonscan.GetString(value)
		case "action":
			fields.action = jsonscan.GetString(value)
		case "bizStep":
			fields.step = jsonscan.GetString(value)
		case "disposition":
			fields.disposition = jsonscan.GetString(value)
		case "parentID":
			fields.parent = jsonscan.GetString(value)
		case "bizLocation":
			fields.location = jsonscan.GetMemberString(value, "id")
		case "sourceList":
			fields.sources = value
		case "destinationList":
			fields.destinations = value
		case "errorDeclaration":
			fields.isErrorDeclaration = value.IsObject()
		case "holder":
			fields.hasHolderMember = true
		case "childEPCs":
			fields.childInstances = value
		case "childQuantityList":
			fields.childQuantities = value
		}
	}
	return fields
}

func (facts *Facts) setPacking(key []byte, event gjson.Result, fields *factFields) {
	isAssociation := fields.eventType == "AssociationEvent"
	if (fields.eventType != "AggregationEvent" && !isAssociation) || fields.parent == "" {
		return
	}
	facts.IsAssociation = isAssociation
	isDelete, normalizedKey := fields.action == "DELETE", NormalizeIdentifier(string(key))
	switch parent := NormalizeIdentifier(fields.parent); {
	case parent == normalizedKey:
		facts.IsParent, facts.UnpacksAll = true, isDelete && !hasElements(fields.childInstances) && !hasElements(fields.childQuantities) && !listsOtherObject(event, parent)
	case isDelete:
		facts.Container, facts.Packing = parent, Unpacked
	case fields.action == "ADD", fields.action == "OBSERVE":
		facts.Container, facts.Packing = parent, Packed
	}
	if facts.Packing != 0 {
		facts.Quantity, facts.IsByQuantity = fields.findQuantity(normalizedKey)
	}
}

// listsOtherObject reports whether any list of event, such as epcList, names an object besides parent.
// Each such object that gets a copy of the event counts as a child.
func listsOtherObject(event gjson.Result, parent string) bool {
	for name, list := range event.ForEach {
		if !isObjectList(name.Str) || !list.IsArray() {
			continue
		}
		for _, element := range list.ForEach {
			if NormalizeIdentifier(jsonscan.GetString(element)) != parent {
				return true
			}
		}
	}
	return false
}

// listPossessingParties searches a sourceList or destinationList, whose elements name the party in
// the member memberName.
func listPossessingParties(list gjson.Result, memberName string) (parties []string) {
	if !list.IsArray() {
		return nil
	}
	for _, element := range list.ForEach {
		if normalizeTerm(jsonscan.GetMemberString(element, "type")) == "possessing_party" {
			parties = append(parties, NormalizeIdentifier(jsonscan.GetMemberString(element, memberName)))
		}
	}
	return parties
}

func hasElements(list gjson.Result) bool {
	return list.IsArray() && strings.TrimSpace(list.Raw[1:]) != "]"
}
