package rowstore

import (
	"maps"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestListDeadlinesHasPinnedRowsAndNoEarlierOnes(t *testing.T) {
	store, expiries := newStore(t), map[entry.KeyHash]uint32{}
	store.PinMask = 1
	for keyNumber := range 3000 {
		row := newRow(keyNumber, 10, 1)
		// No row has a pin without a deadline.
		row.Expiry = []uint32{0, 2, 3, 4, 5, 6, 7, 8}[keyNumber%8]
		expiries[row.KeyHash] = row.Expiry
		store.StageRow(row, uint32(keyNumber/400))
	}
	store.Commit(1)
	for _, bounds := range [][2]uint32{{0, 1}, {0, 2}, {2, 2}, {2, 6}, {3, 4}, {6, 100}} {
		expected := maps.Clone(expiries)
		maps.DeleteFunc(expected, func(_ entry.KeyHash, expiry uint32) bool { return expiry&^1 <= bounds[0] || expiry&^1 > bounds[1] })
		expectedCount, actual := len(expected), store.ListDeadlines(bounds[0], bounds[1])
		for _, keyHash := range actual {
			delete(expected, keyHash)
		}
		if len(actual) != expectedCount || len(expected) != 0 {
			t.Errorf("ListDeadlines%v has %d rows and lacks %d, expected %d", bounds, len(actual), len(expected), expectedCount)
		}
	}
}
