// Package rewrites decides when erasure rewrites the objects of a shard. Readers hide erased content
// at once, so an object waits until its oldest unapplied tombstone is half the erasure deadline old, and is
// then rewritten with all its tombstones. See journal/decisions/object-rewrites.md.
package rewrites

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

const (
	// The last 1/marginDivisor of the deadline, and at least minMargin, is for an outage of the store and for a follower's takeover.
	marginDivisor = 2
	minMargin     = time.Minute
	// A follower starts 1/takeoverDivisor of the deadline, and at least half of minMargin, after the leader.
	takeoverDivisor = 16
	// assumedBytesPerSecond is a low estimate of the rate at which a shard's objects are rewritten and confirmed.
	assumedBytesPerSecond = 8 << 20
	// maxBatchCount bounds the commit times that a Schedule remembers within one deadline.
	maxBatchCount = 1024
)

// tombstoneBatch is the tombstones after the previous batch, up to lastPosition. The first was committed at committedAt.
type tombstoneBatch struct {
	lastPosition uint64
	committedAt  time.Time
}

// deferral is a verified object that lacks no tombstone below tombstonePosition.
type deferral struct {
	name              sealed.Name
	size              int64
	tombstonePosition uint64
	committedAt       time.Time
	// isTaken means that TakeDueSegments has returned the object, which is then never deferred again.
	isTaken bool
}

// Schedule holds the objects whose rewrite can wait. It is only in memory: after a restart, every outdated
// object is due. It is safe for concurrent use.
type Schedule struct {
	deadline time.Duration
	getTime  func() time.Time

	// queuedBytes is the size of the deferred and started objects at the last TakeDueSegments.
	queuedBytes atomic.Int64

	mutex     sync.Mutex
	batches   []tombstoneBatch
	deferrals map[uint64]deferral // by the first position of the segment
	// started has the objects that are no longer deferred, until FinishRewrite, with the same keys.
	started map[uint64]deferral
	// duePosition ends the tombstones that must not wait, because they are expedited, old or of unknown age.
	duePosition uint64
	// takeoverDelay is how much later than the leader this replica starts, as of the last TakeDueSegments.
	takeoverDelay time.Duration
}

// NewSchedule returns the Schedule of a log that ends at position. It defers nothing unless deadline exceeds a minute.
func NewSchedule(deadline time.Duration, position uint64, getTime func() time.Time) *Schedule {
	return &Schedule{deadline: deadline, getTime: getTime, duePosition: position, deferrals: map[uint64]deferral{}, started: map[uint64]deferral{}}
}

func (s *Schedule) getMargin() time.Duration { return max(s.deadline/marginDivisor, minMargin) }

// getSlack returns how much longer the leader may leave a tombstone unapplied.
func (s *Schedule) getSlack(committedAt, now time.Time) time.Duration {
	// The wall clock covers a suspended machine, and the monotonic one a clock that is set back.
	return s.deadline - s.getMargin() - max(now.Sub(committedAt), now.Round(0).Sub(committedAt))
}

// AddTombstone records the log time of the next tombstone. Log time can be ahead of the clock.
func (s *Schedule) AddTombstone(position uint64, timestamp time.Time) {
	now := s.getTime()
	committedAt := now.Add(min(0, timestamp.Sub(now)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.batches) - 1; last >= 0 && committedAt.Sub(s.batches[last].committedAt) < s.deadline/maxBatchCount {
		s.batches[last].lastPosition = position
	} else {
		s.batches = append(s.batches, tombstoneBatch{position, committedAt})
	}
	for len(s.batches) > 0 && s.getSlack(s.batches[0].committedAt, now) <= -s.getMargin() {
		s.duePosition, s.batches = max(s.duePosition, s.batches[0].lastPosition), s.batches[1:]
	}
}

// Expedite makes the tombstones up to position due.
func (s *Schedule) Expedite(position uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.duePosition = max(s.duePosition, position)
}

// DeferRewrite replaces the deferral of the object's segment. The object must be verified, and lack no
// tombstone below tombstonePosition. It is not deferred if that tombstone or the object is due.
func (s *Schedule) DeferRewrite(name sealed.Name, size int64, tombstonePosition uint64) {
	now := s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.deferrals, name.First)
	index := sort.Search(len(s.batches), func(i int) bool { return s.batches[i].lastPosition >= tombstonePosition })
	index = min(index, len(s.batches)-1) // A tombstone that is still to come follows the last batch.
	outdated := deferral{name: name, size: size, tombstonePosition: tombstonePosition, committedAt: now}
	if index >= 0 {
		outdated.committedAt = s.batches[index].committedAt
	}
	started := s.started[name.First]
	outdated.isTaken = started.isTaken && started.name == name
	if !outdated.isTaken && tombstonePosition > s.duePosition && index >= 0 && s.getSlack(outdated.committedAt, now) > -s.takeoverDelay {
		s.deferrals[name.First] = outdated
	} else {
		s.startRewrite(outdated)
	}
}

