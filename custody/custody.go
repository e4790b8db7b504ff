// Package custody is the view that answers who holds a shipment, which customs holds are open on
// it, and what a party holds. It accepts events of any type, with any payload. docs/reference/custody.md
// has the rules.
package custody

import (
	"time"
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/view"
)

// Name and Version identify the view's snapshots.
const (
	Name    = "custody"
	Version = 6
)

// These are the log times for which a row without an open hold is kept after its latest event.
// The row of a shipment that has neither ended nor left is kept.
const (
	// EndedRetention applies after a type that ends a shipment, such as delivered. It is the shortest.
	EndedRetention = 24 * time.Hour
	// DepartedRetention applies after a type with which a shipment leaves, such as departing.
	DepartedRetention = 14 * 24 * time.Hour
)

// NewDefinition returns the view's definition.
func NewDefinition() view.Definition {
	return view.Definition{
		Name:          Name,
		Version:       Version,
		Reduce:        reduceEvent,
		ReduceErased:  true,
		GetRetention:  getRetention,
		MinRetention:  EndedRetention,
		IsPinned:      hasLateFinalEvent,
		LocatePayload: locateLastPayload,
		NewIndex:      func() view.Index { return &index{} },
	}
}

// reduceEvent never fails for a state that it wrote, and the limits on holds and facts keep a
// state below view.MaxStateSize. No payload can therefore make a view skip a hold.
func reduceEvent(encoded []byte, event *view.Event) ([]byte, error) {
	return reduceWithLimit(encoded, event, MaxFactCount)
}

func reduceWithLimit(encoded []byte, event *view.Event, maxFactCount int) ([]byte, error) {
	current, err := decodeState(encoded)
	if err != nil {
		return nil, err
	}
	parsed := parseStatement(event)
	isFirstParentEvent := current.updateHeader(event, &parsed)
	if parsed.claimCount != 0 && !parsed.identity.isZero() {
		current.facts = parsed.addAmbiguousRepeat(current.facts, maxFactCount)
	}
	// The new state goes behind the old one, which current still refers to.
	buffer := parsed.appendMergedFacts(current.appendHeader(encoded), current.facts, maxFactCount)
	if isFirstParentEvent {
		buffer = appendAddressFact(buffer, firstParentEvent, parsed.order.logTime, parsed.order.address)
	}
	return buffer[len(encoded):], nil
}

// updateHeader applies event to all fields but facts, which may then alias it.
func (s *state) updateHeader(event *view.Event, parsed *statement) (isFirstParentEvent bool) {
	if _, change := ParseHoldType(event.Type); change != 0 {
		s.holds = applyHoldEvent(s.holds, event)
		if event.FollowsRetention {
			// A view that has removed the row starts with this phase.
			s.phase = phasePresent
		}
	} else {
		s.phase = parsePhase(event.Type)
		s.updatePhaseTimes(event, parsed)
	}
	isFirstParentEvent = parsed.isParent && !s.mayBeParent
	s.mayBeParent = s.mayBeParent || parsed.isParent
	if !event.IsErased {
		s.eventCount++
		s.lastPosition, s.lastTime = event.Position, event.Timestamp.UnixMicro()
		// The type is only read, and a conversion would allocate.
		s.lastType, s.lastPayload = unsafe.Slice(unsafe.StringData(event.Type), len(event.Type)), view.StoredPayload{Data: event.Payload}
	}
	return isFirstParentEvent
}

// phase says whether a shipment has left or ended. It depends only on event types, which survive erasure.
type phase uint8

const (
	phasePresent phase = iota
	phaseDeparted
	phaseEnded
)

// parsePhase returns the phase after an event other than a hold or a release, which do not move a shipment.
func parsePhase(eventType string) phase {
	switch eventType {
	case "delivered", "decommissioning", "destroying":
		return phaseEnded
	case "departing", "shipping", "consigning", "departed", "gate_out":
		return phaseDeparted
	}
	return phasePresent
}

func getRetention(encoded []byte, _ string) time.Duration {
	switch current, hasOpenHold := readRetentionFields(encoded); {
	case hasOpenHold, current == phasePresent:
		return 0
	case current == phaseDeparted:
		return DepartedRetention
	}
	return EndedRetention
}
