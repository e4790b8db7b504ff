package rowstore

import "github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"

// An index slot packs the low tagBits of a row's fingerprint above its location.
// The other bits of the fingerprint select the table. An empty slot is 0.
const (
	tagBits            = 24
	tableCount         = 1 << (32 - tagBits)
	locationBits       = 64 - tagBits
	slabIndexBits      = 30
	maxSlabRecordCount = 1 << slabIndexBits

	slotSize           = 8
	slotsPerBlockShift = blockpool.SizeShift - 3
	minTableCapacity   = 512
)

// fingerprint is a seeded hash of a key hash, so writers cannot choose collisions.
type fingerprint uint32

// location is a size class above an index in that class's slab.
type location uint64

func newLocation(class int, index uint32) location {
	return location(class)<<slabIndexBits | location(index)
}

func (l location) getClass() int    { return int(l >> slabIndexBits) }
func (l location) getIndex() uint32 { return uint32(l & (maxSlabRecordCount - 1)) }

func (f fingerprint) getTableIndex() int { return int(f >> tagBits) }
func (f fingerprint) getTag() uint64     { return uint64(f) & (1<<tagBits - 1) }

func packSlot(f fingerprint, l location) uint64 { return f.getTag()<<locationBits | uint64(l) }

// table is one part of the hash index, with linear probing. The index is split
// into many tables so that resizing one is brief and blocks few readers.
type table struct {
	blocks    [][]byte
	capacity  int
	usedCount int
}

// getSlotBytes returns the slots from index to the end of its block.
func (t *table) getSlotBytes(index int) []byte {
	return t.blocks[index>>slotsPerBlockShift][index*slotSize&(blockpool.BlockSize-1):]
}

func (t *table) getSlot(index int) uint64 { return littleEndian.Uint64(t.getSlotBytes(index)) }

func (t *table) setSlot(index int, value uint64) {
	littleEndian.PutUint64(t.getSlotBytes(index), value)
}

func (t *table) getHomeIndex(tag uint64) int { return int(tag * uint64(t.capacity) >> tagBits) }

func (t *table) getNextIndex(index int) int {
	if index++; index == t.capacity {
		return 0
	}
	return index
}

// findLocation returns the first location under f that isMatch accepts, and its slot's index.
func (t *table) findLocation(f fingerprint, isMatch func(location) bool) (found location, index int, ok bool) {
	if t.usedCount == 0 {
		return 0, 0, false
	}
	tag := f.getTag()
	for index = t.getHomeIndex(tag); ; index = t.getNextIndex(index) {
		slot := t.getSlot(index)
		if slot == 0 {
			return 0, 0, false
		}
		if candidate := location(slot & (1<<locationBits - 1)); slot>>locationBits == tag && isMatch(candidate) {
			return candidate, index, true
		}
	}
}

// insertSlot keeps the load factor at or below 0.8.
func (t *table) insertSlot(slot uint64) {
	t.usedCount++
	if t.usedCount*10 > t.capacity*8 {
		t.resizeSlots(t.usedCount * 100 / 58)
	}
	t.fillEmptySlot(slot)
}

func (t *table) fillEmptySlot(slot uint64) {
	index := t.getHomeIndex(slot >> locationBits)
	for t.getSlot(index) != 0 {
		index = t.getNextIndex(index)
	}
	t.setSlot(index, slot)
}

// removeSlot shifts later slots back over the hole at index, and keeps the load
// factor at or above 0.5.
func (t *table) removeSlot(index int) {
	for next := t.getNextIndex(index); ; next = t.getNextIndex(next) {
		slot := t.getSlot(next)
		if slot == 0 {
			break
		}
		if t.getDistance(t.getHomeIndex(slot>>locationBits), next) >= t.getDistance(index, next) {
			t.setSlot(index, slot)
			index = next
		}
	}
	t.setSlot(index, 0)
	t.usedCount--
	if t.usedCount*2 < t.capacity && t.capacity > minTableCapacity {
		t.resizeSlots(t.usedCount * 100 / 70)
	}
}

func (t *table) getDistance(from, to int) int {
	if to < from {
		return to - from + t.capacity
	}
	return to - from
}

func (t *table) resizeSlots(capacity int) {
	old := *t
	t.capacity, t.blocks = max(capacity, minTableCapacity), nil
	for size := t.capacity * slotSize; size > 0; size -= blockpool.BlockSize {
		block := blockpool.AllocateBlock()
		clear(block[:min(size, blockpool.BlockSize)])
		t.blocks = append(t.blocks, block)
	}
	for index := range old.capacity {
		if slot := old.getSlot(index); slot != 0 {
			t.fillEmptySlot(slot)
		}
	}
	blockpool.FreeBlocks(old.blocks)
}
