package storage

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	pageBytes  = 4096
	chunkBytes = 1 << 20
	// A chunk moves into a large buffer at smallChunkBytes, so that a quiet shard holds none.
	smallChunkBytes  = 32 << 10
	largeBufferBytes = chunkBytes + 64<<10
	// minDirectBytes is the size from which a chunk is padded to a page boundary
	// and written past the page cache. The padding adds at most 1.6%.
	minDirectBytes = 256 << 10
)

// chunk is consecutive slots of one segment in memory.
type chunk struct {
	first uint64
	slots []byte
	rows  []row // slotEnd is an offset in slots; a zero chain hash is written as a damaged row
	// signers is the segment's signerList.keys after the last slot. Earlier chunks write its first oldSignerBytes.
	signers        []byte
	oldSignerBytes int
}

var largeChunkPool = sync.Pool{New: func() any { return &chunk{slots: make([]byte, 0, largeBufferBytes)} }}

func newLargeChunk(first uint64) *chunk {
	c := largeChunkPool.Get().(*chunk)
	c.reset(first)
	return c
}

// enlarge moves a chunk that has outgrown smallChunkBytes into a pooled buffer.
func (c *chunk) enlarge() {
	if len(c.slots) >= smallChunkBytes && cap(c.slots) < largeBufferBytes {
		large := newLargeChunk(c.first)
		c.slots, c.rows = append(large.slots, c.slots...), append(large.rows, c.rows...)
	}
}

// release recycles a chunk that nothing refers to.
func (c *chunk) release() {
	if cap(c.slots) == largeBufferBytes {
		largeChunkPool.Put(c)
	}
}

func (c *chunk) getLast() uint64 { return c.first + uint64(len(c.rows)) - 1 }

// finishSlot makes the bytes appended since the last call the slot of the next position.
func (c *chunk) finishSlot(chainHash entry.Hash) {
	c.rows = append(c.rows, row{chainHash: chainHash, slotEnd: int64(len(c.slots))})
}

func (c *chunk) reset(first uint64) { *c = chunk{first: first, slots: c.slots[:0], rows: c.rows[:0]} }

// padSlots returns the bytes to write at offset. In a large chunk, padding extends
// the last slot to a page boundary. It does not change what concurrent readers of c see.
func (c *chunk) padSlots(offset int64) []byte {
	if len(c.slots) < minDirectBytes {
		return c.slots
	}
	return append(c.slots, make([]byte, -(offset+int64(len(c.slots)))&(pageBytes-1))...)
}
