package main

import (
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

func generateSHA256Kernel() {
	fractions := computeRootFractions(3, sha256Variant.roundCount)
	table := defineWords("roundConstants", len(fractions), func(i int) int { return int(fractions[i] >> 32) })
	byteReversal := defineWords("byteReversal", sha256LaneCount, func(i int) int { return 0x00010203 + 0x04040404*(i%4) })
	interleaving := defineWords("interleaving", 2*sha256LaneCount, func(i int) int { return i/2 + i%2*sha256LaneCount })
	generateKernel("compressBlocks", "states, blocks, offsets", func(arguments ...Mem) {
		states, blocks, offsets := arguments[0], arguments[1], arguments[2]
		var state, w []VecVirtual
		for lane := range sha256LaneCount {
			offset := GP64()
			MOVL(offsets.Offset(4*lane), offset.As32())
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
}
