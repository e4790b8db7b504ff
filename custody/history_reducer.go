package custody

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// historyReducer is the view.HistoryReducer that builds a state from a key's history.
type historyReducer struct {
	// keepsAllFacts lifts MaxFactCount, and adds the fact keyErasure.
	keepsAllFacts bool
	// bounded is the result of reduceEvent, without keepsAllFacts.
	bounded []byte
	// complete has its facts in the log's order, with repeated and withdrawn ones.
	complete state
	// lastLogTime is that of the latest event, erased or not.
	lastLogTime int64
}

func (r *historyReducer) AddEvent(event *view.Event) {
	if !r.keepsAllFacts {
		// reduceEvent never fails for a state that it wrote.
		r.bounded, _ = reduceEvent(r.bounded, event)
		return
	}
	s, parsed := &r.complete, parseStatement(event)
	r.lastLogTime = parsed.order.logTime
	if s.updateHeader(event, &parsed) {
		s.facts = appendAddressFact(s.facts, firstParentEvent, parsed.order.logTime, parsed.order.address)
	}
	s.lastType, s.lastPayload.Data = bytes.Clone(s.lastType), bytes.Clone(s.lastPayload.Data)
	for _, claim := range parsed.claims[:parsed.claimCount] {
		s.facts = parsed.appendFact(s.facts, claim.kind, claim.value)
	}
}

func (r *historyReducer) hasCompleteState() bool {
	return r.complete.eventCount != 0 || len(r.complete.facts) != 0
}

func (r *historyReducer) EraseKey(position uint64) {
	if r.bounded = nil; r.hasCompleteState() {
		r.complete = state{facts: appendAddressFact(nil, keyErasure, r.lastLogTime, position*entry.MaxEvents)}
	}
}

func (r *historyReducer) encodeState() []byte {
	if !r.hasCompleteState() {
		return r.bounded
	}
	return append(r.complete.appendHeader(nil), mergeFacts(r.complete.facts, nil)...)
}
