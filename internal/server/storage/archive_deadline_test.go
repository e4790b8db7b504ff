package storage

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRewriteStartsEarlierWithASmallMaintenanceBudget(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	f.compactAt(f.eraseNextKey())
	f.requireRewriteCount(0)
	// The two objects take 140 s at the estimate. The limiter keeps its rate.
	names := f.bucket.listSegmentNames()
	f.replicas[0].store.options.MaintenanceBytesPerSecond = (len(f.bucket.objects[names[0]]) + len(f.bucket.objects[names[1]])) * rewriteReadCount * rewriteBudgetDivisor / 140
	f.AdvanceClock(testErasureDeadline - 3*time.Minute)
	f.requireRewriteCount(2)
}

func TestStatusNamesTheObjectsThatAnOutageKeepsPastTheErasureDeadline(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	f.compactAt(f.eraseNextKey())
	f.bucket.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	for _, expected := range [][]string{nil, f.bucket.listSegmentNames()} {
		f.AdvanceClock(testErasureDeadline - time.Second)
		_ = f.runArchivers()
		if actual := f.replicas[0].archiver.GetStatus().OverdueNames; !slices.Equal(actual, expected) {
			t.Fatalf("the overdue objects are %v, expected %v", actual, expected)
		}
	}
	f.bucket.intercept = nil
	if f.checkSettled(); len(f.replicas[0].archiver.GetStatus().OverdueNames) > 0 {
		t.Fatal("an object is overdue after its rewrite")
	}
}

func TestErasureReachesTheIntactObjectsOfARestoredShardThatLacksOne(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	names, end := f.bucket.listSegmentNames(), f.GetPosition()
	delete(f.bucket.objects, names[0])
	restored := f.openReplica(vfs.NewMem(), f.bucket)
	f.replicas = []*archivedReplica{restored}
	testutil.RequireNoError(t, restored.StartAfterObjects(f.getStart(end)))
	f.compactAt(f.eraseNextKey())
	f.AdvanceClock(2 * testErasureDeadline)
	_, _ = restored.Backfill(t.Context()), f.runArchivers()
	var err error
	if slices.ContainsFunc(f.bucket.listSegmentNames(), func(name string) bool { return bytes.Contains(f.bucket.decompressObject(name), []byte("marker-65;")) }) {
		err = errors.New("an intact object keeps the erased event")
		if overdue := restored.archiver.GetStatus().OverdueNames; !slices.Equal(overdue, []string{restored.log.getObjectPrefix()}) {
			t.Fatalf("the overdue objects are %v, expected the shard's prefix", overdue)
		}
	}
	testutil.ExpectFailure(t, "an intact object keeps the erased event", err)
}
