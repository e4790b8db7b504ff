package rowstore

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// countHoles fails the test unless every slab's holes are cleared and within their limit.
func countHoles(t *testing.T, store *Store) (holeCount int) {
	for class := range store.slabs {
		records := &store.slabs[class]
		if len(records.holes) > maxHoleCount || len(records.holes)*slotsPerHole > int(records.recordCount) {
			t.Fatalf("class %d has %d holes in %d slots", class, len(records.holes), records.recordCount)
		}
		for _, index := range records.holes {
			if len(bytes.Trim(records.getRecord(index), "\x00")) != 0 {
				t.Fatalf("hole %d of class %d is not cleared", index, class)
			}
		}
		holeCount += len(records.holes)
	}
	return holeCount
}

func TestHolesStayClearedAndBoundedWhileRowsResizeAndDisappear(t *testing.T) {
	testutil.SkipIfShort(t)
	const keyCount, roundCount = 8000, 20
	store, expected, seenHoleCount := newStore(t), make([]snapshot.Row, keyCount), 0
	for round := range roundCount + 1 {
		for _, keyNumber := range rand.Perm(keyCount) {
			if expected[keyNumber] = (snapshot.Row{}); rand.IntN(roundCount) < round {
				store.StageDeletion(getKeyHash(keyNumber))
			} else {
				expected[keyNumber] = *newRow(keyNumber, 8+8*rand.IntN(3), uint64(round+1))
				store.StageRow(&expected[keyNumber], 0)
			}
			if store.IsStagingFull() {
				store.Commit(1)
				seenHoleCount += countHoles(t, store)
			}
		}
		store.Commit(1)
		for keyNumber := range keyCount {
			if row, _, _ := store.ReadRow(getKeyHash(keyNumber)); !reflect.DeepEqual(row, expected[keyNumber]) {
				t.Fatalf("round %d: key %d has row %+v, expected %+v", round, keyNumber, row, expected[keyNumber])
			}
		}
	}
	if seenHoleCount == 0 {
		t.Error("no slab had a hole")
	}
}
