package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/batchhash"
)

// A chunk holds rows in ascending order of key hash. The key hashes come first,
// so that a KeyFilter is built from a short prefix.
//
//	chunk     = version:u8 row_count:u32 key_hash:16... row...
//	row       = permanent erased_by:varint (body if erased_by is 0, else commitment:32)
//	permanent = first_position:varint last_position:varint expiry:u32 history_hash:32
//	body      = salt:16 skipped_count:u32 key:bytes state:bytes
//
//	commitment = H(row tag, body)
//	chunk hash = H(chunk tag, (key_hash permanent commitment)...)
const (
	chunkHeaderSize = 1 + 4
	keyHashSize     = len(entry.KeyHash{})

	// rowOverhead is an upper bound of a row's encoding without its key and state.
	rowOverhead = 100

	// targetChunkSize is the size at which SplitRows ends a chunk.
	targetChunkSize = 1 << 20

	// MaxChunkSize is the largest encoded chunk, in bytes. It leaves room for a
	// last row of the largest size, and for stubs that are longer than their rows.
	MaxChunkSize = 2*targetChunkSize + MaxStateSize

	maxChunkRowCount = targetChunkSize/rowOverhead + 1
)

// Chunk is a decoded chunk.
type Chunk struct {
	// Hash is the chunk's address. Stubbing rows does not change it.
	Hash entry.Hash
	// Rows alias the encoding. Nothing in the chunk proves a stub's ErasedBy.
	Rows []Row
	// StubCount is the number of Rows that are stubs. An upload must have none.
	StubCount int

	commitments []entry.Hash
}

// SplitRows divides the ordered rows of a page into the rows of its chunks. The
// result depends only on the rows, so all attesters produce the same chunks.
func SplitRows(rows []Row) [][]Row {
	var parts [][]Row
	start, size := 0, 0
	for index := range rows {
		size += rowOverhead + len(rows[index].Key) + len(rows[index].State)
		if size >= targetChunkSize || index == len(rows)-1 {
			parts = append(parts, rows[start:index+1])
			start, size = index+1, 0
		}
	}
	return parts
}

// NewChunk hashes rows, which are one element of the result of SplitRows and include no stub.
func NewChunk(rows []Row) *Chunk {
	chunk := &Chunk{Rows: rows, commitments: make([]entry.Hash, len(rows))}
	batch := batchhash.Acquire()
	defer batch.Release()
	var body []byte
	for index := range rows {
		body = rows[index].appendBody(body[:0])
		batch.AddMessage(chunk.commitments[index][:], []byte(commitmentTag), body)
	}
	batch.Flush()
	chunk.computeHash()
	return chunk
}

func (c *Chunk) computeHash() {
	hasher := sha256.New()
	hasher.Write([]byte(chunkTag))
	var buffer []byte
	for index := range c.Rows {
		row := &c.Rows[index]
		buffer = row.appendPermanentFields(append(buffer[:0], row.KeyHash[:]...))
		buffer = append(buffer, c.commitments[index][:]...)
		hasher.Write(buffer)
	}
	hasher.Sum(c.Hash[:0])
}

// Encode returns the chunk's encoding.
func (c *Chunk) Encode() []byte { return c.AppendEncoding(nil) }

// AppendEncoding appends the chunk's encoding to buffer.
func (c *Chunk) AppendEncoding(buffer []byte) []byte {
	size := chunkHeaderSize
	for index := range c.Rows {
		size += rowOverhead + len(c.Rows[index].Key) + len(c.Rows[index].State)
	}
	data := binary.BigEndian.AppendUint32(append(slices.Grow(buffer, size), formatVersion), uint32(len(c.Rows)))
	for index := range c.Rows {
		data = append(data, c.Rows[index].KeyHash[:]...)
	}
	for index := range c.Rows {
		row := &c.Rows[index]
		data = binary.AppendUvarint(row.appendPermanentFields(data), row.ErasedBy)
		if row.IsStub() {
			data = append(data, c.commitments[index][:]...)
		} else {
			data = row.appendBody(data)
		}
	}
	return data
}

