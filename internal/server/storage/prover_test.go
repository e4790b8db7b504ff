package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOneProverMatchesTheReferenceTreeInAnyOrder(t *testing.T) {
	const lastPosition = 3*TileWidth + 37
	h := newHistory(t, 1).extend(lastPosition)
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(shard, lastPosition))
	for _, size := range []uint64{1, TileWidth, TileWidth + 1, 2*TileWidth + 100, lastPosition} {
		indexes := rand.New(rand.NewPCG(1, size)).Perm(int(size))
		prover := shard.NewProver(size)
		for _, index := range slices.Concat(slices.Sorted(slices.Values(indexes)), indexes) {
			position := uint64(index + 1)
			expected := h.ProveRecord(position, size)
			if !slices.Equal(testutil.Must(prover.ProveInclusion(position)), expected.InclusionPath) || testutil.Must(prover.GetChainHash(position-1)) != expected.PreviousChainHash {
				t.Fatalf("the proof of position %d in size %d differs from the reference", position, size)
			}
		}
	}
}
