package rules

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// labeledMatches finds the events that may be the same as one of another identity, because either is a link with a label in place of
// its digest. The link's planner has compared the events of its shard, so the other one was delivered later or to another shard.
type labeledMatches struct {
	state     *State
	spellings spellingIndex
	groups    map[epcis.Digest]*looseGroup
	// candidates maps a stated time to its declarations and unpackings of a quantity. It is nil if no fact has a label.
	candidates map[int64][]fact
}

func newLabeledMatches(state *State, spellings spellingIndex, groups map[epcis.Digest]*looseGroup) labeledMatches {
	m := labeledMatches{state, spellings, groups, nil}
	for f := range state.Facts.VisitFacts {
		if f.hasIdentityFlag(labelFlag) {
			m.candidates = map[int64][]fact{}
			break
		}
	}
	for f := range state.Facts.VisitFacts {
		if kind := f.GetKind(); m.candidates != nil && (kind == Withdrawal || kind.hasQuantity() && !kind.addsQuantity()) {
			m.candidates[f.getStatedTime()] = append(m.candidates[f.getStatedTime()], f)
		}
	}
	return m
}

// isUncertain reports whether a declaration may withdraw f, or f may repeat an unpacking of a quantity. That repeat would hide a
// container's later holds if it counted. Any other repeat that counts adds holds, or changes the order of events with one time.
func (m labeledMatches) isUncertain(f fact) bool {
	for _, other := range m.candidates[f.getStatedTime()] {
		event, candidate := m.spellings.getIdentity(f), m.spellings.getIdentity(other)
		if !event.hasLabel && !candidate.hasLabel || event.Loose == candidate.Loose {
			continue
		}
		isPossibleMatch := bytes.Equal(f.GetValue(), other.GetValue())
		if other.GetKind() == Withdrawal {
			// A declaration that follows the link can have matched a repeat of the link's origin.
			isUnresolved := !m.groups[candidate.Loose].isDelivered[candidate.Exact] || event.predatesEvent(other)
			isPossibleMatch = (isPossibleMatch || f.GetKind() == HandOver) && isUnresolved
		} else {
			isPossibleMatch = isPossibleMatch && f.GetKind() == other.GetKind() && f.getQuantity() == other.getQuantity() && other.GetOrder().isBefore(f.GetOrder())
		}
		isCompared := !event.predatesEvent(other) && !candidate.predatesEvent(f)
		if isPossibleMatch && (!isCompared || m.state.getFactShard(f.GetOrder()) != m.state.getFactShard(other.GetOrder())) {
			return true
		}
	}
	return false
}

// predatesEvent reports whether the identity has a label that was made before the event of f was delivered.
func (i *identity) predatesEvent(f fact) bool {
	return i.hasLabel && i.comparedThrough < f.GetOrder().logTime
}
