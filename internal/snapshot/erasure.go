package snapshot

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Erasures is a set of targets of accepted tombstones, of any positions. The zero value is empty.
type Erasures struct {
	// targets is keyed by the prefix that a KeyFilter keeps.
	targets map[uint32][]erasure
}

type erasure struct {
	entry.Target
	tombstonePosition uint64
}

// AddTombstone adds the targets of the accepted tombstone at position.
func (e *Erasures) AddTombstone(position uint64, tombstone *entry.Tombstone) {
	if e.targets == nil {
		e.targets = map[uint32][]erasure{}
	}
	for _, target := range tombstone.Targets {
		prefix := getPrefix(target.KeyHash[:])
		e.targets[prefix] = append(e.targets[prefix], erasure{target, position})
	}
}

// IsEmpty reports whether the set has no target.
func (e *Erasures) IsEmpty() bool { return len(e.targets) == 0 }

// FindTombstone returns the position of the earliest tombstone that matches row, or 0.
func (e *Erasures) FindTombstone(row *Row) uint64 {
	var earliest uint64
	for _, target := range e.targets[getPrefix(row.KeyHash[:])] {
		isMatch := target.KeyHash == row.KeyHash && row.IsMatchedBy(target.tombstonePosition, target.Target)
		if isMatch && (earliest == 0 || target.tombstonePosition < earliest) {
			earliest = target.tombstonePosition
		}
	}
	return earliest
}

// StubChunk replaces each row of an encoded chunk that erasures match by a stub.
// It returns the new encoding, which has the same hash, and the number of new
// stubs. If there is none, it returns data itself.
func StubChunk(data []byte, erasures *Erasures) (stubbed []byte, newStubCount int, err error) {
	chunk, err := DecodeChunk(data)
	if err != nil {
		return nil, 0, err
	}
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		if position := erasures.FindTombstone(row); position != 0 && !row.IsStub() {
			row.ErasedBy, row.Salt, row.SkippedCount, row.Key, row.State = position, [16]byte{}, 0, nil, nil
			newStubCount++
		}
	}
	if newStubCount == 0 {
		return data, 0, nil
	}
	return chunk.Encode(), newStubCount, nil
}

// KeyFilter holds 4 bytes of each key hash of a chunk, in order. It tells,
// without reading the chunk, whether StubChunk might change it.
type KeyFilter []uint32

// ReadKeyFilter reads the key hashes at the start of an encoded chunk, and nothing after them.
func ReadKeyFilter(chunk io.Reader) (KeyFilter, error) {
	header := make([]byte, chunkHeaderSize)
	if _, err := io.ReadFull(chunk, header); err != nil {
		return nil, fmt.Errorf("read chunk header: %w", err)
	}
	input := codec.NewReader(header)
	rowCount := readChunkHeader(&input)
	if err := input.Finish(); err != nil {
		return nil, fmt.Errorf("%w: chunk: %w", ErrMalformed, err)
	}
	keyHashes := make([]byte, rowCount*keyHashSize)
	if _, err := io.ReadFull(chunk, keyHashes); err != nil {
		return nil, fmt.Errorf("read %d key hashes of chunk: %w", rowCount, err)
	}
	filter := make(KeyFilter, rowCount)
	for index := range filter {
		filter[index] = getPrefix(keyHashes[index*keyHashSize:])
	}
	return filter, nil
}

// MayMatch reports whether erasures may match a row of the chunk. It has no false
// negatives, and takes time in proportion to the smaller of the two sets.
func (f KeyFilter) MayMatch(erasures *Erasures) bool {
	if len(f) < len(erasures.targets) {
		return slices.ContainsFunc(f, func(prefix uint32) bool { return erasures.targets[prefix] != nil })
	}
	for prefix := range erasures.targets {
		if _, found := slices.BinarySearch(f, prefix); found {
			return true
		}
	}
	return false
}

func getPrefix(keyHash []byte) uint32 { return binary.BigEndian.Uint32(keyHash) }
