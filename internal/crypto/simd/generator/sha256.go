package main

import (
	"crypto/sha256"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// sha256LaneCount is also the number of words in a block, so 16 blocks form a square matrix.
const sha256LaneCount = 16

var sha256Variant = hashVariant{
	wordSize: 4, roundCount: 64, hashOperations: newAVX512Operations(VPADDD, VPADDD_BCST, VPRORD, VPSRLD),
	scheduleSigma0: [3]U8{7, 18, 3}, scheduleSigma1: [3]U8{17, 19, 10}, roundSigma0: [3]U8{2, 13, 22}, roundSigma1: [3]U8{6, 11, 25},
}

func defineWords(name string, count int, getWord func(index int) int) Mem {
	table := GLOBL(name, RODATA|NOPTR)
	for i := range count {
		DATA(4*i, U32(getWord(i)))
	}
	return table
}

// transposeWords transposes 16 rows of 16 words by four perfect shuffles. interleaving holds the
// indexes that interleave the low halves of two rows, and then those for the high halves.
func transposeWords(rows []VecVirtual, interleaving Mem) []VecVirtual {
	highIndexes := loadVector(interleaving, 1)
	for range 4 {
		var shuffled []VecVirtual
		for i, first := range rows[:sha256LaneCount/2] {
			low, second := loadVector(interleaving, 0), rows[i+sha256LaneCount/2]
			VPERMI2D(second, first, low)
			VPERMT2D(second, highIndexes, first)
			shuffled = append(shuffled, low, first)
		}
		rows = shuffled
	}
	return rows
}

func generateSHA256Kernels() {
	fractions := computeRootFractions(3, sha256Variant.roundCount)
	table := defineWords("roundConstants", len(fractions), func(i int) int { return int(fractions[i] >> 32) })
	byteReversal := defineWords("byteReversal", sha256LaneCount, func(i int) int { return 0x00010203 + 0x04040404*(i%4) })
	interleaving := defineWords("interleaving", 2*sha256LaneCount, func(i int) int { return i/2 + i%2*sha256LaneCount })
	generateCompressionKernel("compressBlocksAVX512", func(states, blocks, offsets Mem) {
		var state, w []VecVirtual
		for lane := range sha256LaneCount {
			offset := GP64()
			MOVLQSX(offsets.Offset(4*lane), offset)
			w = append(w, applyInstruction(VPSHUFB, byteReversal, loadVector(blocks.Idx(offset, 1), 0)))
		}
		w = transposeWords(w, interleaving)
		for i := range 8 {
			state = append(state, loadVector(states, i))
		}
		sha256Variant.emitAllRounds(state, schedule{registers: w}, table)
		for i := range state {
			VMOVDQU64(applyInstruction(VPADDD, states.Offset(i*vectorSize), state[i]), states.Offset(i*vectorSize))
		}
	})
	generateCompressionKernel("compressBlocksSHANI", func(states, blocks, offsets Mem) {
		compressInterleaved(states, blocks, offsets, table, byteReversal)
	})
}

// generateCompressionKernel emits a loop around compress, which handles one block of each lane.
func generateCompressionKernel(name string, compress func(states, blocks, offsets Mem)) {
	generateKernel(name, "states, blocks, offsets, blockCount", func(arguments ...Mem) {
		Label("block")
		compress(arguments[0], arguments[1], arguments[2])
		ADDQ(U8(sha256.BlockSize), arguments[1].Base)
		DECQ(arguments[3].Base)
		JNZ(LabelRef("block"))
	})
}

// compressInterleaved runs two streams of the SHA extensions, each of which fills the other's
// latency. A lane's state is the words F, E, B, A, H, G, D and C, as the instructions order them.
func compressInterleaved(states, blocks, offsets, table, byteReversal Mem) {
	const quarterSize = 16
	load := func(source Mem) VecVirtual {
		result := XMM()
		VMOVDQU(source, result)
		return result
	}
	var streams [2]struct {
		state [2]VecVirtual
		w     [4]VecVirtual
	}
	for lane := range streams {
		s, offset := &streams[lane], GP64()
		MOVLQSX(offsets.Offset(4*lane), offset)
		for i := range s.w {
			s.w[i] = load(blocks.Idx(offset, 1).Offset(i * quarterSize))
			VPSHUFB(byteReversal, s.w[i], s.w[i])
		}
		for i := range s.state {
			s.state[i] = load(states.Offset((2*lane + i) * quarterSize))
		}
	}
	for quarter := range sha256Variant.roundCount / 4 {
		for _, s := range streams {
			words := s.w[quarter%4]
			VPADDD(table.Offset(quarter*quarterSize), words, X0)
			SHA256RNDS2(X0, s.state[0], s.state[1])
			VPSHUFD(U8(0x0e), X0, X0)
			SHA256RNDS2(X0, s.state[1], s.state[0])
			if quarter+4 < sha256Variant.roundCount/4 {
				last, shifted := s.w[(quarter+3)%4], XMM()
				SHA256MSG1(s.w[(quarter+1)%4], words)
				VPALIGNR(U8(4), s.w[(quarter+2)%4], last, shifted)
				VPADDD(shifted, words, words)
				SHA256MSG2(last, words)
			}
		}
	}
	for lane, s := range streams {
		for i, half := range s.state {
			target := states.Offset((2*lane + i) * quarterSize)
			VPADDD(target, half, half)
			VMOVDQU(half, target)
		}
	}
}
