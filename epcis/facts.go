package epcis

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"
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
	var fields eventFields
	if json.Unmarshal(payload, &fields) != nil || fields.Type == "" {
		return Facts{}, false
	}
	eventTime, err := time.Parse(time.RFC3339, fields.EventTime)
	if err != nil {
		return Facts{}, false
	}
	facts := Facts{
		IsErrorDeclaration: fields.ErrorDeclaration != nil,
		Location:           NormalizeIdentifier(fields.BizLocation.ID),
		Disposition:        normalizeTerm(fields.Disposition),
	}
	step := normalizeTerm(fields.BizStep)
	switch destination := findPossessingParty(fields.DestinationList); step {
	case "accepting", "consigning", "receiving":
		facts.Holder = destination
	case "shipping":
		facts.Holder, facts.Recipient = findPossessingParty(fields.SourceList), destination
	default:
		facts.Recipient = destination
	}
	facts.setPacking(NormalizeIdentifier(string(key)), &fields)

	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %d %t", eventTime.UnixNano(), []string{
		fields.Type, fields.Action, step, facts.Holder, facts.Recipient, facts.Container, facts.Location, facts.Disposition,
	}, facts.Packing, facts.UnpacksAll))
	facts.Fingerprint = binary.BigEndian.Uint64(digest[:])
	return facts, true
}

func (facts *Facts) setPacking(key string, fields *eventFields) {
	if (fields.Type != "AggregationEvent" && fields.Type != "AssociationEvent") || fields.ParentID == "" {
		return
	}
	isDelete := fields.Action == "DELETE"
	switch parent := NormalizeIdentifier(fields.ParentID); {
	case parent == key:
		facts.UnpacksAll = isDelete && len(fields.ChildEPCs) == 0 && len(fields.ChildQuantityList) == 0
	case isDelete:
		facts.Container, facts.Packing = parent, Unpacked
	default:
		facts.Container, facts.Packing = parent, Packed
	}
}

func findPossessingParty(endpoints []endpoint) string {
	for _, endpoint := range endpoints {
		if normalizeTerm(endpoint.Type) == "possessing_party" {
			// An element has only one of the two members.
			return NormalizeIdentifier(endpoint.Source + endpoint.Destination)
		}
	}
	return ""
}
