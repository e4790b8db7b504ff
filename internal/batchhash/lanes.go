package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"runtime"

	"github.com/klauspost/cpuid/v2"

	"github.com/ridgeway-exchange/chainlog/internal/signature"
)

const maxLaneCount = 16

type laneStates [8 * maxLaneCount]uint32

// kernel hashes several messages at once, each in its own lane.
type kernel struct {
	compressBlocks func(states *laneStates, blocks *[bufferBytes]byte, offsets *[maxLaneCount]uint32, blockCount int)
	laneCount      int
	// minBusyLaneCount is the mean number of busy lanes from which the kernel beats crypto/sha256.
	minBusyLaneCount float32
	// Word i of a lane's state is at index lane*laneStride + wordIndexes[i] of laneStates.
	laneStride  int
	wordIndexes [8]int
}

var (
	avx512Kernel = kernel{compressBlocksAVX512, maxLaneCount, 6, 1, [8]int{0, 16, 32, 48, 64, 80, 96, 112}}
	shaNIKernel  = kernel{compressBlocksSHANI, 2, 1.5, 8, [8]int{3, 2, 7, 6, 1, 0, 5, 4}}

	// kernels are those that the processor supports, the widest first.
	kernels = listKernels()

	initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
)

func listKernels() (supported []*kernel) {
	// The signature verifier's instruction sets include the kernel's.
	if signature.UsesAVX512() {
		supported = append(supported, &avx512Kernel)
	}
	if runtime.GOARCH == "amd64" && cpuid.CPU.Supports(cpuid.SHA, cpuid.AVX) {
		supported = append(supported, &shaNIKernel)
	}
	return supported
}

// hashInLanes gives each lane the next message as soon as it has finished one. An idle lane hashes
// the blocks from offset 0, and its state is ignored.
func (b *Batch) hashInLanes(k *kernel) {
	var lanes [maxLaneCount]*message
	current := lanes[:k.laneCount]
	for startedCount, finishedCount := 0, 0; finishedCount < len(b.messages); {
		stepBytes := uint32(math.MaxUint32)
		for lane := range current {
			if current[lane] == nil && startedCount < len(b.messages) {
				current[lane], b.offsets[lane] = &b.messages[startedCount], b.messages[startedCount].start
				startedCount++
				for i, index := range &k.wordIndexes {
					b.states[lane*k.laneStride+index] = initialState[i]
				}
			}
			if m := current[lane]; m != nil {
				stepBytes = min(stepBytes, m.end-b.offsets[lane])
			}
		}
		k.compressBlocks(&b.states, &b.buffer, &b.offsets, int(stepBytes/sha256.BlockSize))
		for lane, m := range current {
			if m == nil {
				continue
			}
			if b.offsets[lane] += stepBytes; b.offsets[lane] == m.end {
				for i, index := range k.wordIndexes[:len(m.sum)/4] {
					binary.BigEndian.PutUint32(m.sum[4*i:], b.states[lane*k.laneStride+index])
				}
				current[lane], b.offsets[lane] = nil, 0
				finishedCount++
			}
		}
	}
}
