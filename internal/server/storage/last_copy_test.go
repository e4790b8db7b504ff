package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// findVisibleMarker returns the first position from position on whose record has a marker that is not erased.
func (h *history) findVisibleMarker(position uint64) uint64 {
	for visible := h.listVisibleRecords(h.GetPosition()); !markerPattern.Match(visible[position-1].Data); {
		position++
	}
	return position
}

// flipBitOf flips one bit of text in each file of the shards that holds it.
func flipBitOf(fileSystem vfs.FS, text []byte) {
	for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
		if offset := bytes.Index(content, text); offset >= 0 {
			content[offset] ^= 1
			writeFile(fileSystem, name, content)
		}
	}
}

func countMarkers(fileSystem vfs.FS) (count int) {
	for _, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
		count += len(markerPattern.FindAll(content, -1))
	}
	return count
}

func TestShardsWithoutIndexesRepairEachOthersRecords(t *testing.T) {
	h := newHistory(t, 24).extend(220)
	var shards []*ShardStore
	for _, position := range []uint64{h.findVisibleMarker(10), h.findVisibleMarker(40)} {
		fileSystem := buildCompactedFiles(t, h)
		flipBitOf(fileSystem, markerPattern.Find(h.listVisibleRecords(220)[position-1].Data))
		testutil.RequireNoError(t, fileSystem.RemoveAll(testDirectory+"/"+indexDirectory))
		shards = append(shards, h.openShard(t, openTestStore(t, newTestOptions(fileSystem))))
	}
	for i, shard := range shards {
		testutil.RequireNoError(t, shard.Repair(t.Context(), testutil.Must(shard.Scrub(t.Context(), allPositions)), listSources(Copy{Records: shards[1-i]})...))
		h.checkShard(t, shard)
	}
}

// The peer has erased nothing, and the damage includes tombstones, checkpoints and rejected records.
func TestRepairWithoutAnIndexKeepsVerdictsAndErasures(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	for name, content := range readAllFiles(intact, testDirectory+"/"+shardsDirectory) {
		if !strings.Contains(name, fmt.Sprintf("%016d.", 65)) {
			continue
		}
		for method, damageFile := range damageMethods {
			t.Run(method+name, func(t *testing.T) {
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				damageFile(fileSystem, name, content)
				testutil.RequireNoError(t, fileSystem.RemoveAll(testDirectory+"/"+indexDirectory))
				store := openTestStore(t, newTestOptions(fileSystem))
				shard := h.openShard(t, store)
				testutil.RequireNoError(t, shard.Repair(t.Context(), testutil.Must(shard.Scrub(t.Context(), allPositions)), listSources(h.getCopy())...))
				h.checkShard(t, shard)
				testutil.RequireNoError(t, store.Close())
				shard = h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
				h.checkShard(t, shard)
				testutil.Must(shard.Compact(t.Context()))
				h.checkMarkers(t, fileSystem, h.GetPosition())
			})
		}
	}
}

func TestDamagedTombstoneStopsNeitherASkipNorItsErasure(t *testing.T) {
	h, fileSystem := newHistory(t, 25).extend(50), vfs.NewMem()
	erased := h.Admin.AppendEvent("scan", "erased", "marker-999999;")
	tombstone := h.Admin.EraseKey("erased")
	h.extend(300)
	store := openTestStore(t, newTestOptions(fileSystem))
	testutil.RequireNoError(t, errors.Join(h.syncTo(h.openShard(t, store), 60), store.Close()))
	keyHash := entry.HashKey(h.ID, []byte("erased"))
	flipBitOf(fileSystem, keyHash[:])

	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	_, readErr := shard.GetRecord(erased)
	if _, err := shard.Compact(t.Context()); !IsCorruption(readErr) || !IsCorruption(err) || shard.GetCompactedPosition() >= tombstone {
		t.Fatalf("GetRecord returned %v and Compact %v at compacted position %d; expected corruption below position %d", readErr, err, shard.GetCompactedPosition(), tombstone)
	}
	testutil.RequireNoError(t, shard.StartAt(h.getStart(200), nil))
	testutil.RequireNoError(t, errors.Join(h.syncTo(shard, 300), shard.Backfill(t.Context(), h.getCopy())))
	testutil.Must(shard.Compact(t.Context()))
	h.checkShard(t, shard)
	h.checkMarkers(t, fileSystem, 300)
}

