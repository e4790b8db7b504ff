// Package batchhash computes the SHA-256 hashes of many short messages, 16 at a time in AVX-512
// lanes. It uses crypto/sha256 on other processors, and wherever that is faster.
// journal/view-cost.md has the measurements.
package batchhash

//go:generate go run -C ../signature/simd/generator . -sha256 -out ../../../batchhash/kernel_amd64.s

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/signature"
)

const (
	laneCount = 16
	// minPaddingBytes is the byte 0x80 and the 64-bit length.
	minPaddingBytes = 9
	// maxMessageBytes keeps one long message from running on while the other lanes are idle.
	maxMessageBytes = 4 << 10
	// bufferBytes keeps a batch's messages in the processor's cache.
	bufferBytes = 64 << 10
	// minBusyLaneCount is the mean number of busy lanes from which they beat crypto/sha256.
	minBusyLaneCount = 6
)

// isAccelerated follows the signature verifier, whose instruction sets include the kernel's.
var isAccelerated = signature.UsesAVX512()

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// message is buffer[start:start+length] of a Batch. Its padding follows, up to end.
type message struct {
	sum                []byte
	start, length, end uint32
}

// Batch collects messages to hash together. It serves one goroutine.
type Batch struct {
	// buffer is zero from usedBytes on, which supplies the zeros of the padding.
	buffer [bufferBytes]byte
	// states holds word i of a lane's state in states[i][lane].
	states                  [8][laneCount]uint32
	usedBytes, longestBytes uint32
	messages                []message
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Acquire returns an empty batch.
func Acquire() *Batch { return batches.Get().(*Batch) }

// Release recycles a flushed batch.
func (b *Batch) Release() { batches.Put(b) }

// AddMessage arranges that sum holds the first len(sum) bytes, at most 32, of the hash of prefix
// followed by suffix, at the latest when Flush returns. The caller may reuse both inputs at once.
func (b *Batch) AddMessage(sum, prefix, suffix []byte) {
	length := len(prefix) + len(suffix)
	if !isAccelerated || length > maxMessageBytes {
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
	b.messages = append(b.messages, message{sum: sum, start: b.usedBytes, length: uint32(length), end: b.usedBytes + paddedBytes})
	b.usedBytes, b.longestBytes = b.usedBytes+paddedBytes, max(b.longestBytes, paddedBytes)
}

// Flush completes the sums of all added messages. It overwrites its copies of the messages, whose
// content may be erased from the log later.
func (b *Batch) Flush() {
	if b.usedBytes >= minBusyLaneCount*b.longestBytes {
		b.hashInLanes()
	} else {
		for _, m := range b.messages {
			hashWithLibrary(m.sum, b.buffer[m.start:][:m.length], nil)
		}
	}
	clear(b.buffer[:b.usedBytes])
	clear(b.messages)
	b.messages, b.usedBytes, b.longestBytes = b.messages[:0], 0, 0
}

func hashWithLibrary(sum, prefix, suffix []byte) {
	hasher := sha256.New()
	hasher.Write(prefix)
	hasher.Write(suffix)
	copy(sum, hasher.Sum(make([]byte, 0, sha256.Size)))
}

// hashInLanes gives each lane the next message as soon as it has finished one. An idle lane hashes
// the block at offset 0, and its state is ignored.
func (b *Batch) hashInLanes() {
	var current [laneCount]*message
	var offsets [laneCount]uint32
	for startedCount, finishedCount := 0, 0; finishedCount < len(b.messages); {
		for lane := 0; lane < laneCount && startedCount < len(b.messages); lane++ {
			if current[lane] == nil {
				current[lane], offsets[lane] = &b.messages[startedCount], b.messages[startedCount].start
				startedCount++
				for i := range initialState {
					b.states[i][lane] = initialState[i]
				}
			}
		}
		compressBlocks(&b.states, &b.buffer, &offsets)
		for lane, m := range &current {
			if m == nil {
				continue
			}
			if offsets[lane] += sha256.BlockSize; offsets[lane] == m.end {
				var sum [sha256.Size]byte
				for i := range b.states {
					binary.BigEndian.PutUint32(sum[4*i:], b.states[i][lane])
				}
				copy(m.sum, sum[:])
				current[lane], offsets[lane] = nil, 0
				finishedCount++
			}
		}
	}
}
