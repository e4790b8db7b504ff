package storage

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newErasableHistory returns a history with one sealed segment, whose key "erased" has one event.
func newErasableHistory(t *testing.T) (*history, entry.Target) {
	h := newHistory(t, 30)
	position := h.writers[0].AppendEvent("scan", "erased", "marker-0;")
	for h.GetPosition() < 80 {
		h.writers[0].AppendEvent("scan", "kept", "kept payload")
	}
	return h, entry.Target{KeyHash: entry.HashKey(h.ID, []byte("erased")), Position: position}
}

// A recovery can lose what only write-ahead logs hold, so no object may depend on it.
func TestObjectsCiteOnlySyncedTombstones(t *testing.T) {
	h, _ := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	lost := &history{Log: h.Fork(80)}
	lost.Admin.EraseKey("erased")
	for _, replica := range f.replicas {
		testutil.RequireNoError(t, lost.appendTo(replica.ShardStore, 81))
		replica.archiver.config.SyncTombstones = func() error { return nil }
	}
	testutil.RequireNoError(t, f.runArchivers())
	for index := range f.replicas {
		f.restartReplica(index)
	}
	f.compactAt(h.extend(120).GetPosition())
	f.checkSettled()
}

func TestRepeatingALostErasureRestoresTheObject(t *testing.T) {
	for name, recoveredPosition := range map[string]uint64{"the tombstone's position is unused": 80, "it is used again": 100} {
		t.Run(name, func(t *testing.T) {
			h, target := newErasableHistory(t)
			lost := &history{Log: h.Fork(80)}
			for lost.GetPosition() < 90 {
				lost.Admin.EraseKey("unknown")
			}
			lost.Admin.EraseKey("erased")
			f := newArchiveFixture(t, lost, 3, 80)
			f.checkSettled()
			survivor := f.replicas[2]
			survivor.isAway = true
			f.compactAt(91)
			f.checkSettled()

			for h.GetPosition() < recoveredPosition {
				h.writers[0].AppendEvent("scan", "kept", "kept payload")
			}
			f.history, f.replicas = h, []*archivedReplica{f.openReplica(survivor.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), f.bucket)}
			f.compactAt(recoveredPosition)
			testutil.RequireNoError(t, f.runArchivers())
			recovered := f.replicas[0]
			if _, err := recovered.GetRecord(target.Position); !errors.Is(err, ErrObjectStore) {
				t.Fatalf("reading the stub without a tombstone returned %v, expected ErrObjectStore", err)
			}
			testutil.Must(recovered.GetRecord(target.Position + 1))
			if status := recovered.archiver.GetStatus(); status.UncoveredStub == nil || *status.UncoveredStub != target {
				t.Fatalf("the archiver has status %+v, expected the stub %+v", status, target)
			}

			testutil.RequireNoError(t, f.syncTo(recovered.ShardStore, h.Admin.EraseKey("erased")))
			f.checkReads(recovered, Range{})
			f.compactAt(h.GetPosition())
			f.checkSettled()
			f.restartReplica(0)
			f.checkSettled()
		})
	}
}

func TestDamagedStateOfAnEvictedCheckpointIsRecomputed(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 32).extend(200), 1, 200)
	f.checkSettled()
	replica := f.replicas[0]
	position := testutil.Must(replica.FindCheckpoint(replica.GetEvictedPosition()))
	writeFile(replica.fileSystem, testDirectory+"/"+replica.checkpoints.getName(position), []byte("damaged"))
	testutil.RequireNoError(t, replica.Repair(t.Context(), testutil.Must(replica.Scrub(t.Context(), allPositions))))
	if state := testutil.Must(replica.GetCheckpoint(position)); !bytes.Equal(state, f.GetVerdict(position).State) {
		t.Fatalf("the checkpoint at position %d has another state", position)
	}
}

// newLostObjectFixture returns a fixture whose peers have evicted and erased the first segment, and the replica that
// missed the tombstone. The object is missing, or else damaged. The test fails if the erased body returns to the store.
func newLostObjectFixture(t *testing.T, isMissing bool) (_ *archiveFixture, lagging *archivedReplica) {
	h, _ := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	lagging = f.replicas[2]
	lagging.store.options.LocalHistoryBytes = 1 << 30
	testutil.RequireNoError(t, f.runArchivers())
	lagging.isAway, lagging.store.options.LocalHistoryBytes = true, 1
	h.Admin.EraseKey("erased")
	f.compactAt(h.extend(200).GetPosition())
	f.checkSettled()
	if name := f.bucket.listSegmentNames()[0]; isMissing {
		delete(f.bucket.objects, name)
	} else {
		f.bucket.objects[name][100] ^= 1
	}
	f.bucket.intercept = func(operation string) error {
		if operation != "after put" {
			return nil
		}
		for _, name := range f.bucket.listSegmentNames() {
			if strings.Contains(name, "/0000000000000001/") && bytes.Contains(f.bucket.decompressObject(name), []byte("marker-0;")) {
				t.Errorf("object %s has the erased body", name)
			}
		}
		return nil
	}
	return f, lagging
}

