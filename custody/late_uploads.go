package custody

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// hasLateFinalEvent reports that the shipment was seen after the events with which it has left or ended, although the log has those last.
// An erasure can only lower state.presentTime and raise state.finalTime, as view.Definition.IsPinned requires.
func hasLateFinalEvent(encoded []byte) bool {
	decoded, _ := decodeState(encoded)
	return decoded.isPinned()
}

func (s *state) isPinned() bool { return s.phase != phasePresent && s.finalTime < s.presentTime }

// recordRemovedPin lets a read at an earlier position tell a row that an event has replaced from one that had expired.
func (i *index) recordRemovedPin(keyHash entry.KeyHash, removed *state) {
	if delete(i.replacedPins, keyHash); removed.isPinned() {
		if i.replacedPins == nil {
			i.replacedPins = map[entry.KeyHash]uint64{}
		}
		i.replacedPins[keyHash] = removed.lastPosition
	}
}

// updatePhaseTimes must follow the update of s.phase.
func (s *state) updatePhaseTimes(event *view.Event, parsed *statement) {
	if eventTime := uint64(max(parsed.order.time, 0)); s.phase != phasePresent {
		s.finalTime = max(s.finalTime, eventTime)
	} else if s.finalTime = 0; !event.IsErased {
		s.presentTime = max(s.presentTime, eventTime)
	}
}
