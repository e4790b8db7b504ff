package rowstore

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockSizeShift = 18
	blockSize      = 1 << blockSizeShift
	arenaSize      = 256 * blockSize
)

// blockPool hands out anonymous memory outside the Go heap to every Store of
// the process. Arenas stay mapped, so the number of mappings stays small and a
// stale slice cannot fault. Only the touched part of a block is resident.
var blockPool struct {
	sync.Mutex
	freeBlocks [][]byte
}

// allocateBlock returns blockSize bytes of unspecified content. Like the Go
// allocator, it panics if the kernel has no memory left.
func allocateBlock() []byte {
	blockPool.Lock()
	defer blockPool.Unlock()
	if len(blockPool.freeBlocks) == 0 {
		arena, err := unix.Mmap(-1, 0, arenaSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
		if err != nil {
			panic(fmt.Sprintf("rowstore: map %d bytes: %v", arenaSize, err))
		}
		disableHugePages(arena)
		for end := arenaSize; end > 0; end -= blockSize {
			blockPool.freeBlocks = append(blockPool.freeBlocks, arena[end-blockSize:end:end])
		}
	}
	last := len(blockPool.freeBlocks) - 1
	block := blockPool.freeBlocks[last]
	blockPool.freeBlocks = blockPool.freeBlocks[:last]
	return block
}

// freeBlocks returns the memory of blocks to the kernel and their addresses to the pool.
func freeBlocks(blocks [][]byte) {
	for _, block := range blocks {
		releaseBlockTail(block, 0)
	}
	blockPool.Lock()
	defer blockPool.Unlock()
	blockPool.freeBlocks = append(blockPool.freeBlocks, blocks...)
}

// releaseBlockTail returns the memory pages of block after its first usedSize bytes to the kernel.
func releaseBlockTail(block []byte, usedSize int) {
	if tail := block[roundUp(usedSize, os.Getpagesize()):]; len(tail) > 0 {
		// The call fails only for locked memory, which then stays resident.
		_ = unix.Madvise(tail, unix.MADV_DONTNEED)
	}
}

func roundUp(value, multiple int) int {
	return (value + multiple - 1) / multiple * multiple
}
