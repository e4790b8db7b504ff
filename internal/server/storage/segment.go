package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// A segment holds a fixed range of positions in three files. The records file has
// one slot per position: a frame and, after it, unused zero bytes. The table file
// has one fixed-size row per position: the chain hash and the end of the slot.
// The signers file has the public keys that frames refer to. docs/reference/storage.md specifies the bytes.
const (
	defaultSegmentHeight = 16 // a segment has 2^16 positions

	recordsSuffix = ".records"
	tableSuffix   = ".table"
	signersSuffix = ".signers"

	headerBytes  = envelopeOverhead + 32 + 8 + 8
	rowBytes     = 32 + 8
	rowCheckBits = 24 // the other 40 bits of a row's last word are the offset

	// minBodyBytes is the length of key and payload below which a stub can be
	// longer than the body that it replaces.
	minBodyBytes = 37
	maxSlotBytes = entry.MaxEncodedBytes + entry.MaxEvents*minBodyBytes + 2*pageBytes
)

// segment identifies the files of the positions first to last.
type segment struct {
	name        string // without a suffix
	first, last uint64
}

func (s segment) getRowOffset(position uint64) int64 {
	return headerBytes + int64(position-s.first)*rowBytes
}

// segmentCodec encodes the files of one shard. The shard ID and the position seed
// every checksum, so bytes that were written to the wrong place fail it.
type segmentCodec struct{ shardID entry.Hash }

func (c *segmentCodec) computeChecksum(position uint64, data []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(c.shardID[:])^uint32(position), castagnoli, data)
}

// encodeHeader returns a file's header. wastedBytes counts the bytes of a
// records file that erasing in place has zeroed.
func (c *segmentCodec) encodeHeader(magic string, first, wastedBytes uint64) []byte {
	payload := binary.BigEndian.AppendUint64(slices.Clone(c.shardID[:]), first)
	return encodeEnvelope(magic, binary.BigEndian.AppendUint64(payload, wastedBytes))
}

// readHeader checks the header of one file of source and returns its wastedBytes.
func (c *segmentCodec) readHeader(files FileStore, source segment, suffix, magic string) (uint64, error) {
	name, header := source.name+suffix, make([]byte, headerBytes)
	if err := readOrZero(files, name, header, 0); err != nil {
		return 0, wrapReadError(err, name, source.first)
	}
	payload, err := decodeEnvelope(name, magic, header)
	if IsCorruption(err) || err == nil && (entry.Hash(payload) != c.shardID || binary.BigEndian.Uint64(payload[32:]) != source.first) {
		return 0, &CorruptionError{File: name, Position: source.first, Reason: "the header is damaged or belongs to another segment"}
	}
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(payload[40:]), nil
}

// row is one decoded row of a table file.
type row struct {
	chainHash entry.Hash
	slotEnd   int64 // 0 if the row is damaged
}

func (r row) isDamaged() bool { return r.slotEnd == 0 }

// appendRow appends value's encoding. A damaged row stays damaged.
func (c *segmentCodec) appendRow(buffer []byte, position uint64, value row) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, value.chainHash[:]...), uint64(value.slotEnd)<<rowCheckBits)
	checksum := c.computeChecksum(position, buffer[start:start+rowBytes-rowCheckBits/8])
	binary.BigEndian.PutUint64(buffer[start+32:], uint64(value.slotEnd)<<rowCheckBits|uint64(checksum>>(32-rowCheckBits)))
	return buffer
}

func (c *segmentCodec) decodeRow(position uint64, data []byte) row {
	word := binary.BigEndian.Uint64(data[32:])
	if c.computeChecksum(position, data[:rowBytes-rowCheckBits/8])>>(32-rowCheckBits) != uint32(word&(1<<rowCheckBits-1)) {
		return row{}
	}
	return row{chainHash: entry.Hash(data), slotEnd: int64(word >> rowCheckBits)}
}

