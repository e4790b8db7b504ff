package simd

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestWideBaseTableIsBuiltOnUseAndGivesTheSameVerdicts(t *testing.T) {
	requireSupport(t)
	items := signItems(2048, 8)
	expected, accepted := make([]bool, len(items)), make([]bool, len(items))
	for i := range items {
		if expected[i] = i%5 != 0; !expected[i] {
			items[i].Signature[32+i/8%31] ^= 1 << (i % 8)
		}
	}
	for deadline, isBuilt := time.Now().Add(time.Minute), false; !isBuilt; {
		if isBuilt = sharedWideBase.tables.Load() != nil; time.Now().After(deadline) {
			t.Fatalf("no wide table after %d groups", sharedWideBase.useCount.Load())
		}
		if Accept(items, accepted); !slices.Equal(accepted, expected) {
			t.Fatalf("wide table built: %t, accepted = %v, expected %v", isBuilt, accepted, expected)
		}
	}
}

// This is the only path on which IFMA uses large tables.
func TestPairsOfRecurringKeysGiveTheSameVerdicts(t *testing.T) {
	requireSupport(t)
	clearCache()
	items := signItems(4000, 3)
	for i := 0; i < len(items); i += 3 {
		items[i].Message[0]++
	}
	for i := range len(items) - 1 {
		var accepted [2]bool
		if Accept(items[i:i+2], accepted[:]); accepted != [2]bool{i%3 != 0, (i+1)%3 != 0} {
			t.Fatalf("items %d and %d: accepted = %v, expected false only at multiples of 3", i, i+1, accepted)
		}
	}
	if !hasLargeTable(items[0]) {
		t.Errorf("a key has no large table after %d pairs", len(items)-1)
	}
}

func TestArenaReusesOnlyTheEntriesOfCollectedTables(t *testing.T) {
	const slotCount = 4
	arena := &tableArena{allocationCount: heapTableCount + 1, unused: make([]tableEntry, slotCount*largeEntryCount)}
	var tables []*largeTable
	owners := map[*largeEntries]int{}
	for index := range 2 * slotCount {
		tables = append(tables, arena.allocateTable())
		owners[tables[index].entries] = index
	}
	if len(owners) != len(tables) {
		t.Fatalf("%d tables have %d distinct entries", len(tables), len(owners))
	}
	const droppedIndex = 1
	tables[droppedIndex] = nil
	for deadline, isReused := time.Now().Add(time.Minute), false; !isReused; {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatal("the entries of a collected table were not reused")
		}
		var index int
		if index, isReused = owners[arena.allocateTable().entries]; isReused && index != droppedIndex {
			t.Fatalf("the entries of the reachable table %d were reused", index)
		}
	}
	runtime.KeepAlive(tables)
}

func TestTablesBeyondTheHeapTablesGiveTheSameVerdicts(t *testing.T) {
	selectAVX2(t)
	clearCache()
	items := signItems(4*heapTableCount, 2*heapTableCount)
	for callCount, isComplete := 0, false; !isComplete; callCount++ {
		isComplete = callCount > 0 && !slices.ContainsFunc(items, func(item Item) bool { return !hasLargeTable(item) })
		accepted := make([]bool, len(items))
		if Accept(items, accepted); slices.Contains(accepted, false) || callCount == 10_000 {
			t.Fatalf("call %d: accepted = %v, expected all, and a large table for every key", callCount, accepted)
		}
	}
}
