package revocations

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxListedGrants bounds the positions in the error of a problem.
const maxListedGrants = 20

// Tracker compares one shard with a Pool. Only IsSettled may be called without the lock of the shard's verifier.
type Tracker struct {
	pool *Pool
	// settledSize is the pool's size if no revocation was missing at that size, and otherwise -1.
	settledSize atomic.Int64

	state *verifier.Verifier
	// takenCount counts the revocations of state that TakeRecorded has passed, and seenCount those of the pool in unrecorded or state.
	takenCount, seenCount int
	unrecorded            []*pooledRevocation
	// ineffective has those that state has recorded, and that missed a grant.
	ineffective []*pooledRevocation
	// prependedCount counts the revocations that ListPrerequisites has returned since the last ListMissing.
	prependedCount int
}

// NewTracker returns a Tracker that has not compared its shard yet.
func NewTracker(pool *Pool) *Tracker {
	tracker := &Tracker{pool: pool}
	tracker.Invalidate()
	return tracker
}

// Invalidate must follow each change of the shard's authority.
func (t *Tracker) Invalidate() { t.settledSize.Store(-1) }

// IsSettled reports that ListPrerequisites would return nothing.
func (t *Tracker) IsSettled() bool {
	return !t.pool.hasBacklog() && t.settledSize.Load() == t.pool.size.Load()
}

func (t *Tracker) useState(state *verifier.Verifier) verifier.Revocations {
	if state != t.state {
		t.state, t.takenCount, t.seenCount, t.unrecorded, t.ineffective = state, 0, 0, nil, nil
	}
	return state.GetRevocations()
}

// TakeRecorded returns the country-wide revocations that state has gained since the last call, for Pool.AddRecorded.
func (t *Tracker) TakeRecorded(state *verifier.Verifier) (taken []*verifier.Revocation) {
	recorded := t.useState(state).ListRevocations()
	for _, revocation := range recorded[t.takenCount:] {
		if revocation.Country != "" {
			taken = append(taken, revocation)
		}
	}
	t.takenCount = len(recorded)
	return taken
}

// ListMissing returns the first revocations of the pool that state lacks and would accept at timestamp. Those come first
// that end a live grant. A registry takes only those, since every client reads it, and so does a shard at its limit.
func (t *Tracker) ListMissing(state *verifier.Verifier, timestamp int64) [][]byte {
	missing := slices.Concat(t.findMissing(state, timestamp))
	t.prependedCount = 0
	return missing[:min(len(missing), maxBatchSize)]
}

// ListPrerequisites returns the revocations to propose before a batch of entries. It returns at most maxBatchSize in all
// between two calls of ListMissing, and fails with CodeNotReady if that would omit one that ends a live grant, or if
// the pool has a backlog.
func (t *Tracker) ListPrerequisites(state *verifier.Verifier, timestamp int64) ([][]byte, *entry.Error) {
	if t.pool.hasBacklog() {
		return nil, entry.Errorf(entry.CodeNotReady, "this node is still reading the country's revocations for shard %s; send the same entry again", state.GetShardName())
	}
	effective, others := t.findMissing(state, timestamp)
	limit := maxBatchSize - t.prependedCount
	if len(effective) > limit {
		return nil, entry.Errorf(entry.CodeNotReady, "shard %s must first save %d revocations of other shards; send the same entry again", state.GetShardName(), len(effective))
	}
	t.prependedCount += len(effective)
	others = others[:min(len(others), (limit-len(effective))/2)] // They leave room for the effective ones of later batches.
	t.prependedCount += len(others)
	return slices.Concat(effective, others), nil
}

func (t *Tracker) findMissing(state *verifier.Verifier, timestamp int64) (effective, others [][]byte) {
	recorded := t.useState(state)
	unseen := t.pool.listFrom(uint64(t.seenCount))
	t.seenCount += len(unseen)
	t.unrecorded = slices.DeleteFunc(append(t.unrecorded, unseen...), func(revocation *pooledRevocation) bool {
		isRecorded := recorded.GetRevocation(revocation.Digest) != nil
		if isRecorded && len(recorded.ListMissedGrants(&revocation.Revocation, timestamp)) > 0 {
			t.ineffective = append(t.ineffective, revocation)
		}
		return isRecorded
	})
	isListed := map[entry.Hash]bool{}
	for _, revocation := range t.unrecorded {
		switch {
		case isListed[revocation.Digest] || state.GetInheritance().IsPending || revocation.Country != state.GetShardName().GetCountry():
		case !recorded.HasCurrentSigner(&revocation.prepared.Entry, timestamp) || recorded.EndsOnlyReinstatedGrants(&revocation.Revocation, timestamp):
		case len(recorded.ListRevocationTargets(&revocation.RevokeKey, timestamp)) > 0:
			effective, isListed[revocation.Digest] = append(effective, revocation.Data), true
		case !state.GetShardName().IsRegistry() && state.CheckAuthority(revocation.prepared, timestamp) == nil:
			others, isListed[revocation.Digest] = append(others, revocation.Data), true
		}
	}
	if t.Invalidate(); len(isListed) == 0 {
		t.settledSize.Store(int64(t.seenCount))
	}
	return effective, others
}

// CheckConvergence follows a ListMissing that returned nothing. It fails if a grant is live that a revocation was meant
// to end, or if the pool has dropped a revocation.
func (t *Tracker) CheckConvergence(timestamp int64) error {
	if t.pool.hasOverflowed.Load() {
		return fmt.Errorf("this node holds %d MiB of revocations, the limit, and has dropped one that ended no grant in its replicas, and whose signer is no operator there or in the registry", maxPoolBytes>>20)
	}
	if missed := t.findMissedGrants(timestamp); len(missed) > 0 {
		return newMissedGrantsError(t.state.GetShardName(), missed, "although a revocation was meant to end them, because its signer's key is not above them in this shard")
	}
	return nil
}

// ListMissedGrants returns the positions of the live grants of state that a revocation of the pool was meant to end.
func (t *Tracker) ListMissedGrants(state *verifier.Verifier, timestamp int64) []uint64 {
	t.findMissing(state, timestamp)
	return slices.Collect(maps.Keys(t.findMissedGrants(timestamp)))
}

// findMissedGrants maps the position of each live grant that a revocation was meant to end to the revoked key.
func (t *Tracker) findMissedGrants(timestamp int64) map[uint64]entry.PublicKey {
	missed := map[uint64]entry.PublicKey{}
	for _, revocation := range slices.Concat(t.unrecorded, t.ineffective) {
		for _, grant := range t.state.GetRevocations().ListMissedGrants(&revocation.Revocation, timestamp) {
			missed[grant.Position] = revocation.PublicKey
		}
	}
	return missed
}

func newMissedGrantsError(shard entry.ShardName, missed map[uint64]entry.PublicKey, reason string) error {
	positions := slices.Sorted(maps.Keys(missed))
	return fmt.Errorf("grants %v of %s are live %s (%d in all); for the first, the revoked key is %s",
		positions[:min(len(positions), maxListedGrants)], shard, reason, len(positions), missed[positions[0]])
}
