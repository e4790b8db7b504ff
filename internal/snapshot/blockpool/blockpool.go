// Package blockpool allocates memory outside the Go heap, in blocks of one size.
package blockpool

import (
	"os"
	"sync"
)

const (
	// SizeShift is the binary logarithm of BlockSize.
	SizeShift = 18
	// BlockSize is in bytes.
	BlockSize = 1 << SizeShift
	arenaSize = 256 * BlockSize
)

// pool serves the whole process.
// Arenas stay mapped, so the number of mappings stays small and a
// stale slice cannot fault. Only the touched part of a block is resident.
var pool struct {
	sync.Mutex
	freeBlocks [][]byte
}

// AllocateBlock returns BlockSize bytes of unspecified content. Like the Go
// allocator, it panics if the kernel has no memory left.
func AllocateBlock() []byte {
	pool.Lock()
	defer pool.Unlock()
	if len(pool.freeBlocks) == 0 {
		arena := mapArena()
		for end := arenaSize; end > 0; end -= BlockSize {
			pool.freeBlocks = append(pool.freeBlocks, arena[end-BlockSize:end:end])
		}
	}
	last := len(pool.freeBlocks) - 1
	block := pool.freeBlocks[last]
	pool.freeBlocks = pool.freeBlocks[:last]
	return block
}

// FreeBlocks returns the memory of blocks to the kernel and their addresses to the pool.
func FreeBlocks(blocks [][]byte) {
	for _, block := range blocks {
		ReleaseBlockTail(block, 0)
	}
	pool.Lock()
	defer pool.Unlock()
	pool.freeBlocks = append(pool.freeBlocks, blocks...)
}

// ReleaseBlockTail returns the memory pages of block after its first usedSize bytes to the kernel.
func ReleaseBlockTail(block []byte, usedSize int) {
	if tail := block[roundUp(usedSize, os.Getpagesize()):]; len(tail) > 0 {
		releasePages(tail)
	}
}

func roundUp(value, multiple int) int {
	return (value + multiple - 1) / multiple * multiple
}
