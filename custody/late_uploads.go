package custody

import (
	"bytes"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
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
	if _, change := ParseHoldType(event.Type); change != 0 {
		return
	}
	if eventTime := uint64(max(getEventTime(event, parsed), 0)); s.phase != phasePresent {
		s.finalTime = max(s.finalTime, eventTime)
	} else if s.finalTime = 0; !event.IsErased {
		s.presentTime = max(s.presentTime, eventTime)
	}
}

// getEventTime also reads the eventTime of a payload without a claim, which parseStatement skips.
func getEventTime(event *view.Event, parsed *statement) int64 {
	if parsed.claimCount == 0 && bytes.Contains(event.Payload, []byte(`Time"`)) {
		if stated, err := epcis.ParseEventTime(gjson.GetBytes(event.Payload, "eventTime").Str); err == nil {
			return min(stated.UnixMicro(), parsed.order.logTime)
		}
	}
	return parsed.order.time
}
