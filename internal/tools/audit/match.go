package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Filter selects entries during an audit. The zero value selects none, and an entry must satisfy
// every field that is set.
type Filter struct {
	// Keys selects the entries with an event of one of these keys, and the tombstones that name one.
	Keys [][]byte `json:"keys,omitempty"`
	// Grant selects the entries under this grant, or under a grant delegated from it. Grant 1 is the creator's, also in a port that has inherited it.
	Grant *uint64 `json:"grant,omitempty"`
}

func (f Filter) isEmpty() bool { return f.Keys == nil && f.Grant == nil }

// checkIsGrant tells a grant without entries from a position that holds no grant. It follows a passed audit.
func (a *auditor) checkIsGrant(ctx context.Context, position uint64) error {
	// The root keys and the genesis are grants. An export may lack the records before the audit's first.
	if _, isOnline := a.source.(OnlineSource); position <= entry.GenesisPosition || !isOnline && position < a.report.FirstPosition {
		return nil
	}
	if position <= a.report.LastPosition {
		record, err := a.source.GetRecord(ctx, position, a.report.Head)
		if err != nil {
			return err
		}
		if decoded, err := entry.Decode(record.Data); err == nil && decoded.GetCreatedGrant() != nil {
			return nil
		}
	} else if err := checkEndIsConfirmed(a.source, position); err != nil {
		return err
	}
	return entry.Errorf(entry.CodeNotFound, "%s has no grant at position %d: 'chainlog grants' lists each shard's positions", a.report.Shard, position)
}

// Match is a verified entry that the filter selected.
type Match struct {
	verifier.Verdict
	Shard     entry.ShardName
	Timestamp int64
	Entry     *entry.Entry
	// EventIndexes are those of the entry's events that have one of the filter's keys.
	EventIndexes []int
}

// newMatch copies the entry, so that a queued match does not keep its whole page in memory.
func (m *matcher) newMatch(state *verifier.Verifier, record entry.Record, verdict verifier.Verdict) Match {
	copied := new(entry.Entry)
	_ = entry.DecodeInto(copied, bytes.Clone(record.Data)) // Only entries that decode can match.
	copied.ComputeDigest(state.GetShardID())
	match := Match{Verdict: verdict, Shard: state.GetShardName(), Timestamp: record.Timestamp, Entry: copied}
	for index := range copied.Events {
		if slices.Contains(m.keyHashes, copied.Events[index].KeyHash) {
			match.EventIndexes = append(match.EventIndexes, index)
		}
	}
	return match
}

// matcher applies a Filter within one range.
type matcher struct {
	filter    Filter
	keyHashes []entry.KeyHash
	// isDescendant caches, for known grants, whether they are filter.Grant or delegated from it.
	isDescendant map[uint64]bool
}

func newMatcher(filter Filter, shardID entry.Hash) *matcher {
	m := &matcher{filter: filter, isDescendant: map[uint64]bool{}}
	for _, key := range filter.Keys {
		m.keyHashes = append(m.keyHashes, entry.HashKey(shardID, key))
	}
	return m
}

// isMatch judges e against the state before it.
func (m *matcher) isMatch(e *entry.Entry, state *verifier.Verifier) bool {
	if e.Kind == entry.KindRevokeKey && m.filter.Keys == nil && m.filter.Grant != nil {
		return m.isSignedUnderGrant(e.RevokeKey, state)
	}
	if m.filter.isEmpty() || !e.Kind.NeedsGrant() {
		return false
	}
	return (m.filter.Keys == nil || m.hasKey(e)) && (m.filter.Grant == nil || m.isUnderGrant(e.Grant, state))
}

func (m *matcher) hasKey(e *entry.Entry) bool {
	for i := range e.Events {
		if slices.Contains(m.keyHashes, e.Events[i].KeyHash) {
			return true
		}
	}
	return e.Tombstone != nil && slices.ContainsFunc(e.Tombstone.Targets, func(target entry.Target) bool {
		return slices.Contains(m.keyHashes, target.KeyHash)
	})
}

// isSignedUnderGrant reports whether the signer of revocation, which names no grant, holds a live one that the filter selects.
func (m *matcher) isSignedUnderGrant(revocation *entry.RevokeKey, state *verifier.Verifier) bool {
	if revocation.Signer == (entry.PublicKey{}) {
		return m.isUnderGrant(entry.RootGrant, state)
	}
	return slices.ContainsFunc(state.ListGrantsOf(revocation.Signer), func(grant verifier.Grant) bool {
		return grant.IsLive(state.GetTimestamp()) && m.isUnderGrant(grant.Position, state)
	})
}

func (m *matcher) isUnderGrant(position uint64, state *verifier.Verifier) bool {
	selected := *m.filter.Grant
	if selected == entry.GenesisPosition {
		selected = state.GetCreatorGrant()
	}
	if position <= selected {
		return position == selected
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
