package rowfile

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// listBlocksWithPages returns the indexes of the blocks that have a page with data.
func listBlocksWithPages(file *File) (indexes []int64) {
	const seekData = 3
	for start := int64(0); ; {
		offset, err := unix.Seek(int(file.blocks.file.Fd()), start, seekData)
		if err != nil {
			return indexes
		}
		indexes, start = append(indexes, offset/blockSize), (offset/blockSize+1)*blockSize
	}
}

func TestPreparedBlocksOfAKilledProcessAreFree(t *testing.T) {
	location := newLocation(t, t.TempDir())
	file := testutil.Must(location.Create())
	for label := range uint64(2) {
		block := file.AllocateBlock(label + 1)
		if !bytes.Equal(block, make([]byte, BlockCapacity)) {
			t.Fatalf("block %d has %d bytes, expected %d zeros", label, len(block), BlockCapacity)
		}
		block[len(block)-1] = byte(label + 1)
	}
	file.Commit(Metadata{})
	for _, block := range file.prepared {
		testutil.RequireNoError(t, <-block.done)
	}
	file.prepared = nil // A kill releases none.
	file.Close()

	file = testutil.Must(location.Open())
	defer file.Close()
	extents := testutil.Must(file.RecoverExtents())
	if indexes := listBlocksWithPages(file); len(extents) != 2 || len(indexes) != 2 {
		t.Fatalf("the file has %d extents, and pages in the blocks %v; expected 2 of each", len(extents), indexes)
	}
	for _, extent := range extents {
		if extent.ReservedBytes != BlockCapacity || extent.Data[BlockCapacity-1] != byte(extent.Label) {
			t.Errorf("extent %d has %d reserved bytes, or has lost its last one", extent.Label, extent.ReservedBytes)
		}
	}
}

func TestFailureToPrepareABlockEndsSharing(t *testing.T) {
	file := testutil.Must(newLocation(t, t.TempDir()).Create())
	defer file.Close()
	first, mapped := file.AllocateBlock(1), file.blocks.data
	for _, block := range file.prepared {
		block.done <- <-block.done
	}
	// The blocks that are prepared from now on lie beyond the mapping.
	file.blocks.data = mapped[:(preparedBlockCount+1)*blockSize]
	count := 0
	for count <= preparedBlockCount && file.AllocateBlock(2) != nil {
		count++
	}
	file.releasePreparedBlocks()
	if first[len(first)-1], file.blocks.data = 1, mapped; count != preparedBlockCount || file.IsShared() {
		t.Errorf("%d further blocks were allocated, and IsShared is %t; expected %d and false", count, file.IsShared(), preparedBlockCount)
	}
}
