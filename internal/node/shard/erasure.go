package shard

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// ErasureCyclesPerDeadline is how often compaction runs within the erasure deadline. The rest
	// of the deadline is for the throttled work itself, and for retries.
	ErasureCyclesPerDeadline = 4
	// erasureRetryDelay follows a cycle that reached no majority or failed to compact.
	erasureRetryDelay = time.Second
	// maxBacklogTargets is the number of uncompacted tombstone targets, which the store holds in
	// memory, above which compaction starts early.
	maxBacklogTargets = 250_000
	// positionPollInterval is how often Compact checks whether its position is applied.
	positionPollInterval = 10 * time.Millisecond
)

// mayHaveMissedErasure reports whether a tombstone older than the erasure deadline may be unknown
// to this replica. A registry holds no erasable content.
func (s *Shard) mayHaveMissedErasure() bool {
	return !s.name.IsRegistry() && time.Since(time.UnixMicro(s.currentAt.Load())) > s.env.ErasureDeadline
}

// runErasure periodically catches up with a majority and compacts.
func (s *Shard) runErasure() {
	if s.name.IsRegistry() {
		return
	}
	interval := s.env.ErasureDeadline / ErasureCyclesPerDeadline
	// A restart continues the schedule, so that frequent restarts cannot postpone erasure.
	delay := min(interval, interval-time.Since(time.UnixMicro(s.currentAt.Load())))
	for {
		select {
		case <-time.After(delay):
		case <-s.compactRequests:
		case <-s.ctx.Done():
			return
		}
		if s.runErasureCycle() {
			// The jitter keeps a node's shards, and a shard's replicas, from compacting together.
			delay = interval/2 + rand.N(interval/2)
		} else {
			delay = min(interval, erasureRetryDelay)
		}
	}
}

func (s *Shard) runErasureCycle() (isComplete bool) {
	ctx, cancel := context.WithTimeout(s.ctx, erasureRetryDelay)
	s.waitForStatus(ctx, func(current *status) bool { return current.Leader != 0 && current.CanServe })
	cancel()
	startedAt := time.Now().UnixMicro()
	_, confirmError := s.ConfirmPosition(s.ctx)
	// Reads hide content from its tombstone on, so a replica that is serving goes on while it
	// compacts. One that was away serves again only afterwards.
	if confirmError == nil && !s.mayHaveMissedErasure() {
		s.currentAt.Store(startedAt)
	}
	err := s.compactStore(s.ctx)
	s.recordProblem(problemCompactionFailed, err)
	if confirmError != nil || err != nil {
		return false
	}
	s.currentAt.Store(startedAt)
	s.syncs.markDirty()
	return !s.mayHaveMissedErasure()
}

// Compact waits until minPosition is applied, and returns once no file of this node holds content
// that an applied tombstone erases. It returns the position up to which that holds.
func (s *Shard) Compact(ctx context.Context, minPosition uint64) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	for s.applied.Load().Position < minPosition {
		select {
		case <-time.After(positionPollInterval):
		case <-ctx.Done():
			return 0, entry.Errorf(entry.CodePositionNotReached, "shard %s is at position %d on this replica, below the requested %d",
				s.name, s.applied.Load().Position, minPosition)
		}
	}
	position := s.applied.Load().Position
	if err := s.compactStore(ctx); err != nil {
		return 0, err
	}
	// During a backfill, old records may await tombstones that are not yet fetched.
	return min(position, s.store.GetCompactedPosition()), s.env.Log.Erase(ctx)
}

// compactStore removes what the applied tombstones erase from segments, caches and snapshots.
func (s *Shard) compactStore(ctx context.Context) error {
	select {
	case s.compactSlot <- struct{}{}:
		defer func() { <-s.compactSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := s.syncStore(); err != nil {
		return err
	}
	if _, err := s.store.Compact(ctx); err != nil {
		s.ReportError(err)
		return err
	}
	return s.env.CompactCopies(ctx, s.name, s.store)
}
