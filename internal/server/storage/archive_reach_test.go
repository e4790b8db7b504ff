package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplicaIndexesTheObjectsAfterEveryCompletePeerIsGone(t *testing.T) {
	h := newHistory(t, 32).extend(400)
	f := newArchiveFixture(t, h, 1, 300)
	f.checkSettled()
	successor := f.openReplica(vfs.NewMem(), f.bucket)
	testutil.RequireNoError(t, errors.Join(successor.StartAt(h.getStart(290), makeApplyPoint(290)), h.syncTo(successor.ShardStore, 300)))
	firstPass := backfill{shard: successor.ShardStore, copies: []batch.Copy{archivedCopy{Copy{f.replicas[0].ShardStore}}}}
	if testutil.RequireNoError(t, firstPass.run(t.Context())); successor.GetFirstPosition() != 257 {
		t.Fatalf("the first pass ends with first position %d, expected 257", successor.GetFirstPosition())
	}
	f.replicas[0] = successor
	testutil.RequireNoError(t, successor.Backfill(t.Context()))
	f.compactAt(400)
	f.checkSettled()
}

func TestNothingIsWrittenToAStoreThatIsNotMounted(t *testing.T) {
	// At position 10, the replica has seen the store, but has no object yet.
	for _, position := range []uint64{10, 100} {
		f := newArchiveFixture(t, newHistory(t, 33).extend(200), 1, position)
		f.checkSettled()
		f.replicas[0].archiver.config.ListingInterval = 1 << 60
		mounted := f.bucket.objects
		f.bucket.objects = map[string][]byte{}
		f.compactAt(200)
		for range 2 {
			if err := f.runArchivers(); !errors.Is(err, ErrObjectStore) || len(f.bucket.objects) > 0 {
				t.Fatalf("the archiver returned %v, and wrote %d objects to the mount point", err, len(f.bucket.objects))
			}
			f.restartReplica(0)
		}
		f.bucket.objects = mounted
		f.checkSettled()
	}
}

func TestNewNodeDoesNotClaimAnEmptyStoreBesidePeersWithObjects(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 33).extend(100), 2, 100)
	f.checkSettled()
	mountPoint := &memoryBucket{objects: map[string][]byte{}}
	if _, err := f.openReplica(vfs.NewMem(), mountPoint).archiver.RunStep(t.Context()); err == nil || len(mountPoint.objects) > 0 {
		t.Fatalf("the archiver returned %v, and wrote %d objects to the mount point", err, len(mountPoint.objects))
	}
}

func TestNewNodeDoesNotClaimAnEmptyStoreBesidePeersWithoutObjects(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 33).extend(100), 2, 10)
	f.checkSettled()
	mountPoint := &memoryBucket{objects: map[string][]byte{}}
	if _, err := f.openReplica(vfs.NewMem(), mountPoint).archiver.RunStep(t.Context()); !errors.Is(err, ErrObjectStore) || len(mountPoint.objects) > 0 {
		t.Fatalf("the archiver returned %v, and wrote %d objects to the mount point", err, len(mountPoint.objects))
	}
}

func TestDivergedReplicaCallsNoObjectUnknown(t *testing.T) {
	h := newHistory(t, 34).extend(200)
	fork := &history{Log: h.Fork(20), random: h.random}
	fork.writers = append(fork.writers, fork.Admin)
	f := newArchiveFixture(t, h, 1, 200)
	f.checkSettled()
	diverged := f.openReplica(vfs.NewMem(), f.bucket)
	testutil.RequireNoError(t, fork.extend(100).syncTo(diverged.ShardStore, 100))
	_, err := diverged.archiver.RunStep(t.Context())
	if status := diverged.archiver.GetStatus(); err == nil || len(status.UnknownNames) > 0 {
		t.Fatalf("the archiver returned %v with status %+v", err, status)
	}
}

func TestEveryGrantOfAnEvictedSegmentIsProvedWithoutTheStore(t *testing.T) {
	testutil.SkipIfShort(t)
	const segmentHeight, size = 13, 1<<13 + 1
	h := newHistory(t, 35)
	for h.GetPosition() < size {
		h.AddWriter("scanner", entry.PermissionAppend)
	}
	f := &archiveFixture{history: h, t: t, bucket: newMarkedBucket(), segmentHeight: segmentHeight}
	f.replicas = append(f.replicas, f.openReplica(vfs.NewMem(), f.bucket))
	f.compactAt(size)
	if testutil.RequireNoError(t, f.runArchivers()); f.replicas[0].GetEvictedPosition() != size-1 {
		t.Fatal("the segment was not evicted")
	}
	f.restartReplica(0)
	f.bucket.intercept = func(string) error { return errOutage }
	_, err := Copy{f.replicas[0].ShardStore}.ProveRecords(t.Context(), []uint64{2, size - TileWidth, size - 1}, size)
	testutil.RequireNoError(t, err)
}

