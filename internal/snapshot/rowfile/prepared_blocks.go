package rowfile

// A new page costs up to 18 µs on a virtual machine, which the table's one writer would spend in the kernel. So other
// goroutines allocate whole blocks ahead. A prepared block is zero and has no label, so it is free in every
// commit, and RecoverExtents releases its pages. See journal/decisions/row-page-faults.md.

// preparedBlockCount is the number of blocks that are allocated ahead.
const preparedBlockCount = 4

// preparedBlock is a block that the File has marked as allocated. done yields the result of allocating its pages.
type preparedBlock struct {
	start int
	done  chan error
}

// AllocateBlock is AllocateExtent for BlockCapacity bytes that may all be accessed. It suits a caller that will need further blocks.
func (f *File) AllocateBlock(label uint64) []byte {
	if !f.IsShared() {
		return nil
	}
	start, err := f.takePreparedBlock()
	if err != nil {
		f.reportFailure(err)
		return nil
	}
	return f.labelExtent(start, label, BlockCapacity, blockSize)
}

func (f *File) takePreparedBlock() (start int, err error) {
	for len(f.prepared) <= preparedBlockCount {
		block := preparedBlock{done: make(chan error, 1)}
		if block.start, err = f.findFreeBlocks(1); err != nil {
			return 0, err
		}
		f.markBlocks(block.start, BlockCapacity, true)
		f.prepared = append(f.prepared, block)
		go func() { block.done <- f.blocks.prepareRange(block.start, block.start+blockSize) }()
	}
	block := f.prepared[0]
	f.prepared = f.prepared[1:]
	return block.start, <-block.done
}

func (f *File) releasePreparedBlocks() {
	for _, block := range f.prepared {
		<-block.done //nolint:errcheck // A block whose allocation failed may have some pages.
		f.blocks.releaseRange(block.start, block.start+blockSize)
	}
	f.prepared = nil
}
