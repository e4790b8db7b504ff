package archive

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

const (
	chunkNameFormat = "%016d-%016d-%x-%d-%d-%08x"
	chunkMagic      = "CLT1"
	// A chunk ends with the record that reaches fullChunkBytes.
	fullChunkBytes = 8 << 20
	// maxContentBytes bounds a chunk or a checkpoint state, before and after decompression.
	maxContentBytes = 256 << 20
)

// The options are constant and valid.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(2), zstd.WithZeroFrames(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxContentBytes), zstd.WithDecoderConcurrency(2))
		return decoder
	})
)

// chunk is a listed object with the records from position first to position last. Chunks may overlap.
type chunk struct {
	objectstore.Object
	first, last   uint64
	lastChainHash entry.Hash
	// erasedPosition is one up to which the records have every tombstone applied.
	erasedPosition uint64
	// generation is above that of every chunk that the uploader had listed.
	generation uint64
	// nonce keeps concurrent uploads apart.
	nonce uint32
}

func (c chunk) formatName() string {
	return fmt.Sprintf(chunkNameFormat, c.first, c.last, c.lastChainHash[:], c.erasedPosition, c.generation, c.nonce)
}

func parseChunkName(text string) (c chunk, isValid bool) {
	var hash []byte
	_, err := fmt.Sscanf(text, chunkNameFormat, &c.first, &c.last, &hash, &c.erasedPosition, &c.generation, &c.nonce)
	copy(c.lastChainHash[:], hash)
	return c, err == nil && c.formatName() == text && c.first > 0 && c.first <= c.last
}

// compareLatestFirst is a total order. Only chunks that it sorts earlier replace one, so concurrent uploaders never delete all copies of a record.
func compareLatestFirst(a, b chunk) int {
	return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.Name, a.Name))
}

type chunkHeader struct {
	headProof
	PreviousChainHash entry.Hash `json:"previous_chain_hash"`
}

func encodeChunk(header chunkHeader, page []byte) ([]byte, error) {
	encodedHeader, err := json.Marshal(header)
	return getEncoder().EncodeAll(page, codec.AppendBytes([]byte(chunkMagic), encodedHeader)), err
}

// chunkContent is a chunk whose records lead to its lastChainHash, which its head includes.
type chunkContent struct {
	chunk
	chunkHeader
	// chainHashes starts at position first-1.
	chainHashes []entry.Hash
	// citedPosition is that of the last tombstone which a stub cites.
	citedPosition uint64
	page          []byte
}

func (c *chunkContent) hasChainHash(position uint64, chainHash entry.Hash) bool {
	return position+1 >= c.first && position <= c.last && c.chainHashes[position+1-c.first] == chainHash
}

// decodeChunk checks everything but the head's signatures, the verdicts and the stubs.
func decodeChunk(shardID entry.Hash, listed chunk, data []byte) (_ *chunkContent, err error) {
	content, reader := &chunkContent{chunk: listed}, codec.NewReader(data)
	var magic [len(chunkMagic)]byte
	if reader.ReadInto(magic[:]); string(magic[:]) != chunkMagic {
		return nil, fmt.Errorf("it starts with %q, expected %q", magic, chunkMagic)
	}
	encodedHeader := reader.ReadBytes()
	if !reader.HasMore() {
		return nil, io.ErrUnexpectedEOF
	}
	if err := json.Unmarshal(encodedHeader, &content.chunkHeader); err != nil {
		return nil, err
	}
	if content.page, err = getDecoder().DecodeAll(data[len(codec.AppendBytes(magic[:], encodedHeader)):], nil); err != nil {
		return nil, err
	}
	records, err := entry.DecodeRecords(listed.first, content.page)
	if err != nil {
		return nil, err
	}
	content.chainHashes, content.citedPosition = storage.ComputeChainHashes(shardID, content.PreviousChainHash, records), findCitedPosition(records)
	if uint64(len(records)) != listed.last-listed.first+1 || !content.hasChainHash(listed.last, listed.lastChainHash) {
		return nil, fmt.Errorf("its %d records do not lead to the position and chain hash in its name", len(records))
	}
	return content, content.checkInclusion(listed.last, listed.lastChainHash)
}

func findCitedPosition(records []entry.Record) (position uint64) {
	for _, record := range records {
		position = max(position, storage.FindCitedPosition(record.Data))
	}
	return position
}
