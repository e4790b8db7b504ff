package shard

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// ErasureCyclesPerDeadline is how often, at least, compaction starts within the erasure
	// deadline. The rest of the deadline is for the throttled work itself, and for retries.
	ErasureCyclesPerDeadline = 4
	// maxErasureInterval also bounds how long outdated snapshots are kept.
	maxErasureInterval = 5 * time.Minute
	// erasureRetryDelay follows a cycle that reached no majority or failed to compact.
	erasureRetryDelay = time.Second
	// maxReturnDelay bounds the compaction before a returning replica serves; the rest continues in
	// the background. Reads hide the content meanwhile, and without the bound a restart of all
	// replicas during a bulk erasure would make the shard unreadable for hours.
	maxReturnDelay = time.Minute
	// maxBacklogTargets is the number of uncompacted tombstone targets, which the store holds in
	// memory, above which compaction starts early.
	maxBacklogTargets = 250_000
	// positionPollInterval is how often Compact checks whether its position is applied.
	positionPollInterval = 10 * time.Millisecond
)

// erasureState schedules compaction, and keeps a replica that may have missed tombstones from
// serving records. A registry holds no erasable content, and uses none of it.
type erasureState struct {
	// currentAt is the latest time, in Unix microseconds, at which the replica is known to have
	// applied every saved entry. It survives a restart.
	currentAt atomic.Int64
	// hasReturned is closed once a restarted replica has tried to catch up, and has compacted.
	hasReturned                      chan struct{}
	confirmRequests, compactRequests wait.Signal
	// compactSlot is a mutex whose wait a context can end.
	compactSlot *semaphore.Weighted
}

func (s *Shard) initializeErasure(currentAt int64) {
	erasure := &s.erasure
	erasure.currentAt.Store(currentAt)
	erasure.hasReturned, erasure.compactSlot = make(chan struct{}), semaphore.NewWeighted(1)
	erasure.confirmRequests, erasure.compactRequests = wait.NewSignal(), wait.NewSignal()
	if s.name.IsRegistry() || s.store.GetPosition() == 0 {
		close(erasure.hasReturned)
	}
}

// isErasureOverdue reports whether a tombstone older than the erasure deadline may be unknown to
// this replica.
func (s *Shard) isErasureOverdue() bool {
	return !s.name.IsRegistry() && s.GetUnconfirmedDuration() > s.env.ErasureDeadline
}

// GetUnconfirmedDuration returns the age of the oldest tombstone that this replica may have missed.
func (s *Shard) GetUnconfirmedDuration() time.Duration {
	return time.Since(time.UnixMicro(s.erasure.currentAt.Load()))
}

func (s *Shard) isReturning() bool {
	select {
	case <-s.erasure.hasReturned:
		return false
	default:
		return true
	}
}

// checkErasure fails while the replica must serve no record.
func (s *Shard) checkErasure() error {
	if s.isErasureOverdue() {
		// After a pause or a jump of the clock, the next cycle may be minutes away.
		s.erasure.confirmRequests.Notify()
		return entry.Errorf(entry.CodeNotReady,
			"this replica of shard %s has not reached a majority within the erasure deadline of %s, and may hold erased content; use another replica",
			s.name, s.env.ErasureDeadline)
	}
	if s.isReturning() {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s is applying the tombstones that it missed; use another replica", s.name)
	}
	return nil
}

// runErasure periodically catches up with a majority, and then starts a compaction.
func (s *Shard) runErasure() {
	interval := min(s.env.ErasureDeadline/ErasureCyclesPerDeadline, maxErasureInterval)
	for {
		delay := min(interval, erasureRetryDelay)
		if s.runErasureCycle() {
			// The jitter keeps a node's shards, and a shard's replicas, from compacting together.
			delay = interval/2 + rand.N(interval/2)
		}
		select {
		case <-time.After(delay):
		case <-s.erasure.confirmRequests:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Shard) runErasureCycle() (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(s.ctx, erasureRetryDelay)
	defer cancel()
	_, isConfirmed = s.waitForStatus(ctx, func(current *status) bool { return current.Leader != 0 && current.CanServe })
	startedAt := time.Now().UnixMicro()
	if isConfirmed {
		_, err := s.ConfirmPosition(s.ctx)
		isConfirmed = err == nil
	}
	if s.isReturning() || s.isErasureOverdue() && isConfirmed {
		s.compactBeforeServing()
	}
	if isConfirmed {
		s.erasure.currentAt.Store(startedAt)
		s.syncs.markDirty()
	}
	if s.isReturning() {
		close(s.erasure.hasReturned)
	}
	s.erasure.compactRequests.Notify()
	return isConfirmed && !s.isErasureOverdue()
}

func (s *Shard) compactBeforeServing() {
	if s.store.GetErasureBacklog().TargetCount == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxReturnDelay)
	defer cancel()
	if _, err := s.Compact(ctx, 0); err != nil && s.ctx.Err() == nil {
		s.logger.Warn("compaction continues in the background", "error", err)
	}
}

func (s *Shard) runCompaction() {
	for {
		select {
		case <-s.erasure.compactRequests:
		case <-s.ctx.Done():
			return
		}
		err := s.compactStore(s.ctx)
		s.recordProblem(problemCompactionFailed, err)
		if err != nil && wait.Sleep(s.ctx, erasureRetryDelay) {
			s.erasure.compactRequests.Notify()
		}
	}
}

// Compact waits until minPosition is applied, and returns once no file of this node holds content
// that an applied tombstone erases. It returns the position up to which that holds.
func (s *Shard) Compact(ctx context.Context, minPosition uint64) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if wait.PollUntil(ctx, positionPollInterval, func() bool { return s.applied.Load().Position >= minPosition }) != nil {
		return 0, entry.Errorf(entry.CodePositionNotReached, "shard %s is at position %d on this replica, below the requested %d",
			s.name, s.applied.Load().Position, minPosition)
	}
	position := s.applied.Load().Position
	if err := s.syncStore(); err != nil {
		return 0, err
	}
	if err := s.compactStore(ctx); err != nil {
		return 0, err
	}
	// During a backfill, old records may await tombstones that are not yet fetched.
	return min(position, s.store.GetCompactedPosition()), s.env.Log.Erase(ctx)
}

// compactStore removes what the applied tombstones erase from segments, caches and snapshots.
func (s *Shard) compactStore(ctx context.Context) error {
	if err := s.erasure.compactSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.erasure.compactSlot.Release(1)
	// The store compacts only the tombstones that it has synced.
	if s.store.GetErasureBacklog().TargetCount > 0 {
		if err := s.syncStore(); err != nil {
			return err
		}
	}
	if _, err := s.store.Compact(ctx); err != nil {
		s.ReportError(err)
		return err
	}
	return s.env.CompactCopies(ctx, s.name, s.store)
}
