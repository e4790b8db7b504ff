package main

import (
	"fmt"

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

// recodeScalars needs only AVX2, and handles four lanes.
func recodeScalars(digits, scalars Mem, toothCount int) {
	spacing := (255 + toothCount - 1) / toothCount
	// An odd k below 2^n is the sum of (2b[i] - 1) 2^i over the n bits b of k/2 + 2^(n-1).
	extractTooth := func(tooth int) VecVirtual {
		return extractHalfBits(func(index int) VecVirtual { return loadHalf(scalars, index) }, 1+tooth*spacing)
	}
	signs := applyLogic(VPOR, getHalfConstant(1<<(spacing-1)), extractTooth(toothCount-1))
	teeth := make([]VecVirtual, toothCount-1)
	for i := range teeth {
		teeth[i] = applyLogic(VPXOR, signs, extractTooth(i))
	}
	bit, offset, loop := loadHalf(getHalfConstant(1), 0), GP64(), fmt.Sprint("loop", digits.Disp)
	selectIfClear := func(value VecVirtual, constant uint64) VecVirtual {
		return applyLogic(VPAND, getHalfConstant(constant), applyToHalf(VPCMPEQQ, bit, applyLogic(VPANDN, bit, value)))
	}
	MOVQ(U32(0), offset)
	Label(loop)
	digit := selectIfClear(signs, negativeDigit)
	for i, tooth := range teeth {
		VPADDQ(selectIfClear(tooth, entrySize<<i), digit, digit)
	}
	VMOVDQU(digit, digits.Idx(offset, 1))
	VPADDQ(bit, bit, bit)
	ADDQ(U8(vectorSize), offset)
	CMPQ(offset, U32(spacing*vectorSize))
	JNE(LabelRef(loop))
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

func (f field[E]) addTableEntries(p, tables, digits Mem, gather func(getAddress func(lane int) Mem) E, applySign func(E) E) {
	// gatherAt computes each lane's address once, however often gather asks for it.
	gatherAt := func(computeAddress func(lane int) Mem) E {
		addresses := map[int]Mem{}
		return gather(func(lane int) Mem {
			if _, ok := addresses[lane]; !ok {
				addresses[lane] = computeAddress(lane)
			}
			return addresses[lane]
		})
	}
	gatherSigned := func(flip U8) E {
		return gatherAt(func(lane int) Mem {
			offset, entry := GP64(), loadEntryAddress(tables, digits, lane)
			MOVL(digits.Offset(8*lane+4), offset.As32())
			if flip != 0 {
				XORQ(flip, offset)
			}
			ADDQ(offset, entry.Base)
			return entry
		})
	}
	f.addPoint(newPoint(p), newPoint(p), addend[E]{
		loadYPlusX:  func() E { return gatherSigned(0) },
		loadYMinusX: func() E { return gatherSigned(packedSize) },
		loadT2D: func() E {
			return gatherAt(func(lane int) Mem { return loadEntryAddress(tables, digits, lane).Offset(2 * packedSize) })
		},
		scaleZ:    keepElement[E],
		applySign: applySign,
	})
}

func generateCombKernels() {
	generateHalfKernel("recodeKeyScalars", "digits, scalars", func(arguments ...Mem) {
		recodeScalars(arguments[0], arguments[1], keyToothCount)
	})
	generateHalfKernel("recodeBaseScalars", "digits, scalars", func(arguments ...Mem) {
		recodeScalars(arguments[0], arguments[1], baseToothCount)
	})
	generateKernel("addTableEntriesIFMA", "p, tables, digits", func(arguments ...Mem) {
		ifmaField.addTableEntries(arguments[0], arguments[1], arguments[2], gatherElement, func(a element) element {
			isNegated := K()
			VPTESTMQ_BCST(getConstant(negativeDigit), loadVector(arguments[2], 0), isNegated)
			for _, limb := range a {
				VPSUBQ(limb, createZeroVector(), isNegated, limb)
			}
			return a
		})
	})
	generateKernel("prefetchTableEntries", "tables, digits", func(arguments ...Mem) {
		for lane := range laneCount {
			entry := loadEntryAddress(arguments[0], arguments[1], lane)
			PREFETCHT0(entry)
			PREFETCHT0(entry.Offset(entrySize - 1))
		}
	})
}