func TestSecondStartDuringABackfillIsRefused(t *testing.T) {
	h := newHistory(t, 26).extend(400)
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, errors.Join(h.syncTo(shard, 50), shard.StartAt(h.getStart(100), nil), h.syncTo(shard, 200)))
	if err := shard.StartAt(h.getStart(300), nil); err == nil || shard.GetFirstPosition() != 101 {
		t.Fatalf("StartAt returned %v, and the first position is %d; expected an error and 101", err, shard.GetFirstPosition())
	}
	h.checkShard(t, shard)
}

func TestSalvagedRecordsStayUntilTheShardHoldsTheirPositionsAgain(t *testing.T) {
	h := newHistory(t, 10).extend(250)
	for _, startPosition := range []uint64{100, 150} { // The second leaves a gap, so the shard has two logs.
		fileSystem := vfs.NewMem()
		store := openTestStore(t, newTestOptions(fileSystem))
		shard := h.openShard(t, store)
		testutil.RequireNoError(t, errors.Join(h.syncTo(shard, 100), shard.StartAt(h.getStart(startPosition), nil), h.syncTo(shard, 250)))
		expectedCount := countMarkers(fileSystem)
		flipBitOf(fileSystem, []byte("shard_id"))
		shard = testutil.Must(store.SalvageShard(h.Name, h.ID))
		testutil.RequireNoError(t, h.syncTo(shard, 1))
		if count := countMarkers(fileSystem); count != expectedCount {
			t.Fatalf("the files hold %d markers, expected %d", count, expectedCount)
		}
		// No compaction counts as complete while the salvaged files remain.
		for _, step := range []struct{ position, expected uint64 }{{20, 0}, {249, 0}, {250, 250}} {
			testutil.RequireNoError(t, h.syncTo(shard, step.position))
			if testutil.Must(shard.Compact(t.Context())); shard.GetCompactedPosition() != step.expected {
				t.Fatalf("at position %d the compacted position is %d, expected %d", step.position, shard.GetCompactedPosition(), step.expected)
			}
		}
		h.checkMarkers(t, fileSystem, 250)
	}
}

func TestErasuresThatAnIncompleteIndexMissedAreRepeated(t *testing.T) {
	h, fileSystem := newHistory(t, 27).extend(220), vfs.NewMem()
	store := openTestStore(t, newTestOptions(fileSystem))
	shard := h.openShard(t, store)
	shard.log.index.Add(1, 50, new(index.Postings))
	testutil.RequireNoError(t, errors.Join(h.appendTo(shard, 50), h.syncTo(shard, 220)))
	testutil.Must(shard.Compact(t.Context()))
	// These are the files of the previous release, once its index is dropped.
	name := shard.directory + "/" + stateName
	state := bytes.ReplaceAll(testutil.Must(readEnvelope(store.files, name, magicState)), []byte(`,"has_checked_erasures":true`), nil)
	testutil.RequireNoError(t, errors.Join(replaceEnvelope(store.files, name, magicState, state), store.Close(), fileSystem.RemoveAll(testDirectory+"/"+indexDirectory)))

	for range 2 { // A sync before the compaction must not end the check.
		testutil.RequireNoError(t, store.Close())
		store = openTestStore(t, newTestOptions(fileSystem))
		shard = h.openShard(t, store)
		h.checkShard(t, shard)
		testutil.RequireNoError(t, h.syncTo(shard, 220))
	}
	testutil.Must(shard.Compact(t.Context()))
	h.checkMarkers(t, fileSystem, 220)
}

func TestCheckpointBeforeTheFirstPositionIsNotReportedAsAbsent(t *testing.T) {
	h := newHistory(t, 28).extend(20)
	checkpoint := h.AppendCheckpoint()
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, shard.StartAt(h.getStart(checkpoint), nil))
	if position, err := shard.FindCheckpoint(checkpoint); !errors.Is(err, ErrNotStored) {
		t.Fatalf("FindCheckpoint returned %d, %v; expected ErrNotStored", position, err)
	}
}
