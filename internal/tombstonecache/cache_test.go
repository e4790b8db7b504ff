package tombstonecache

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestFullCacheKeepsTheLatestTombstoneAndItsBound(t *testing.T) {
	const tombstoneCount, targetsPerTombstone = 20, 10
	cache := Cache{MaxTargets: 3 * targetsPerTombstone}
	for position := range uint64(tombstoneCount) {
		tombstone := &entry.Tombstone{Targets: make([]entry.Target, targetsPerTombstone)}
		if cache.PutTombstone(position, tombstone); cache.GetTombstone(position) != tombstone {
			t.Fatalf("the tombstone at position %d is missing after PutTombstone", position)
		}
	}
	cachedCount := 0
	for position := range uint64(tombstoneCount) {
		if cache.GetTombstone(position) != nil {
			cachedCount++
		}
	}
	if cachedCount != 3 {
		t.Errorf("the cache holds %d tombstones, expected 3", cachedCount)
	}
}
