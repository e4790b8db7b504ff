package rules

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// HistoryReducer builds a state from a key's history.
type HistoryReducer struct {
	// KeepsAllFacts lifts MaxFactCount, and adds the fact keyErasure.
	KeepsAllFacts bool
	// bounded is the result of Reduce, without KeepsAllFacts.
	bounded []byte
	// complete has its facts in the log's order, with repeated and withdrawn ones.
	complete State
	// lastLogTime is that of the latest event, erased or not.
	lastLogTime int64
}

// AddEvent applies the key's next event.
func (r *HistoryReducer) AddEvent(event *Event) {
	if !r.KeepsAllFacts {
		// Reduce never fails for a state that it wrote.
		r.bounded, _ = Reduce(r.bounded, event, MaxFactCount)
		return
	}
	s, parsed := &r.complete, parseStatement(event)
	r.lastLogTime = parsed.order.logTime
	if s.updateHeader(event, &parsed) {
		s.Facts = appendAddressFact(s.Facts, firstParentEvent, parsed.order.logTime, parsed.order.address)
	}
	s.lastType, s.LastPayload.Data = bytes.Clone(s.lastType), bytes.Clone(s.LastPayload.Data)
	if release := parseInheritedRelease(event); release != nil {
		s.Facts = release.appendFacts(s.Facts)
	}
	s.Facts = parsed.appendFacts(s.Facts)
}

func (r *HistoryReducer) hasCompleteState() bool {
	return r.complete.HasEvents() || len(r.complete.Facts) != 0
}

// EraseKey applies the tombstone of the whole key at position.
func (r *HistoryReducer) EraseKey(position uint64) {
	if r.bounded = nil; r.hasCompleteState() {
		r.complete = State{Facts: appendAddressFact(nil, keyErasure, r.lastLogTime, position*entry.MaxEvents)}
	}
}

// EncodeState returns the row after the calls so far, which is empty if there is none.
func (r *HistoryReducer) EncodeState() []byte {
	if !r.hasCompleteState() {
		return r.bounded
	}
	return append(r.complete.AppendHeader(nil), mergeFacts(r.complete.Facts, nil)...)
}
