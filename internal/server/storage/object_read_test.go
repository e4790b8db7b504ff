package storage

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// A reader leaves the tombstones in the backlog to its caller, and a compaction may remove them before the caller looks.
func TestEvictedBodyStaysHiddenIfACompactionEndsDuringItsRead(t *testing.T) {
	h, target := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	f.checkSettled()
	h.Admin.EraseKey("erased")
	replica := f.replicas[0]
	testutil.RequireNoError(t, h.syncTo(replica.ShardStore, 81))
	log, _ := replica.getLogs()
	testutil.RequireNoError(t, log.eraseBodies(t.Context(), &log.erasures, 81, new(CompactionStats)))

	// The compaction's last step has the lock when the reader asks for it again.
	endCompaction := sync.OnceFunc(func() {
		log.fileMutex.Lock()
		time.AfterFunc(100*time.Millisecond, func() {
			log.erasures.removeThrough(81)
			log.fileMutex.Unlock()
		})
	})
	f.bucket.intercept = func(string) error {
		endCompaction()
		return nil
	}
	if record := testutil.Must(replica.GetRecord(target.Position)); bytes.Contains(record.Data, []byte("marker-0;")) {
		t.Error("the record has its erased body")
	}
	if count := replica.GetErasureBacklog().TargetCount; count != 0 {
		t.Errorf("%d targets remain in the backlog, so the read did not overlap the compaction", count)
	}
}

func TestObjectIsOutdatedByACompactionDuringItsVerification(t *testing.T) {
	h, _ := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	replica := f.replicas[1]
	replica.isAway = true
	f.checkSettled()
	h.Admin.EraseKey("erased")
	compact := sync.OnceFunc(func() {
		testutil.RequireNoError(t, h.syncTo(replica.ShardStore, 81))
		testutil.Must(replica.Compact(t.Context()))
	})
	f.bucket.intercept = func(operation string) error {
		if operation == "read" {
			compact()
		}
		return nil
	}
	testutil.Must(replica.archiver.RunStep(t.Context()))
	if stored := testutil.Must(replica.log.getReference(replica.log.getSegment(1))); stored == nil || stored.Generation != 2 {
		t.Fatalf("the reference is %+v, expected a second generation without the erased body", stored)
	}
}

// The new replica never has the tombstone in its backlog, and its peers have not yet marked the object.
func TestAdoptedObjectHidesWhatASkippedTombstoneErases(t *testing.T) {
	h, target := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	f.checkSettled()
	h.Admin.EraseKey("erased")
	h.extend(200)
	var peers []batch.Copy
	for _, replica := range f.replicas {
		replica.store.options.LocalHistoryBytes, peers = 1<<30, append(peers, archivedCopy{Copy{replica.ShardStore}})
		testutil.RequireNoError(t, h.syncTo(replica.ShardStore, 200))
	}
	testutil.RequireNoError(t, f.runArchivers())
	replica := f.openReplica(vfs.NewMem(), f.bucket)
	testutil.RequireNoError(t, replica.StartAt(h.getStart(200), makeApplyPoint(200)))
	testutil.RequireNoError(t, replica.Backfill(t.Context(), peers...))
	if record := testutil.Must(replica.GetRecord(target.Position)); bytes.Contains(record.Data, []byte("marker-0;")) {
		t.Error("the record has its erased body")
	}
}

func TestPageReadsOneObject(t *testing.T) {
	h, _ := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	f.checkSettled()
	_, count, err := f.replicas[0].ReadRecords(2, 80, 1<<20)
	if expected := 1<<testSegmentHeight - 1; err != nil || count != expected {
		t.Fatalf("the page has %d records and the error is %v, expected the %d up to the segment's end", count, err, expected)
	}
}
