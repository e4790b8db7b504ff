package proof

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A multiproof shows that several leaves are in one tree. It is the concatenated roots of the
// largest subtrees that hold none of them, from left to right.

const hashBytes = len(entry.Hash{})

// Leaf is a position and its chain hash.
type Leaf struct {
	Position  uint64
	ChainHash entry.Hash
}

// computeSplit returns the leaf index at which the right child of the subtree over the leaf
// indexes [start, end) begins. The subtree has at least two leaves.
func computeSplit(start, end uint64) uint64 { return start + 1<<(bits.Len64(end-start-1)-1) }

// AppendMultiproof appends the multiproof of positions in the tree of the given size. The positions
// are in ascending order, and may repeat.
func AppendMultiproof(buffer []byte, positions []uint64, size uint64, read SubtreeReader) ([]byte, error) {
	if len(positions) == 0 || size > MaxSize || positions[0] == 0 || positions[len(positions)-1] > size {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "a multiproof needs positions from 1 to the tree size %d", size)
	}
	return appendSubtreeProof(buffer, positions, 0, size, read)
}

func appendSubtreeProof(buffer []byte, positions []uint64, start, end uint64, read SubtreeReader) (_ []byte, err error) {
	if len(positions) == 0 {
		root, err := readSubtreeRoot(start, end, read)
		return append(buffer, root[:]...), err
	}
	if end-start == 1 {
		return buffer, nil
	}
	split := computeSplit(start, end)
	leftCount, _ := slices.BinarySearch(positions, split+1)
	if buffer, err = appendSubtreeProof(buffer, positions[:leftCount], start, split, read); err != nil {
		return nil, err
	}
	return appendSubtreeProof(buffer, positions[leftCount:], split, end, read)
}

// readSubtreeRoot returns the root over the leaf indexes [start, end), which may be incomplete.
func readSubtreeRoot(start, end uint64, read SubtreeReader) (entry.Hash, error) {
	level := bits.TrailingZeros64(end - start)
	root, err := read(level, end>>level-1)
	for end -= 1 << level; end > start && err == nil; end -= 1 << level {
		var left entry.Hash
		level = bits.TrailingZeros64(end - start)
		left, err = read(level, end>>level-1)
		root = HashChildren(left, root)
	}
	return root, err
}

// ComputeMultiproofRoot returns the root of the tree of the given size that multiproof claims for
// leaves, which are in ascending order of position and may repeat. Once the caller has authenticated
// the root, the leaves are in that tree.
//
// If inclusionPaths is not nil, it has one element for each leaf, and receives the leaf's path for
// CheckInclusion.
func ComputeMultiproofRoot(multiproof []byte, leaves []Leaf, size uint64, inclusionPaths [][]entry.Hash) (entry.Hash, error) {
	isValid := len(leaves) > 0 && size <= MaxSize && leaves[0].Position > 0 && leaves[len(leaves)-1].Position <= size
	for i := 1; i < len(leaves); i++ {
		isValid = isValid && (leaves[i-1].Position < leaves[i].Position || leaves[i-1] == leaves[i])
	}
	if isValid {
		reader := multiproofReader{unread: multiproof, leaves: leaves, inclusionPaths: inclusionPaths}
		if root := reader.computeRoot(0, len(leaves), 0, size); !reader.isTruncated && len(reader.unread) == 0 {
			return root, nil
		}
	}
	return entry.Hash{}, entry.Errorf(entry.CodeInvalidProof, "a multiproof of %d bytes does not fit its %d leaves and the tree size %d", len(multiproof), len(leaves), size)
}

type multiproofReader struct {
	unread         []byte
	isTruncated    bool
	leaves         []Leaf
	inclusionPaths [][]entry.Hash
}

// computeRoot returns the root over the leaf indexes [start, end), which hold leaves[first:limit].
func (r *multiproofReader) computeRoot(first, limit int, start, end uint64) (root entry.Hash) {
	if first == limit {
		count := copy(root[:], r.unread)
		r.unread, r.isTruncated = r.unread[count:], r.isTruncated || count < hashBytes
		return root
	}
	if end-start == 1 {
		return HashLeaf(r.leaves[first].ChainHash[:])
	}
	split := computeSplit(start, end)
	middle := first + sort.Search(limit-first, func(i int) bool { return r.leaves[first+i].Position > split })
	left := r.computeRoot(first, middle, start, split)
	right := r.computeRoot(middle, limit, split, end)
	for i := first; r.inclusionPaths != nil && i < limit; i++ {
		sibling := left
		if i < middle {
			sibling = right
		}
		r.inclusionPaths[i] = append(r.inclusionPaths[i], sibling)
	}
	return HashChildren(left, right)
}
