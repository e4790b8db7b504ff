package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestBackfillLeavesTheLastFreeBytesAndResumes(t *testing.T) {
	h, options := newHistory(t, 9).extend(400), newTestOptions(vfs.NewMem())
	freeBytes := int64(MinFreeBytes - 1)
	options.ReserveBytes, options.GetFreeBytes = 1<<30, func() (int64, error) { return freeBytes, nil }
	shard := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, shard.StartAt(h.getStart(200), nil))
	testutil.RequireNoError(t, h.syncTo(shard, 400))
	if err := shard.Backfill(t.Context(), h.getCopy()); !errors.Is(err, ErrNoSpace) || shard.GetFirstPosition() != 201 {
		t.Fatalf("Backfill returned %v with first position %d, expected ErrNoSpace and 201", err, shard.GetFirstPosition())
	}
	// The rest of the reserve may be used.
	freeBytes = 2 * MinFreeBytes
	testutil.RequireNoError(t, shard.Backfill(t.Context(), h.getCopy()))
	h.checkShard(t, shard)
}

func TestJoinLeavesTheLastFreeBytesAndResumes(t *testing.T) {
	const base, size, fullPosition = 200, 1000, 300
	for _, isRestarted := range []bool{false, true} {
		h, fileSystem := newHistory(t, 9).extend(size), vfs.NewMem()
		var shard *ShardStore
		options, isFull := newTestOptions(fileSystem), true
		options.ReserveBytes, options.GetFreeBytes = 1<<30, func() (int64, error) {
			// The join holds logMutex during its last pass, so getLogs would block.
			if isFull && shard.prefix != nil && shard.prefix.getPosition() >= fullPosition {
				return MinFreeBytes - 1, nil
			}
			return 2 * MinFreeBytes, nil
		}
		store := openTestStore(t, options)
		shard = h.openShard(t, store)
		testutil.RequireNoError(t, shard.StartAt(h.getStart(base), nil))
		testutil.RequireNoError(t, h.syncTo(shard, size))
		for range 2 {
			if err := shard.Backfill(t.Context(), h.getCopy()); !errors.Is(err, ErrNoSpace) || shard.GetFirstPosition() != base+1 {
				t.Fatalf("Backfill returned %v with first position %d, expected ErrNoSpace and %d", err, shard.GetFirstPosition(), base+1)
			}
		}
		// Erasure continues, and reaches the records that the join has copied.
		testutil.RequireNoError(t, h.extend(size+200).syncTo(shard, size+200))
		testutil.Must(shard.Compact(t.Context()))
		h.checkMarkers(t, fileSystem, size+200)
		if isFull = false; isRestarted {
			testutil.RequireNoError(t, store.Close())
			shard = h.openShard(t, openTestStore(t, options))
		}
		testutil.RequireNoError(t, shard.Backfill(t.Context(), h.getCopy()))
		h.checkShard(t, shard)
		h.checkMarkers(t, fileSystem, size+200)
	}
}

func TestBackfillCountsItsUnwrittenRecordsAsUsedSpace(t *testing.T) {
	h, options := newHistory(t, 9).extend(400), newTestOptions(vfs.NewMem())
	options.ReserveBytes, options.GetFreeBytes = 1<<30, func() (int64, error) { return MinFreeBytes, nil }
	shard := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, h.syncTo(shard, 1))
	b := backfill{shard: shard, prefix: shard.log}
	testutil.RequireNoError(t, b.checkSpace())
	// One record fills no chunk, so it stays in the buffer.
	testutil.RequireNoError(t, h.appendTo(shard, 2))
	if err := b.checkSpace(); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("checkSpace returned %v with an unwritten record and MinFreeBytes free, expected ErrNoSpace", err)
	}
}