// DecodeChunk decodes and hashes a chunk. The caller compares the Hash with the expected one.
func DecodeChunk(data []byte) (*Chunk, error) {
	batch := batchhash.Acquire()
	defer batch.Release()
	chunk, err := decodeRows(data, func(commitment, body []byte) { batch.AddMessage(commitment, []byte(commitmentTag), body) })
	if batch.Flush(); err == nil {
		chunk.computeHash()
	}
	return chunk, err
}

// decodeRows decodes a chunk without its Hash. It calls hashBody, if set, for each commitment that is not encoded.
func decodeRows(data []byte, hashBody func(commitment, body []byte)) (*Chunk, error) {
	if len(data) > MaxChunkSize {
		return nil, fmt.Errorf("%w: chunk has %d bytes, the maximum is %d", ErrMalformed, len(data), MaxChunkSize)
	}
	input := codec.NewReader(data)
	rowCount := readChunkHeader(&input)
	chunk := &Chunk{Rows: make([]Row, rowCount), commitments: make([]entry.Hash, rowCount)}
	for index := range chunk.Rows {
		keyHash := chunk.Rows[index].KeyHash[:]
		input.ReadInto(keyHash)
		if index > 0 && bytes.Compare(chunk.Rows[index-1].KeyHash[:], keyHash) >= 0 {
			input.Fail("key hash of row %d is not above its predecessor's", index)
		}
	}
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		row.FirstPosition, row.LastPosition, row.Expiry = input.ReadUvarint(), input.ReadUvarint(), input.ReadUint32()
		input.ReadInto(row.HistoryHash[:])
		if row.ErasedBy = input.ReadUvarint(); row.IsStub() {
			input.ReadInto(chunk.commitments[index][:])
			chunk.StubCount++
			continue
		}
		bodyOffset := input.GetOffset()
		input.ReadInto(row.Salt[:])
		row.SkippedCount, row.Key, row.State = input.ReadUint32(), input.ReadBytes(), input.ReadBytes()
		if input.GetError() == nil && hashBody != nil {
			hashBody(chunk.commitments[index][:], data[bodyOffset:input.GetOffset()])
		}
	}
	if err := input.Finish(); err != nil {
		return nil, fmt.Errorf("%w: chunk: %w", ErrMalformed, err)
	}
	return chunk, nil
}

// readChunkHeader returns the row count, or 0 after failing input.
func readChunkHeader(input *codec.Reader) int {
	readVersion(input)
	rowCount := input.ReadUint32()
	if rowCount == 0 || rowCount > uint32(maxChunkRowCount) {
		input.Fail("row count is %d, expected 1 to %d", rowCount, maxChunkRowCount)
		return 0
	}
	return int(rowCount)
}

func readVersion(input *codec.Reader) {
	if version := input.ReadUint8(); version != formatVersion {
		input.Fail("format version is %d, expected %d", version, formatVersion)
	}
}

// StateHasher computes a digest of what readers of a view can see. Unlike a
// manifest's hash, it is the same before and after an entry that changes no key's
// remaining events.
type StateHasher struct {
	hasher   hash.Hash
	rowCount int
}

var emptyStateDigest, _ = NewStateHasher().GetDigest()

// NewStateHasher returns a StateHasher without input.
func NewStateHasher() *StateHasher {
	s := &StateHasher{hasher: sha256.New()}
	s.hasher.Write([]byte(stateDigestTag))
	return s
}

// AddChunk adds the commitments of the chunk's rows that have a key or a state, and counts those with a key.
func (s *StateHasher) AddChunk(chunk *Chunk) {
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		if len(row.Key)+len(row.State) != 0 {
			s.hasher.Write(chunk.commitments[index][:])
		}
		if len(row.Key) != 0 {
			s.rowCount++
		}
	}
}

// AddDigest adds the result of another StateHasher, unless that has no rows.
func (s *StateHasher) AddDigest(digest entry.Hash, rowCount int) {
	if digest != emptyStateDigest {
		s.hasher.Write(digest[:])
		s.rowCount += rowCount
	}
}

// GetDigest returns the digest and the number of rows that it covers.
func (s *StateHasher) GetDigest() (digest entry.Hash, rowCount int) {
	s.hasher.Sum(digest[:0])
	return digest, s.rowCount
}