func TestLaggingReplicaReplacesALostObjectWithoutErasedContent(t *testing.T) {
	f, lagging := newLostObjectFixture(t, true)
	testutil.Must(lagging.archiver.RunStep(t.Context()))
	// It has applied the tombstone, but not synced it.
	testutil.RequireNoError(t, f.appendTo(lagging.ShardStore, f.GetPosition()))
	testutil.Must(lagging.archiver.RunStep(t.Context()))
	lagging.isAway = false
	f.compactAt(f.GetPosition())
	f.checkSettled()
}

func TestCopyOfAReplicaThatSkipsAheadReplacesALostObjectWithoutErasedContent(t *testing.T) {
	for _, isMissing := range []bool{true, false} {
		f, restored := newLostObjectFixture(t, isMissing)
		testutil.RequireNoError(t, restored.StartAt(f.getStart(f.GetPosition()), makeApplyPoint(f.GetPosition())))
		restored.isAway = false
		peer := archivedCopy{Copy{f.replicas[0].ShardStore}}
		if err := restored.Backfill(t.Context(), peer); !errors.Is(err, ErrObjectStore) {
			t.Fatalf("the backfill returned %v, expected the lost object", err)
		}
		testutil.RequireNoError(t, errors.Join(f.runArchivers(), restored.Backfill(t.Context(), peer)))
		f.checkSettled()
	}
}

// outdatedCopy is a peer that has not yet learned of newer objects.
type outdatedCopy struct {
	archivedCopy
	references []Reference
}

func (c outdatedCopy) ListReferences(_ context.Context, from uint64) ([]Reference, uint64, error) {
	return c.references[min(int((from-1)>>testSegmentHeight), len(c.references)):], uint64(len(c.references)) << testSegmentHeight, nil
}

func TestBackfillAcceptsTheCurrentObjectAfterAPeerNamedItsPredecessor(t *testing.T) {
	h, _ := newErasableHistory(t)
	f := newArchiveFixture(t, h, 3, 80)
	lagging, current := f.replicas[2], archivedCopy{Copy{f.replicas[0].ShardStore}}
	lagging.store.options.LocalHistoryBytes = 1 << 30
	testutil.RequireNoError(t, f.runArchivers())
	lagging.isAway, lagging.store.options.LocalHistoryBytes = true, 1
	f.compactAt(h.extend(200).GetPosition())
	f.checkSettled()
	references, _, err := f.replicas[0].ListReferences(1)
	testutil.RequireNoError(t, err)
	h.Admin.EraseKey("erased")
	f.compactAt(h.extend(300).GetPosition())
	f.checkSettled()

	testutil.RequireNoError(t, lagging.StartAt(f.getStart(f.GetPosition()), makeApplyPoint(f.GetPosition())))
	f.bucket.intercept = func(string) error { return errOutage }
	for _, peer := range []ArchivedCopy{current, outdatedCopy{current, references}} {
		if err := lagging.Backfill(t.Context(), peer); err == nil {
			t.Fatal("a backfill succeeded during an outage of the store")
		}
	}
	f.bucket.intercept, lagging.isAway = nil, false
	testutil.RequireNoError(t, lagging.Backfill(t.Context(), current))
	f.checkSettled()
}

// alteredCopy is a peer that changes each record that it sends.
type alteredCopy struct {
	archivedCopy
	alterRecord func(*entry.Record)
}

func (c alteredCopy) ReadPage(ctx context.Context, from, to, treeSize uint64) (altered []byte, _ []entry.Hash, _ error) {
	page, path, err := c.Copy.ReadPage(ctx, from, to, treeSize)
	records, _ := entry.DecodeRecords(from, page)
	for _, record := range records {
		c.alterRecord(&record)
		altered = entry.AppendRecord(altered, record)
	}
	return altered, path, err
}

func TestWrongCopyOfALostObjectIsNotUploaded(t *testing.T) {
	f, holder := newLostObjectFixture(t, true)
	for _, alterRecord := range []func(*entry.Record){
		func(record *entry.Record) { record.Timestamp++ },
		func(record *entry.Record) {
			record.Data, _ = entry.EraseEvents(f.ID, record.Data, func(int, entry.KeyHash) uint64 { return 81 })
		},
	} {
		f.replicas[0].archiver.config.ListCopies = func() []ArchivedCopy {
			return []ArchivedCopy{alteredCopy{archivedCopy{Copy{holder.ShardStore}}, alterRecord}}
		}
		testutil.RequireNoError(t, f.runArchivers())
		if names := f.bucket.listSegmentNames(); len(names) != 2 {
			t.Fatalf("the store has the objects %v, expected none of the first segment", names)
		}
	}
}

func TestReplicaWithAnotherStoreReportsALossAndCopiesNothing(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 34).extend(200), 3, 200)
	f.checkSettled()
	testutil.RequireNoError(t, f.replicas[0].store.Close())
	otherBucket := &memoryBucket{objects: map[string][]byte{"country/nl": nil}}
	f.replicas[0] = f.openReplica(f.replicas[0].fileSystem, otherBucket)
	testutil.RequireNoError(t, f.runArchivers())
	if names, status := otherBucket.listSegmentNames(), f.replicas[0].archiver.GetStatus(); len(names) != 0 || len(status.LostRanges) == 0 {
		t.Errorf("the other store has the objects %v, and the status is %+v; expected no object, and a loss", names, status)
	}
}
