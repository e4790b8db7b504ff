package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"unsafe"
)

// A log file is a series of batches. Each starts at a multiple of blockSize and is padded with
// zeros, so that no write touches a sector that holds synced data. All integers are little-endian.
//
//	batch  = header, record..., padding
//	header = log ID (8), version (4), header CRC (4), then the fields of batchHeader
//	record = group (8), length (4), data
//
// The log ID is random and is never shown to clients, so record data cannot imitate a header.
//
// All versions have one layout. The version rises whenever an earlier program would judge a logged entry
// differently, and so replay the log into another chain: 2 for conditions, 3 for conditions on several
// spellings, 4 for feature levels 2 to 4, and 5 for level 5.
const (
	minFormatVersion = 1
	formatVersion    = 5
	blockSize        = 4096
	batchHeaderSize  = 80
	recordHeaderSize = 12
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type batchHeader struct {
	version       uint32
	fileNumber    uint64 // with offset, the position up to which the log was synced before this write
	offset        int64
	batchNumber   uint64 // consecutive from 1
	firstSequence uint64 // of the batch's first record
	firstFile     uint64 // the oldest file that has not been dropped
	token         uint64 // random; identifies this batch in the restart marker
	payloadSize   int64
	recordCount   uint32
	payloadCRC    uint32
}

func (h *batchHeader) encode(block []byte, logID uint64) {
	order := binary.LittleEndian
	order.PutUint64(block, logID)
	order.PutUint32(block[8:], h.version)
	order.PutUint64(block[16:], h.fileNumber)
	order.PutUint64(block[24:], uint64(h.offset))
	order.PutUint64(block[32:], h.batchNumber)
	order.PutUint64(block[40:], h.firstSequence)
	order.PutUint64(block[48:], h.firstFile)
	order.PutUint64(block[56:], h.token)
	order.PutUint64(block[64:], uint64(h.payloadSize))
	order.PutUint32(block[72:], h.recordCount)
	order.PutUint32(block[76:], h.payloadCRC)
	order.PutUint32(block[12:], computeHeaderCRC(block))
}

func computeHeaderCRC(block []byte) uint32 {
	return crc32.Update(crc32.Checksum(block[:12], castagnoliTable), castagnoliTable, block[16:batchHeaderSize])
}

// decodeBatchHeader returns the header at offset in a file's content, if an intact one was written
// there under the file's present name. Headers left over in a recycled file do not qualify.
func decodeBatchHeader(content []byte, name fileName, offset int64) (batchHeader, bool) {
	if offset+batchHeaderSize > int64(len(content)) {
		return batchHeader{}, false
	}
	block, order := content[offset:], binary.LittleEndian
	if order.Uint64(block) != name.logID || order.Uint32(block[12:]) != computeHeaderCRC(block) {
		return batchHeader{}, false
	}
	header := batchHeader{
		version:       order.Uint32(block[8:]),
		fileNumber:    order.Uint64(block[16:]),
		offset:        int64(order.Uint64(block[24:])),
		batchNumber:   order.Uint64(block[32:]),
		firstSequence: order.Uint64(block[40:]),
		firstFile:     order.Uint64(block[48:]),
		token:         order.Uint64(block[56:]),
		payloadSize:   int64(order.Uint64(block[64:])),
		recordCount:   order.Uint32(block[72:]),
		payloadCRC:    order.Uint32(block[76:]),
	}
	return header, header.fileNumber == name.number && header.offset == offset
}

// getPayload returns the batch's records from its file's content, if they are intact.
func (h *batchHeader) getPayload(content []byte) ([]byte, bool) {
	rest := content[h.offset+batchHeaderSize:]
	if h.payloadSize < 0 || h.payloadSize > int64(len(rest)) {
		return nil, false
	}
	payload := rest[:h.payloadSize]
	return payload, computePayloadCRC([][]byte{payload}) == h.payloadCRC
}

func (h *batchHeader) getEndOffset() int64 {
	return h.offset + roundUpToBlock(batchHeaderSize+h.payloadSize)
}

// appendRecordParts appends the encoding of record to parts, without copying its bytes.
func appendRecordParts(parts [][]byte, record Record) [][]byte {
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, recordHeaderSize), record.Group)
	header = binary.LittleEndian.AppendUint32(header, uint32(record.countBytes()))
	return append(append(parts, header, record.Data), record.Parts...)
}

func computePayloadCRC(parts [][]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	return checksum
}

func decodeRecord(payload []byte) (record Record, rest []byte, ok bool) {
	if len(payload) < recordHeaderSize {
		return Record{}, nil, false
	}
	end := recordHeaderSize + int64(binary.LittleEndian.Uint32(payload[8:]))
	if end > int64(len(payload)) {
		return Record{}, nil, false
	}
	return Record{Group: binary.LittleEndian.Uint64(payload), Data: payload[recordHeaderSize:end:end]}, payload[end:], true
}

// fileName identifies a log file. Numbers ascend in log order and may have gaps.
type fileName struct {
	logID  uint64
	number uint64
}

const fileNameFormat = "%016x-%016x.wal"

func (n fileName) String() string { return fmt.Sprintf(fileNameFormat, n.logID, n.number) }

func parseFileName(text string) (fileName, bool) {
	var name fileName
	_, err := fmt.Sscanf(text, fileNameFormat, &name.logID, &name.number)
	return name, err == nil && name.String() == text
}

func roundUpToBlock(size int64) int64 { return (size + blockSize - 1) &^ (blockSize - 1) }

// allocateAligned returns size zero bytes, rounded up to whole blocks, at an address that direct
// I/O accepts.
func allocateAligned(size int64) []byte {
	size = roundUpToBlock(size)
	buffer := make([]byte, size+blockSize)
	start := int64(-uintptr(unsafe.Pointer(&buffer[0])) & (blockSize - 1))
	return buffer[start : start+size : start+size]
}
