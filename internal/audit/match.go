package audit

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Filter selects entries during an audit. The zero value selects none, and an entry must satisfy
// every field that is set.
type Filter struct {
	// Key selects the entries with an event of this key, and the tombstones that name it.
	Key []byte `json:"key,omitempty"`
	// Grant selects the entries under this grant, or under a grant delegated from it.
	Grant *uint64 `json:"grant,omitempty"`
}

// Match is a verified entry that the filter selected.
type Match struct {
	verifier.Verdict
	ShardID   entry.Hash
	Timestamp int64
	Entry     *entry.Entry
}

// newMatch copies the entry, so that a queued match does not keep its whole page in memory.
func newMatch(shardID entry.Hash, record entry.Record, verdict verifier.Verdict) Match {
	copied := new(entry.Entry)
	_ = entry.DecodeInto(copied, bytes.Clone(record.Data)) // Only entries that decode can match.
	copied.ComputeDigest(shardID)
	return Match{Verdict: verdict, ShardID: shardID, Timestamp: record.Timestamp, Entry: copied}
}

// matcher applies a Filter within one range.
type matcher struct {
	filter  Filter
	keyHash entry.KeyHash
	// isDescendant caches, for known grants, whether they are filter.Grant or delegated from it.
	isDescendant map[uint64]bool
}

func newMatcher(filter Filter, shardID entry.Hash) *matcher {
	return &matcher{filter: filter, keyHash: entry.HashKey(shardID, filter.Key), isDescendant: map[uint64]bool{}}
}

// isMatch judges e against the state before it.
func (m *matcher) isMatch(e *entry.Entry, state *verifier.Verifier) bool {
	if (m.filter.Key == nil && m.filter.Grant == nil) || e.Sequence == 0 {
		return false
	}
	return (m.filter.Key == nil || m.hasKey(e)) && (m.filter.Grant == nil || m.isUnderGrant(e.Grant, state))
}

func (m *matcher) hasKey(e *entry.Entry) bool {
	for i := range e.Events {
		if e.Events[i].KeyHash == m.keyHash {
			return true
		}
	}
	return e.Tombstone != nil && slices.ContainsFunc(e.Tombstone.Targets, func(target entry.Target) bool { return target.KeyHash == m.keyHash })
}

func (m *matcher) isUnderGrant(position uint64, state *verifier.Verifier) bool {
	if position <= *m.filter.Grant {
		return position == *m.filter.Grant
	}
	result, isCached := m.isDescendant[position]
	if !isCached {
		if grant, found := state.GetGrant(position); found {
			result = m.isUnderGrant(grant.Parent, state)
			m.isDescendant[position] = result
		}
	}
	return result
}
