package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A field element has five limbs in radix 2^51, and each limb is a vector of eight lanes. The
// multiplier reads only the low 52 bits of a limb, so there are two ranges:
//
//   - reduced: every limb is below 2^52. Only these may be multiplied.
//   - wide: every limb fits in 64 bits. A product's limbs are below 267 * 2^52 < 2^60.1.
//
// Products are added and subtracted while wide, and reduced once before the next multiplication.
const (
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbCount * vectorSize
	// biasShift scales p so that each of its limbs, about 2^62, exceeds those of two products.
	biasShift = 11
)

// field emits the operations of one instruction set, whose elements have type E. The functions of
// this file give their contracts.
type field[E any] struct {
	load  func(source Mem) E
	store func(target Mem, a E)
	// spill frees the registers of a until the returned function is called.
	spill                        func(a E) func() E
	reduce, addBias, square      func(a E) E
	add, subtractLimbs, multiply func(a, b E) E
}

func (f field[E]) storeReduced(target Mem, a E) { f.store(target, f.reduce(a)) }

func (f field[E]) subtract(a, b E) E { return f.subtractLimbs(f.addBias(a), b) }

func (f field[E]) multiplyStored(a, b Mem) E { return f.multiply(f.load(a), f.load(b)) }

type element [limbCount]VecVirtual

var ifmaField = field[element]{
	load: loadElement, store: storeElement, spill: spillElement, reduce: reduceElement, addBias: addBias, square: squareElement,
	add: addElements, subtractLimbs: subtractLimbs, multiply: multiplyElements,
}

func mapLimbs(compute func(i int) VecVirtual) (result element) {
	for i := range result {
		result[i] = compute(i)
	}
	return result
}

func loadElement(source Mem) element {
	return mapLimbs(func(i int) VecVirtual { return loadVector(source, i) })
}

func storeElement(target Mem, a element) {
	for i, limb := range a {
		VMOVDQU64(limb, target.Offset(i*vectorSize))
	}
}

func spillElement(a element) func() element {
	target := allocateElements(1)[0]
	storeElement(target, a)
	return func() element { return loadElement(target) }
}

func addElements(a, b element) element {
	return mapLimbs(func(i int) VecVirtual { return applyInstruction(VPADDQ, a[i], b[i]) })
}

func getPrimeLimb(index int) uint64 {
	if index == 0 {
		return limbMask - 18
	}
	return limbMask
}

// addBias adds a multiple of p, after which up to two products can be subtracted limb by limb.
func addBias(a element) element {
	return mapLimbs(func(i int) VecVirtual {
		return applyInstruction(VPADDQ_BCST, getConstant(getPrimeLimb(i)<<biasShift), a[i])
	})
}

// subtractLimbs requires that no limb of b exceeds that of a.
func subtractLimbs(a, b element) element {
	return mapLimbs(func(i int) VecVirtual { return applyInstruction(VPSUBQ, b[i], a[i]) })
}

// reduceElement carries all limbs at once, which leaves each below 2^51 + 19 * 2^13.
func reduceElement(a element) element {
	return mapLimbs(func(i int) VecVirtual {
		carry := applyInstruction(VPSRLQ, U8(limbBits), a[(i+limbCount-1)%limbCount])
		limb := applyInstruction(VPANDQ_BCST, getConstant(limbMask), a[i])
		if i == 0 {
			VPMADD52LUQ_BCST(getConstant(19), carry, limb)
		} else {
			VPADDQ(carry, limb, limb)
		}
		return limb
	})
}

// columns accumulates partial products by their power of 2^51. A nil column stands for zero.
type columns [2 * limbCount]VecVirtual

// accumulate adds one half of a[i] * b[j] to column i + j + offset, for each included pair.
// Consecutive instructions go to different columns, so that none waits for the one before it.
func (c *columns) accumulate(instruction func(...Op), offset int, a, b element, isIncluded func(i, j int) bool) {
	for i := range limbCount {
		for j := range limbCount {
			if index := i + j + offset; isIncluded(i, j) {
				if c[index] == nil {
					c[index] = createZeroVector()
				}
				instruction(a[i], b[j], c[index])
			}
		}
	}
}

func (c *columns) double() {
	for _, column := range c {
		if column != nil {
			VPADDQ(column, column, column)
		}
	}
}

// fold returns the columns as a wide element, using 2^255 = 19.
func (c *columns) fold() element {
	high := mapLimbs(func(i int) VecVirtual { return applyInstruction(VPMULLQ_BCST, getConstant(19), c[i+limbCount]) })
	return addElements(high, element(c[:limbCount]))
}

func isAnyPair(int, int) bool      { return true }
func isCrossPair(i, j int) bool    { return i < j }
func isDiagonalPair(i, j int) bool { return i == j }

// multiplyElements returns the wide product. The high half of a partial product has weight 2^52,
// so it counts twice in the next column.
func multiplyElements(a, b element) element {
	var c columns
	c.accumulate(VPMADD52HUQ, 1, a, b, isAnyPair)
	c.double()
	c.accumulate(VPMADD52LUQ, 0, a, b, isAnyPair)
	return c.fold()
}

