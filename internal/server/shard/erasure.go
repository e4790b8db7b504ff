package shard

import (
	"context"
	"errors"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxBacklogTargets is the number of uncompacted tombstone targets, which the store holds in
	// memory, above which compaction starts early.
	maxBacklogTargets = 250_000
	// positionPollInterval is how often Compact checks whether its position is applied.
	positionPollInterval = 10 * time.Millisecond
)

func (s *Runner) newCompactionScheduler(confirmedAt int64) *compaction.Scheduler {
	return compaction.NewScheduler(compaction.Config{
		Shard: s.name, Replica: compactionTarget{s}, Deadline: s.env.ErasureDeadline, ConfirmedAt: confirmedAt, HasRecords: s.store.GetPosition() > 0,
		Logger: s.logger, OnConfirmed: s.syncs.markDirty, OnCompacted: func(err error) { s.problems.setError(problemCompactionFailed, err) },
	})
}

// GetUnconfirmedDuration returns the age of the oldest tombstone that this replica may have missed.
func (s *Runner) GetUnconfirmedDuration() time.Duration {
	return s.compactions.GetUnconfirmedDuration()
}

// Compact waits until minPosition is applied, and returns once no file of this node holds content
// that an applied tombstone erases. It returns the position up to which that holds.
func (s *Runner) Compact(ctx context.Context, minPosition uint64) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if wait.PollUntil(ctx, positionPollInterval, func() bool { return s.applied.Load().Position >= minPosition }) != nil {
		return 0, entry.Errorf(entry.CodePositionNotReached, "shard %s is at position %d on this replica, below the requested %d",
			s.name, s.applied.Load().Position, minPosition)
	}
	position := s.applied.Load().Position
	if err := s.syncs.syncNow(); err != nil {
		return 0, err
	}
	if err := s.compactions.CompactStore(ctx); err != nil {
		return 0, err
	}
	// During a backfill, old records may await tombstones that are not yet fetched.
	return min(position, s.store.GetCompactedPosition()), s.env.Log.Erase(ctx)
}

// SyncTombstones makes the applied tombstones durable in the store.
func (s *Runner) SyncTombstones() error {
	if !(compactionTarget{s}).HasBacklog() {
		return nil
	}
	return s.syncs.syncNow()
}

// compactionTarget implements compaction.Replica.
type compactionTarget struct{ *Runner }

func (t compactionTarget) WaitUntilLed(ctx context.Context) bool {
	_, isLed := t.waitForStatus(ctx, func(current *status) bool { return current.Leader != 0 && current.CanServe })
	return isLed
}

func (t compactionTarget) HasBacklog() bool { return t.store.GetErasureBacklog().TargetCount > 0 }

func (t compactionTarget) CompactStore(ctx context.Context) error {
	// The store compacts only the tombstones that it has synced.
	if err := t.SyncTombstones(); err != nil {
		return err
	}
	_, err := t.store.Compact(ctx)
	if err == nil || errors.Is(err, storage.ErrObjectStore) {
		err = errors.Join(err, t.env.CompactCopies(ctx, t.name, t.store))
	}
	t.ReportError(err)
	return err
}

func (t compactionTarget) EraseLog(ctx context.Context) error { return t.env.Log.Erase(ctx) }
