package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestShardsThatLackDifferentRangesCompleteEachOther(t *testing.T) {
	h := newHistory(t, 9).extend(600)
	openWithGap := func(gap Range) *ShardStore {
		shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
		testutil.RequireNoError(t, h.syncTo(shard, gap.From-1))
		testutil.RequireNoError(t, shard.StartAt(h.getStart(gap.To), nil))
		testutil.RequireNoError(t, h.syncTo(shard, 600))
		testutil.Must(shard.Compact(t.Context()))
		return shard
	}
	shards := []*ShardStore{openWithGap(Range{101, 250}), openWithGap(Range{301, 500})}
	for index, shard := range shards {
		testutil.RequireNoError(t, shard.Backfill(t.Context(), Copy{Records: shards[1-index]}))
		h.checkShard(t, shard)
	}
}
