package wal

import (
	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// A smaller batch takes about as long to write as an empty one.
const minCompressedBytes = 64 << 10

// encodeBatch returns the buffer to write for b: space for the header, then the payload, with zeros
// up to the end of its last block. It compresses only while the disk is the limit, since that costs
// more time than it saves otherwise (journal/disk.md).
func (w *writer) encodeBatch(b *batch) (buffer []byte, isCompressed bool) {
	payload := b.buffer[batchHeaderSize:]
	isWorthwhile := len(payload) >= minCompressedBytes && w.directWriter.IsCongested() && codec.ContainsText(payload)
	maxBytes := s2.MaxEncodedLen(len(payload))
	if !isWorthwhile && !w.log.options.shouldAlwaysCompress || maxBytes < 0 {
		return b.buffer, false
	}
	if required := int64(batchHeaderSize + maxBytes); required > int64(cap(w.compressed)) {
		w.compressed = allocateAligned(2 * required)
	}
	w.compressed = w.compressed[:batchHeaderSize+len(s2.Encode(w.compressed[batchHeaderSize:cap(w.compressed)], payload))]
	if len(w.compressed) >= len(b.buffer) {
		return b.buffer, false
	}
	// The encoder may leave bytes after its result.
	clear(w.compressed[len(w.compressed):roundUpToBlock(int64(len(w.compressed)))])
	return w.compressed, true
}

// clearCompressed keeps no record in memory, and no buffer of an unusually large batch.
func (w *writer) clearCompressed() {
	clear(w.compressed)
	if w.compressed = w.compressed[:0]; cap(w.compressed) > maxFreeBufferSize {
		w.compressed = nil
	}
}
