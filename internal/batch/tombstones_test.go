package batch_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplayFetchesEachTombstoneOfABulkErasureOnce(t *testing.T) {
	full, fetchedCount := &entry.Tombstone{Targets: make([]entry.Target, entry.MaxTargets)}, 0
	tombstones := batch.Tombstones{Fetch: func(_ context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		fetchedCount += len(positions)
		return slices.Repeat([]*entry.Tombstone{full}, len(positions)), nil
	}}
	positions := make([]uint64, 1000)
	for index := range positions {
		positions[index] = uint64(index + 1)
	}
	// After an erasure in random order, each page cites every tombstone.
	for range 3 {
		testutil.Must(tombstones.FindAll(t.Context(), positions))
	}
	var err error
	if fetchedCount > len(positions) {
		err = fmt.Errorf("tombstones were fetched repeatedly: %d fetches for %d", fetchedCount, len(positions))
	}
	testutil.ExpectFailure(t, "tombstones were fetched repeatedly", err)
}
