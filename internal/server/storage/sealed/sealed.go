// Package sealed is the format of a complete segment as one object: compressed blocks of records, their
// postings, a directory of both, and a trailer. docs/reference/object-store.md specifies the bytes.
package sealed

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// TrailerBytes is the size of an object's end: the directory's size, and magic.
	TrailerBytes = 8
	magic        = "CLO1"

	// GroupHeight is that of the Merkle nodes in the directory. A proof reads only the records under one of them.
	GroupHeight = 6
	// GroupWidth is the number of positions in a group, under one such node.
	GroupWidth = 1 << GroupHeight

	// A block ends with its group, or with the record that reaches fullBlockBytes.
	fullBlockBytes    = 256 << 10
	maxBlockBytes     = 2 << 20
	maxPostingsBytes  = 32 << 20
	maxDirectoryBytes = 8 << 20
)

// ErrInvalid is wrapped by every error about an object's bytes.
var ErrInvalid = errors.New("the object is invalid")

// The options are constant and valid.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(fullBlockBytes), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPostingsBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// Record is one record of an object. Its chain hash is not stored, but computed by each read.
type Record struct {
	entry.Record
	ChainHash  entry.Hash
	IsRejected bool
}

// Extent locates and authenticates compressed bytes of an object.
type Extent struct {
	Offset int64
	Size   uint32
	Hash   entry.Hash
}

// GetEnd returns the offset that follows the extent.
func (e *Extent) GetEnd() int64 { return e.Offset + int64(e.Size) }

// readNext returns the extent that follows e.
func (e *Extent) readNext(reader *codec.Reader, maxSize uint32) Extent {
	next := Extent{Offset: e.GetEnd(), Size: reader.ReadUint32()}
	if reader.ReadInto(next.Hash[:]); next.Size > maxSize {
		reader.Fail("an extent has %d bytes, the maximum is %d", next.Size, maxSize)
	}
	return next
}

// Decompress returns the content of data, which must be the extent's bytes.
func (e *Extent) Decompress(data []byte) ([]byte, error) {
	if sha256.Sum256(data) != e.Hash {
		return nil, fmt.Errorf("%w: the %d bytes at offset %d have another hash", ErrInvalid, e.Size, e.Offset)
	}
	content, err := getDecoder().DecodeAll(data, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: offset %d: %w", ErrInvalid, e.Offset, err)
	}
	return content, nil
}

// Block is an Extent of consecutive records.
type Block struct {
	Extent
	First, Last                      uint64
	PreviousChainHash, LastChainHash entry.Hash
	// ContentBytes is the size after decompression.
	ContentBytes uint32
	// GroupHash is the Merkle node of the group that ends at Last, if one does.
	GroupHash entry.Hash
}

// Directory lists the parts of an object.
type Directory struct {
	Blocks []Block
	// Postings let a replica index the segment without reading its records. They may be empty.
	Postings Extent
}

// ListBlocksFrom returns the block of position and those after it.
func (d *Directory) ListBlocksFrom(position uint64) []Block {
	return d.Blocks[sort.Search(len(d.Blocks), func(i int) bool { return d.Blocks[i].Last >= position }):]
}

// GroupHasher computes the Merkle nodes of consecutive groups.
type GroupHasher struct{ chainHashes []entry.Hash }

// AddRecord returns the node of the record's group if the record ends that.
func (h *GroupHasher) AddRecord(record *Record) (_ entry.Hash, endsGroup bool) {
	if h.chainHashes = append(h.chainHashes, record.ChainHash); record.Position%GroupWidth != 0 {
		return entry.Hash{}, false
	}
	var group proof.Frontier
	group.AppendAll(h.chainHashes)
	h.chainHashes = h.chainHashes[:0]
	return group.GetLastSubtree(), true
}

// Writer encodes an object.
type Writer struct {
	output                       io.Writer
	groups                       GroupHasher
	recordCount                  uint8
	lastChainHash                entry.Hash
	block, compressed, directory []byte
}

// NewWriter returns the Writer of a segment that follows previousChainHash.
func NewWriter(output io.Writer, previousChainHash entry.Hash) *Writer {
	return &Writer{output: output, directory: previousChainHash[:]}
}

// WriteRecord adds the next record.
func (w *Writer) WriteRecord(record Record) error {
	var flag byte
	if record.IsRejected {
		flag = 1
	}
	w.block = entry.AppendRecord(append(w.block, flag), record.Record)
	w.lastChainHash = record.ChainHash
	groupHash, endsGroup := w.groups.AddRecord(&record)
	if w.recordCount++; !endsGroup && len(w.block) < fullBlockBytes {
		return nil
	}
	err := w.finishBlock()
	if endsGroup {
		w.directory = append(w.directory, groupHash[:]...)
	}
	return err
}

