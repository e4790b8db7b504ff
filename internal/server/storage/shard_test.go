package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRandomOperationsMatchTheHistory(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, fileSystem := newHistory(t, seed).extend(700), vfs.NewMem()
			options := newTestOptions(fileSystem)
			options.EraseMethod, options.SegmentHeight = EraseMethod(seed%3), uint8(testSegmentHeight+seed%2*3)
			store := openTestStore(t, options)
			shard := h.openShard(t, store)
			for shard.GetPosition() < h.GetPosition() {
				position := min(shard.GetPosition()+1+h.random.Uint64N(50), h.GetPosition())
				testutil.RequireNoError(t, h.appendTo(shard, position))
				switch h.random.IntN(8) {
				case 0:
					synced := shard.GetSyncedPosition()
					testutil.RequireNoError(t, store.Close())
					store = openTestStore(t, options)
					if shard = h.openShard(t, store); shard.GetPosition() != synced {
						t.Fatalf("reopened at position %d, expected %d", shard.GetPosition(), synced)
					}
					h.checkShard(t, shard)
				case 1:
					testutil.Must(shard.Compact(t.Context()))
					h.checkShard(t, shard)
				default:
					testutil.RequireNoError(t, h.syncTo(shard, max(shard.GetSyncedPosition(), position-min(position, h.random.Uint64N(9)))))
				}
			}
			testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
			testutil.Must(shard.Compact(t.Context()))
			h.checkShard(t, shard)
			h.checkMarkers(t, fileSystem, h.GetPosition())
			if shard.GetCompactedPosition() != h.GetPosition() || shard.GetErasureBacklog() != (ErasureBacklog{}) {
				t.Fatalf("compacted to %d with backlog %+v", shard.GetCompactedPosition(), shard.GetErasureBacklog())
			}
		})
	}
}

func TestLocalFilesRecoverToTheLastSync(t *testing.T) {
	h, directory := newHistory(t, 1).extend(300), filepath.Join(t.TempDir(), "storage")
	store := testutil.Must(Open(directory, Options{}))
	shard := h.openShard(t, store)
	testutil.RequireNoError(t, h.appendTo(shard, 300))
	testutil.RequireNoError(t, h.syncTo(shard, 200))
	if _, err := Open(directory, Options{}); err == nil {
		t.Fatal("a second Open of one directory succeeded")
	}
	testutil.RequireNoError(t, store.Close())
	if _, err := shard.GetRecord(1); !errors.Is(err, ErrClosed) {
		t.Fatalf("GetRecord after Close returned %v", err)
	}

	store = testutil.Must(Open(directory, Options{}))
	defer store.Close() //nolint:errcheck // The test ends.
	shard = h.openShard(t, store)
	if shard.GetPosition() != 200 || !bytes.Equal(shard.GetApplyPoint(), makeApplyPoint(200)) {
		t.Fatalf("reopened at position %d with apply point %q", shard.GetPosition(), shard.GetApplyPoint())
	}
	testutil.RequireNoError(t, h.syncTo(shard, 300))
	testutil.Must(shard.Compact(t.Context()))
	h.checkShard(t, shard)
	testutil.RequireNoError(t, store.RemoveShard(h.Name))
	if names := testutil.Must(os.ReadDir(filepath.Join(directory, shardsDirectory))); len(names) > 0 {
		t.Fatalf("RemoveShard left %v", names)
	}
}

