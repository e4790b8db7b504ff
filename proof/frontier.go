package proof

import (
	"encoding/binary"
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Frontier is the part of a Merkle tree that appending and computing the root need: one complete
// subtree for each bit set in the size. The zero value is empty, and assignment copies it.
type Frontier struct {
	size     uint64
	subtrees [62]entry.Hash // by level; zero where the size's bit is clear
}

// GetSize returns the number of leaves.
func (f *Frontier) GetSize() uint64 { return f.size }

// Append adds the leaf for the next position.
func (f *Frontier) Append(chainHash entry.Hash) { f.AppendLeafHash(HashLeaf(chainHash[:])) }

// AppendLeafHash adds a leaf with any content, given by its leaf hash.
func (f *Frontier) AppendLeafHash(hash entry.Hash) {
	level := 0
	for ; f.size>>level&1 == 1; level++ {
		hash = HashChildren(f.subtrees[level], hash)
		f.subtrees[level] = entry.Hash{}
	}
	f.subtrees[level] = hash
	f.size++
}

// ComputeRoot returns the tree's root.
func (f *Frontier) ComputeRoot() entry.Hash {
	if f.size == 0 {
		return emptyRoot
	}
	root := f.subtrees[bits.TrailingZeros64(f.size)]
	for remaining := f.size & (f.size - 1); remaining != 0; remaining &= remaining - 1 {
		root = HashChildren(f.subtrees[bits.TrailingZeros64(remaining)], root)
	}
	return root
}

// GetSubtree returns the hash of the last complete subtree at level, if bit level of the size is
// set. Its index in that level is (size>>level)-1.
func (f *Frontier) GetSubtree(level int) (entry.Hash, bool) {
	if f.size>>level&1 == 0 {
		return entry.Hash{}, false
	}
	return f.subtrees[level], true
}

// AppendEncoding appends the size as a varint and the subtree hashes from the lowest level up.
func (f *Frontier) AppendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, f.size)
	for remaining := f.size; remaining != 0; remaining &= remaining - 1 {
		buffer = append(buffer, f.subtrees[bits.TrailingZeros64(remaining)][:]...)
	}
	return buffer
}

// DecodeFrontier decodes the result of Frontier.AppendEncoding.
func DecodeFrontier(data []byte) (Frontier, error) {
	reader := codec.NewReader(data)
	frontier := Frontier{size: reader.ReadUvarint()}
	if frontier.size >= MaxSize {
		return Frontier{}, entry.Errorf(entry.CodeInvalidState, "frontier size %d is not below %d", frontier.size, MaxSize)
	}
	for remaining := frontier.size; remaining != 0; remaining &= remaining - 1 {
		reader.ReadInto(frontier.subtrees[bits.TrailingZeros64(remaining)][:])
	}
	if err := reader.Finish(); err != nil {
		return Frontier{}, entry.Errorf(entry.CodeInvalidState, "frontier does not decode: %v", err)
	}
	return frontier, nil
}

// GetLastSubtree returns the hash of the largest complete subtree that ends at the last leaf.
func (f *Frontier) GetLastSubtree() entry.Hash { return f.subtrees[bits.TrailingZeros64(f.size)] }

// AppendLastSubtree repeats an Append that was made on an equal frontier, without hashing. hash is
// that frontier's GetLastSubtree after the Append.
func (f *Frontier) AppendLastSubtree(hash entry.Hash) {
	f.size++
	level := bits.TrailingZeros64(f.size)
	clear(f.subtrees[:level])
	f.subtrees[level] = hash
}