func (w *Writer) writeExtent(content []byte) error {
	if w.compressed = w.compressed[:0]; len(content) > 0 {
		w.compressed = getEncoder().EncodeAll(content, w.compressed)
	}
	hash := sha256.Sum256(w.compressed)
	w.directory = append(binary.BigEndian.AppendUint32(w.directory, uint32(len(w.compressed))), hash[:]...)
	_, err := w.output.Write(w.compressed)
	return err
}

func (w *Writer) finishBlock() error {
	if w.recordCount == 0 {
		return nil
	}
	err := w.writeExtent(w.block)
	w.directory = append(binary.BigEndian.AppendUint32(append(w.directory, w.recordCount), uint32(len(w.block))), w.lastChainHash[:]...)
	w.block, w.recordCount = w.block[:0], 0
	return err
}

// Finish writes the rest of the object.
func (w *Writer) Finish(postings []byte) error {
	err := w.finishBlock()
	if err == nil {
		err = w.writeExtent(postings)
	}
	if err == nil {
		_, err = w.output.Write(append(binary.BigEndian.AppendUint32(w.directory, uint32(len(w.directory))), magic...))
	}
	return err
}

// DecodeTrailer returns the size of the directory, which precedes trailer.
func DecodeTrailer(trailer []byte) (int64, error) {
	if string(trailer[4:]) != magic {
		return 0, fmt.Errorf("%w: it ends with %q, expected %q", ErrInvalid, trailer[4:], magic)
	}
	return int64(binary.BigEndian.Uint32(trailer)), nil
}

// LocateDirectory returns the offset of the directory.
func LocateDirectory(objectBytes, directoryBytes int64) (int64, error) {
	if directoryBytes <= 0 || directoryBytes > maxDirectoryBytes || objectBytes < directoryBytes+TrailerBytes {
		return 0, fmt.Errorf("%w: it has %d bytes and a directory of %d", ErrInvalid, objectBytes, directoryBytes)
	}
	return objectBytes - TrailerBytes - directoryBytes, nil
}

// DecodeDirectory decodes the directory of the segment of name, which ends at position last.
func DecodeDirectory(data []byte, name Name, last uint64) (*Directory, error) {
	directory, reader, block := &Directory{Blocks: make([]Block, 0, (last+1-name.First)/GroupWidth)}, codec.NewReader(data), Block{Last: name.First - 1}
	reader.ReadInto(block.LastChainHash[:])
	for block.Last < last && reader.HasMore() {
		block = Block{Extent: block.readNext(&reader, maxBlockBytes), First: block.Last + 1, PreviousChainHash: block.LastChainHash}
		recordCount := uint64(reader.ReadUint8())
		block.Last, block.ContentBytes = block.First+recordCount-1, reader.ReadUint32()
		if reader.ReadInto(block.LastChainHash[:]); recordCount == 0 || (block.First-1)%GroupWidth+recordCount > GroupWidth || block.Size == 0 || block.ContentBytes > maxBlockBytes {
			reader.Fail("the block from position %d has %d records in %d bytes, %d before compression", block.First, recordCount, block.Size, block.ContentBytes)
		}
		if block.Last%GroupWidth == 0 {
			reader.ReadInto(block.GroupHash[:])
		}
		directory.Blocks = append(directory.Blocks, block)
	}
	directory.Postings = block.readNext(&reader, maxPostingsBytes)
	if block.Last != last || block.LastChainHash != name.LastChainHash {
		reader.Fail("it ends at position %d with chain hash %s, expected position %d", block.Last, block.LastChainHash, last)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: directory: %w", ErrInvalid, err)
	}
	return directory, nil
}

// Decode returns the block's records, after checking its bytes and that they continue the chain.
func (b *Block) Decode(data []byte, computeChainHash func(previous entry.Hash, record *entry.Record) entry.Hash) ([]Record, error) {
	decompressed, err := b.Decompress(data)
	if err != nil {
		return nil, err
	}
	reader, records, chainHash := codec.NewReader(decompressed), make([]Record, b.Last-b.First+1), b.PreviousChainHash
	for i := range records {
		record := &records[i]
		record.IsRejected = reader.ReadUint8() != 0
		record.Record = entry.Record{Position: b.First + uint64(i), Timestamp: reader.ReadInt64(), Data: reader.ReadBytes()}
		chainHash = computeChainHash(chainHash, &record.Record)
		record.ChainHash = chainHash
	}
	if len(decompressed) != int(b.ContentBytes) || reader.Finish() != nil || chainHash != b.LastChainHash {
		return nil, fmt.Errorf("%w: positions %d to %d do not continue the chain", ErrInvalid, b.First, b.Last)
	}
	return records, nil
}
