package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// A peer sends the bodies that only tombstones after the start erase.
func TestBackfillErasesWhatATombstoneCompactedBeforeItCovers(t *testing.T) {
	h, fileSystem := newHistory(t, 9).extend(400), vfs.NewMem()
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	// StartAt keeps no prefix of another history.
	fork := &history{Log: h.Fork(50), random: h.random}
	fork.writers = append(fork.writers, fork.Admin)
	testutil.RequireNoError(t, fork.extend(200).syncTo(shard, 200))
	testutil.RequireNoError(t, shard.StartAt(h.getStart(200), nil))
	testutil.RequireNoError(t, h.syncTo(shard, 400))
	testutil.Must(shard.Compact(t.Context()))
	testutil.RequireNoError(t, shard.Backfill(t.Context(), h.getCopy()))
	h.checkShard(t, shard)
	h.checkMarkers(t, fileSystem, 400)
}
