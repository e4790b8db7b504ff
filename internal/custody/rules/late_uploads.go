package rules

import "github.com/ridgeway-exchange/chainlog/epcis"

// HasLateFinalEvent reports that the shipment was seen after the events with which it has left or ended, although the log has those last,
// or that they are withdrawn.
// An erasure can only lower state.presentTime and raise state.finalTime, as view.Definition.IsPinned requires.
func HasLateFinalEvent(encoded []byte) bool {
	decoded, _ := DecodeState(encoded)
	return decoded.phase != phasePresent && decoded.finalTime < decoded.presentTime
}

// updatePhase applies an event other than a hold or a release.
func (s *State) updatePhase(event *Event, parsed *statement) {
	if s.phase == phaseAliases {
		return
	}
	eventTime, previous := uint64(max(parsed.order.Time, 0)), s.phase
	s.phase = parsePhase(event.Type)
	var bits uint64
	if parsed.isDeclaration || s.phase != phasePresent && s.declaredBits != 0 {
		bits = computeEventBits(event, parsed)
	}
	switch {
	case parsed.isDeclaration:
		s.finalTime, s.presentTime, s.declaredBits = 0, max(s.presentTime, eventTime, 1), s.declaredBits|bits
	case s.phase == phasePresent:
		if s.finalTime = 0; !event.IsErased {
			s.presentTime = max(s.presentTime, eventTime)
		}
	case bits == 0 || s.declaredBits&bits != bits:
		s.finalTime = max(s.finalTime, eventTime)
	case s.phase != previous:
		// The retention is now that of a withdrawn event, so it must not apply.
		s.finalTime = 0
	}
}

// computeEventBits returns the bits of an event and its declarations in State.declaredBits, or 0 if no declaration can match it.
func computeEventBits(event *Event, parsed *statement) uint64 {
	digest := parsed.identity.Loose
	if parsed.identity.isZero() {
		var isEvent bool
		if digest, isEvent = epcis.ComputeLooseIdentity(event.Key, event.Payload); !isEvent {
			return 0
		}
	}
	return 1<<(digest[0]%64) | 1<<(digest[1]%64) | 1<<(digest[2]%64)
}
