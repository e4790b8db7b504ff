package storage

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const testErasureDeadline = 10 * time.Minute

// rewriteFixture is three replicas whose clock is the log's. Each segment has an event of every key that is not erased.
type rewriteFixture struct {
	*archiveFixture
	uploadCount    atomic.Int64
	erasedKeyCount int
}

func newRewriteFixture(t *testing.T) *rewriteFixture {
	h := newHistory(t, 1)
	f := &rewriteFixture{archiveFixture: newAdjustedArchiveFixture(t, h, 3, h.GetPosition(), func(options *Options) {
		options.ErasureDeadline, options.GetTime = testErasureDeadline, func() time.Time { return time.UnixMicro(h.GetClock()) }
	})}
	f.bucket.beforeUpload = func() { f.uploadCount.Add(1) }
	f.sealSegment()
	f.sealSegment()
	return f
}

func (f *rewriteFixture) sealSegment() {
	for isFirst := true; isFirst || f.GetPosition()%(1<<testSegmentHeight) != 0; isFirst = false {
		f.writers[0].AppendEvent("scan", fmt.Sprint("key-", f.GetPosition()%32), fmt.Sprintf("marker-%d;", f.GetPosition()))
	}
	for _, replica := range f.listPresent() {
		testutil.RequireNoError(f.t, f.syncTo(replica.ShardStore, f.GetPosition()))
	}
	testutil.RequireNoError(f.t, f.runArchivers())
}

func (f *rewriteFixture) eraseNextKey() uint64 {
	f.erasedKeyCount++
	return f.Admin.EraseKey(fmt.Sprint("key-", f.erasedKeyCount))
}

func (f *rewriteFixture) requireRewriteCount(expected uint64) {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.runArchivers())
	if actual := uint64(f.uploadCount.Load()) - f.GetPosition()>>testSegmentHeight; actual != expected {
		f.t.Fatalf("the replicas have rewritten %d objects, expected %d", actual, expected)
	}
}

func TestSteadyErasureRewritesEachObjectOnceBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	for range 4 {
		f.eraseNextKey()
		f.sealSegment()
		f.AdvanceClock(5 * time.Second)
	}
	f.AdvanceClock(4 * time.Minute)
	f.requireRewriteCount(0)
	for _, replica := range f.replicas {
		if status := replica.archiver.GetStatus(); status.PendingCount > 0 || replica.GetEvictedPosition() != f.GetPosition() || replica.archiver.HasErasedThrough(f.GetPosition()) {
			t.Fatalf("a replica has evicted position %d, has status %+v, or reports the objects as erased", replica.GetEvictedPosition(), status)
		}
		f.checkReads(replica, Range{})
	}
	f.AdvanceClock(time.Minute)
	f.requireRewriteCount(5)
	f.checkSettled()
}

func TestEvictionCompactsNoLaterTombstone(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1).extend(2 << testSegmentHeight)
	f := newArchiveFixture(t, h, 1, 1)
	replica, tombstone := f.replicas[0], h.Admin.EraseKey(h.keys[0])
	testutil.RequireNoError(t, h.syncTo(replica.ShardStore, tombstone))
	testutil.RequireNoError(t, f.runArchivers())
	if evicted, backlog := replica.GetEvictedPosition(), replica.GetErasureBacklog(); evicted != tombstone-1 || backlog.FirstPosition != tombstone {
		t.Errorf("position %d is evicted and the backlog is %+v, expected only the tombstone at %d to remain", evicted, backlog, tombstone)
	}
}

func TestDeferredRewriteMeetsTheDeadline(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(f *rewriteFixture){
		"a follower compacts on request": func(f *rewriteFixture) { f.replicas[1].archiver.ExpediteErasure(f.GetPosition()) },
		"a replica restarts":             func(f *rewriteFixture) { f.restartReplica(2) },
		"the leader is away": func(f *rewriteFixture) {
			f.replicas[0].isAway = true
			f.AdvanceClock(testErasureDeadline/2 + 20*time.Second)
			f.requireRewriteCount(0)
			f.AdvanceClock(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newRewriteFixture(t)
			f.compactAt(f.eraseNextKey())
			f.requireRewriteCount(0)
			trigger(f)
			f.requireRewriteCount(2)
			f.checkSettled()
		})
	}
}

func TestTombstoneDuringARewriteCausesNoSecondOne(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	first := f.eraseNextKey()
	f.compactAt(first)
	f.AdvanceClock(testErasureDeadline/2 + 10*time.Second)
	testutil.Must(f.replicas[0].archiver.RunStep(t.Context()))
	f.compactAt(f.eraseNextKey())
	f.requireRewriteCount(2)
	for _, replica := range f.replicas {
		if !replica.archiver.HasErasedThrough(first) || replica.archiver.HasErasedThrough(f.GetPosition()) || len(f.bucket.listSegmentNames()) != 2 {
			t.Fatalf("the store has %v, expected 2 objects with only the tombstone at position %d", f.bucket.listSegmentNames(), first)
		}
	}
}

func TestErasureIsNotConfirmedForASegmentThatWasSealedAfterTheListing(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, newHistory(t, 1).extend(2<<testSegmentHeight), 1, 1<<testSegmentHeight)
	f.checkSettled()
	testutil.RequireNoError(t, f.syncTo(f.replicas[0].ShardStore, f.GetPosition()))
	if f.replicas[0].archiver.HasErasedThrough(f.GetPosition()) {
		t.Error("HasErasedThrough covers a segment whose objects and uploads the Archiver has not examined")
	}
}

func TestPeerThatFinishesADeletionFirstCausesNoFailure(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	h.writers[0].AppendEvent("scan", "old", "marker-900000;")
	f := newArchiveFixture(t, h.extend(1<<testSegmentHeight), 2, 1<<testSegmentHeight)
	f.checkSettled()
	f.compactAt(h.Admin.EraseKey("old"))
	testutil.Must(f.replicas[0].archiver.RunStep(t.Context()))
	// The peer deletes the object and its marker just after the second replica has written that marker.
	f.bucket.intercept = func(operation string) (err error) {
		if operation == "after put" {
			f.bucket.intercept = nil
			_, err = f.replicas[0].archiver.RunStep(t.Context())
		}
		return err
	}
	_, err := f.replicas[1].archiver.RunStep(t.Context())
	testutil.RequireNoError(t, err)
	f.checkSettled()
}

// A recovery can shorten a log below the position at which its objects were checked, and then reuses those positions.
func TestTombstoneBelowTheCheckedPositionOutdatesTheObject(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	for _, replica := range f.replicas {
		checked := *testutil.Must(replica.log.getReference(replica.log.getSegment(1)))
		checked.CheckedPosition = f.GetPosition() + 100
		testutil.Must(replica.log.setReference(checked))
	}
	f.erasedKeyCount = 10
	f.compactAt(f.eraseNextKey())
	f.checkReads(f.replicas[0], Range{})
	f.AdvanceClock(testErasureDeadline - 50*time.Second)
	f.checkSettled()
}
