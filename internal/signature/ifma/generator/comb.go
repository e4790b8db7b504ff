package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These must equal the constants in comb_amd64.go, which explains the method.
const (
	keyToothCount  = 6
	baseToothCount = 12
	packedSize     = 32
	entrySize      = 3 * packedSize
)

// A digit's low half is the byte offset of a table entry. Its high half is the offset of y+x in
// that entry: 0, or packedSize to negate the entry by exchanging y+x and y-x.
const negativeDigit = packedSize << 32

func recodeScalars(digits, scalars Mem, toothCount int) {
	spacing := (255 + toothCount - 1) / toothCount
	// An odd k below 2^n is the sum of (2b[i] - 1) 2^i over the n bits b of k/2 + 2^(n-1).
	words := loadWords(scalars)
	teeth := make([]VecVirtual, toothCount)
	for i := range teeth {
		teeth[i] = extractBits(words, 1+i*spacing)
	}
	signs := applyInstruction(VPORQ_BCST, getConstant(1<<(spacing-1)), teeth[toothCount-1])
	teeth = teeth[:toothCount-1]
	for _, tooth := range teeth {
		VPXORQ(signs, tooth, tooth)
	}
	bit, remaining := broadcastConstant(1), GP64()
	MOVQ(U32(spacing), remaining)
	Label("loop")
	digit := ZMM()
	VPBROADCASTQ_Z(getConstant(negativeDigit), selectClearBits(signs, bit), digit)
	for i, tooth := range teeth {
		VPADDQ_BCST(getConstant(entrySize<<i), digit, selectClearBits(tooth, bit), digit)
	}
	VMOVDQU64(digit, digits)
	ADDQ(U8(vectorSize), digits.Base)
	VPADDQ(bit, bit, bit)
	DECQ(remaining)
	JNZ(LabelRef("loop"))
}

func selectClearBits(value, bit VecVirtual) Register {
	mask := K()
	VPTESTNMQ(bit, value, mask)
	return mask
}

func loadEntryAddress(tables, digits Mem, lane int) Mem {
	address := GP64()
	MOVL(digits.Offset(8*lane), address.As32())
	ADDQ(tables.Offset(8*lane), address)
	return Mem{Base: address}
}

// gatherElement loads one packed element for each lane and transposes them. This is several times
// faster than the gather instruction.
func gatherElement(getAddress func(lane int) Mem) element {
	var rows [4]VecVirtual // lanes 0 and 2, 1 and 3, 4 and 6, 5 and 7
	for i, lane := range []int{0, 1, 4, 5} {
		rows[i] = ZMM()
		VBROADCASTI64X4(getAddress(lane), rows[i])
		VINSERTI64X4(U8(1), getAddress(lane+2), rows[i], rows[i])
	}
	words := make([]VecVirtual, 4)
	for parity, interleave := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
		low, high := applyInstruction(interleave, rows[1], rows[0]), applyInstruction(interleave, rows[3], rows[2])
		for half, selector := range []U8{0x88, 0xdd} {
			word := ZMM()
			VSHUFI64X2(selector, high, low, word)
			words[2*half+parity] = word
		}
	}
	return unpackElement(words)
}

func addTableEntries(p point, tables, digits Mem) {
	gatherSigned := func(flip U8) element {
		return gatherElement(func(lane int) Mem {
			offset := GP64()
			MOVL(digits.Offset(8*lane+4), offset.As32())
			if flip != 0 {
				XORQ(flip, offset)
			}
			return loadEntryAddress(tables, digits, lane).Idx(offset, 1)
		})
	}
	isNegated := K()
	VPTESTMQ_BCST(getConstant(negativeDigit), loadVector(digits, 0), isNegated)
	addPoint(p, p, addend{
		loadYPlusX:  func() element { return gatherSigned(0) },
		loadYMinusX: func() element { return gatherSigned(packedSize) },
		loadT2D: func() element {
			return gatherElement(func(lane int) Mem { return loadEntryAddress(tables, digits, lane).Offset(2 * packedSize) })
		},
		scaleZ:    func(z element) element { return z },
		isNegated: isNegated,
	}, allocateElements(4))
}

func generateCombKernels() {
	generateKernel("recodeKeyScalars", "digits, scalars", func(arguments ...Mem) {
		recodeScalars(arguments[0], arguments[1], keyToothCount)
	})
	generateKernel("recodeBaseScalars", "digits, scalars", func(arguments ...Mem) {
		recodeScalars(arguments[0], arguments[1], baseToothCount)
	})
	generateKernel("addTableEntries", "p, tables, digits", func(arguments ...Mem) {
		addTableEntries(newPoint(arguments[0]), arguments[1], arguments[2])
	})
	generateKernel("prefetchTableEntries", "tables, digits", func(arguments ...Mem) {
		for lane := range laneCount {
			entry := loadEntryAddress(arguments[0], arguments[1], lane)
			PREFETCHT0(entry)
			PREFETCHT0(entry.Offset(entrySize - 1))
		}
	})
}
