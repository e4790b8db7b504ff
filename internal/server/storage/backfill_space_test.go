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
