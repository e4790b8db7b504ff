// Package compaction keeps a replica within the erasure deadline. It schedules compactions, and stops a
// replica that may have missed tombstones from serving records.
package compaction

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// CyclesPerDeadline is how often, at least, compaction starts within the erasure deadline. The
	// rest of the deadline is for the throttled work itself, and for retries.
	CyclesPerDeadline = 4
	// maxInterval also bounds how long outdated snapshots are kept.
	maxInterval = 5 * time.Minute
	// retryDelay follows a cycle that reached no majority or failed to compact.
	retryDelay = time.Second
	// maxReturnDelay bounds the compaction before an overdue replica serves; the rest continues in
	// the background. Reads hide the content meanwhile, and without the bound a restart of all
	// replicas during a bulk erasure would make the shard unreadable for hours.
	maxReturnDelay = time.Minute
)

// Replica is what a Scheduler acts on. Its methods are called concurrently.
type Replica interface {
	// WaitUntilLed reports whether the replica knows a leader and can serve before ctx ends.
	WaitUntilLed(ctx context.Context) bool
	// ConfirmPosition returns once the replica has applied every entry acknowledged before the call.
	ConfirmPosition(ctx context.Context) (uint64, error)
	// HasBacklog reports whether the replica has applied tombstones that it has not compacted.
	HasBacklog() bool
	// CompactStore removes what the applied tombstones erase from segments, caches and snapshots.
	// Its calls do not overlap.
	CompactStore(ctx context.Context) error
	// EraseLog removes the applied entries from the write-ahead log.
	EraseLog(ctx context.Context) error
}

// Config configures a Scheduler.
type Config struct {
	Shard    entry.ShardName
	Replica  Replica
	Deadline time.Duration
	// ConfirmedAt is the last result of GetConfirmedAt before the restart.
	ConfirmedAt int64
	// HasRecords is false for an empty replica, which holds no content that a missed tombstone erases.
	HasRecords bool
	Logger     *slog.Logger
	// OnConfirmed is called when the result of GetConfirmedAt has changed, and OnCompacted with the
	// result of each background compaction.
	OnConfirmed func()
	OnCompacted func(error)
}

// Scheduler runs one replica's compactions. A registry holds no erasable content, so its Scheduler
// starts none and never stops it from serving. It is safe for concurrent use.
type Scheduler struct {
	config      Config
	confirmedAt atomic.Int64
	// monotonicConfirmedAt is confirmedAt by the monotonic clock, which cannot be set back.
	monotonicConfirmedAt atomic.Pointer[time.Time]
	// isReturning is set until a restarted replica has tried to catch up.
	isReturning                      atomic.Bool
	confirmRequests, compactRequests wait.Signal
	// compactSlot is a mutex whose wait a context can end.
	compactSlot *semaphore.Weighted
}

// NewScheduler returns a Scheduler. Call Run.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{config: config, confirmRequests: wait.NewSignal(), compactRequests: wait.NewSignal(), compactSlot: semaphore.NewWeighted(1)}
	s.confirmedAt.Store(config.ConfirmedAt)
	s.monotonicConfirmedAt.Store(new(time.Now().Add(min(0, time.Until(time.UnixMicro(config.ConfirmedAt))))))
	s.isReturning.Store(config.HasRecords && !config.Shard.IsRegistry())
	return s
}

// GetConfirmedAt returns the latest time, in Unix microseconds, at which the replica is known to have
// applied every saved entry.
func (s *Scheduler) GetConfirmedAt() int64 { return s.confirmedAt.Load() }

// GetUnconfirmedDuration returns the age of the oldest tombstone that the replica may have missed.
func (s *Scheduler) GetUnconfirmedDuration() time.Duration {
	return max(time.Since(time.UnixMicro(s.GetConfirmedAt())), time.Since(*s.monotonicConfirmedAt.Load()))
}

// IsOverdue reports whether a tombstone older than the deadline may be unknown to the replica.
func (s *Scheduler) IsOverdue() bool {
	return !s.config.Shard.IsRegistry() && s.GetUnconfirmedDuration() > s.config.Deadline
}

// CheckServing fails while the replica must serve no record.
func (s *Scheduler) CheckServing() error {
	if s.IsOverdue() {
		// After a pause or a jump of the clock, the next cycle may be minutes away.
		s.confirmRequests.Notify()
		return entry.Errorf(entry.CodeNotReady,
			"this replica of shard %s has not reached a majority within the erasure deadline of %s, and may hold erased content; use another replica",
			s.config.Shard, s.config.Deadline)
	}
	if s.isReturning.Load() {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s is applying the tombstones that it missed; use another replica", s.config.Shard)
	}
	return nil
}

// RequestCompaction starts a background compaction before the next cycle.
func (s *Scheduler) RequestCompaction() { s.compactRequests.Notify() }

// Run periodically catches up with a majority and then starts a compaction, until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	if s.config.Shard.IsRegistry() {
		return
	}
	var compactions sync.WaitGroup
	defer compactions.Wait()
	compactions.Go(func() { s.runCompactions(ctx) })
	interval := min(s.config.Deadline/CyclesPerDeadline, maxInterval)
	for {
		delay := min(interval, retryDelay)
		if s.runCycle(ctx) {
			// The jitter keeps a node's shards, and a shard's replicas, from compacting together.
			delay = interval/2 + rand.N(interval/2)
		}
		select {
		case <-time.After(delay):
		case <-s.confirmRequests:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Scheduler) runCycle(ctx context.Context) (isConfirmed bool) {
	leaderContext, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	isConfirmed = s.config.Replica.WaitUntilLed(leaderContext)
	startedAt := time.Now()
	if isConfirmed {
		_, err := s.config.Replica.ConfirmPosition(ctx)
		isConfirmed = err == nil
	}
	// Reads hide what an applied tombstone erases, so within the deadline they need not wait for the files.
	if s.IsOverdue() && isConfirmed && s.config.Replica.HasBacklog() {
		s.compactBeforeServing(ctx)
	}
	if isConfirmed {
		s.confirmedAt.Store(startedAt.UnixMicro())
		s.monotonicConfirmedAt.Store(&startedAt)
		s.config.OnConfirmed()
	}
	s.isReturning.Store(false)
	s.RequestCompaction()
	return isConfirmed && !s.IsOverdue()
}

func (s *Scheduler) compactBeforeServing(ctx context.Context) {
	compactContext, cancel := context.WithTimeout(ctx, maxReturnDelay)
	defer cancel()
	err := s.CompactStore(compactContext)
	if err == nil {
		err = s.config.Replica.EraseLog(compactContext)
	}
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("compaction continues in the background", "error", err)
	}
}

func (s *Scheduler) runCompactions(ctx context.Context) {
	for {
		select {
		case <-s.compactRequests:
		case <-ctx.Done():
			return
		}
		err := s.CompactStore(ctx)
		if s.config.OnCompacted(err); err != nil && wait.Sleep(ctx, retryDelay) {
			s.RequestCompaction()
		}
	}
}

// CompactStore waits for a running compaction, and then calls Replica.CompactStore.
func (s *Scheduler) CompactStore(ctx context.Context) error {
	if err := s.compactSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.compactSlot.Release(1)
	return s.config.Replica.CompactStore(ctx)
}
