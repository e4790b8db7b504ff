// Package custody is the view that answers who holds a shipment, whether it is
// on customs hold, and what a party holds. It accepts events of any type, with any payload.
//
//   - A payload that is a JSON object with a string "holder" hands the shipment over.
//   - The types customs_hold, hold and holding start a customs hold; customs_release,
//     release and released end it.
//   - An EPCIS event hands over, packs and unpacks as package epcis describes. A
//     packed shipment follows its container, and keeps the holder that it had when
//     it was unpacked. An error declaration withdraws one of the key's last four
//     such events.
//   - A shipment leaves the view a day after a final event of type delivered.
package custody

import (
	"bytes"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Name and Version identify the view's snapshots.
const (
	Name    = "custody"
	Version = 1
)

// NewDefinition returns the view's definition.
func NewDefinition() view.Definition {
	return view.Definition{
		Name:     Name,
		Version:  Version,
		Reduce:   reduceEvent,
		Expiry:   map[string]time.Duration{"delivered": 24 * time.Hour},
		NewIndex: func() view.Index { return &index{} },
	}
}

func reduceEvent(encoded []byte, event *view.Event) ([]byte, error) {
	var current state
	if err := current.decodeState(encoded); err != nil {
		return nil, err
	}
	parsed, isWithdrawal := parseEvent(event)
	if parsed.fingerprint != 0 && !current.isContainer {
		current.isContainer = epcis.NormalizeIdentifier(gjson.GetBytes(event.Payload, "parentID").Str) == string(event.Key)
	}
	if isWithdrawal {
		current.withdrawUpdate(parsed.fingerprint)
	} else if !parsed.isEmpty() {
		current.addUpdate(parsed)
	}
	current.eventCount++
	current.lastPosition, current.lastType, current.lastPayload = event.Position, []byte(event.Type), event.Payload
	// The new state goes behind the old one, which current still refers to.
	return current.appendEncoding(encoded)[len(encoded):], nil
}

// parseEvent returns what event changes, or withdraws.
func parseEvent(event *view.Event) (parsed update, isWithdrawal bool) {
	switch event.Type {
	case "customs_hold", "hold", "holding":
		parsed.hold = holdStarted
	case "customs_release", "release", "released":
		parsed.hold = holdEnded
	}
	if facts, isEPCIS := epcis.ParseFacts(event.Key, event.Payload); isEPCIS {
		parsed.fingerprint, parsed.holder, isWithdrawal = facts.Fingerprint, []byte(facts.Holder), facts.IsErrorDeclaration
		switch {
		case facts.Packing == epcis.Packed:
			parsed.container, parsed.packedAt = []byte(facts.Container), event.Position
		case facts.Packing == epcis.Unpacked:
			parsed.unpackedAt = event.Position
		case facts.UnpacksAll:
			parsed.emptiedAt = event.Position
		}
	} else if bytes.Contains(event.Payload, []byte(`holder"`)) {
		parsed.holder = []byte(epcis.NormalizeIdentifier(gjson.GetBytes(event.Payload, "holder").Str))
	}
	if len(parsed.holder) != 0 {
		parsed.handedOverAt = event.Position
	}
	return parsed, isWithdrawal
}
