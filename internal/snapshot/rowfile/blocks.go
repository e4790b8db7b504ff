package rowfile

import (
	"encoding/binary"
	"io"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

// The blocks file is sparse. An extent, which is one or more adjacent blocks, starts with a descriptor of
// three words: the caller's label, which is 0 in a free block; the capacity; and the bytes that are allocated.
const (
	blockSize       = blockpool.BlockSize
	capacityOffset  = wordSize
	allocatedOffset = 2 * wordSize
	descriptorSize  = 3 * wordSize

	// BlockCapacity is the capacity of an extent of one block.
	BlockCapacity = blockSize - descriptorSize
)

// Extent is a result of AllocateExtent in an earlier process. Nothing in it is authenticated.
type Extent struct {
	Label uint64
	// Data may be accessed up to ReservedBytes.
	Data          []byte
	ReservedBytes int
}

func countBlocks(capacity int) int { return (descriptorSize + capacity + blockSize - 1) / blockSize }

func (f *File) getExtent(start, capacity int) []byte {
	return f.blocks.data[start+descriptorSize:][:capacity:capacity]
}

// getBounds returns the file offset of extent's descriptor, and the end of its allocated pages.
func (f *File) getBounds(extent []byte) (start, allocatedEnd int) {
	start = f.blocks.getOffset(extent) - descriptorSize
	return start, start + int(loadWord(f.blocks.data[start+allocatedOffset:]))
}

func (f *File) markBlocks(start, capacity int, isAllocated bool) {
	for index := range countBlocks(capacity) {
		f.isAllocated[start/blockSize+index] = isAllocated
	}
}

// findFreeBlocks returns the offset of the first blockCount adjacent free blocks, for which it may extend the file.
func (f *File) findFreeBlocks(blockCount int) (start int, _ error) {
	for f.firstFreeIndex < len(f.isAllocated) && f.isAllocated[f.firstFreeIndex] {
		f.firstFreeIndex++
	}
	first := f.firstFreeIndex
	for index := first; index < min(first+blockCount, len(f.isAllocated)); index++ {
		if f.isAllocated[index] {
			first = index + 1
		}
	}
	if missingCount := first + blockCount - len(f.isAllocated); missingCount > 0 {
		if err := f.blocks.file.Truncate(int64(first+blockCount) * blockSize); err != nil {
			return 0, err
		}
		f.isAllocated = append(f.isAllocated, make([]bool, missingCount)...)
	}
	return first * blockSize, nil
}

// AllocateExtent returns capacity zero bytes, of which the first reservedBytes may be accessed, under a
// label other than 0. It returns nil unless f, which may be nil, is shared afterwards.
func (f *File) AllocateExtent(label uint64, capacity, reservedBytes int) []byte {
	if !f.IsShared() {
		return nil
	}
	allocatedBytes := roundUpToPage(descriptorSize + reservedBytes)
	start, err := f.findFreeBlocks(countBlocks(capacity))
	if err == nil {
		err = f.blocks.growRange(start, start+allocatedBytes)
	}
	if err != nil {
		f.reportFailure(err)
		return nil
	}
	f.markBlocks(start, capacity, true)
	return f.labelExtent(start, label, capacity, allocatedBytes)
}

func (f *File) labelExtent(start int, label uint64, capacity, allocatedBytes int) []byte {
	f.storeWord(f.blocks.data[start+capacityOffset:], uint64(capacity))
	f.storeWord(f.blocks.data[start+allocatedOffset:], uint64(allocatedBytes))
	f.storeWord(f.blocks.data[start:], label)
	return f.getExtent(start, capacity)
}

// HasExtent reports whether data is an extent of f, which may be nil.
func (f *File) HasExtent(data []byte) bool {
	return f != nil && uint(f.blocks.getOffset(data)) < uint(len(f.blocks.data))
}

// ReserveBytes makes the first minBytes of extent accessible. If that takes a system call, it adds up to spareBytes.
func (f *File) ReserveBytes(extent []byte, minBytes, spareBytes int) {
	start, allocatedEnd := f.getBounds(extent)
	if start+descriptorSize+minBytes <= allocatedEnd {
		return
	}
	end := roundUpToPage(start + descriptorSize + min(minBytes+spareBytes, len(extent)))
	if f.IsShared() {
		if err := f.blocks.growRange(allocatedEnd, end); err != nil {
			f.reportFailure(err)
		}
	}
	if !f.IsShared() {
		end = roundUpToPage(start + descriptorSize + len(extent))
		f.blocks.mapPrivateRange(allocatedEnd, end)
	}
	f.storeWord(f.blocks.data[start+allocatedOffset:], uint64(end-start))
}

// ReleaseTail frees the pages of extent after its first usedBytes. They must be zero in the last commit.
func (f *File) ReleaseTail(extent []byte, usedBytes int) {
	start, allocatedEnd := f.getBounds(extent)
	if end := roundUpToPage(start + descriptorSize + usedBytes); end < allocatedEnd && f.IsShared() {
		f.storeWord(f.blocks.data[start+allocatedOffset:], uint64(end-start))
		f.blocks.releaseRange(end, allocatedEnd)
	}
}

// FreeExtent frees an extent that is zero in the last commit.
func (f *File) FreeExtent(extent []byte) {
	start, allocatedEnd := f.getBounds(extent)
	f.storeWord(f.blocks.data[start:], 0)
	clear(f.blocks.data[start:][:descriptorSize])
	f.blocks.releaseRange(start, allocatedEnd)
	f.markBlocks(start, len(extent), false)
	f.firstFreeIndex = min(f.firstFreeIndex, start/blockSize)
}

// RecoverExtents follows Open, and returns the allocated extents.
func (f *File) RecoverExtents() (extents []Extent, _ error) {
	size := len(f.isAllocated) * blockSize
	for start := 0; start < size; {
		// Reading a free block through the mapping would allocate its page.
		var words [descriptorSize / wordSize]uint64
		if err := binary.Read(io.NewSectionReader(f.blocks.file, int64(start), descriptorSize), binary.NativeEndian, words[:]); err != nil {
			return nil, err
		}
		label, capacity, allocatedBytes := words[0], int(words[capacityOffset/wordSize]), int(words[allocatedOffset/wordSize])
		if label == 0 {
			f.blocks.releaseRange(start, start+blockSize)
			start += blockSize
			continue
		}
		if capacity <= 0 || capacity > size-start-descriptorSize ||
			allocatedBytes <= 0 || allocatedBytes > roundUpToPage(descriptorSize+capacity) || allocatedBytes != roundUpToPage(allocatedBytes) {
			return nil, ErrUnauthentic
		}
		if err := f.blocks.allocateRange(start, start+allocatedBytes); err != nil {
			return nil, err
		}
		f.markBlocks(start, capacity, true)
		extents = append(extents, Extent{label, f.getExtent(start, capacity), min(allocatedBytes-descriptorSize, capacity)})
		start += countBlocks(capacity) * blockSize
	}
	return extents, nil
}
