package proof

import (
	"encoding/binary"
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/batchhash"
)

// The first byte of the input of an RFC 6962 hash.
const (
	leafPrefix = 0
	nodePrefix = 1
)

// Frontier is the part of a Merkle tree that appending and computing the root need: one complete
// subtree for each bit set in the size. The zero value is empty, and assignment copies it.
type Frontier struct {
	size     uint64
	subtrees [62]entry.Hash // by level; zero where the size's bit is clear
}

// ReadFrontier returns the frontier of the tree of the given size, which is at most MaxSize.
func ReadFrontier(size uint64, read SubtreeReader) (frontier Frontier, err error) {
	frontier.size = size
	for remaining := size; remaining != 0 && err == nil; remaining &= remaining - 1 {
		level := bits.TrailingZeros64(remaining)
		frontier.subtrees[level], err = read(level, size>>level-1)
	}
	return frontier, err
}

// GetSize returns the number of leaves.
func (f *Frontier) GetSize() uint64 { return f.size }

// Append adds the leaf for the next position.
func (f *Frontier) Append(chainHash entry.Hash) { f.AppendLeafHash(HashLeaf(chainHash[:])) }

// AppendAll is Append for each of chainHashes, with the hashes of each level in one batch. It
// returns the result of GetLastSubtree after each leaf.
func (f *Frontier) AppendAll(chainHashes []entry.Hash) []entry.Hash {
	subtrees, batch := make([]entry.Hash, len(chainHashes)), batchhash.Acquire()
	defer batch.Release()
	for i := range chainHashes {
		batch.AddMessage(subtrees[i][:], []byte{leafPrefix}, chainHashes[i][:])
	}
	batch.Flush()
	prefix := make([]byte, 1, 1+len(entry.Hash{}))
	prefix[0] = nodePrefix
	// A subtree of 2*width leaves ends at each position that is a multiple of 2*width.
	for level := range bits.Len64(f.size^(f.size+uint64(len(subtrees)))) - 1 {
		width := uint64(1) << level
		for i := ^f.size & (2*width - 1); i < uint64(len(subtrees)); i += 2 * width {
			left := &f.subtrees[level]
			if i >= width {
				left = &subtrees[i-width]
			}
			batch.AddMessage(subtrees[i][:], append(prefix, left[:]...), subtrees[i][:])
		}
		batch.Flush()
	}
	for _, subtree := range subtrees {
		f.AppendLastSubtree(subtree)
	}
	return subtrees
}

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
		return Frontier{}, entry.Errorf(entry.CodeInvalidState, "frontier size %d is not below %d", frontier.size, uint64(MaxSize))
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

// FindFrontierLevel returns the level of the subtree that has position in the frontier of size. position must be 1 to size.
func FindFrontierLevel(position, size uint64) int { return bits.Len64((position-1)^size) - 1 }
