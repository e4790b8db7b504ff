package compaction

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const testDeadline = time.Hour

type fakeReplica struct {
	lacksMajority, hasBacklog atomic.Bool
	compactionDuration        time.Duration
	failureCount              atomic.Int32
}

func (*fakeReplica) WaitUntilLed(context.Context) bool { return true }
func (*fakeReplica) EraseLog(context.Context) error    { return nil }
func (r *fakeReplica) HasBacklog() bool                { return r.hasBacklog.Load() }

func (r *fakeReplica) ConfirmPosition(context.Context) (uint64, error) {
	if r.lacksMajority.Load() {
		return 0, entry.Errorf(entry.CodeNoQuorum, "no majority")
	}
	return 1, nil
}

func (r *fakeReplica) CompactStore(ctx context.Context) error {
	if !r.HasBacklog() {
		return nil
	}
	if !wait.Sleep(ctx, r.compactionDuration) || r.failureCount.Add(-1) >= 0 {
		return errors.New("the compaction was interrupted")
	}
	r.hasBacklog.Store(false)
	return nil
}

func startScheduler(t *testing.T, replica *fakeReplica) *Scheduler {
	return startSchedulerAfter(t, replica, 0)
}

func startSchedulerAfter(t *testing.T, replica *fakeReplica, downtime time.Duration) *Scheduler {
	s := NewScheduler(Config{
		Shard: "nl/rtm", Replica: replica, Deadline: testDeadline, ConfirmedAt: time.Now().Add(-downtime).UnixMicro(), HasRecords: true,
		Logger: slog.New(slog.DiscardHandler), OnConfirmed: func() {}, OnCompacted: func(error) {},
	})
	go s.Run(t.Context())
	return s
}

func TestTombstoneIsCompactedWithinOneIntervalDespiteFailures(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		replica := &fakeReplica{compactionDuration: time.Second}
		s := startScheduler(t, replica)
		synctest.Wait()
		replica.failureCount.Store(3)
		replica.hasBacklog.Store(true)
		if time.Sleep(maxInterval + 10*time.Second); replica.HasBacklog() {
			t.Fatal("the tombstone is not compacted")
		}
		testutil.RequireNoError(t, s.CheckServing())
	})
}

func TestReplicaWithoutAMajorityServesUntilTheDeadlineAndAgainAfterCompacting(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		replica := &fakeReplica{compactionDuration: 10 * time.Second}
		replica.lacksMajority.Store(true)
		s := startScheduler(t, replica)
		time.Sleep(testDeadline)
		testutil.RequireNoError(t, s.CheckServing())
		time.Sleep(retryDelay / 2)
		testutil.RequireCode(t, s.CheckServing(), entry.CodeNotReady)

		replica.hasBacklog.Store(true)
		replica.lacksMajority.Store(false)
		// A refused read starts the next cycle at once.
		testutil.RequireCode(t, s.CheckServing(), entry.CodeNotReady)
		time.Sleep(replica.compactionDuration - time.Nanosecond)
		testutil.RequireCode(t, s.CheckServing(), entry.CodeNotReady)
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		testutil.RequireNoError(t, s.CheckServing())
	})
}

func TestReplicaThatRestartsWithinTheDeadlineServesWhileItCompacts(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		replica := &fakeReplica{compactionDuration: 10 * time.Second}
		replica.hasBacklog.Store(true)
		s := startScheduler(t, replica)
		synctest.Wait()
		testutil.RequireNoError(t, s.CheckServing())
		if time.Sleep(replica.compactionDuration + time.Millisecond); replica.HasBacklog() {
			t.Fatal("the compaction did not start at once")
		}
	})
}

func TestLongCompactionDelaysAnOverdueReplicaOnlyByTheBound(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		replica := &fakeReplica{compactionDuration: 10 * maxReturnDelay}
		replica.hasBacklog.Store(true)
		s := startSchedulerAfter(t, replica, 2*testDeadline)
		time.Sleep(maxReturnDelay - time.Second)
		testutil.RequireCode(t, s.CheckServing(), entry.CodeNotReady)
		time.Sleep(2 * time.Second)
		testutil.RequireNoError(t, s.CheckServing())
		if time.Sleep(replica.compactionDuration); replica.HasBacklog() {
			t.Fatal("the compaction did not continue in the background")
		}
	})
}

func TestWallClockBehindTheConfirmationDoesNotExtendTheDeadline(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		replica := &fakeReplica{}
		replica.lacksMajority.Store(true)
		s := startSchedulerAfter(t, replica, -10*testDeadline)
		time.Sleep(testDeadline + retryDelay/2)
		testutil.RequireCode(t, s.CheckServing(), entry.CodeNotReady)
	})
}
