// Package batchhash computes the SHA-256 hashes of many short messages, 16 at a time in AVX-512
// lanes or two at a time with the SHA extensions. It uses crypto/sha256 on other processors, and
// wherever that is faster.
// journal/decisions/view-cost.md has the measurements.
package batchhash

//go:generate go run -C ../simd/generator . -kernels batchhash -out ../../batchhash/kernel_amd64.s

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// minPaddingBytes is the byte 0x80 and the 64-bit length.
	minPaddingBytes = 9
	// maxMessageBytes keeps one long message from running on while the other lanes are idle.
	maxMessageBytes = 4 << 10
	maxBlockCount   = (maxMessageBytes + minPaddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
	// bufferBytes keeps a batch's messages in the processor's cache.
	bufferBytes = 64 << 10
)

// message is buffer[start:start+length] of a Batch. With its padding it has blockCount blocks.
type message struct {
	sum                       []byte
	start, length, blockCount uint32
}

// Batch collects messages to hash together. It serves one goroutine.
type Batch struct {
	// buffer is zero from usedBytes on, which supplies the zeros of the padding. Idle lanes read
	// up to maxBlockCount blocks beyond the last message.
	buffer                  [bufferBytes + maxBlockCount*sha256.BlockSize]byte
	states                  laneStates
	offsets                 laneOffsets
	order                   [bufferBytes / sha256.BlockSize]uint16
	usedBytes, longestBytes uint32
	messages                []message
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Acquire returns an empty batch.
func Acquire() *Batch { return batches.Get().(*Batch) }

// Release recycles a flushed batch.
func (b *Batch) Release() { batches.Put(b) }

// AddMessage arranges that sum holds the first len(sum) bytes, 16 or 32, of the hash of prefix
// followed by suffix, at the latest when Flush returns. The caller may reuse both inputs at once.
func (b *Batch) AddMessage(sum, prefix, suffix []byte) {
	length := len(prefix) + len(suffix)
	if len(kernels) == 0 || length > maxMessageBytes {
		hashWithLibrary(sum, prefix, suffix)
		return
	}
	paddedBytes := uint32(length+minPaddingBytes+sha256.BlockSize-1) &^ (sha256.BlockSize - 1)
	if b.usedBytes+paddedBytes > bufferBytes {
		b.Flush()
	}
	padded := b.buffer[b.usedBytes:][:paddedBytes]
	copy(padded[copy(padded, prefix):], suffix)
	padded[length] = 0x80
	binary.BigEndian.PutUint64(padded[paddedBytes-8:], 8*uint64(length))
	b.messages = append(b.messages, message{sum: sum, start: b.usedBytes, length: uint32(length), blockCount: paddedBytes / sha256.BlockSize})
	b.usedBytes, b.longestBytes = b.usedBytes+paddedBytes, max(b.longestBytes, paddedBytes)
}

// Flush completes the sums of all added messages. It overwrites its copies of the messages, whose
// content may be erased from the log later.
func (b *Batch) Flush() {
	if index := slices.IndexFunc(kernels, b.fillsLanes); index >= 0 {
		b.hashInLanes(kernels[index])
	} else {
		for _, m := range b.messages {
			hashWithLibrary(m.sum, b.buffer[m.start:][:m.length], nil)
		}
	}
	clear(b.buffer[:b.usedBytes])
	clear(b.messages)
	b.messages, b.usedBytes, b.longestBytes = b.messages[:0], 0, 0
}

func (b *Batch) fillsLanes(k *kernel) bool {
	return float32(b.usedBytes) >= k.minBusyLaneCount*float32(b.longestBytes)
}

func hashWithLibrary(sum, prefix, suffix []byte) {
	hasher := sha256.New()
	hasher.Write(prefix)
	hasher.Write(suffix)
	copy(sum, hasher.Sum(make([]byte, 0, sha256.Size)))
}
