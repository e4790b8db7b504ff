package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"runtime"

	"github.com/klauspost/cpuid/v2"

	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
)

const maxLaneCount = 16

type laneStates [8 * maxLaneCount]uint32

// laneOffsets locates each lane's next block, relative to an address that advances with all lanes.
type laneOffsets [maxLaneCount]int32

// kernel hashes several messages at once, each in its own lane.
type kernel struct {
	compressBlocks func(states *laneStates, blocks *byte, offsets *laneOffsets, blockCount int)
	laneCount      int
	// minBusyLaneCount is the mean number of busy lanes from which the kernel beats crypto/sha256.
	minBusyLaneCount float32
	// Word i of a lane's state is at index lane*laneStride + wordIndexes[i] of laneStates.
	laneStride  uint8
	wordIndexes [8]uint8
}

var (
	avx512Kernel = kernel{compressBlocksAVX512, maxLaneCount, 6, 1, [8]uint8{0, 16, 32, 48, 64, 80, 96, 112}}
	shaNIKernel  = kernel{compressBlocksSHANI, 2, 1.5, 8, [8]uint8{3, 2, 7, 6, 1, 0, 5, 4}}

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

// hashInLanes gives each lane the next message as soon as it has finished one, the longest first, so
// that the lanes finish together. An idle lane hashes the blocks that follow, and its state is ignored.
func (b *Batch) hashInLanes(k *kernel) {
	var current [maxLaneCount]*message
	// endingLanes has, for each step modulo its length, a bit for each lane whose message ends there.
	var endingLanes [2 * maxMessageBytes / sha256.BlockSize]uint16
	b.offsets = laneOffsets{}
	pending, freeLanes, step := b.sortMessages(), uint16(1<<k.laneCount-1), uint32(0)
	for range b.messages {
		for ; freeLanes != 0 && len(pending) > 0; freeLanes, pending = freeLanes&(freeLanes-1), pending[1:] {
			lane, m := bits.TrailingZeros16(freeLanes), &b.messages[pending[0]]
			current[lane], b.offsets[lane] = m, int32(m.start-step*sha256.BlockSize)
			endingLanes[(step+m.blockCount)%uint32(len(endingLanes))] |= 1 << lane
			for i, word := range &initialState {
				*k.getWord(&b.states, lane, i) = word
			}
		}
		firstStep := step
		for endingLanes[step%uint32(len(endingLanes))] == 0 {
			step++
		}
		if step > firstStep {
			k.compressBlocks(&b.states, &b.buffer[firstStep*sha256.BlockSize], &b.offsets, int(step-firstStep))
		}
		ended := &endingLanes[step%uint32(len(endingLanes))]
		lane := bits.TrailingZeros16(*ended)
		*ended, freeLanes = *ended&^(1<<lane), freeLanes|1<<lane
		k.storeSum(current[lane].sum, &b.states, lane)
	}
}

func (k *kernel) getWord(states *laneStates, lane, wordIndex int) *uint32 {
	return &states[(uint8(lane)*k.laneStride+k.wordIndexes[wordIndex])%uint8(len(states))]
}

func (k *kernel) storeSum(sum []byte, states *laneStates, lane int) {
	for i := 0; i < len(initialState) && len(sum) >= 8; i, sum = i+2, sum[8:] {
		binary.BigEndian.PutUint64(sum, uint64(*k.getWord(states, lane, i))<<32|uint64(*k.getWord(states, lane, i+1)))
	}
}

// sortMessages returns the indexes of the messages in descending order of blockCount.
func (b *Batch) sortMessages() []uint16 {
	var nextIndexes [maxBlockCount + 1]uint16
	for i := range b.messages {
		nextIndexes[b.messages[i].blockCount]++
	}
	for blockCount, start := b.longestBytes/sha256.BlockSize, uint16(0); blockCount > 0; blockCount-- {
		nextIndexes[blockCount], start = start, start+nextIndexes[blockCount]
	}
	for i := range b.messages {
		next := &nextIndexes[b.messages[i].blockCount]
		b.order[*next] = uint16(i)
		*next++
	}
	return b.order[:len(b.messages)]
}
