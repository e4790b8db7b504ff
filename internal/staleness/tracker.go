// Package staleness bounds the age of the state from which a replica, relay or view serves content.
//
// A process asks each node, with one request for all their common shards, for the positions that its
// replicas have applied. A majority that answers includes a signer of every earlier majority-signed
// head. So once the process has reached a majority's positions, it reflects every revocation and
// tombstone that was saved before it asked. Its staleness is the time since the latest such request.
package staleness

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// DefaultLimit is the staleness above which a process sends clients no content.
	DefaultLimit = time.Minute
	// MinLimit is the smallest valid limit.
	MinLimit = time.Second
	// DefaultErasureDeadline applies until a majority of a shard's nodes has reported its own.
	DefaultErasureDeadline = time.Hour

	// maxPendingCount bounds the confirmations that wait for a lagging process.
	maxPendingCount = 512
)

// confirmation states that position covers every entry that was saved before requestedAt.
type confirmation struct {
	requestedAt time.Time
	position    uint64
}

// Tracker measures the staleness of one copy of a shard. It is safe for concurrent use. A nil
// Tracker belongs to a log without replicas, which is never stale.
type Tracker struct {
	monitor     *Monitor
	shard       entry.ShardName
	getPosition func() uint64

	// confirmedAt is the latest requestedAt of the confirmations whose position was reached.
	confirmedAt atomic.Pointer[time.Time]
	// answeredAt is the start of the Monitor's latest round that a majority answered.
	answeredAt            atomic.Pointer[time.Time]
	erasureDeadline       atomic.Int64
	needsOnlyRestrictions atomic.Bool
	// clockOffset is GetTime minus the time since monotonicOrigin, or nil before a majority has answered.
	clockOffset atomic.Pointer[int64]
	// latestClockOffset is the same for GetLatestTime.
	latestClockOffset atomic.Pointer[int64]

	mutex   sync.Mutex
	pending []confirmation
}

// measureAge returns the larger of the monotonic and the wall-clock time since start. The monotonic
// clock stops while a machine is suspended, and the wall clock can be set back.
func measureAge(start time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(start), now.Round(0).Sub(start))
}

// RequireOnlyRestrictions confirms the copy once it reflects the tombstones and the withdrawn permissions,
// even if it lacks later events. That suffices for a relay, whose subscribers judge their own staleness.
func (t *Tracker) RequireOnlyRestrictions() { t.needsOnlyRestrictions.Store(true) }

// AddConfirmation records that, according to a majority, position covers every entry that was saved
// before requestedAt. It takes effect when the copy reaches position.
func (t *Tracker) AddConfirmation(requestedAt time.Time, position uint64) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(earlier confirmation) bool {
		return earlier.position >= position && !earlier.requestedAt.After(requestedAt)
	})
	t.pending = append(t.pending[:min(len(t.pending), maxPendingCount-1)], confirmation{requestedAt, position})
	t.applyReachedConfirmations()
}

// applyReachedConfirmations requires t.mutex.
func (t *Tracker) applyReachedConfirmations() {
	position := t.getPosition()
	t.pending = slices.DeleteFunc(t.pending, func(pending confirmation) bool {
		isReached := pending.position <= position
		if isReached && pending.requestedAt.After(*t.confirmedAt.Load()) {
			t.confirmedAt.Store(new(pending.requestedAt))
		}
		return isReached
	})
}

// GetStaleness returns the age of the oldest saved entry that the copy may lack.
func (t *Tracker) GetStaleness() time.Duration {
	if t == nil {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.applyReachedConfirmations()
	return measureAge(*t.confirmedAt.Load())
}

func (t *Tracker) getErasureDeadline() time.Duration {
	return cmp.Or(time.Duration(t.erasureDeadline.Load()), DefaultErasureDeadline)
}

func (t *Tracker) getServingLimit() time.Duration {
	return cmp.Or(t.monitor.getLimit(), min(DefaultLimit, t.getErasureDeadline()))
}

// IsAging reports whether more than half of the limit of CheckServing has passed, which takes several lost or unreached confirmations.
func (t *Tracker) IsAging() bool {
	limit := t.getServingLimit() / 2
	return measureAge(*t.confirmedAt.Load()) >= limit && t.GetStaleness() >= limit
}

// CheckServing fails with entry.CodeNotReady while the copy is too stale for other processes to
// read. It takes no lock while it succeeds, because it precedes every write to a subscriber.
func (t *Tracker) CheckServing() error {
	if t == nil {
		return nil
	}
	return t.checkLimit(t.getServingLimit())
}

// CheckLocalRead is CheckServing for the process's own reads, whose default limit is the erasure deadline.
func (t *Tracker) CheckLocalRead() error {
	if t == nil {
		return nil
	}
	return t.checkLimit(cmp.Or(t.monitor.getLimit(), t.getErasureDeadline()))
}

func (t *Tracker) checkLimit(limit time.Duration) error {
	if measureAge(*t.confirmedAt.Load()) < limit || t.GetStaleness() < limit {
		return nil
	}
	return entry.Errorf(entry.CodeNotReady,
		"no majority has confirmed this copy of shard %s within %s, so it may lack revocations and tombstones; use another server, restore the majority, or raise max_staleness",
		t.shard, limit)
}

// Close stops the Monitor's requests for the copy.
func (t *Tracker) Close() {
	if t != nil {
		t.monitor.trackers.Delete(t)
	}
}
