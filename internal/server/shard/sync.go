package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// syncInterval is the mean time for which applied records stay unsynced. The write-ahead log
	// holds them meanwhile, so it bounds only the work of a restart.
	syncInterval = 4 * time.Second
	// While the node's log exceeds busyLogBytes, busySyncInterval applies. Unsynced records keep their
	// memory and their log files from being reused, and both are slower when new (journal/measurements/disk.md).
	busySyncInterval = time.Second
	busyLogBytes     = 256 << 20
	// A sync of less than smallSyncBytes also waits for a tick that all shards share.
	smallSyncBytes = 4 << 20
)

// syncScheduler decides when a replica's store is synced.
type syncScheduler struct {
	// storeApplyPoint makes everything applied durable. If it succeeds, it later calls onReported.
	storeApplyPoint                    func(onReported func()) error
	hasStoreFailed, isLogBusy, isSmall func() bool
	smallSyncTicks                     <-chan time.Time
	// rewriteLog makes the replica release all its present records in the write-ahead log.
	rewriteLog func()

	// rewriteRetry belongs to the raft task, and repeats a request whose rewrite did not fit the disk. It may be nil.
	rewriteRetry *time.Timer

	// isDirty is set while the apply point differs from the stored one.
	isDirty atomic.Bool
	// isRewriteRequested is set while the write-ahead log waits for the replica's old records.
	isRewriteRequested atomic.Bool
	// isSyncing is set from the capture of an apply point until the replica knows that it is stored.
	isSyncing     atomic.Bool
	dirty, urgent wait.Signal
	// mutex is held while an apply point is captured and stored.
	mutex sync.Mutex
}

func (s *syncScheduler) markDirty() {
	if !s.isDirty.Load() {
		s.isDirty.Store(true)
		s.dirty.Notify()
	}
}

// requestSync asks for a sync now, unless one is running whose effect the replica has not seen.
func (s *syncScheduler) requestSync() {
	if !s.isSyncing.Load() {
		s.urgent.Notify()
	}
}

// requestRelease makes the replica release its applied records in the write-ahead log, and with
// needsRewrite all its present ones.
func (s *syncScheduler) requestRelease(needsRewrite bool) {
	if needsRewrite {
		s.isRewriteRequested.Store(true)
	}
	s.urgent.Notify()
}

// run syncs a changed store after a delay, or at once on request. An idle shard has no timer.
func (s *syncScheduler) run(ctx context.Context) {
	var due, tick <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.dirty:
			if due == nil {
				interval := syncInterval
				if s.isLogBusy() {
					interval = busySyncInterval
				}
				// The jitter spreads the syncs of a node's shards, and of a shard's replicas.
				due = time.After(interval/2 + rand.N(interval))
			}
			continue
		case <-due:
			if s.isSmall() {
				// A shard that turns busy meanwhile requests an urgent sync.
				tick = s.smallSyncTicks
				continue
			}
		case <-tick:
		case <-s.urgent:
		}
		due, tick = nil, nil
		isRewriteRequested := s.isRewriteRequested.Swap(false)
		if s.syncWithRetries(ctx) && isRewriteRequested {
			s.rewriteLog()
		}
	}
}

// syncWithRetries reports whether syncNow succeeded before ctx ended.
func (s *syncScheduler) syncWithRetries(ctx context.Context) bool {
	return wait.PollUntil(ctx, spacePollInterval, func() bool { return s.syncNow() == nil }) == nil
}

// syncNow makes everything that was applied before the call durable in the store.
func (s *syncScheduler) syncNow() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasStoreFailed() {
		return storage.ErrFailed
	}
	if !s.isDirty.Swap(false) {
		return nil
	}
	s.isSyncing.Store(true)
	err := s.storeApplyPoint(func() { s.isSyncing.Store(false) })
	if err != nil {
		s.isSyncing.Store(false)
		s.markDirty()
	}
	return err
}
