package simd

import (
	"slices"
	"testing"
	"time"
)

// selectAVX2 selects the kernels that use large tables, until the test ends.
func selectAVX2(t *testing.T) {
	requireSupport(t)
	previous := usesIFMA
	t.Cleanup(func() { setUsesIFMA(previous) })
	setUsesIFMA(false)
}

// setUsesIFMA first waits for a build of sharedWideBase, which reads usesIFMA and can outlast the call that started it.
func setUsesIFMA(value bool) {
	for sharedWideBase.useCount.Load() >= wideBaseUseCount && sharedWideBase.tables.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	usesIFMA = value
}

func hasLargeTable(item Item) bool { return sharedCache.findTable(item.PublicKey).large.Load() != nil }

func TestRecurringKeysGetLargeTablesThatGiveTheSameVerdicts(t *testing.T) {
	selectAVX2(t)
	for _, keyCount := range []int{1, 20} {
		clearCache()
		items := signItems(131, keyCount)
		expected, accepted := make([]bool, len(items)), make([]bool, len(items))
		for i := range items {
			if expected[i] = i%5 != 0; !expected[i] {
				items[i].Message[0]++
			}
		}
		// The last call has a large table for every key, and earlier ones mix both kinds.
		for callCount, isComplete := 0, false; !isComplete; callCount++ {
			if callCount == 10_000 {
				t.Fatalf("one of %d keys has no large table after %d calls", keyCount, callCount)
			}
			isComplete = callCount > 0 && !slices.ContainsFunc(items, func(item Item) bool { return !hasLargeTable(item) })
			if Accept(items, accepted); !slices.Equal(accepted, expected) {
				t.Fatalf("%d keys, call %d: accepted = %v, expected %v", keyCount, callCount, accepted, expected)
			}
		}
		// One or two signatures split their tables over the lanes, and up to four take half of them, alone and as the last group of a batch.
		for _, count := range []int{1, 2, 3, 4, 5, laneCount + 1, laneCount + 2, laneCount + 4} {
			for start := range len(items) - count {
				if Accept(items[start:start+count], accepted); !slices.Equal(accepted[:count], expected[start:start+count]) {
					t.Fatalf("%d keys, %d items from %d: accepted = %v, expected %v", keyCount, count, start, accepted[:count], expected[start:start+count])
				}
			}
		}
	}
}

func TestKeysWithFewUsesGetNoLargeTable(t *testing.T) {
	selectAVX2(t)
	clearCache()
	items := signItems(100*minUseCount, 100)
	if Accept(items, make([]bool, len(items))); slices.ContainsFunc(items, hasLargeTable) {
		t.Errorf("a key has a large table after %d uses", minUseCount)
	}
}

func TestFullPromoterReplacesOnlyUnusedResidents(t *testing.T) {
	p, keys := new(promoter), make([]keyTable, maxLargeTableCount)
	shared := new(largeTable)
	for i := range keys {
		keys[i].useCount.Store(minUseCount)
		for _, admitted := range p.nominateKey(&keys[i]) {
			admitted.large.Store(shared)
		}
	}
	var newcomer keyTable
	for range keys {
		if p.nominateKey(&newcomer); newcomer.isResident {
			t.Fatal("a resident was replaced although it was used since its admission")
		}
	}
	p.recordUse(&keys[0], nil)
	p.nominateKey(&newcomer)
	p.nominateKey(&newcomer)
	if !newcomer.isResident {
		t.Fatal("the unused resident was not replaced")
	}
	for i := range keys {
		if hasTable, expected := keys[i].large.Load() != nil, i != 1; hasTable != expected || keys[i].isResident != expected {
			t.Errorf("key %d: has a large table %t, is resident %t, expected %t", i, hasTable, keys[i].isResident, expected)
		}
	}
}
