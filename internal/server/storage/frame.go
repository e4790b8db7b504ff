package storage

import (
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const timestampBytes = 8

// appendFrame appends a checksum, the data length and rejected flag, signerNumber, the timestamp
// and the data. Unless signerNumber is 0, the frame leaves out the data's last public key.
func (c *segmentCodec) appendFrame(buffer []byte, record *entry.Record, isRejected bool, signerNumber int) []byte {
	beforeKey, key, afterKey := record.Data, []byte(nil), []byte(nil)
	if signerNumber != 0 {
		offset := getSignerOffset(record.Data)
		beforeKey, key, afterKey = record.Data[:offset], record.Data[offset:offset+signerBytes], record.Data[offset+signerBytes:]
	}
	start, lengthAndFlag := len(buffer), uint64(len(record.Data)-len(key))<<1
	if isRejected {
		lengthAndFlag |= 1
	}
	buffer = binary.AppendUvarint(append(buffer, 0, 0, 0, 0), lengthAndFlag)
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(signerNumber)), uint64(record.Timestamp))
	buffer = append(append(buffer, beforeKey...), afterKey...)
	binary.BigEndian.PutUint32(buffer[start:], c.computeFrameChecksum(record.Position, buffer[start:], key))
	return buffer
}

func (c *segmentCodec) computeFrameChecksum(position uint64, frame, key []byte) uint32 {
	return crc32.Update(c.computeChecksum(position, frame[checksumBytes:]), castagnoli, key)
}

// appendSlot appends the frame of record, and room for its short bodies to become stubs in place.
func (c *segmentCodec) appendSlot(buffer []byte, record *Record, signerNumber int) []byte {
	buffer = c.appendFrame(buffer, &record.Record, record.Rejected != nil, signerNumber)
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
	slot         []byte // nil if this row or the previous one is damaged, or with readErr
	readErr      error
	frameBytes   int
	signerNumber int
	isRejected   bool
}

func (r *storedRecord) isIntact() bool { return r.frameBytes > 0 }

// parseFrame fills r from r.slot, and leaves frameBytes 0 if the frame is malformed. The result is
// unverified, and Data lacks its public key, until verifyFrames.
func (r *storedRecord) parseFrame() {
	rest := r.slot[min(checksumBytes, len(r.slot)):]
	lengthAndFlag, lengthBytes := binary.Uvarint(rest)
	signerNumber, numberBytes := binary.Uvarint(rest[max(lengthBytes, 0):])
	dataStart, dataBytes := checksumBytes+lengthBytes+numberBytes+timestampBytes, lengthAndFlag>>1
	if lengthBytes <= 0 || numberBytes <= 0 || uint64(dataStart)+dataBytes > uint64(len(r.slot)) ||
		signerNumber > maxSignerCount || signerNumber != 0 && dataBytes < ed25519.SignatureSize {
		return
	}
	r.frameBytes, r.signerNumber, r.isRejected = dataStart+int(dataBytes), int(signerNumber), lengthAndFlag&1 != 0
	r.Timestamp, r.Data = int64(binary.BigEndian.Uint64(r.slot[dataStart-timestampBytes:])), r.slot[dataStart:r.frameBytes]
}

// verifyFrames checks the parsed frames of batch and restores their public keys. signers holds
// the keys that they refer to, from number firstNumber on.
func (c *segmentCodec) verifyFrames(batch *readBatch, signers []byte, firstNumber int) {
	batch.entries = slices.Grow(batch.entries[:0], len(batch.slots)+len(batch.records)*signerBytes)
	for i := range batch.records {
		stored := &batch.records[i]
		var key []byte
		if stored.signerNumber != 0 {
			key = signers[(stored.signerNumber-firstNumber)*signerBytes:][:signerBytes]
		}
		if !stored.isIntact() || c.computeFrameChecksum(stored.Position, stored.slot[:stored.frameBytes], key) != binary.BigEndian.Uint32(stored.slot) {
			*stored = storedRecord{Record: entry.Record{Position: stored.Position}, row: stored.row, slot: stored.slot}
		} else if key != nil {
			start, offset := len(batch.entries), len(stored.Data)-ed25519.SignatureSize
			batch.entries = append(append(append(batch.entries, stored.Data[:offset]...), key...), stored.Data[offset:]...)
			stored.Data = slices.Clip(batch.entries[start:])
		}
	}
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
func (c *segmentCodec) appendRewrittenSlot(buffer []byte, record *entry.Record, isRejected bool, signerNumber int) []byte {
	return append(c.appendFrame(buffer, record, isRejected, signerNumber), make([]byte, getStubGrowth(record.Data))...)
}