// startRewrite keeps the time of an earlier tombstone of the segment. It requires s.mutex.
func (s *Schedule) startRewrite(outdated deferral) {
	delete(s.deferrals, outdated.name.First)
	if earlier, isStarted := s.started[outdated.name.First]; isStarted && earlier.committedAt.Before(outdated.committedAt) {
		outdated.committedAt = earlier.committedAt
	}
	s.started[outdated.name.First] = outdated
}

// FinishRewrite records that the segment from position first has no object but a current or deferred one.
func (s *Schedule) FinishRewrite(first uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.started, first)
}

// ListOverdue returns the objects whose rewrites have not finished within the deadline, in the order of their positions.
func (s *Schedule) ListOverdue() (names []sealed.Name) {
	now := s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, outdated := range s.started {
		if s.deadline > 0 && s.getSlack(outdated.committedAt, now) < -s.getMargin() {
			names = append(names, outdated.name)
		}
	}
	slices.SortFunc(names, func(a, b sealed.Name) int { return cmp.Compare(a.First, b.First) })
	return names
}

// GetQueuedBytes returns the size of the objects that awaited a rewrite at the last TakeDueSegments.
func (s *Schedule) GetQueuedBytes() int64 { return s.queuedBytes.Load() }

// CancelDeferral ends the deferral of the segment from position first, if it has one.
func (s *Schedule) CancelDeferral(first uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if deferred, isFound := s.deferrals[first]; isFound {
		s.startRewrite(deferred)
	}
}

// IsDeferred reports whether the rewrite of the named object can wait.
func (s *Schedule) IsDeferred(name sealed.Name) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deferred, isFound := s.deferrals[name.First]
	return isFound && deferred.name == name
}

// HasDeferredThrough reports whether a deferred object may lack a tombstone up to position.
func (s *Schedule) HasDeferredThrough(position uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deferred := range s.deferrals {
		if deferred.tombstonePosition <= position {
			return true
		}
	}
	return false
}

// NodeLoad describes the budget that the rewrites of a node's shards share. The zero value is unlimited.
type NodeLoad struct {
	// BytesPerSecond is a low estimate of the size of the objects that the node rewrites in a second.
	BytesPerSecond float64
	// OtherBytes is the sum of GetQueuedBytes of the other shards.
	OtherBytes int64
}

// estimateDuration returns the time within which the shard has rewritten ownBytes, even if all other shards go first.
func (l NodeLoad) estimateDuration(ownBytes int64) time.Duration {
	seconds := float64(ownBytes) / assumedBytesPerSecond
	if l.BytesPerSecond > 0 {
		seconds = max(seconds, float64(ownBytes+l.OtherBytes)/l.BytesPerSecond)
	}
	return time.Duration(min(seconds, math.MaxInt32) * float64(time.Second))
}

// TakeDueSegments ends the deferrals whose rewrites must start now for all to finish in time, earliest
// deadline first. A follower leaves the start of the margin to the leader, so that normally only the leader uploads.
func (s *Schedule) TakeDueSegments(isLeader bool, load NodeLoad) (firstPositions []uint64) {
	now := s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sorted := slices.SortedFunc(maps.Values(s.deferrals), func(a, b deferral) int {
		return cmp.Or(cmp.Compare(a.tombstonePosition, b.tombstonePosition), cmp.Compare(a.name.First, b.name.First))
	})
	var dueCount int
	if s.takeoverDelay = 0; !isLeader {
		s.takeoverDelay = max(s.deadline/takeoverDivisor, minMargin/2)
	}
	var queuedBytes int64
	for _, outdated := range s.started {
		queuedBytes += outdated.size
	}
	for i, deferred := range sorted {
		queuedBytes += deferred.size
		if deferred.tombstonePosition <= s.duePosition || s.getSlack(deferred.committedAt, now) <= load.estimateDuration(queuedBytes)-s.takeoverDelay {
			dueCount = i + 1
		}
	}
	s.queuedBytes.Store(queuedBytes)
	for _, due := range sorted[:dueCount] {
		due.isTaken = true
		s.startRewrite(due)
		firstPositions = append(firstPositions, due.name.First)
	}
	return firstPositions
}
