package rules

// HasLateFinalEvent reports that the shipment was seen after the events with which it has left or ended, although the log has those last.
// An erasure can only lower state.presentTime and raise state.finalTime, as view.Definition.IsPinned requires.
func HasLateFinalEvent(encoded []byte) bool {
	decoded, _ := DecodeState(encoded)
	return decoded.phase != phasePresent && decoded.finalTime < decoded.presentTime
}

// updatePhaseTimes must follow the update of s.phase.
func (s *State) updatePhaseTimes(event *Event, parsed *statement) {
	if eventTime := uint64(max(parsed.order.Time, 0)); s.phase != phasePresent {
		s.finalTime = max(s.finalTime, eventTime)
	} else if s.finalTime = 0; !event.IsErased {
		s.presentTime = max(s.presentTime, eventTime)
	}
}
