package storage

import (
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const (
	timestampBytes      = 8
	maxFrameHeaderBytes = checksumBytes + 2*binary.MaxVarintLen32 + timestampBytes

	// A frame's first uvarint is its data length, shifted left by flagBits, and these flags.
	flagRejected   = 1 << 0
	flagCompressed = 1 << 1
	flagBits       = 2
)

// frameFormat is how a frame holds its record.
type frameFormat struct {
	// signerNumber, unless it is 0, replaces the data's last public key.
	signerNumber int
	isRejected   bool
	// isCompressed applies to the data before that key. appendFrame ignores it if little is gained.
	isCompressed bool
}

// appendFrame appends a checksum, the data length and flags, the signer number, the timestamp and the data.
func (c *segmentCodec) appendFrame(buffer []byte, record *entry.Record, format frameFormat) []byte {
	beforeKey, key, afterKey := record.Data, []byte(nil), []byte(nil)
	if format.signerNumber != 0 {
		offset := getSignerOffset(record.Data)
		beforeKey, key, afterKey = record.Data[:offset], record.Data[offset:offset+signerBytes], record.Data[offset+signerBytes:]
	}
	start, flags := len(buffer), uint64(0)
	if format.isRejected {
		flags |= flagRejected
	}
	if format.isCompressed && codec.ContainsText(beforeKey) {
		// The result is built in buffer's spare capacity, and moves down behind the header. Snappy's
		// format expands at most 22 times, which bounds a readBatch; S2's own has no such limit.
		buffer = slices.Grow(buffer, maxFrameHeaderBytes+s2.MaxEncodedLen(len(beforeKey)))
		if compressed := s2.EncodeSnappy(buffer[start+maxFrameHeaderBytes:cap(buffer)], beforeKey); len(compressed) <= len(beforeKey)*7/8 {
			beforeKey, flags = compressed, flags|flagCompressed
		}
	}
	buffer = binary.AppendUvarint(append(buffer, 0, 0, 0, 0), uint64(len(beforeKey)+len(afterKey))<<flagBits|flags)
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(format.signerNumber)), uint64(record.Timestamp))
	buffer = append(append(buffer, beforeKey...), afterKey...)
	binary.BigEndian.PutUint32(buffer[start:], c.computeFrameChecksum(record.Position, buffer[start:], key))
	return buffer
}

func (c *segmentCodec) computeFrameChecksum(position uint64, frame, key []byte) uint32 {
	return crc32.Update(c.computeChecksum(position, frame[checksumBytes:]), castagnoli, key)
}

// appendSlot appends the frame of record, and room for its short bodies to become stubs in place.
func (c *segmentCodec) appendSlot(buffer []byte, record *Record, format frameFormat) []byte {
	buffer = c.appendFrame(buffer, &record.Record, format)
	if record.Entry != nil {
		for i := range record.Entry.Events {
			buffer = append(buffer, make([]byte, getEventGrowth(&record.Entry.Events[i]))...)
		}
	}
	return buffer
}

// storedRecord is one slot as it was read. Data aliases the buffers of its readBatch.
type storedRecord struct {
	entry.Record
	row
	frameFormat
	slot       []byte // nil if this row or the previous one is damaged
	frameBytes int
}

func (r *storedRecord) isIntact() bool { return r.frameBytes > 0 }

// parseFrame fills r from r.slot, and leaves frameBytes 0 if the frame is malformed. The result is
// unverified, and Data is as in the frame, until verifyFrames.
func (r *storedRecord) parseFrame() {
	rest := r.slot[min(checksumBytes, len(r.slot)):]
	lengthAndFlags, lengthBytes := binary.Uvarint(rest)
	signerNumber, numberBytes := binary.Uvarint(rest[max(lengthBytes, 0):])
	dataStart, dataBytes := checksumBytes+lengthBytes+numberBytes+timestampBytes, lengthAndFlags>>flagBits
	if lengthBytes <= 0 || numberBytes <= 0 || uint64(dataStart)+dataBytes > uint64(len(r.slot)) ||
		signerNumber > maxSignerCount || signerNumber != 0 && dataBytes < ed25519.SignatureSize {
		return
	}
	r.frameBytes = dataStart + int(dataBytes)
	r.frameFormat = frameFormat{int(signerNumber), lengthAndFlags&flagRejected != 0, lengthAndFlags&flagCompressed != 0}
	r.Timestamp, r.Data = int64(binary.BigEndian.Uint64(r.slot[dataStart-timestampBytes:])), r.slot[dataStart:r.frameBytes]
}

// verifyFrames checks the parsed frames of batch and restores their data. signers holds the
// keys that they refer to, from number firstNumber on.
func (c *segmentCodec) verifyFrames(batch *readBatch, signers []byte, firstNumber int) {
	batch.entries = slices.Grow(batch.entries[:0], len(batch.slots)+len(batch.records)*signerBytes)
	for i := range batch.records {
		stored := &batch.records[i]
		var key []byte
		if stored.signerNumber != 0 {
			key = signers[(stored.signerNumber-firstNumber)*signerBytes:][:signerBytes]
		}
		if !stored.isIntact() || c.computeFrameChecksum(stored.Position, stored.slot[:stored.frameBytes], key) != binary.BigEndian.Uint32(stored.slot) ||
			!batch.restoreData(stored, key) {
			*stored = storedRecord{Record: entry.Record{Position: stored.Position}, row: stored.row, slot: stored.slot}
		}
	}
}

// restoreData decompresses stored.Data and inserts key, and reports whether it could.
func (b *readBatch) restoreData(stored *storedRecord, key []byte) bool {
	if key == nil && !stored.isCompressed {
		return true
	}
	start, offset := len(b.entries), len(stored.Data)
	if key != nil {
		offset -= ed25519.SignatureSize
	}
	if beforeKey := stored.Data[:offset]; stored.isCompressed {
		size, err := s2.DecodedLen(beforeKey)
		if err != nil || size > entry.MaxEncodedBytes {
			return false
		}
		b.entries = slices.Grow(b.entries, size)[:start+size]
		if _, err := s2.Decode(b.entries[start:], beforeKey); err != nil {
			return false
		}
	} else {
		b.entries = append(b.entries, beforeKey...)
	}
	b.entries = append(append(b.entries, key...), stored.Data[offset:]...)
	stored.Data = slices.Clip(b.entries[start:])
	return true
}

// getEventGrowth returns the most bytes by which erasing event lengthens its frame.
func getEventGrowth(event *entry.Event) int {
	if event.IsStub() {
		return 0
	}
	return max(0, minBodyBytes-len(event.Key)-len(event.Payload))
}

// getStubGrowth returns the sum of getEventGrowth over the events of an encoded entry.
func getStubGrowth(data []byte) (byteCount int) {
	// Bytes that do not decode are never erased.
	_ = entry.ScanEvents(data, func(_ int, event entry.Event, _, _ int) { byteCount += getEventGrowth(&event) })
	return byteCount
}

// appendRewrittenSlot is appendSlot for a record that is not decoded.
func (c *segmentCodec) appendRewrittenSlot(buffer []byte, record *entry.Record, format frameFormat) []byte {
	return append(c.appendFrame(buffer, record, format), make([]byte, getStubGrowth(record.Data))...)
}
