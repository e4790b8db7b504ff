package snapshot

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Delta is a chunk without the rows that an earlier snapshot has.
type Delta struct {
	// ChangedRows is an encoded chunk, or empty.
	ChangedRows []byte
	// UnchangedKeyHashes is the concatenation of the other rows' key hashes.
	UnchangedKeyHashes []byte
}

// NewDelta omits the rows of an encoded chunk that have not changed after baseCheckpoint.
func NewDelta(data []byte, baseCheckpoint uint64) (Delta, error) {
	if baseCheckpoint == 0 {
		return Delta{ChangedRows: data}, nil
	}
	chunk, err := decodeRows(data, nil)
	if err != nil || chunk.StubCount != 0 {
		return Delta{ChangedRows: data}, err
	}
	var delta Delta
	chunk.Rows = slices.DeleteFunc(chunk.Rows, func(row Row) bool {
		if row.LastPosition <= baseCheckpoint {
			delta.UnchangedKeyHashes = append(delta.UnchangedKeyHashes, row.KeyHash[:]...)
		}
		return row.LastPosition <= baseCheckpoint
	})
	if len(chunk.Rows) != 0 {
		delta.ChangedRows = chunk.Encode()
	}
	return delta, nil
}

// GetSize returns the delta's size in bytes.
func (d Delta) GetSize() int { return len(d.ChangedRows) + len(d.UnchangedKeyHashes) }

// Decode returns the chunk of the changed rows, which may be nil and has no stub, and the key hashes of the others.
func (d Delta) Decode() (changed *Chunk, unchanged []entry.KeyHash, _ error) {
	if size := len(d.UnchangedKeyHashes); size%keyHashSize != 0 || size > maxChunkRowCount*keyHashSize {
		return nil, nil, fmt.Errorf("%w: the key hashes have %d bytes, expected at most %d of %d bytes each", ErrMalformed, size, maxChunkRowCount, keyHashSize)
	}
	for keyHash := range slices.Chunk(d.UnchangedKeyHashes, keyHashSize) {
		unchanged = append(unchanged, entry.KeyHash(keyHash))
	}
	if len(d.ChangedRows) == 0 && len(unchanged) != 0 {
		return nil, unchanged, nil
	}
	chunk, err := DecodeChunk(d.ChangedRows)
	if err != nil {
		return nil, nil, err
	} else if chunk.StubCount != 0 {
		return nil, nil, fmt.Errorf("%w: chunk %s has %d row stubs; an upload must have none", ErrMalformed, chunk.Hash, chunk.StubCount)
	}
	return chunk, unchanged, nil
}

// RowReference is a row of a hashed chunk.
type RowReference struct {
	Chunk *Chunk
	Index int
}

// GetRow returns the row.
func (r RowReference) GetRow() *Row { return &r.Chunk.Rows[r.Index] }

// IsSameVersion reports whether the two rows are interchangeable in a chunk's hash.
func (r RowReference) IsSameVersion(other RowReference) bool {
	a, b := r.GetRow(), other.GetRow()
	return a.KeyHash == b.KeyHash && a.FirstPosition == b.FirstPosition && a.LastPosition == b.LastPosition && a.Expiry == b.Expiry &&
		a.HistoryHash == b.HistoryHash && r.Chunk.commitments[r.Index] == other.Chunk.commitments[other.Index]
}

// AssembleChunk sorts rows and returns their chunk, without hashing a row's body again.
func AssembleChunk(rows []RowReference) (*Chunk, error) {
	if len(rows) == 0 || len(rows) > maxChunkRowCount {
		return nil, fmt.Errorf("%w: row count is %d, expected 1 to %d", ErrMalformed, len(rows), maxChunkRowCount)
	}
	slices.SortFunc(rows, func(a, b RowReference) int { return bytes.Compare(a.GetRow().KeyHash[:], b.GetRow().KeyHash[:]) })
	chunk, size := &Chunk{Rows: make([]Row, len(rows)), commitments: make([]entry.Hash, len(rows))}, chunkHeaderSize
	for index, reference := range rows {
		row := reference.GetRow()
		if index > 0 && chunk.Rows[index-1].KeyHash == row.KeyHash {
			return nil, fmt.Errorf("%w: rows %d and %d have the same key hash", ErrMalformed, index-1, index)
		}
		if size += rowOverhead + len(row.Key) + len(row.State); size > MaxChunkSize {
			return nil, fmt.Errorf("%w: %d rows exceed the maximum of %d bytes", ErrMalformed, index+1, MaxChunkSize)
		}
		chunk.Rows[index], chunk.commitments[index] = *row, reference.Chunk.commitments[reference.Index]
		if row.IsStub() {
			chunk.StubCount++
		}
	}
	chunk.computeHash()
	return chunk, nil
}

// HasKeysBetween reports whether the chunk may have a key hash from first to last.
func (f KeyFilter) HasKeysBetween(first, last entry.KeyHash) bool {
	index, _ := slices.BinarySearch(f, getPrefix(first[:]))
	return index < len(f) && f[index] <= getPrefix(last[:])
}
