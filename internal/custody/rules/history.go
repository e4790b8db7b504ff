package rules

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// pendingPosition stands for that of a tombstone that is not saved yet. It follows every position.
const pendingPosition = 1 << 50

// MayAffectHolds reports whether event opens a hold or is part of a packing or unpacking. An erased event may have been.
func MayAffectHolds(event *Event) bool {
	_, change := ParseHoldType(event.Type)
	return change == HoldOpened || event.IsErased && change == 0 || isPackingEvent(event)
}

func isPackingEvent(event *Event) bool {
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	return facts.Packing != 0 || facts.UnpacksAll || facts.IsParent
}

// History has the events of one stored key in one shard that decide holds, and the targets of a planned erasure among them.
type History struct {
	Shard   entry.ShardName
	KeyHash entry.KeyHash
	// Key is empty while it is unknown, as when all events are erased.
	Key string

	// events follow the erasure of the whole key at erasurePosition, if any. lastTime is that of the latest event.
	events                   []Event
	erasurePosition          uint64
	lastTime, lastErasedTime time.Time
	// targets maps each planned target to the position of its tombstone, or to pendingPosition.
	targets map[entry.Target]uint64
	// states caches the results of getState.
	states map[bool]*State
}

// AddEvent appends the key's next event.
func (h *History) AddEvent(event Event) {
	if h.lastTime = event.Timestamp; !event.IsErased && h.Key == "" {
		h.Key = string(event.Key)
	}
	if _, change := ParseHoldType(event.Type); isPackingEvent(&event) {
		event.Key, event.Payload = bytes.Clone(event.Key), bytes.Clone(event.Payload)
	} else if event.Key, event.Payload = nil, nil; change == 0 && !event.IsErased && len(h.events) != 0 {
		// Of the other events, only the existence of one matters.
		return
	}
	h.events, h.states = append(h.events, event), nil
}

// ApplyTarget applies a target of the tombstone at position, which follows the events so far.
func (h *History) ApplyTarget(target entry.Target, position uint64) {
	if h.states = nil; target.Position == 0 {
		if len(h.events) != 0 || h.erasurePosition != 0 {
			h.events, h.erasurePosition, h.lastErasedTime = nil, position, h.lastTime
		}
	} else if index, found := slices.BinarySearchFunc(h.events, target, compareAddress); found {
		h.events[index] = h.events[index].getStub()
	}
}

func compareAddress(event Event, target entry.Target) int {
	return cmp.Or(cmp.Compare(event.Position, target.Position), cmp.Compare(event.Index, target.Index))
}

func (e Event) getStub() Event {
	e.Key, e.Payload, e.IsErased = nil, nil, true
	return e
}

// PlanTarget adds target to the planned erasure. position is that of its tombstone, or 0 until that is saved.
func (h *History) PlanTarget(target entry.Target, position uint64) {
	if h.targets == nil {
		h.targets = map[entry.Target]uint64{}
	}
	h.targets[target], h.states = cmp.Or(position, pendingPosition), nil
}

// CancelTarget undoes PlanTarget.
func (h *History) CancelTarget(target entry.Target) {
	delete(h.targets, target)
	h.states = nil
}

// IsPlanned reports whether target is part of the planned erasure.
func (h *History) IsPlanned(target entry.Target) bool { return h.targets[target] != 0 }

// MayChangeHolds reports whether the erasure of target can change the holds of any key.
func (h *History) MayChangeHolds(target entry.Target) bool {
	if target.Position == 0 {
		return slices.ContainsFunc(h.events, func(event Event) bool { return MayAffectHolds(&event) })
	}
	index, found := slices.BinarySearchFunc(h.events, target, compareAddress)
	return found && isPackingEvent(&h.events[index])
}

// HasOpenHold reports whether the key has a hold of its own before the planned erasure.
func (h *History) HasOpenHold() bool { return len(h.getState(false).Holds) != 0 }

// ListOpenHolds returns the holds of HasOpenHold.
func (h *History) ListOpenHolds() []Hold { return DecodeHolds(h.getState(false).Holds, h.Key) }

// HasParentEvent reports whether an event names the key as a parent, or is erased and may have. Only the erasure of the whole key ends its children's links.
func (h *History) HasParentEvent() bool {
	return slices.ContainsFunc(h.events, func(event Event) bool {
		facts, _ := epcis.ParseFacts(event.Key, event.Payload)
		_, change := ParseHoldType(event.Type)
		return facts.IsParent || facts.UnpacksAll || event.IsErased && change == 0
	})
}

// isCovered reports whether the planned erasure covers event.
func (h *History) isCovered(event *Event) bool {
	return event.Position < h.getKeyErasure() || h.IsPlanned(entry.Target{KeyHash: h.KeyHash, Position: event.Position, Index: event.Index})
}

// keepsPackingOrEmptying reports whether the planned erasure leaves a packing of the key, even an ended or withdrawn one, or an emptying.
func (h *History) keepsPackingOrEmptying() bool {
	return slices.ContainsFunc(h.events, func(event Event) bool {
		if h.isCovered(&event) {
			return false
		}
		facts, _ := epcis.ParseFacts(event.Key, event.Payload)
		return facts.Packing == epcis.Packed || facts.UnpacksAll
	})
}

// getKeyErasure returns the position of the planned erasure of the whole key, or 0.
func (h *History) getKeyErasure() uint64 { return h.targets[entry.Target{KeyHash: h.KeyHash}] }

// GetErasurePosition returns the position of the latest erasure of the whole key that precedes the planned one, or 0.
func (h *History) GetErasurePosition() uint64 { return h.erasurePosition }

// IsEmpty reports whether the key has never had an event.
func (h *History) IsEmpty() bool { return len(h.events) == 0 && h.erasurePosition == 0 }

// getState returns the row with all facts, before or after the planned erasure.
func (h *History) getState(isErased bool) *State {
	if isErased = isErased && len(h.targets) != 0; h.states[isErased] != nil {
		return h.states[isErased]
	}
	reducer := HistoryReducer{KeepsAllFacts: true}
	if h.erasurePosition != 0 {
		reducer.AddEvent(&Event{IsErased: true, Timestamp: h.lastErasedTime})
		reducer.EraseKey(h.erasurePosition)
	}
	addEvents := func(events []Event) {
		for _, event := range events {
			if isErased && h.IsPlanned(entry.Target{KeyHash: h.KeyHash, Position: event.Position, Index: event.Index}) {
				event = event.getStub()
			}
			reducer.AddEvent(&event)
		}
	}
	laterIndex := 0
	if position := h.getKeyErasure(); isErased && position > h.erasurePosition {
		laterIndex, _ = slices.BinarySearchFunc(h.events, entry.Target{Position: position}, compareAddress)
		addEvents(h.events[:laterIndex])
		reducer.EraseKey(position)
	}
	addEvents(h.events[laterIndex:])
	state, _ := DecodeState(reducer.EncodeState()) // It never fails for a state that the reducer wrote.
	if h.states == nil {
		h.states = map[bool]*State{}
	}
	h.states[isErased] = &state
	return &state
}
