package epcis

import (
	"bytes"
	"cmp"
	"strings"
	"time"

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
	// Time is the eventTime, in UTC, if HasTime reports a valid one.
	Time    time.Time
	HasTime bool
	// HolderMember is the member holder, which EPCIS does not define.
	HolderMember string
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
// an EPCIS event, and then sets only HolderMember, HasTime and Time. The result depends
// only on the arguments, so a view's Reduce may call it.
func ParseFacts(key, payload []byte) (Facts, bool) {
	if !mayHaveFacts(payload) {
		return Facts{}, false
	}
	document := jsonscan.Parse(payload)
	defer document.Release()
	return readFacts(key, document.GetRoot())
}

// mayHaveFacts reports false if payload cannot be an object with a member eventTime or holder. The fragments start with rare bytes.
func mayHaveFacts(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == '{' || payload[0] <= ' ') &&
		(bytes.Contains(payload, []byte("Time")) || bytes.Contains(payload, []byte("lder")) || bytes.Contains(payload, []byte(`\u`)))
}

// readFacts is ParseFacts for a parsed payload. No string of the result aliases object.
func readFacts(key []byte, object jsonscan.Value) (facts Facts, isEvent bool) {
	if !object.IsObject() {
		return facts, false
	}
	fields := readFactFields(object)
	facts.HolderMember = normalizeToCopy(fields.holder.GetString())
	if fields.eventTime == "" {
		return facts, false
	}
	eventTime, err := ParseEventTime(fields.eventTime)
	if err != nil {
		return facts, false
	} else if facts.Time, facts.HasTime = eventTime.UTC(), true; fields.eventType == "" {
		return facts, false
	}
	facts.IsErrorDeclaration, facts.IsPlainJSON = fields.isErrorDeclaration, fields.eventID == "" && !isEventType(fields.eventType)
	facts.Location, facts.Disposition = normalizeToCopy(fields.location), strings.Clone(normalizeTerm(fields.disposition))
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
	if facts.Holder != "" || facts.Packing != 0 || facts.UnpacksAll || fields.holder.Exists() {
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
	document := jsonscan.Parse(payload)
	defer document.Release()
	object := document.GetRoot()
	facts, isEvent := readFacts(key, object)
	if isEvent && facts.Identity.Loose == (Digest{}) {
		facts.Identity = computeIdentity(object, object.GetMember("eventID").GetString(), &facts, nil)
	}
	return facts.Identity.Loose, isEvent
}

// factFields are the members of an event that its facts depend on. A member of the wrong JSON
// type counts as absent.
type factFields struct {
	eventID, eventType, eventTime, action, step, disposition, parent, location string
	holder, sources, destinations, childInstances, childQuantities             jsonscan.Value
	isErrorDeclaration                                                         bool
}

// readFactFields makes one pass without reflection, since every view runs it on every event.
func readFactFields(object jsonscan.Value) (fields factFields) {
	for name, value := range object.VisitChildren {
		switch name {
		case "eventID":
			fields.eventID = value.GetString()
		case "type":
			fields.eventType = value.GetString()
		case "eventTime":
			fields.eventTime = value.GetString()
		case "action":
			fields.action = value.GetString()
		case "bizStep":
			fields.step = value.GetString()
		case "disposition":
			fields.disposition = value.GetString()
		case "parentID":
			fields.parent = value.GetString()
		case "bizLocation":
			fields.location = value.GetMember("id").GetString()
		case "sourceList":
			fields.sources = value
		case "destinationList":
			fields.destinations = value
		case "errorDeclaration":
			fields.isErrorDeclaration = value.IsObject()
		case "holder":
			fields.holder = value
		case "childEPCs":
			fields.childInstances = value
		case "childQuantityList":
			fields.childQuantities = value
		}
	}
	return fields
}

func (facts *Facts) setPacking(key []byte, event jsonscan.Value, fields *factFields) {
	isAssociation := fields.eventType == "AssociationEvent"
	if (fields.eventType != "AggregationEvent" && !isAssociation) || fields.parent == "" {
		return
	}
	facts.IsAssociation = isAssociation
	isDelete, normalizedKey := fields.action == "DELETE", NormalizeIdentifier(string(key))
	switch parent := normalizeToCopy(fields.parent); {
	case parent == normalizedKey:
		facts.IsParent, facts.UnpacksAll = true, isDelete && !fields.childInstances.HasElements() && !fields.childQuantities.HasElements() && !listsOtherObject(event, parent)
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
func listsOtherObject(event jsonscan.Value, parent string) bool {
	for name, list := range event.VisitChildren {
		if !isObjectList(name) || !list.IsArray() {
			continue
		}
		for _, element := range list.VisitChildren {
			if NormalizeIdentifier(element.GetString()) != parent {
				return true
			}
		}
	}
	return false
}

// listPossessingParties searches a sourceList or destinationList, whose elements name the party in
// the member memberName.
func listPossessingParties(list jsonscan.Value, memberName string) (parties []string) {
	if !list.IsArray() {
		return nil
	}
	for _, element := range list.VisitChildren {
		if normalizeTerm(element.GetMember("type").GetString()) == "possessing_party" {
			parties = append(parties, normalizeToCopy(element.GetMember(memberName).GetString()))
		}
	}
	return parties
}

// normalizeToCopy is NormalizeIdentifier, whose result does not alias identifier.
func normalizeToCopy(identifier string) string {
	normalized := NormalizeIdentifier(identifier)
	if strings.HasSuffix(identifier, normalized) {
		return strings.Clone(normalized)
	}
	return normalized
}
