package rowstore

import (
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// minWholeBlockIndex is the index from which a slab's blocks have all of their pages at once, so that the file can allocate those ahead.
const minWholeBlockIndex = 4

// slabMemory gives the slabs their blocks: from the file while that is shared, and otherwise from
// private memory. It maintains the file's undo log and checksum.
type slabMemory struct {
	// file may be nil.
	file *rowfile.File
	// shrunkSlabs and retiredExtents have memory to free after the commit. Until then an undo needs it.
	shrunkSlabs    []*slab
	retiredExtents [][]byte
}

// allocateBlock returns a block whose first reservedBytes are accessible. label has its size class and its index in the slab.
func (m *slabMemory) allocateBlock(label location, reservedBytes int) []byte {
	var extent []byte
	if label.getIndex() < minWholeBlockIndex {
		extent = m.file.AllocateExtent(uint64(label), rowfile.BlockCapacity, reservedBytes)
	} else {
		extent = m.file.AllocateBlock(uint64(label))
	}
	if extent != nil {
		return extent
	}
	return blockpool.AllocateBlock()
}

func (m *slabMemory) freeBlock(block []byte) {
	if m.file.HasExtent(block) {
		m.file.FreeExtent(block)
	} else {
		blockpool.FreeBlocks([][]byte{block})
	}
}

func (m *slabMemory) releaseTail(block []byte, usedBytes int) {
	if m.file.HasExtent(block) {
		m.file.ReleaseTail(block, usedBytes)
	} else {
		blockpool.ReleaseBlockTail(block, usedBytes)
	}
}

func (m *slabMemory) allocateOversize(size int) []byte {
	if extent := m.file.AllocateExtent(uint64(newLocation(oversizeClass, 0)), size, size); extent != nil {
		return extent
	}
	return make([]byte, size)
}

func (m *slabMemory) retireOversize(block []byte) {
	if m.file.HasExtent(block) {
		m.retiredExtents = append(m.retiredExtents, block)
	}
}

// addRecord encodes row into an unused slot.
func (m *slabMemory) addRecord(slot record, row *snapshot.Row, page uint32, memberIndex int) {
	m.file.SaveUndo(slot, 0)
	slot.encodeRow(row, page, memberIndex)
	m.addChecksum(slot)
}

func (m *slabMemory) clearRecord(r record) {
	m.file.SaveUndo(r, r.getUsedSize())
	clear(r)
}

func (m *slabMemory) addChecksum(r record) {
	if m.file.IsShared() {
		m.file.Checksum.AddRecord(r.getChecksumInput(), r.getSealedTag())
	}
}

func (m *slabMemory) subtractChecksum(r record) {
	if m.file.IsShared() {
		m.file.Checksum.RemoveRecord(r.getChecksumInput(), r.getSealedTag())
	}
}

// commitMemory commits the file, and frees the memory that the changes have vacated.
func (s *Store) commitMemory() {
	m := &s.memory
	if m.file.IsShared() {
		m.file.Commit(s.GetMetadata(s.rowCount))
	}
	for _, shrunk := range m.shrunkSlabs {
		if shrunk.hasExcessMemory() {
			shrunk.releaseUnused()
		}
	}
	for _, extent := range m.retiredExtents {
		m.file.FreeExtent(extent)
	}
	m.shrunkSlabs, m.retiredExtents = m.shrunkSlabs[:0], nil
}

func (m *slabMemory) closeFile() {
	if m.file != nil {
		m.file.Close()
	}
	*m = slabMemory{}
}
