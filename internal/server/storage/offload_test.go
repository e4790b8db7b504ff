package storage

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const storedRunWidth = 1 << (testSegmentHeight + storedRunHeight)

// offloadFixture is two replicas with one stored run, which has the only event of oldKeyHash.
type offloadFixture struct {
	*archiveFixture
	oldKeyHash  entry.KeyHash
	oldPosition uint64
}

func newOffloadFixture(t *testing.T) *offloadFixture {
	h := newHistory(t, 1)
	f := &offloadFixture{oldKeyHash: entry.HashKey(h.ID, []byte("old")), oldPosition: h.writers[0].AppendEvent("scan", "old", "marker-900000;")}
	f.archiveFixture = newArchiveFixture(t, h.extend(storedRunWidth+1<<testSegmentHeight), 2, storedRunWidth+5)
	f.compactAt(h.GetPosition())
	testutil.RequireNoError(t, f.runArchivers())
	f.offloadAll()
	// The replicas share one part for each table.
	if position, names := f.replicas[1].log.index.GetStoredPosition(), f.bucket.listDerivedNames("index"); position != storedRunWidth || len(names) != 2 {
		t.Fatalf("the stored runs end at position %d and have the parts %v, expected %d and 2 parts", position, names, storedRunWidth)
	}
	return f
}

func TestErasureAndReplacementWorkWithStoredRuns(t *testing.T) {
	t.Parallel()
	f := newOffloadFixture(t)
	testutil.RequireNoError(t, f.replicas[0].log.index.Sync())
	f.restartReplica(0)
	f.compactAt(f.Admin.EraseKey("old"))
	f.checkSettled()

	replacement := f.openReplica(vfs.NewMem(), f.bucket)
	testutil.RequireNoError(t, replacement.StartAt(f.getStart(f.GetPosition()), nil))
	testutil.RequireNoError(t, replacement.Backfill(t.Context(), archivedCopy{Copy{f.replicas[0].ShardStore}}, archivedCopy{Copy{f.replicas[1].ShardStore}}))
	f.replicas[1] = replacement
	f.compactAt(f.extend(f.GetPosition() + 1<<testSegmentHeight).GetPosition())
	testutil.RequireNoError(t, f.runArchivers())
	if f.offloadAll(); replacement.log.index.GetStoredPosition() != storedRunWidth || len(f.bucket.listDerivedNames("index")) != 2 {
		t.Errorf("the store has the parts %v, expected the new replica to use the existing 2", f.bucket.listDerivedNames("index"))
	}
	f.checkShard(t, replacement.ShardStore)
}

func TestOutageFailsOnlyLookupsOfStoredPostings(t *testing.T) {
	t.Parallel()
	f := newOffloadFixture(t)
	testutil.RequireNoError(t, f.replicas[0].log.index.Sync())
	f.bucket.intercept = func(string) error { return syscall.EIO }
	f.restartReplica(0)
	replica, old := f.replicas[0], testutil.Must(entry.Decode(f.GetRecord(f.oldPosition).Data))
	_, keyErr := replica.FindKey(f.oldKeyHash, 1, math.MaxUint64, 1)
	_, lastErr := replica.FindLastEvents([]entry.KeyHash{f.oldKeyHash}, 1, f.GetPosition())
	_, sequenceErr := replica.FindSequence(old.Grant, old.Stream, old.Sequence)
	for _, err := range []error{keyErr, lastErr, sequenceErr} {
		if !errors.Is(err, ErrObjectStore) || replica.store.indexes.GetResetCount() > 0 {
			t.Fatalf("a lookup of a stored posting returned %v, expected ErrObjectStore and no reset of the index", err)
		}
	}
	newPosition, checkpoint := f.writers[0].AppendEvent("scan", "new", "marker-900001;"), testutil.Must(replica.FindCheckpoint(storedRunWidth))
	f.compactAt(newPosition)
	actual := []uint64{
		testutil.Must(replica.FindKey(entry.HashKey(f.ID, []byte("new")), 1, math.MaxUint64, 1))[0], testutil.Must(replica.GetRecord(checkpoint)).Position,
		testutil.Must(replica.EstimateSequence(old.Grant, old.Stream, old.Sequence)), testutil.Must(replica.FindSequence(old.Grant, old.Stream, 1<<30)),
	}
	if expected := []uint64{newPosition, checkpoint, f.oldPosition, 0}; !slices.Equal(actual, expected) {
		t.Errorf("the lookups that need no block returned %v, expected %v", actual, expected)
	}

	f.Admin.EraseKey("old")
	testutil.RequireNoError(t, f.syncTo(replica.ShardStore, f.Admin.EraseKey("new")))
	if stats, err := replica.Compact(t.Context()); !errors.Is(err, ErrObjectStore) || stats.ErasedRecordCount != 1 || replica.GetCompactedPosition() != newPosition {
		t.Errorf("Compact returned %+v and %v, expected it to erase the local record, fail and keep the tombstones", stats, err)
	}
	f.bucket.intercept = nil
	f.compactAt(f.GetPosition())
	f.checkSettled()
}

