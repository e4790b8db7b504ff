package storage

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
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
	f.AdvanceClock(testErasureDeadline/2 - 2*time.Minute)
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

// findErasedEvent fails if an object has an event of the first key that eraseNextKey erases.
func (f *rewriteFixture) findErasedEvent() error {
	for _, name := range f.bucket.listSegmentNames() {
		if bytes.Contains(f.bucket.decompressObject(name), []byte("marker-33;")) {
			return fmt.Errorf("object %s has the erased event", name)
		}
	}
	return nil
}

func TestErasureMeetsItsDeadlineAlthoughUploadsFailDuringItsLastMinutes(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	f.compactAt(f.eraseNextKey())
	f.AdvanceClock(testErasureDeadline / 2)
	testutil.RequireNoError(t, f.runArchivers())
	f.bucket.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	f.AdvanceClock(testErasureDeadline/2 + time.Second)
	_ = f.runArchivers() // It fails if a rewrite is left.
	testutil.RequireNoError(t, f.findErasedEvent())
}

func TestRestoreUploadsNoEventThatWasErasedSinceItsBackup(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	backup, backupPosition := f.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem()))), f.GetPosition()
	testutil.RequireNoError(t, f.syncTo(backup, backupPosition))
	tombstonePosition := f.eraseNextKey()
	f.compactAt(tombstonePosition)
	f.sealSegment()
	f.AdvanceClock(testErasureDeadline)
	f.checkSettled()
	testutil.RequireNoError(t, f.findErasedEvent())
	delete(f.bucket.objects, f.bucket.listSegmentNames()[0])

	options := newTestOptions(vfs.NewMem())
	options.Objects, options.EvictsRestored = f.bucket, true
	restored := f.openShard(t, openTestStore(t, options))
	restored.SetLaterTombstones(func(add func(uint64, *entry.Tombstone)) error {
		add(tombstonePosition, testutil.Must(entry.Decode(f.GetRecord(tombstonePosition).Data)).Tombstone)
		return nil
	})
	testutil.RequireNoError(t, restored.StartAt(f.getStart(backupPosition), makeApplyPoint(backupPosition)))
	testutil.Must(restored.BackfillAndRestoreVerifier(t.Context(), backupPosition, Copy{backup}))
	testutil.RequireNoError(t, f.findErasedEvent())
	testutil.RequireNoError(t, restored.store.Close())
	f.replicas[0] = f.openReplica(options.FileSystem, f.bucket)
	f.compactAt(f.GetPosition())
	f.checkSettled()
}
