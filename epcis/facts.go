package epcis

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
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
	// Fingerprint is equal for an event and its error declaration, and for two events of a key
	// that have the same time and the same facts. A declaration withdraws one such event.
	Fingerprint uint64
	// IsErrorDeclaration reports that the event withdraws an earlier one. The other fields repeat
	// the withdrawn event's.
	IsErrorDeclaration bool
	// Holder is the possessing party after the event: the destination of an accepting,
	// consigning or receiving step, or the source of a shipping step.
	Holder string
	// Recipient is the possessing party that any other step names as its intended destination.
	Recipient string
	// Container is the parent that the key is packed into or unpacked from.
	Container string
	Packing   Packing
	// UnpacksAll reports that the key is a container, emptied without a list of its children.
	UnpacksAll bool
	// Location is where the object is after the event.
	Location    string
	Disposition string
}

// ParseFacts returns the facts that payload states about key. It reports false if payload is not
// an EPCIS event. The result depends only on the arguments, so a view's Reduce may call it.
func ParseFacts(key, payload []byte) (Facts, bool) {
	// The search spares other payloads the cost of decoding. It is for the end of "eventTime",
	// since its speed depends on a first byte that is rare in JSON.
	if !bytes.Contains(payload, []byte(`Time"`)) || !bytes.Contains(payload, []byte(`"eventTime"`)) {
		return Facts{}, false
	}
	fields := readFactFields(payload)
	eventTime, err := time.Parse(time.RFC3339, fields.eventTime)
	if err != nil || fields.eventType == "" {
		return Facts{}, false
	}
	facts := Facts{
		IsErrorDeclaration: fields.isErrorDeclaration,
		Location:           NormalizeIdentifier(fields.location),
		Disposition:        normalizeTerm(fields.disposition),
	}
	step := normalizeTerm(fields.step)
	switch destination := findPossessingParty(fields.destinations, "destination"); step {
	case "accepting", "consigning", "receiving":
		facts.Holder = destination
	case "shipping":
		facts.Holder, facts.Recipient = findPossessingParty(fields.sources, "source"), destination
	default:
		facts.Recipient = destination
	}
	facts.setPacking(key, &fields)

	summary := binary.BigEndian.AppendUint64(make([]byte, 0, 512), uint64(eventTime.UnixNano()))
	summary = strconv.AppendBool(append(summary, byte(facts.Packing)), facts.UnpacksAll)
	for _, text := range []string{fields.eventType, fields.action, step, facts.Holder, facts.Recipient, facts.Container, facts.Location, facts.Disposition} {
		summary = append(binary.AppendUvarint(summary, uint64(len(text))), text...)
	}
	digest := sha256.Sum256(summary)
	facts.Fingerprint = binary.BigEndian.Uint64(digest[:])
	return facts, true
}

// factFields are the members of an event that its facts depend on. A member of the wrong JSON
// type counts as absent.
type factFields struct {
	eventType, eventTime, action, step, disposition, parent, location string
	sources, destinations                                             gjson.Result
	isErrorDeclaration, hasChildren                                   bool
}

// readFactFields makes one pass without reflection, since every view runs it on every event.
func readFactFields(payload []byte) (fields factFields) {
	for name, value := range gjson.ParseBytes(payload).ForEach {
		switch name.Str {
		case "type":
			fields.eventType = value.Str
		case "eventTime":
			fields.eventTime = value.Str
		case "action":
			fields.action = value.Str
		case "bizStep":
			fields.step = value.Str
		case "disposition":
			fields.disposition = value.Str
		case "parentID":
			fields.parent = value.Str
		case "bizLocation":
			fields.location = value.Get("id").Str
		case "sourceList":
			fields.sources = value
		case "destinationList":
			fields.destinations = value
		case "errorDeclaration":
			fields.isErrorDeclaration = value.IsObject()
		case "childEPCs", "childQuantityList":
			fields.hasChildren = fields.hasChildren || value.Get("0").Exists()
		}
	}
	return fields
}

func (facts *Facts) setPacking(key []byte, fields *factFields) {
	if (fields.eventType != "AggregationEvent" && fields.eventType != "AssociationEvent") || fields.parent == "" {
		return
	}
	isDelete := fields.action == "DELETE"
	switch parent := NormalizeIdentifier(fields.parent); {
	case parent == NormalizeIdentifier(string(key)):
		facts.UnpacksAll = isDelete && !fields.hasChildren
	case isDelete:
		facts.Container, facts.Packing = parent, Unpacked
	default:
		facts.Container, facts.Packing = parent, Packed
	}
}

// findPossessingParty searches a sourceList or destinationList, whose elements name the party in
// the member memberName.
func findPossessingParty(list gjson.Result, memberName string) string {
	for _, element := range list.ForEach {
		if normalizeTerm(element.Get("type").Str) == "possessing_party" {
			return NormalizeIdentifier(element.Get(memberName).Str)
		}
	}
	return ""
}
