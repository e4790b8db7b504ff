package revocations

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CopyTracker records which revocations of a Pool have been compared with the originals of one shard's flattened
// copies, and which copies they missed. Its methods require the lock of the shard's verifier.
type CopyTracker struct {
	pool *Pool
	// generation counts the verifiers that the shard has had. A new one may have another history.
	generation int
	state      *verifier.Verifier
	seenCount  int
	// pending are the uncompared revocations whose signer could end a live copy.
	pending []*verifier.Revocation
	missed  keyhistory.MissedCopies
}

// Comparison is the input of one comparison with the other shards' histories.
type Comparison struct {
	Revocations []*verifier.Revocation
	generation  int
}

// NewCopyTracker returns a CopyTracker that has compared no revocation yet.
func NewCopyTracker(pool *Pool) *CopyTracker { return &CopyTracker{pool: pool} }

// CheckCopies fails if a revocation has missed a copy that is live in state at timestamp, or awaits its comparison.
func (t *CopyTracker) CheckCopies(state *verifier.Verifier, timestamp int64) error {
	if state != t.state {
		*t = CopyTracker{pool: t.pool, generation: t.generation + 1, state: state, missed: keyhistory.MissedCopies{}}
	}
	recorded := state.GetRevocations()
	if !recorded.HasFinalBackfill() || state.GetInheritance().IsPending {
		return nil // The copies are not all known yet.
	}
	unseen, hasCopyBySigner := t.pool.listFrom(uint64(t.seenCount)), map[entry.PublicKey]bool{}
	t.seenCount += len(unseen)
	for _, revocation := range unseen {
		signer := revocation.Signer
		if _, isKnown := hasCopyBySigner[signer]; !isKnown {
			hasCopyBySigner[signer] = recorded.HasCopyBelowKey(signer, timestamp)
		}
		if hasCopyBySigner[signer] {
			t.pending = append(t.pending, &revocation.Revocation)
		}
	}
	maps.DeleteFunc(t.missed, func(position uint64, _ keyhistory.MissedCopy) bool {
		grant, isFound := state.GetGrant(position)
		return !isFound || !grant.IsLive(timestamp)
	})
	if t.updateReport(); len(t.missed) > 0 {
		revokedKeys := map[uint64]entry.PublicKey{}
		for position, missed := range t.missed {
			revokedKeys[position] = missed.RevokedKey
		}
		return newMissedGrantsError(state.GetShardName(), revokedKeys, "flattened copies of grants below a revoked key")
	}
	if len(t.pending) > 0 {
		return fmt.Errorf("%d revocations may have missed flattened copies in %s; the replica has yet to read the other shards' rotations", len(t.pending), state.GetShardName())
	}
	return nil
}

// ListMissedCopies returns the positions of the missed copies as of the last CheckCopies. Without omitUncompared, it fails while a revocation awaits its comparison.
func (t *CopyTracker) ListMissedCopies(omitUncompared bool) ([]uint64, error) {
	if len(t.pending) > 0 && !omitUncompared {
		return nil, entry.Errorf(entry.CodeNotReady, "this replica of shard %s has yet to read the other shards' rotations, to find the flattened copies that a revocation has missed", t.state.GetShardName())
	}
	return slices.Collect(maps.Keys(t.missed)), nil
}

// GetPendingComparison returns the revocations that await their comparison as of the last CheckCopies.
func (t *CopyTracker) GetPendingComparison() Comparison { return Comparison{t.pending, t.generation} }

// RecordComparison takes the copies that the revocations of the last GetPendingComparison missed, by position.
func (t *CopyTracker) RecordComparison(comparison Comparison, missed keyhistory.MissedCopies) {
	if comparison.generation == t.generation {
		t.pending = t.pending[len(comparison.Revocations):]
		t.missed.Merge(missed)
	}
}
