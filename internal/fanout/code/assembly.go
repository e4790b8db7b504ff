package code

import (
	"math/bits"
	"sync"

	"github.com/klauspost/compress/s2"
)

// bufferPools holds, at index i, buffers with a capacity of 2^i bytes.
var bufferPools [bits.UintSize]sync.Pool

// getBuffer returns length bytes of unspecified content. length is positive.
func getBuffer(length int) *[]byte {
	index := bits.Len(uint(length - 1))
	buffer, isPooled := bufferPools[index].Get().(*[]byte)
	if !isPooled {
		return new(make([]byte, length, 1<<index))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func releaseBuffer(buffer *[]byte) { bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }

// Assembly collects the parsed fragments of one descriptor. The zero value is empty. Its memory grows
// with the fragments, because a stripe that runs ahead of the others starts many assemblies.
type Assembly struct {
	layout     Layout
	blockBytes int
	// shards has a copy of each fragment's data, or nil.
	shards      []*[]byte
	filledCount int
}

// AddFragment copies f, unless the Assembly has it or is complete.
func (a *Assembly) AddFragment(f *Fragment) {
	if a.shards == nil {
		a.layout, a.blockBytes, a.shards = f.layout, f.blockBytes, make([]*[]byte, f.layout.FragmentCount)
	}
	if a.shards[f.Index] == nil && !a.IsComplete() {
		a.shards[f.Index] = getBuffer(len(f.Data))
		copy(*a.shards[f.Index], f.Data)
		a.filledCount++
	}
}

// IsComplete reports whether the fragments suffice for VisitBlock.
func (a *Assembly) IsComplete() bool { return a.shards != nil && a.filledCount == a.layout.NeededCount }

// CountBytes returns the memory that the fragments hold.
func (a *Assembly) CountBytes() (byteCount int) {
	for _, shard := range a.shards {
		if shard != nil {
			byteCount += cap(*shard)
		}
	}
	return byteCount
}

// VisitBlock empties the Assembly, which must be complete. visit gets the page's records in compressed form,
// which it must not keep, and the size that they claim to have.
func (a *Assembly) VisitBlock(visit func(block []byte, recordBytes int) error) error {
	defer a.releaseShards()
	encoder, err := a.layout.getEncoder()
	if err != nil {
		return err
	}
	shardBytes, shards := a.layout.getFragmentBytes(a.blockBytes), make([][]byte, len(a.shards))
	block := getBuffer(shardBytes * a.layout.NeededCount)
	defer releaseBuffer(block)
	for index, shard := range a.shards {
		if shard != nil {
			shards[index] = *shard
		}
		// ReconstructData rebuilds each missing shard within its capacity, so the block is contiguous.
		if start := index * shardBytes; index < a.layout.NeededCount {
			shards[index] = append((*block)[start:start:start+shardBytes], shards[index]...)
		}
	}
	if err := encoder.ReconstructData(shards); err != nil {
		return err
	}
	compressed := (*block)[:a.blockBytes]
	recordBytes, err := s2.DecodedLen(compressed)
	if err != nil || recordBytes > maxPageBytes {
		return s2.ErrCorrupt
	}
	return visit(compressed, recordBytes)
}

// DecodeBlock returns the records of a block from VisitBlock.
func DecodeBlock(block []byte) ([]byte, error) { return s2.Decode(nil, block) }

func (a *Assembly) releaseShards() {
	for _, shard := range a.shards {
		if shard != nil {
			releaseBuffer(shard)
		}
	}
	*a = Assembly{}
}