func TestDamagedFilesOfEvictedSegmentsAreReportedAndRewritten(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 36).extend(100), 1, 100)
	f.checkSettled()
	fileSystem := f.replicas[0].fileSystem
	checkOffline := func(isExpectedIntact bool) {
		t.Helper()
		testutil.RequireNoError(t, f.replicas[0].store.Close())
		if report := testutil.Must(Check(t.Context(), testDirectory, newTestOptions(fileSystem), func(int) {}))[0]; report.IsIntact() != isExpectedIntact {
			t.Fatalf("Check reported %+v, expected IsIntact to be %t", report, isExpectedIntact)
		}
		f.restartReplica(0)
	}
	for _, suffix := range []string{referenceSuffix, pinnedSuffix} {
		for name := range readAllFiles(fileSystem, testDirectory) {
			if strings.Contains(name, suffix) {
				writeFile(fileSystem, name, []byte("damaged"))
			}
		}
		checkOffline(false)
		f.checkSettled()
		checkOffline(true)
	}
}

func TestCheckCoversTheRecordsBeforeAGap(t *testing.T) {
	h, fileSystem := newHistory(t, 37).extend(200), vfs.NewMem()
	store := openTestStore(t, newTestOptions(fileSystem))
	shard, position := h.openShard(t, store), h.findVisibleMarker(10)
	testutil.RequireNoError(t, errors.Join(h.syncTo(shard, 100), shard.StartAt(h.getStart(150), nil), h.syncTo(shard, 200), store.Close()))
	flipBitOf(fileSystem, markerPattern.Find(h.listVisibleRecords(200)[position-1].Data))
	if report := testutil.Must(Check(t.Context(), testDirectory, newTestOptions(fileSystem), func(int) {}))[0]; !slices.Equal(report.Damage.Ranges, []Range{{position, position}}) {
		t.Fatalf("Check reported %+v, expected damage at position %d", report, position)
	}
}

func TestLostIndexIsRebuiltDespiteDamagedReferences(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 38).extend(300), 1, 300)
	f.checkSettled()
	fileSystem := f.replicas[0].fileSystem
	testutil.RequireNoError(t, errors.Join(f.replicas[0].store.Close(), fileSystem.RemoveAll(testDirectory+"/index")))
	for name := range readAllFiles(fileSystem, testDirectory) {
		if strings.HasSuffix(name, referenceSuffix) {
			writeFile(fileSystem, name, []byte("damaged"))
		}
	}
	f.restartReplica(0)
	testutil.RequireNoError(t, f.replicas[0].log.catchUpIndex())
	f.checkSettled()
}

func TestDamagedReferenceIsRewrittenDespiteADamagedNextRecord(t *testing.T) {
	const segmentHeight, size = 9, 1<<9 + 10
	h := newHistory(t, 39)
	for h.GetPosition() < size {
		h.Admin.AppendEvent("scan", "key", "")
	}
	f := &archiveFixture{history: h, t: t, bucket: newMarkedBucket(), segmentHeight: segmentHeight}
	f.replicas = append(f.replicas, f.openReplica(vfs.NewMem(), f.bucket))
	f.compactAt(size)
	testutil.RequireNoError(t, f.runArchivers())
	fileSystem := f.replicas[0].fileSystem
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		if strings.HasSuffix(name, referenceSuffix) {
			writeFile(fileSystem, name, []byte("damaged"))
		} else if strings.HasSuffix(name, recordsSuffix) {
			content[headerBytes+timestampBytes] ^= 1
			writeFile(fileSystem, name, content)
		}
	}
	f.restartReplica(0)
	testutil.RequireNoError(t, f.runArchivers())
	replica := f.replicas[0]
	damage := testutil.Must(replica.Scrub(t.Context(), allPositions))
	if !slices.Equal(damage.Ranges, []Range{{513, 513}}) {
		t.Fatalf("Scrub reported %+v, expected damage at position 513", damage)
	}
	testutil.RequireNoError(t, replica.Repair(t.Context(), damage, listSources(h.getCopy())...))
	h.checkShard(t, replica.ShardStore)
}

func TestRequestedListingWaitsUntilLaterObjectsAreClassified(t *testing.T) {
	h := newHistory(t, 34).extend(200)
	f := newArchiveFixture(t, h, 1, 200)
	f.checkSettled()
	restored := f.openReplica(vfs.NewMem(), f.bucket)
	testutil.RequireNoError(t, h.syncTo(restored.ShardStore, 10))
	restored.archiver.RequestListing()
	if testutil.Must(restored.archiver.RunStep(t.Context())); restored.archiver.HasErasedThrough(10) {
		t.Fatal("HasErasedThrough is true before a majority has confirmed the end of the log")
	}
	f.replicas[0] = restored
	testutil.Must(restored.archiver.RunStep(t.Context()))
	if status := restored.archiver.GetStatus(); !status.HasListed || status.FirstUnknown == nil {
		t.Fatalf("the archiver has status %+v, expected unknown objects", status)
	}
}