func TestInvalidCallsAreRefused(t *testing.T) {
	h := newHistory(t, 1).extend(20)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	shard := h.openShard(t, store)
	testutil.RequireNoError(t, h.syncTo(shard, 10))
	_, _, readErr := shard.ReadRecords(11, 20, 1000)
	_, recordErr := shard.GetRecord(0)
	_, proofErr := shard.NewProver(11).ProveInclusion(1)
	_, tileErr := shard.ReadTile(0, math.MaxUint64, 1)
	_, checkpointErr := shard.GetCheckpoint(2)
	for i, err := range []error{readErr, recordErr, proofErr, tileErr, checkpointErr, shard.Sync(11, nil)} {
		if !errors.Is(err, ErrNotStored) {
			t.Errorf("call %d returned %v, expected ErrNotStored", i, err)
		}
	}
	if shard.log.append([]Record{{Record: h.GetRecord(12), Rejected: errStoredAsRejected}}) == nil || shard.Sync(9, nil) == nil {
		t.Error("an append after a gap, or a sync below the last one, succeeded")
	}
	h.checkShard(t, shard)
	testutil.RequireNoError(t, shard.Close())
	if _, err := store.OpenShard(h.Name, entry.Hash{1}); err == nil || IsCorruption(err) {
		t.Errorf("opening with another shard ID returned %v", err)
	}
}

func TestTilesMatchTheTree(t *testing.T) {
	h := newHistory(t, 1).extend(2*TileWidth + 10)
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(shard, 300))
	testutil.RequireNoError(t, h.appendTo(shard, h.GetPosition()))
	for _, tile := range [][3]int{{0, 0, TileWidth}, {0, 1, TileWidth}, {0, 2, 10}, {1, 0, 2}} {
		level, tileIndex, width := tile[0], uint64(tile[1]), tile[2]
		var expected []entry.Hash
		for i := range uint64(width) {
			expected = append(expected, testutil.Must(h.ReadSubtree(level*TileHeight, tileIndex*TileWidth+i)))
		}
		if !slices.Equal(testutil.Must(shard.ReadTile(level, tileIndex, width)), expected) {
			t.Errorf("tile %v differs from the tree", tile)
		}
	}
	if _, err := shard.ReadTile(0, 2, 11); !errors.Is(err, ErrNotStored) {
		t.Errorf("a tile beyond the log returned %v", err)
	}
}

func TestCompactionPatchesSparseErasuresAndRewritesDenseOnes(t *testing.T) {
	h, fileSystem := newHistory(t, 1), vfs.NewMem()
	for i := range 500 {
		key := fmt.Sprint("key-", i%2)
		if i == 250 {
			key = "rare"
		}
		h.writers[0].AppendEvent("scan", key, fmt.Sprintf("marker-%d;", i)+strings.Repeat("x", 700))
	}
	options := newTestOptions(fileSystem)
	options.SegmentHeight = 10
	shard := h.openShard(t, openTestStore(t, options))
	eraseKey := func(key string) (stats CompactionStats, recordsBytes int) {
		testutil.RequireNoError(t, h.syncTo(shard, h.Admin.EraseKey(key)))
		stats = testutil.Must(shard.Compact(t.Context()))
		h.checkMarkers(t, fileSystem, h.GetPosition())
		return stats, len(readAllFiles(fileSystem, testDirectory)[testDirectory+"/"+shard.log.getSegment(1).name+recordsSuffix])
	}
	sparse, sizeBefore := eraseKey("rare")
	if sparse.PatchedSegmentCount != 1 || sparse.RewrittenSegmentCount != 0 || sparse.WrittenBytes > 5*pageBytes {
		t.Errorf("erasing one event did %+v", sparse)
	}
	dense, sizeAfter := eraseKey("key-1")
	if erasedBytes := 250 * 720; dense.RewrittenSegmentCount != 1 || dense.ErasedRecordCount != 250 || sizeBefore-sizeAfter < erasedBytes*9/10 {
		t.Errorf("erasing half did %+v and freed %d of %d bytes", dense, sizeBefore-sizeAfter, erasedBytes)
	}
	if repeated, _ := eraseKey("key-1"); repeated != (CompactionStats{}) {
		t.Errorf("erasing the same key again did %+v", repeated)
	}
	h.checkShard(t, shard)
}

