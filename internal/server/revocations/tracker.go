package revocations

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Tracker compares one shard with a Pool. Only IsSettled may be called without the lock of the shard's verifier.
type Tracker struct {
	pool *Pool
	// settledSize is the pool's size if no revocation was missing at that size, and otherwise -1.
	settledSize atomic.Int64

	state *verifier.Verifier
	// takenCount counts the revocations of state that TakeRecorded has passed, and seenCount those of the pool in unrecorded or state.
	takenCount, seenCount int
	unrecorded            []*verifier.Prepared
	// ineffective has those that state recorded under another grant of a replaced signer, which left their key live.
	ineffective []*verifier.Prepared
}

// NewTracker returns a Tracker that has not compared its shard yet.
func NewTracker(pool *Pool) *Tracker {
	tracker := &Tracker{pool: pool}
	tracker.Invalidate()
	return tracker
}

// Invalidate must follow each change of the shard's authority.
func (t *Tracker) Invalidate() { t.settledSize.Store(-1) }

// IsSettled reports that ListMissing would return nothing without recipients.
func (t *Tracker) IsSettled() bool { return t.settledSize.Load() == t.pool.size.Load() }

func (t *Tracker) useState(state *verifier.Verifier) verifier.Revocations {
	if state != t.state {
		t.state, t.takenCount, t.seenCount, t.unrecorded, t.ineffective = state, 0, 0, nil, nil
	}
	return state.GetRevocations()
}

// TakeRecorded returns the country-wide revocations that state has gained since the last call, for Pool.AddEntries.
func (t *Tracker) TakeRecorded(state *verifier.Verifier) (encodings [][]byte) {
	recorded := t.useState(state).ListRevocations()
	for _, revocation := range recorded[t.takenCount:] {
		if revocation.Country != "" {
			encodings = append(encodings, revocation.Data)
		}
	}
	t.takenCount = len(recorded)
	return encodings
}

// ListMissing returns the first revocations of the pool that state lacks and would accept at timestamp. Those
// come first that end a live grant, or name one of recipients, the keys that are about to receive one. A registry
// takes only those, since every client reads it, and so does a shard at its limit.
func (t *Tracker) ListMissing(state *verifier.Verifier, timestamp int64, recipients map[entry.PublicKey]bool) [][]byte {
	recorded := t.useState(state)
	unseen := t.pool.listFrom(uint64(t.seenCount))
	t.seenCount += len(unseen)
	t.unrecorded = slices.DeleteFunc(append(t.unrecorded, unseen...), func(prepared *verifier.Prepared) bool {
		isRecorded := recorded.GetRevocation(prepared.Digest) != nil
		if isRecorded && recorded.NeedsNewSignature(prepared.Entry.RevokeKey, timestamp) {
			t.ineffective = append(t.ineffective, prepared)
		}
		return isRecorded
	})
	var effective, others [][]byte
	for _, prepared := range t.unrecorded {
		switch revocation := prepared.Entry.RevokeKey; {
		case state.GetInheritance().IsPending || !recorded.HasCurrentSigner(&prepared.Entry, timestamp) || revocation.Country != state.GetShardName().GetCountry():
		case recipients[revocation.PublicKey] || len(recorded.ListRevocationTargets(revocation, timestamp)) > 0:
			effective = append(effective, prepared.Data)
		case !state.GetShardName().IsRegistry() && state.CheckAuthority(prepared, timestamp) == nil:
			others = append(others, prepared.Data)
		}
	}
	missing := slices.Concat(effective, others)
	if t.Invalidate(); len(missing) == 0 {
		t.settledSize.Store(int64(t.seenCount))
	}
	return missing[:min(len(missing), maxBatchSize)]
}

// CheckConvergence follows a ListMissing that returned nothing. It fails if a key stays live because the signer of its
// revocation has been replaced in the shard, or if the pool has dropped a revocation.
func (t *Tracker) CheckConvergence(timestamp int64) error {
	if t.pool.hasOverflowed.Load() {
		return fmt.Errorf("this node holds %d MiB of revocations, the limit, and passes on no further one", maxPoolBytes>>20)
	}
	recorded := t.state.GetRevocations()
	for _, prepared := range slices.Concat(t.unrecorded, t.ineffective) {
		if revocation := prepared.Entry.RevokeKey; recorded.NeedsNewSignature(revocation, timestamp) {
			return fmt.Errorf("key %s is revoked in other shards, but that revocation's signer has been replaced in this one", revocation.PublicKey)
		}
	}
	return nil
}
