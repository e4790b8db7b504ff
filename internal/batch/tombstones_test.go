package batch_test

import (
	"context"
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
	if fetchedCount != len(positions) {
		t.Errorf("%d tombstones were fetched, expected %d", fetchedCount, len(positions))
	}
}

func TestEvictedTombstoneCoversOnlyItsTargets(t *testing.T) {
	const recordCount = 600
	byPosition, fetchedCount := map[uint64]*entry.Tombstone{}, 0
	tombstones := batch.Tombstones{MaxTargets: 1, Fetch: func(_ context.Context, positions []uint64) (found []*entry.Tombstone, _ error) {
		for _, position := range positions {
			found, fetchedCount = append(found, byPosition[position]), fetchedCount+1
		}
		return found, nil
	}}
	records := make([]batch.Record, recordCount)
	for index := range records {
		position := uint64(index + 1)
		stub := entry.Event{KeyHash: entry.KeyHash{1, byte(index)}, ErasedBy: recordCount + position}
		records[index].Position, records[index].Entry = position, &entry.Entry{Events: []entry.Event{{}, stub}}
		byPosition[stub.ErasedBy] = &entry.Tombstone{Targets: []entry.Target{{}, {KeyHash: stub.KeyHash, Position: position, Index: 1}}}
	}
	testutil.RequireNoError(t, tombstones.CheckStubs(t.Context(), records))
	testutil.RequireNoError(t, tombstones.CheckStubs(t.Context(), records))
	for _, index := range []int{0, 255, 256, recordCount - 1} {
		records[index].Position++
		if err := tombstones.CheckStubs(t.Context(), records); entry.GetCode(err) != entry.CodeInvalidStub {
			t.Errorf("CheckStubs returned %v for an uncovered stub in record %d", err, index)
		}
		records[index].Position--
	}
	if fetchedCount != recordCount {
		t.Errorf("%d tombstones were fetched, expected %d", fetchedCount, recordCount)
	}
}
