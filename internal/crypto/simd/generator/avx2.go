package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The AVX2 kernels handle four lanes at a time, and have the limbs of field.go. They multiply in
// double precision (Emmart, Zheng and Weems). For integers a and b with ab < 2^103,
//
//	high = a*b + highOffset                      rounds ab to a multiple of 2^51
//	low  = a*b + (highOffset + lowOffset - high) is exact, and holds the signed remainder
//
// Each has a fixed exponent, so its bit pattern is a constant plus an integer, and the patterns are
// summed as integers. A reduced limb must be below 2^51.5. A product's limbs are below 2^59.
const (
	halfSize = vectorSize / 2

	highOffset       = 0x1p103
	lowOffset        = 0x1.8p52
	conversionOffset = 0x1p52
	// productBiasShift scales p so that its limbs exceed the 77 remainders, each at least -2^50, that
	// a product's limb can have.
	productBiasShift = 6
	// maxScratchCount is the number of products in the longest kernel.
	maxScratchCount = 8
)

// halfElement emits the code for one limb of four lanes. With 16 registers, a value stays in memory
// until an operation needs it.
type halfElement func(index int) VecVirtual

var halfConstants = map[uint64]Mem{}

// getHalfConstant returns four copies of value in memory.
func getHalfConstant(value uint64) Mem {
	if _, ok := halfConstants[value]; !ok {
		halfConstants[value] = GLOBL(fmt.Sprintf("half%x", value), RODATA|NOPTR)
		for offset := 0; offset < halfSize; offset += 8 {
			DATA(offset, U64(value))
		}
	}
	return halfConstants[value]
}

func getFloatConstant(value float64) Mem { return getHalfConstant(math.Float64bits(value)) }

func applyToHalf(instruction func(...Op), operands ...Op) VecVirtual {
	result := YMM()
	instruction(append(operands, result)...)
	return result
}

func applyLogic(instruction func(first, second, result Op), first, second Op) VecVirtual {
	result := YMM()
	instruction(first, second, result)
	return result
}

func loadHalf(source Mem, index int) VecVirtual {
	result := YMM()
	VMOVDQU(source.Offset(index*vectorSize), result)
	return result
}

// extractHalfBits is extractBits for four lanes.
func extractHalfBits(loadWord func(index int) VecVirtual, offset int) VecVirtual {
	index, shift := offset/64, offset%64
	result := applyToHalf(VPSRLQ, U8(shift), loadWord(index))
	if index < 3 && shift > 0 {
		VPOR(applyToHalf(VPSLLQ, U8(64-shift), loadWord(index+1)), result, result)
	}
	return result
}

func loadHalfElement(source Mem) halfElement {
	return func(i int) VecVirtual { return loadHalf(source, i) }
}

func storeHalfElement(target Mem, a halfElement) {
	for i := range limbCount {
		VMOVDQU(a(i), target.Offset(i*vectorSize))
	}
}

// reduceHalfElement is reduceElement. Its result occupies five registers.
func reduceHalfElement(a halfElement) halfElement {
	var limbs, carries element
	for i := range limbs {
		limb := a(i)
		limbs[i], carries[(i+1)%limbCount] = applyLogic(VPAND, getHalfConstant(limbMask), limb), applyToHalf(VPSRLQ, U8(limbBits), limb)
	}
	VPMULUDQ(getHalfConstant(19), carries[0], carries[0])
	for i, limb := range limbs {
		VPADDQ(carries[i], limb, limb)
	}
	return func(i int) VecVirtual { return limbs[i] }
}

func convertToFloat(limb VecVirtual) VecVirtual {
	return applyToHalf(VSUBPD, getFloatConstant(conversionOffset), applyLogic(VPOR, getFloatConstant(conversionOffset), limb))
}

// halfColumn is a sum of bit patterns, and the sum of their constant parts modulo 2^64.
type halfColumn struct {
	sum      VecVirtual
	constant uint64
}

func (c *halfColumn) addPattern(pattern VecVirtual, offset float64, isDoubled bool) {
	if c.constant += math.Float64bits(offset); isDoubled {
		c.constant += math.Float64bits(offset)
		VPADDQ(pattern, pattern, pattern)
	}
	if c.sum == nil {
		c.sum = pattern
	} else {
		VPADDQ(pattern, c.sum, c.sum)
	}
}

// multiplyHalfElements returns the wide product of a and b, or the square of a if b is nil. It uses
// one half of each vector of scratch for the result, and the other for b.
func multiplyHalfElements(a, b halfElement, scratch Mem) halfElement {
	getFactor := func(j int) Op { return scratch.Offset(halfSize + j*vectorSize) }
	if b != nil {
		storeHalfElement(scratch.Offset(halfSize), func(i int) VecVirtual { return convertToFloat(b(i)) })
	}
	limbs := mapLimbs(func(i int) VecVirtual { return convertToFloat(a(i)) })
	if b == nil {
		getFactor = func(j int) Op { return limbs[j] }
	}
	highStart, bothOffsets := loadHalf(getFloatConstant(highOffset), 0), loadHalf(getFloatConstant(highOffset+lowOffset), 0)
	var columns [2 * limbCount]halfColumn
	for index := range columns {
		for i := max(0, index-limbCount+1); i <= min(index, limbCount-1) && (b != nil || 2*i <= index); i++ {
			factor, isDoubled, high := getFactor(index-i), b == nil && 2*i < index, YMM()
			VMOVDQA(highStart, high)
			VFMADD231PD(factor, limbs[i], high)
			low := applyToHalf(VSUBPD, high, bothOffsets)
			VFMADD231PD(factor, limbs[i], low)
			columns[index].addPattern(low, lowOffset, isDoubled)
			columns[index+1].addPattern(high, highOffset, isDoubled)
		}
		sum, limbIndex := columns[index].sum, index%limbCount
		target := scratch.Offset(limbIndex * vectorSize)
		if index >= limbCount { // 2^255 = 19 = 16 + 2 + 1
			bias := getPrimeLimb(limbIndex)<<productBiasShift - columns[limbIndex].constant - 19*columns[index].constant
			multiple := applyToHalf(VPADDQ, applyToHalf(VPSLLQ, U8(4), sum), applyToHalf(VPADDQ, sum, sum))
			sum = applyToHalf(VPADDQ, multiple, applyToHalf(VPADDQ, getHalfConstant(bias), applyToHalf(VPADDQ, target, sum)))
		}
		VMOVDQU(sum, target)
	}
	return loadHalfElement(scratch)
}

