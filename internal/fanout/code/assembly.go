package code

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

// Assembly collects the parsed fragments of one descriptor, without checking their hashes. The zero value is empty.
// Its memory grows with the fragments, because a stripe that runs ahead of the others starts many assemblies.
type Assembly struct {
	layout     Layout
	blockBytes int
	hashes     []byte
	// fragments are in the order of their arrival. The first NeededCount are decoded, and the others are spares.
	fragments []keptFragment
}

type keptFragment struct {
	index int
	data  *Buffer
}

// AddFragment copies f, and reports whether its index is new.
func (a *Assembly) AddFragment(f *Fragment) (isNew bool) {
	if a.hashes == nil {
		a.layout, a.blockBytes, a.hashes, a.fragments = f.layout, f.blockBytes, slices.Clone(f.hashes), make([]keptFragment, 0, f.layout.FragmentCount)
	}
	if slices.ContainsFunc(a.fragments, func(kept keptFragment) bool { return kept.index == f.Index }) {
		return false
	}
	data := getBuffer(len(f.Data))
	copy(data.Bytes, f.Data)
	a.fragments = append(a.fragments, keptFragment{f.Index, data})
	return true
}

// IsComplete reports whether the fragments suffice for DecodeRecords.
func (a *Assembly) IsComplete() bool {
	return a.hashes != nil && len(a.fragments) >= a.layout.NeededCount
}

// CountBytes returns the memory that the fragments hold.
func (a *Assembly) CountBytes() (byteCount int) {
	for _, kept := range a.fragments {
		byteCount += cap(kept.data.Bytes)
	}
	return byteCount
}

// DecodeRecords returns the page's records. The Assembly must be complete, and stays unchanged. A copy of it
// may be decoded while fragments are added to the original.
func (a *Assembly) DecodeRecords() (*Buffer, error) {
	encoder, err := a.layout.getEncoder()
	if err != nil {
		return nil, err
	}
	shardBytes, shards := a.layout.getFragmentBytes(a.blockBytes), make([][]byte, a.layout.FragmentCount)
	block := getBuffer(shardBytes * a.layout.NeededCount)
	defer block.Release()
	for _, kept := range a.fragments[:a.layout.NeededCount] {
		shards[kept.index] = kept.data.Bytes
	}
	for index := range a.layout.NeededCount {
		// ReconstructData rebuilds each missing shard within its capacity, so the block is contiguous.
		start := index * shardBytes
		shards[index] = append(block.Bytes[start:start:start+shardBytes], shards[index]...)
	}
	if err := encoder.ReconstructData(shards); err != nil {
		return nil, err
	}
	compressed := block.Bytes[:a.blockBytes]
	length, err := s2.DecodedLen(compressed)
	if err != nil || length > maxPageBytes {
		return nil, s2.ErrCorrupt
	}
	records := getBuffer(length)
	if _, err := s2.Decode(records.Bytes, compressed); err != nil {
		records.Release()
		return nil, err
	}
	return records, nil
}

func (a *Assembly) isAltered(kept keptFragment) bool {
	return hashData(kept.data.Bytes) != [hashBytes]byte(a.hashes[kept.index*hashBytes:])
}

// HasAlteredFragment reports whether RemoveAlteredFragments would remove one.
func (a *Assembly) HasAlteredFragment() bool { return slices.ContainsFunc(a.fragments, a.isAltered) }

// RemoveAlteredFragments removes the fragments that do not have the hash in their descriptor, and returns their indexes.
func (a *Assembly) RemoveAlteredFragments() (indexes []int) {
	a.fragments = slices.DeleteFunc(a.fragments, func(kept keptFragment) bool {
		isAltered := a.isAltered(kept)
		if isAltered {
			indexes = append(indexes, kept.index)
		}
		return isAltered
	})
	return indexes
}

// Release empties the Assembly, and lets later fragments reuse its memory.
func (a *Assembly) Release() {
	a.releaseFrom(0)
	*a = Assembly{}
}

func (a *Assembly) releaseFrom(count int) {
	for _, kept := range a.fragments[count:] {
		kept.data.Release()
	}
	a.fragments = slices.Delete(a.fragments, count, len(a.fragments))
}
