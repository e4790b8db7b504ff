package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// fakeSyncTarget fails its first failureCount syncs.
type fakeSyncTarget struct {
	failureCount, syncCount, rewriteCount atomic.Int32
	// smallSyncTicks, if not nil, makes every sync small.
	smallSyncTicks <-chan time.Time
}

func (f *fakeSyncTarget) startScheduler(t *testing.T) *syncScheduler {
	s := &syncScheduler{
		dirty: wait.NewSignal(), urgent: wait.NewSignal(), hasStoreFailed: func() bool { return false }, isLogBusy: func() bool { return false },
		isSmall: func() bool { return f.smallSyncTicks != nil }, smallSyncTicks: f.smallSyncTicks,
		rewriteLog: func() { f.rewriteCount.Add(1) },
		storeApplyPoint: func(onReported func()) error {
			if f.failureCount.Add(-1) >= 0 {
				return storage.ErrNoSpace
			}
			f.syncCount.Add(1)
			onReported()
			return nil
		},
	}
	go s.run(t.Context())
	return s
}

func TestChangesShareOneSyncAndAnIdleStoreGetsNone(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var target fakeSyncTarget
		s := target.startScheduler(t)
		for range 100 {
			s.markDirty()
			time.Sleep(time.Millisecond)
		}
		for _, delay := range []time.Duration{syncInterval * 3 / 2, time.Hour} {
			if time.Sleep(delay); target.syncCount.Load() != 1 {
				t.Fatalf("%d syncs ran after %s, expected 1", target.syncCount.Load(), delay)
			}
		}
	})
}

func TestLogIsRewrittenOnlyAfterASuccessfulSync(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var target fakeSyncTarget
		target.failureCount.Store(4)
		s := target.startScheduler(t)
		s.markDirty()
		s.requestRelease(true)
		for expectedCount := range int32(2) {
			time.Sleep(3 * spacePollInterval)
			if target.syncCount.Load() != expectedCount || target.rewriteCount.Load() != expectedCount {
				t.Fatalf("%d syncs and %d rewrites ran, expected %d of each", target.syncCount.Load(), target.rewriteCount.Load(), expectedCount)
			}
		}
	})
}

func TestSmallSyncsOfAllShardsShareOneRateUnlessUrgent(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		target := fakeSyncTarget{smallSyncTicks: time.Tick(time.Second)}
		schedulers := make([]*syncScheduler, 100)
		for i := range schedulers {
			schedulers[i] = target.startScheduler(t)
			schedulers[i].markDirty()
		}
		time.Sleep(20 * time.Second)
		if count := target.syncCount.Load(); count < 14 || count > 20 {
			t.Fatalf("%d syncs ran in 20 ticks, expected 14 to 20", count)
		}
		for _, s := range schedulers {
			s.requestSync()
		}
		if synctest.Wait(); target.syncCount.Load() != 100 {
			t.Fatalf("%d syncs ran, expected 100", target.syncCount.Load())
		}
	})
}

// A head is announced before it marks the store as dirty.
func TestSyncHeadStoresAHeadThatHasNotMarkedTheStoreYet(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var target fakeSyncTarget
		runner := &Runner{ctx: t.Context(), syncs: target.startScheduler(t)}
		if err := runner.SyncHead(); err != nil || target.syncCount.Load() != 1 {
			t.Errorf("SyncHead returned %v after %d syncs, expected 1", err, target.syncCount.Load())
		}
	})
}