// squareElement returns the wide square, with 30 multiplications instead of 50.
func squareElement(a element) element {
	var c columns
	c.accumulate(VPMADD52HUQ, 1, a, a, isCrossPair)
	c.double()
	c.accumulate(VPMADD52HUQ, 1, a, a, isDiagonalPair)
	c.accumulate(VPMADD52LUQ, 0, a, a, isCrossPair)
	c.double()
	c.accumulate(VPMADD52LUQ, 0, a, a, isDiagonalPair)
	return c.fold()
}

// squareElementWithLowLatency is squareElement for a chain in which each square waits for the last.
// It sums the partial products of each weight separately, at the price of more additions.
func squareElementWithLowLatency(a element) element {
	var once, twice, fourTimes columns
	twice.accumulate(VPMADD52LUQ, 0, a, a, isCrossPair)
	fourTimes.accumulate(VPMADD52HUQ, 1, a, a, isCrossPair)
	twice.accumulate(VPMADD52HUQ, 1, a, a, isDiagonalPair)
	once.accumulate(VPMADD52LUQ, 0, a, a, isDiagonalPair)
	once.addShifted(&fourTimes, 2)
	once.addShifted(&twice, 1)
	return once.fold()
}

func (c *columns) addShifted(terms *columns, shift U8) {
	for i, term := range terms {
		if term == nil {
			continue
		}
		term = applyInstruction(VPSLLQ, shift, term)
		if c[i] != nil {
			VPADDQ(c[i], term, term)
		}
		c[i] = term
	}
}

// unpackElement splits four 64-bit words, of a value below 2^256, into reduced limbs.
func unpackElement(words []VecVirtual) element {
	return mapLimbs(func(i int) VecVirtual {
		limb := words[0]
		if i > 0 {
			limb = extractBits(words, i*limbBits)
		}
		if i == limbCount-1 {
			return limb
		}
		return applyInstruction(VPANDQ_BCST, getConstant(limbMask), limb)
	})
}

// packElement returns the four words of the value below p that equals the reduced element a.
func packElement(a element) (words [4]VecVirtual) {
	a = reduceElement(a) // now below 2p
	// The value is at least p exactly if adding 19 carries out of bit 255.
	carry := broadcastConstant(19)
	for _, limb := range a {
		carry = applyInstruction(VPSRLQ, U8(limbBits), applyInstruction(VPADDQ, limb, carry))
	}
	VPMADD52LUQ_BCST(getConstant(19), carry, a[0])
	for i, limb := range a {
		if i+1 < limbCount {
			VPADDQ(applyInstruction(VPSRLQ, U8(limbBits), limb), a[i+1], a[i+1])
		}
		VPANDQ_BCST(getConstant(limbMask), limb, limb)
	}
	for i := range words {
		usedBits := i * (64 - limbBits)
		words[i] = applyInstruction(VPORQ, applyInstruction(VPSRLQ, U8(usedBits), a[i]), applyInstruction(VPSLLQ, U8(limbBits-usedBits), a[i+1]))
	}
	return words
}

func loadWords(source Mem) []VecVirtual {
	return []VecVirtual{loadVector(source, 0), loadVector(source, 1), loadVector(source, 2), loadVector(source, 3)}
}

func generateBinaryKernels[E any](suffix string, generate func(name, parameters string, body func(field[E], ...Mem))) {
	for i, name := range []string{"addElements", "subtractElements", "multiplyElements"} {
		generate(name+suffix, "result, a, b", func(f field[E], arguments ...Mem) {
			compute := []func(a, b E) E{f.add, f.subtract, f.multiply}[i]
			f.storeReduced(arguments[0], compute(f.load(arguments[1]), f.load(arguments[2])))
		})
	}
}

func generateFieldKernels() {
	generateBinaryKernels("IFMA", func(name, parameters string, body func(field[element], ...Mem)) {
		generateKernel(name, parameters, func(arguments ...Mem) { body(ifmaField, arguments...) })
	})
	generateKernel("squareElementIFMA", "result, a, count", func(arguments ...Mem) {
		a := loadElement(arguments[1])
		Label("loop")
		for i, limb := range reduceElement(squareElementWithLowLatency(a)) {
			VMOVDQA64(limb, a[i])
		}
		DECQ(arguments[2].Base)
		JNZ(LabelRef("loop"))
		storeElement(arguments[0], a)
	})
	generateKernel("unpackElementIFMA", "result, words", func(arguments ...Mem) {
		storeElement(arguments[0], unpackElement(loadWords(arguments[1])))
	})
	generateKernel("packElementIFMA", "words, a", func(arguments ...Mem) {
		for i, word := range packElement(loadElement(arguments[1])) {
			VMOVDQU64(word, arguments[0].Offset(i*vectorSize))
		}
	})
}
