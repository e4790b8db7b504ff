package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The AVX2 kernels handle four lanes at a time. Each 51-bit limb is a pair of short limbs, of 26
// bits in the low half of its word and 25 bits in the high half.
const (
	halfSize       = vectorSize / 2
	shortLimbCount = 2 * limbCount
)

func getShortLimbBits(index int) int { return 26 - index%2 }

func joinShortLimbs(low, high uint64) uint64 { return high<<32 | low }

// getPrimeMultiple returns the pair at index of a multiple of p.
func getPrimeMultiple(factor uint64, index int) uint64 {
	low := uint64(1<<26 - 1)
	if index == 0 {
		low -= 18
	}
	return factor * joinShortLimbs(low, 1<<25-1)
}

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

// storeCarried stores pairs after one parallel round of carries.
func storeCarried(result Mem, pairs []VecVirtual) {
	var carries []VecVirtual // each has the carry out of the high half in its low half
	for _, pair := range pairs {
		carries = append(carries, applyToHalf(VPSHUFD, U8(0xb1), applyToHalf(VPSRLVD, getHalfConstant(joinShortLimbs(26, 25)), pair)))
	}
	incoming := applyToHalf(VPMULUDQ, getHalfConstant(19), carries[limbCount-1])
	for i, pair := range pairs {
		carry := YMM()
		VPBLENDD(U8(0xaa), carries[i], incoming, carry)
		VPAND(getHalfConstant(joinShortLimbs(1<<26-1, 1<<25-1)), pair, pair)
		VMOVDQU(applyToHalf(VPADDD, carry, pair), result.Offset(i*vectorSize))
		incoming = carries[i]
	}
}

func addHalves(result, a, b Mem, isSubtraction bool) {
	var pairs []VecVirtual
	for i := range limbCount {
		pair := loadHalf(a, i)
		if isSubtraction {
			VPADDD(getHalfConstant(getPrimeMultiple(4, i)), pair, pair)
			VPSUBD(b.Offset(i*vectorSize), pair, pair)
		} else {
			VPADDD(b.Offset(i*vectorSize), pair, pair)
		}
		pairs = append(pairs, pair)
	}
	storeCarried(result, pairs)
}

// loadShortLimb leaves other bits in the high halves, which VPMULUDQ ignores.
func loadShortLimb(source Mem, index int) VecVirtual {
	if index%2 == 0 {
		return loadHalf(source, index/2)
	}
	return applyToHalf(VPSHUFD, U8(0xb1), source.Offset(index/2*vectorSize))
}

// multiplyHalves is the schoolbook product. Short limbs are below twice their radix, so each column
// stays below 2^61.
func multiplyHalves(result, a, b, scratch Mem, isSquare bool) {
	var plain, wrapped [shortLimbCount]Mem
	for j := range shortLimbCount {
		limb := loadShortLimb(b, j)
		// The copy is aligned, which an element on a goroutine's stack is not.
		plain[j], wrapped[j] = scratch.Offset(2*j*halfSize), scratch.Offset((2*j+1)*halfSize)
		VMOVDQU(limb, plain[j])
		if j >= limbCount || j > 0 && !isSquare {
			VMOVDQU(applyToHalf(VPMULUDQ, getHalfConstant(19), limb), wrapped[j])
		}
	}
	var columns [shortLimbCount]VecVirtual
	for i := range shortLimbCount {
		doublings := []VecVirtual{loadShortLimb(a, i)}
		for j := range shortLimbCount {
			// Two odd limbs have half a bit too little weight each. A square has each cross term twice.
			doublingCount := i & j & 1
			if isSquare && j < i {
				continue
			} else if isSquare && j > i {
				doublingCount++
			}
			for last := len(doublings) - 1; last < doublingCount; last++ {
				doublings = append(doublings, applyToHalf(VPADDD, doublings[last], doublings[last]))
			}
			factor, column := plain[j], &columns[(i+j)%shortLimbCount]
			if i+j >= shortLimbCount {
				factor = wrapped[j]
			}
			if product := applyToHalf(VPMULUDQ, factor, doublings[doublingCount]); *column == nil {
				*column = product
			} else {
				VPADDQ(product, *column, *column)
			}
		}
	}
	storeColumns(result, columns)
}

