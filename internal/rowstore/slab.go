package rowstore

import (
	"slices"
	"sync"
)

// Size classes step by fineStep up to fineLimit and by coarseStep up to
// coarseLimit. Larger records are in oversizeClass.
const (
	fineStep      = 8
	fineLimit     = 4 << 10
	coarseStep    = 64
	coarseLimit   = 32 << 10
	oversizeClass = fineLimit/fineStep + (coarseLimit-fineLimit)/coarseStep + 1
	classCount    = oversizeClass + 1

	// maxUnusedBytes is how much resident memory a slab keeps beyond its records,
	// so that a slab whose size oscillates makes few system calls.
	maxUnusedBytes = 16 << 10
)

// getSizeClass returns the class of a record of recordSize bytes, which is never 0.
func getSizeClass(recordSize int) int {
	switch {
	case recordSize <= fineLimit:
		return (recordSize + fineStep - 1) / fineStep
	case recordSize <= coarseLimit:
		return fineLimit/fineStep + (recordSize-fineLimit+coarseStep-1)/coarseStep
	default:
		return oversizeClass
	}
}

// slab is a dense array of the records of one size class. A removal moves the
// last record into the hole, so a slab has no fragmentation and shrinks at once.
type slab struct {
	// slotSize is 0 for oversizeClass, where each record is a block on the Go heap.
	slotSize      uint32
	slotsPerBlock uint32
	recordCount   uint32
	// residentCount is the highest recordCount since memory was last released.
	residentCount uint32
	// Readers use blocks, so its length changes only under blocksMutex.
	blocks      [][]byte
	blocksMutex sync.Locker
}

func newSlab(class int, blocksMutex sync.Locker) slab {
	if class == oversizeClass {
		return slab{slotsPerBlock: 1, blocksMutex: blocksMutex}
	}
	slotSize := class * fineStep
	if slotSize > fineLimit {
		slotSize = fineLimit + (class-fineLimit/fineStep)*coarseStep
	}
	return slab{slotSize: uint32(slotSize), slotsPerBlock: uint32(blockSize / slotSize), blocksMutex: blocksMutex}
}

func (s *slab) getRecord(index uint32) record {
	block := s.blocks[index/s.slotsPerBlock]
	if s.slotSize == 0 {
		return block
	}
	offset := index % s.slotsPerBlock * s.slotSize
	return block[offset : offset+s.slotSize : offset+s.slotSize]
}

// appendRecord adds a slot for recordSize bytes and returns its index.
func (s *slab) appendRecord(recordSize int) uint32 {
	index := s.recordCount
	if index == maxSlabRecordCount {
		panic("rowstore: more than 2^30 rows of one size")
	}
	s.recordCount++
	s.residentCount = max(s.residentCount, s.recordCount)
	if s.slotSize == 0 {
		s.setBlocks(append(s.blocks, make([]byte, recordSize)))
	} else if int(index/s.slotsPerBlock) == len(s.blocks) {
		s.setBlocks(append(s.blocks, allocateBlock()))
	}
	return index
}

func (s *slab) setBlocks(blocks [][]byte) {
	s.blocksMutex.Lock()
	defer s.blocksMutex.Unlock()
	s.blocks = blocks
}

// copyLastRecord overwrites the unreferenced record at index with the last one.
func (s *slab) copyLastRecord(index uint32) {
	if s.slotSize != 0 {
		copy(s.getRecord(index), s.getRecord(s.recordCount-1))
		return
	}
	clear(s.blocks[index])
	s.blocks[index] = slices.Clone(s.blocks[s.recordCount-1])
}

// removeLastRecord overwrites and removes the last record, which is unreferenced.
func (s *slab) removeLastRecord() {
	s.recordCount--
	clear(s.getRecord(s.recordCount))
	if s.slotSize == 0 {
		s.blocks[s.recordCount] = nil
		s.setBlocks(s.blocks[:s.recordCount])
		return
	}
	if unusedCount := s.residentCount - s.recordCount; unusedCount > 4 && unusedCount*s.slotSize > maxUnusedBytes {
		s.releaseUnused()
	}
}

// releaseUnused returns the memory after the last record to the kernel.
func (s *slab) releaseUnused() {
	blockCount := (s.recordCount + s.slotsPerBlock - 1) / s.slotsPerBlock
	freeBlocks(s.blocks[blockCount:])
	if int(blockCount) < len(s.blocks) {
		s.setBlocks(s.blocks[:blockCount])
	}
	if tailCount := s.recordCount % s.slotsPerBlock; tailCount != 0 {
		releaseBlockTail(s.blocks[blockCount-1], int(tailCount*s.slotSize))
	}
	s.residentCount = s.recordCount
}

func (s *slab) freeRecords() {
	if s.slotSize != 0 {
		freeBlocks(s.blocks)
	}
	s.blocks, s.recordCount, s.residentCount = nil, 0, 0
}

func (s *slab) getMemoryBytes() int {
	if s.slotSize != 0 {
		return int(s.residentCount) * int(s.slotSize)
	}
	total := 0
	for _, block := range s.blocks {
		total += len(block)
	}
	return total
}
