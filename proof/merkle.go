// Package proof implements a shard's RFC 6962 Merkle tree, its signed heads (C2SP checkpoints),
// witness cosignatures and fork evidence. It performs no I/O.
//
// The leaf for position p has index p-1, and its content is the entry's 32-byte chain hash, so a
// tree's size equals its last position.
package proof

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/batchhash"
)

// MaxSize is the largest tree size. It keeps the int64 arithmetic of the tlog package in range.
const MaxSize = 1<<62 - 1

// emptyRoot is the root of the tree of size 0.
var emptyRoot entry.Hash = sha256.Sum256(nil)

// HashLeaf returns the RFC 6962 hash of a leaf's content.
func HashLeaf(content []byte) entry.Hash {
	return sha256.Sum256(append(make([]byte, 1, 128), content...))
}

// HashChildren returns the RFC 6962 hash of an interior node.
func HashChildren(left, right entry.Hash) entry.Hash {
	return entry.Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

// CheckInclusion checks that path proves chainHash at position in the tree with size and root.
func CheckInclusion(path []entry.Hash, position uint64, chainHash entry.Hash, size uint64, root entry.Hash) error {
	return CheckLeafInclusion(path, position, HashLeaf(chainHash[:]), size, root)
}

// CheckLeafInclusion is CheckInclusion for a leaf with any content, given by its leaf hash.
func CheckLeafInclusion(path []entry.Hash, position uint64, leafHash entry.Hash, size uint64, root entry.Hash) error {
	if size > MaxSize || position == 0 || position > size ||
		tlog.CheckRecord(convertHashes[tlog.Hash](path), int64(size), tlog.Hash(root), int64(position-1), tlog.Hash(leafHash)) != nil {
		return entry.Errorf(entry.CodeInvalidProof, "inclusion proof of position %d does not match root %s of size %d", position, root, size)
	}
	return nil
}

// CheckConsistency checks that path proves the old tree to be a prefix of the new one. The path is
// empty if the sizes are equal or oldSize is 0.
func CheckConsistency(path []entry.Hash, oldSize uint64, oldRoot entry.Hash, newSize uint64, newRoot entry.Hash) error {
	if oldSize == 0 && oldRoot == emptyRoot && len(path) == 0 && (newSize > 0 || newRoot == emptyRoot) {
		return nil
	}
	if newSize > MaxSize || oldSize == 0 || oldSize > newSize ||
		tlog.CheckTree(convertHashes[tlog.Hash](path), int64(newSize), tlog.Hash(newRoot), int64(oldSize), tlog.Hash(oldRoot)) != nil {
		return entry.Errorf(entry.CodeInvalidProof, "consistency proof does not show that root %s of size %d extends root %s of size %d",
			newRoot, newSize, oldRoot, oldSize)
	}
	return nil
}

// SubtreeReader returns the hash of the complete subtree over the leaf indexes
// [index<<level, (index+1)<<level). Level 0 holds leaf hashes, not chain hashes.
type SubtreeReader func(level int, index uint64) (entry.Hash, error)

// ReadHashes implements tlog.HashReader.
func (read SubtreeReader) ReadHashes(storedIndexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(storedIndexes))
	for i, storedIndex := range storedIndexes {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		hash, err := read(level, uint64(index))
		if err != nil {
			return nil, err
		}
		hashes[i] = tlog.Hash(hash)
	}
	return hashes, nil
}

// ComputeRoot returns the root of the tree of the given size.
func ComputeRoot(size uint64, read SubtreeReader) (entry.Hash, error) {
	if size == 0 {
		return emptyRoot, nil
	}
	if size > MaxSize {
		return entry.Hash{}, entry.Errorf(entry.CodeInvalidArgument, "tree size %d exceeds %d", size, uint64(MaxSize))
	}
	root, err := tlog.TreeHash(int64(size), read)
	return entry.Hash(root), err
}

// ProveInclusion returns the path for CheckInclusion.
func ProveInclusion(position, size uint64, read SubtreeReader) ([]entry.Hash, error) {
	if size > MaxSize || position == 0 || position > size {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "position %d is not in a tree of size %d", position, size)
	}
	path, err := tlog.ProveRecord(int64(size), int64(position-1), read)
	return convertHashes[entry.Hash](path), err
}

// ProveConsistency returns the path for CheckConsistency.
func ProveConsistency(oldSize, newSize uint64, read SubtreeReader) ([]entry.Hash, error) {
	if newSize > MaxSize || oldSize > newSize {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "size %d is not a prefix of a tree of size %d", oldSize, newSize)
	}
	if oldSize == 0 {
		return nil, nil
	}
	path, err := tlog.ProveTree(int64(newSize), int64(oldSize), read)
	return convertHashes[entry.Hash](path), err
}

func convertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for i, hash := range hashes {
		converted[i] = To(hash)
	}
	return converted
}

// Tree is a Merkle tree that holds all its hashes in memory. The zero value is empty.
type Tree struct {
	levels [][]entry.Hash
}

// AppendLeaf adds a leaf with the given content.
func (t *Tree) AppendLeaf(content []byte) {
	hash := HashLeaf(content)
	for level := 0; ; level++ {
		if level == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[level] = append(t.levels[level], hash)
		count := len(t.levels[level])
		if count%2 == 1 {
			return
		}
		hash = HashChildren(t.levels[level][count-2], hash)
	}
}

// SetLeaves replaces the tree by that of chainHashes, and reuses its memory. It hashes each level in
// one batch.
func (t *Tree) SetLeaves(chainHashes []entry.Hash) {
	batch, prefix := batchhash.Acquire(), make([]byte, 0, 1+len(entry.Hash{}))
	defer batch.Release()
	levelCount := bits.Len(uint(len(chainHashes)))
	t.levels = slices.Grow(t.levels[:0], levelCount)[:levelCount]
	for level := range t.levels {
		count := len(chainHashes) >> level
		hashes := slices.Grow(t.levels[level][:0], count)[:count]
		for i := range hashes {
			if level == 0 {
				batch.AddMessage(hashes[i][:], append(prefix, leafPrefix), chainHashes[i][:])
			} else {
				children := t.levels[level-1][2*i:]
				batch.AddMessage(hashes[i][:], append(append(prefix, nodePrefix), children[0][:]...), children[1][:])
			}
		}
		batch.Flush()
		t.levels[level] = hashes
	}
}

// ReadSubtree is the tree's SubtreeReader.
func (t *Tree) ReadSubtree(level int, index uint64) (entry.Hash, error) {
	if level >= len(t.levels) || index >= uint64(len(t.levels[level])) {
		return entry.Hash{}, entry.Errorf(entry.CodeNotFound, "tree has no complete subtree %d at level %d", index, level)
	}
	return t.levels[level][index], nil
}