// storeColumns carries along two interleaved chains, and stores the pairs.
func storeColumns(result Mem, columns [shortLimbCount]VecVirtual) {
	for _, index := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
		bits, next := getShortLimbBits(index), columns[(index+1)%shortLimbCount]
		carry := applyToHalf(VPSRLQ, U8(bits), columns[index])
		VPAND(getHalfConstant(1<<bits-1), columns[index], columns[index])
		VPADDQ(carry, next, next)
		if index == shortLimbCount-1 { // 2^255 = 19 = 1 + 2 + 16
			VPADDQ(applyToHalf(VPADDQ, carry, carry), next, next)
			VPADDQ(applyToHalf(VPSLLQ, U8(4), carry), next, next)
		}
	}
	for i := range limbCount {
		VMOVDQU(applyLogic(VPOR, columns[2*i], applyToHalf(VPSLLQ, U8(32), columns[2*i+1])), result.Offset(i*vectorSize))
	}
}

// gatherHalf loads, transposes and unpacks four canonical values, and negates those whose mask is set.
func gatherHalf(result, addresses, masks Mem) {
	var rows, words [4]VecVirtual
	for lane := range rows {
		address := GP64()
		MOVQ(addresses.Offset(8*lane), address)
		rows[lane] = loadHalf(Mem{Base: address}, 0)
	}
	for parity, interleave := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
		low, high := applyToHalf(interleave, rows[1], rows[0]), applyToHalf(interleave, rows[3], rows[2])
		for half, selector := range []U8{0x20, 0x31} {
			words[2*half+parity] = YMM()
			VPERM2I128(selector, high, low, words[2*half+parity])
		}
	}
	mask := loadHalf(masks, 0)
	for i := range limbCount {
		limb := extractHalfBits(func(index int) VecVirtual { return words[index] }, 51*i)
		VPBLENDD(U8(0xaa), applyToHalf(VPSLLQ, U8(32-26), limb), limb, limb)
		VPAND(getHalfConstant(joinShortLimbs(1<<26-1, 1<<25-1)), limb, limb)
		// 2p - x is the complement of x plus 2p + 1.
		bias := applyLogic(VPAND, getHalfConstant(getPrimeMultiple(2, i)+joinShortLimbs(1, 1)), mask)
		VMOVDQU(applyToHalf(VPADDD, bias, applyLogic(VPXOR, mask, limb)), result.Offset(i*vectorSize))
	}
}

// generateHalfKernel is generateKernel with one call of body for each half of the lanes. Every
// parameter points to vectors.
func generateHalfKernel(name, parameters string, body func(scratch Mem, arguments ...Mem)) {
	generateKernel(name, parameters, func(arguments ...Mem) {
		scratch := allocateElements(2)[0]
		for range 2 {
			body(scratch, arguments...)
			for i := range arguments {
				arguments[i] = arguments[i].Offset(halfSize)
			}
		}
	})
}

func generateAVX2Kernels() {
	generateHalfKernel("addElementsAVX2", "result, a, b", func(_ Mem, arguments ...Mem) {
		addHalves(arguments[0], arguments[1], arguments[2], false)
	})
	generateHalfKernel("subtractElementsAVX2", "result, a, b", func(_ Mem, arguments ...Mem) {
		addHalves(arguments[0], arguments[1], arguments[2], true)
	})
	generateHalfKernel("multiplyElementsAVX2", "result, a, b", func(scratch Mem, arguments ...Mem) {
		multiplyHalves(arguments[0], arguments[1], arguments[2], scratch, false)
	})
	generateHalfKernel("squareElementAVX2", "result, a", func(scratch Mem, arguments ...Mem) {
		multiplyHalves(arguments[0], arguments[1], arguments[1], scratch, true)
	})
	generateHalfKernel("gatherElementAVX2", "result, addresses, negationMasks", func(_ Mem, arguments ...Mem) {
		gatherHalf(arguments[0], arguments[1], arguments[2])
	})
}