func TestReadersSeeNoErasedBodyDuringAppendsAndCompaction(t *testing.T) {
	h := newHistory(t, 2).extend(600)
	final := h.listVisibleRecords(600)
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(shard, 10))
	var workers sync.WaitGroup
	repeatUntilSynced := func(step func() error) {
		workers.Go(func() {
			for shard.GetSyncedPosition() < 600 && !t.Failed() {
				if err := step(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	repeatUntilSynced(func() error { return h.syncTo(shard, min(shard.GetPosition()+7, 600)) })
	repeatUntilSynced(func() error { _, err := shard.Compact(t.Context()); return err })
	repeatUntilSynced(func() error {
		damage, err := shard.Scrub(t.Context(), allPositions)
		if !damage.IsEmpty() {
			return fmt.Errorf("the scrub found %+v", damage)
		}
		return err
	})
	repeatUntilSynced(func() error {
		position := shard.GetPosition()
		page, _, err := shard.ReadRecords(1, position, math.MaxInt)
		if err != nil {
			return err
		}
		for i, record := range testutil.Must(entry.DecodeRecords(1, page)) {
			actual, err := entry.Decode(record.Data)
			if err != nil {
				continue
			}
			for j, expected := range testutil.Must(entry.Decode(final[i].Data)).Events {
				if erasedBy := actual.Events[j].ErasedBy; erasedBy != expected.ErasedBy && (erasedBy != 0 || expected.ErasedBy <= position) {
					return fmt.Errorf("at position %d, event %d of record %d cites %d, expected %d", position, j, i+1, erasedBy, expected.ErasedBy)
				}
			}
		}
		return nil
	})
	workers.Wait()
	h.checkShard(t, shard)
}

// Large records on a real file system take the paths with padding, direct I/O and written chunks in memory.
func TestBusyShardIsErasedInFilesAndInMemory(t *testing.T) {
	h, directory := newHistory(t, 1), t.TempDir()
	for i := range 1500 {
		h.writers[0].AppendEvent("scan", fmt.Sprint("key-", i%2, i/1490), fmt.Sprintf("marker-%d;", i)+strings.Repeat("x", 3000+i))
	}
	store := testutil.Must(Open(directory, Options{SegmentHeight: 10}))
	defer store.Close() //nolint:errcheck // The test ends.
	shard := h.openShard(t, store)
	for _, key := range []string{"key-0 1", "key-1 0"} {
		testutil.RequireNoError(t, h.syncTo(shard, h.Admin.EraseKey(key)))
		if stats := testutil.Must(shard.Compact(t.Context())); stats.ErasedRecordCount == 0 {
			t.Fatalf("erasing %s did %+v", key, stats)
		}
		for _, expected := range h.listVisibleRecords(h.GetPosition()) {
			if !bytes.Equal(testutil.Must(shard.GetRecord(expected.Position)).Data, expected.Data) {
				t.Fatalf("the record at position %d differs from the history", expected.Position)
			}
		}
	}
	if damage := testutil.Must(shard.Scrub(t.Context(), allPositions)); !damage.IsEmpty() {
		t.Fatalf("the scrub found %+v", damage)
	}
}

func TestTreeNodesCatchUpWithoutAReader(t *testing.T) {
	const recordCount = 3 * treeStepLeafCount
	options := newTestOptions(vfs.Default)
	directory := t.TempDir()
	options.Files, options.SegmentHeight = nil, 0
	store := testutil.Must(Open(directory, options))
	defer store.Close() //nolint:errcheck // The test ends.
	shard := testutil.Must(store.OpenShard("nl/rtm", entry.Hash{1}))
	records := make([]Record, recordCount)
	for i := range records {
		records[i] = Record{Record: entry.Record{Position: uint64(i + 1)}, ChainHash: entry.Hash{1}, Rejected: errStoredAsRejected}
	}
	testutil.RequireNoError(t, shard.log.append(records))
	testutil.WaitUntil(t, "the index is complete", func() bool { return shard.log.index.GetTreeSize() == recordCount })
}