func TestLookupsOfConditionsDoNotHangWithTheStore(t *testing.T) {
	t.Parallel()
	f, resumed := newOffloadFixture(t), make(chan struct{})
	f.bucket.intercept = func(string) error { <-resumed; return nil }
	replica, keyHashes := f.replicas[0], []entry.KeyHash{f.oldKeyHash, {1}}
	// In the second iteration, the request of the first is still pending.
	for range 2 {
		if positions := testutil.Must(replica.PollLastEvents(keyHashes, 1, f.GetPosition())); positions[0] != UnknownPosition || positions[1] != 0 {
			t.Errorf("PollLastEvents returned %v, expected UnknownPosition for the evicted key and 0 for the absent key", positions)
		}
		if _, err := replica.AwaitLastEvents(keyHashes, 1, f.GetPosition()); !errors.Is(err, ErrObjectStore) {
			t.Errorf("AwaitLastEvents returned %v, expected ErrObjectStore", err)
		}
	}
	close(resumed)
	testutil.WaitUntil(t, "the lookup succeeds", func() bool {
		positions, err := replica.AwaitLastEvents(keyHashes, 1, f.GetPosition())
		if err == nil && (positions[0] != f.oldPosition || positions[1] != 0) {
			t.Errorf("AwaitLastEvents returned %v, expected %d and 0", positions, f.oldPosition)
		}
		return err == nil
	})
	if positions := testutil.Must(replica.PollLastEvents(keyHashes, 1, f.GetPosition())); positions[0] != f.oldPosition {
		t.Errorf("the last event is at position %d, expected %d from the cache", positions[0], f.oldPosition)
	}
}

func TestDamagedPartGivesNoAbsenceAndIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(objects map[string][]byte, name string){
		"missing": func(objects map[string][]byte, name string) { delete(objects, name) },
		"wrong":   func(objects map[string][]byte, name string) { objects[name] = make([]byte, len(objects[name])) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOffloadFixture(t)
			original, replica := f.bucket.clone(), f.replicas[0]
			for _, name := range f.bucket.listDerivedNames("index") {
				damage(f.bucket.objects, name)
			}
			if positions, err := f.replicas[1].FindKey(f.oldKeyHash, 1, math.MaxUint64, 1); !errors.Is(err, ErrObjectStore) {
				t.Fatalf("FindKey returned %v and %v, expected ErrObjectStore", positions, err)
			}
			f.replicas[1].isAway = true
			testutil.Must(replica.Scrub(t.Context(), allPositions))
			if f.offloadAll(); !maps.EqualFunc(f.bucket.objects, original.objects, bytes.Equal) {
				t.Fatal("the parts were not restored after a scrub")
			}
			for _, replica := range f.replicas {
				f.checkIndexes(t, replica.ShardStore, f.listVisibleRecords(f.GetPosition()))
			}
		})
	}
}

func TestFilesDoNotGrowWithEvictedSegments(t *testing.T) {
	t.Parallel()
	const groupWidth = 1 << (testSegmentHeight + referenceGroupHeight)
	h := newHistory(t, 1)
	h.writers[0].AppendEvent("scan", "old", "marker-1;")
	for h.GetPosition() < groupWidth+1<<testSegmentHeight {
		if h.GetPosition()%(1<<testSegmentHeight) == 9 {
			h.AppendCheckpoint()
		}
		h.AppendData([]byte("undecodable scan"))
	}
	f := newArchiveFixture(t, h, 1, groupWidth)
	f.compactAt(h.GetPosition())
	testutil.RequireNoError(t, errors.Join(f.runArchivers(), f.runArchivers()))
	f.offloadAll()
	for position := uint64(1); position < groupWidth; position += 1 << testSegmentHeight {
		testutil.Must(f.replicas[0].GetRecord(position))
	}
	fileSystem, shardDirectory := f.replicas[0].fileSystem, testDirectory+"/"+f.replicas[0].directory
	names := slices.Collect(maps.Keys(readAllFiles(fileSystem, testDirectory+"/"+f.replicas[0].log.directory)))
	// The others are the group, the tile of the grants, and the reference and tile of the last segment.
	if len(names) != directoryFileCount+4 {
		t.Errorf("the log has the files %v, expected %d directories and 4 others", names, directoryFileCount)
	}

	// The outdated reference in the group must outlast a restart.
	f.compactAt(h.Admin.EraseKey("old"))
	f.restartReplica(0)
	f.checkReads(f.replicas[0], Range{})
	testutil.RequireNoError(t, f.replicas[0].store.Close())
	if report := testutil.Must(Check(t.Context(), testDirectory, newTestOptions(fileSystem), func(int) {}))[0]; !report.IsIntact() {
		t.Errorf("Check reports %+v", report)
	}
	for name := range readAllFiles(fileSystem, shardDirectory) {
		if strings.HasPrefix(name, shardDirectory+"/"+stateName) {
			writeFile(fileSystem, name, []byte("damaged"))
		}
	}
	options := newTestOptions(fileSystem)
	options.Objects = f.bucket
	if position := testutil.Must(openTestStore(t, options).SalvageShard(h.Name, h.ID)).GetSalvagedPosition(); position != h.GetPosition() {
		t.Errorf("SalvageShard kept the records up to position %d, expected %d", position, h.GetPosition())
	}
}