// readOrZero fills buffer from the file name, and zeroes what the file lacks, which then fails its checksum.
func readOrZero(files FileStore, name string, buffer []byte, offset int64) error {
	readCount := 0
	file, err := files.OpenForRead(name)
	if err == nil {
		readCount, err = file.ReadAt(buffer, offset)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !isDataLoss(err) {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, name, err)
	}
	clear(buffer[readCount:])
	return nil
}

// segmentWriter appends to the files of a segment.
type segmentWriter struct {
	codec          *segmentCodec
	directWriter   *fileutil.DirectWriter
	segment        segment
	records, table File
	signers        File   // nil until a chunk adds a key
	position       uint64 // the last position written
	size           int64  // of the records file
	encodedRows    []byte
}

// openSegmentWriter opens the files of target to
// append after position, whose slot ends at size.
func (l *recordLog) openSegmentWriter(target segment, position uint64, size int64) (*segmentWriter, error) {
	files, codec := l.files, &l.codec
	records, err := files.OpenForWrite(target.name + recordsSuffix)
	if err != nil {
		return nil, err
	}
	table, err := files.OpenForWrite(target.name + tableSuffix)
	if err != nil {
		return nil, errors.Join(err, records.Close())
	}
	w := &segmentWriter{codec: codec, directWriter: &l.store.directWriter, segment: target, records: records, table: table, position: position, size: size}
	if position < target.first {
		w.size = headerBytes
		if _, err = records.WriteAt(codec.encodeHeader(magicRecords, target.first, 0), 0); err == nil {
			_, err = table.WriteAt(codec.encodeHeader(magicTable, target.first, 0), 0)
		}
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

// writeChunk appends source. After an error it can be called again with the same chunk.
func (w *segmentWriter) writeChunk(source *chunk) error {
	data, isCongested := source.padSlots(w.size), w.directWriter.IsCongested()
	w.encodedRows = w.encodedRows[:0]
	for i, value := range source.rows {
		if i == len(source.rows)-1 {
			value.slotEnd = int64(len(data))
		}
		if value.chainHash == (entry.Hash{}) {
			value = row{}
		} else {
			value.slotEnd += w.size
		}
		w.encodedRows = w.codec.appendRow(w.encodedRows, source.first+uint64(i), value)
	}
	if err := w.writeSlots(data, isCongested); err != nil {
		return err
	}
	if _, err := w.table.WriteAt(w.encodedRows, w.segment.getRowOffset(source.first)); err != nil {
		return err
	}
	if len(data) >= minDirectBytes && !isCongested {
		w.table.StartWriteback() // Otherwise the segment's sync writes all its rows in one burst.
	}
	w.position, w.size = source.getLast(), w.size+int64(len(data))
	return nil
}

// writeSlots writes the result of padSlots. Only a small chunk, or the bytes of a
// large one that complete the file's last page, go through the page cache. While the
// disk keeps up, the rest is written in small pieces, between which the write-ahead log gets its turn.
func (w *segmentWriter) writeSlots(data []byte, isCongested bool) error {
	cachedBytes, pieceBytes := int64(len(data)), minDirectBytes
	if isCongested {
		pieceBytes = largeBufferBytes
	}
	if len(data) >= minDirectBytes {
		cachedBytes = -w.size & (pageBytes - 1)
	}
	if _, err := w.records.WriteAt(data[:cachedBytes], w.size); err != nil {
		return err
	}
	offset := w.size + cachedBytes
	for piece := range slices.Chunk(data[cachedBytes:], pieceBytes) {
		if err := w.directWriter.WriteAt([][]byte{piece}, offset, w.records.WriteUncached); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}

func (w *segmentWriter) sync() error {
	err := errors.Join(w.records.Sync(), w.table.Sync())
	if w.signers != nil {
		err = errors.Join(err, w.signers.Sync())
	}
	return err
}

func (w *segmentWriter) close() {
	_ = w.records.Close() // Sync reports what Close would.
	_ = w.table.Close()
	if w.signers != nil {
		_ = w.signers.Close()
	}
}