// newHalfField returns the operations for one kernel.
func newHalfField() field[halfElement] {
	scratch := allocateElements(maxScratchCount)
	multiply := func(a, b halfElement) halfElement {
		product := multiplyHalfElements(a, b, scratch[0])
		scratch = scratch[1:]
		return product
	}
	combineWith := func(instruction func(...Op)) func(a, b halfElement) halfElement {
		return func(a, b halfElement) halfElement {
			return func(i int) VecVirtual { return applyToHalf(instruction, b(i), a(i)) }
		}
	}
	return field[halfElement]{
		load: loadHalfElement, store: storeHalfElement, reduce: reduceHalfElement,
		add: combineWith(VPADDQ), subtractLimbs: combineWith(VPSUBQ), multiply: multiply,
		square: func(a halfElement) halfElement { return multiply(a, nil) },
		addBias: func(a halfElement) halfElement {
			return func(i int) VecVirtual { return applyToHalf(VPADDQ, getHalfConstant(getPrimeLimb(i)<<biasShift), a(i)) }
		},
	}
}

// gatherHalfElement is gatherElement for four lanes. The values must be below 2^255.
func gatherHalfElement(getAddress func(lane int) Mem) halfElement {
	var words [4]VecVirtual
	for pair := range 2 {
		var rows [2]VecVirtual // two words of lanes 0 and 2, and of lanes 1 and 3
		for lane := range rows {
			rows[lane] = YMM()
			VBROADCASTI128(getAddress(lane).Offset(16*pair), rows[lane])
			VINSERTI128(U8(1), getAddress(lane+2).Offset(16*pair), rows[lane], rows[lane])
		}
		words[2*pair], words[2*pair+1] = applyToHalf(VPUNPCKLQDQ, rows[1], rows[0]), applyToHalf(VPUNPCKHQDQ, rows[1], rows[0])
	}
	return unpackHalfElement(func(index int) VecVirtual { return words[index] })
}

// unpackHalfElement ignores bit 255.
func unpackHalfElement(loadWord func(index int) VecVirtual) halfElement {
	return func(i int) VecVirtual {
		if i == 0 {
			return applyLogic(VPAND, getHalfConstant(limbMask), loadWord(0))
		}
		return applyLogic(VPAND, getHalfConstant(limbMask), extractHalfBits(loadWord, i*limbBits))
	}
}

// generateHalfKernel is generateKernel with body in a loop over the two halves of the lanes. Every
// parameter points to vectors.
func generateHalfKernel(name, parameters string, body func(arguments ...Mem)) {
	generateKernel(name, parameters, func(arguments ...Mem) {
		remaining := GP64()
		MOVQ(U32(2), remaining)
		Label("half")
		body(arguments...)
		for _, argument := range arguments {
			ADDQ(U8(halfSize), argument.Base)
		}
		DECQ(remaining)
		JNZ(LabelRef("half"))
	})
}

func generateAVX2Kernels() {
	generateBinaryKernels("AVX2", generateHalfKernel, newHalfField)
	generateHalfKernel("squareElementAVX2", "result, a", func(arguments ...Mem) {
		f := newHalfField()
		f.storeReduced(arguments[0], f.square(f.load(arguments[1])))
	})
	generateHalfKernel("unpackElementAVX2", "result, words", func(arguments ...Mem) {
		storeHalfElement(arguments[0], unpackHalfElement(loadHalfElement(arguments[1])))
	})
	generateHalfKernel("doublePointAVX2", "p", func(arguments ...Mem) {
		newHalfField().doublePoint(newPoint(arguments[0]), allocateElements(4))
	})
	generateHalfKernel("addPointAVX2", "result, p, q", func(arguments ...Mem) {
		newHalfField().addStoredAddend(arguments[0], arguments[1], arguments[2])
	})
	generateHalfKernel("addTableEntriesAVX2", "p, tables, digits", func(arguments ...Mem) {
		newHalfField().addTableEntries(arguments[0], arguments[1], arguments[2], gatherHalfElement, func(a halfElement) halfElement {
			mask := applyToHalf(VPCMPGTQ, getHalfConstant(negativeDigit-1), loadHalf(arguments[2], 0))
			limbs := mapLimbs(func(i int) VecVirtual { return applyToHalf(VPSUBQ, mask, applyLogic(VPXOR, mask, a(i))) })
			return func(i int) VecVirtual { return limbs[i] }
		})
	})
}
