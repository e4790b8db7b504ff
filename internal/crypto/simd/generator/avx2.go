package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The AVX2 kernels have the limbs of field.go. They multiply in double precision (Emmart, Zheng and
// Weems). For integers a and b with 0 <= ab < 2^103,
//
//	high = a*b + highOffset                      rounds ab to a multiple of 2^51
//	low  = a*b + (highOffset + lowOffset - high) is exact, and holds the signed remainder
//
// Each has a fixed exponent, so its bit pattern is a constant plus an integer, and the patterns are
// summed as integers. A reduced limb must be below 2^51.5.
//
// Bounds: a high part is in [0, 2^52] and a remainder in [-2^50, 2^50]. With the factor 19, a limb of
// a product has at most 95 of the first and 77 of the second, so its magnitude is below 2^59. A wide
// limb is a signed sum of at most four products, so adding a limb of p * 2^biasShift, about 2^62,
// puts it in (0, 2^63). Its carry is below 2^12, and a reduced limb below 2^51 + 19 * 2^12.
const (
	highOffset       = 0x1p103
	lowOffset        = 0x1.8p52
	conversionOffset = 0x1p52
)

func adaptLogic(instruction func(first, second, result Op)) func(...Op) {
	return func(operands ...Op) { instruction(operands[0], operands[1], operands[2]) }
}

var (
	addOpcode            = &opcode{emit: VPADDQ, readsMemory: true, isCommutative: true}
	subtractOpcode       = &opcode{emit: VPSUBQ, readsMemory: true}
	andOpcode            = &opcode{emit: adaptLogic(VPAND), readsMemory: true, isCommutative: true}
	orOpcode             = &opcode{emit: adaptLogic(VPOR), readsMemory: true, isCommutative: true}
	xorOpcode            = &opcode{emit: adaptLogic(VPXOR), readsMemory: true, isCommutative: true}
	shiftLeftOpcode      = &opcode{emit: VPSLLQ}
	shiftRightOpcode     = &opcode{emit: VPSRLQ}
	multiplyOpcode       = &opcode{emit: VPMULUDQ, readsMemory: true, isCommutative: true}
	subtractFloatOpcode  = &opcode{emit: VSUBPD, readsMemory: true}
	multiplyAddOpcode    = &opcode{emit: VFMADD231PD, readsMemory: true, isCommutative: true, accumulates: true}
	interleaveLowOpcode  = &opcode{emit: VPUNPCKLQDQ, readsMemory: true}
	interleaveHighOpcode = &opcode{emit: VPUNPCKHQDQ, readsMemory: true}
	permuteOpcode        = &opcode{emit: func(o ...Op) { VPERM2I128(o[0], o[1], o[2], o[3]) }, readsMemory: true}
)

// halfLimb is one limb of four lanes. It stands for sum - excess modulo 2^64, so that the constant
// parts of all bit patterns are removed by one addition, in reduceElement. A nil sum is zero.
type halfLimb struct {
	sum    *value
	excess uint64
}

type halfElement [limbCount]halfLimb

func mapHalfLimbs(compute func(i int) halfLimb) (result halfElement) {
	for i := range result {
		result[i] = compute(i)
	}
	return result
}

func (p *program) loadConstant(bits uint64) *value { return p.loadImmutable(getHalfConstant(bits)) }

func (p *program) loadFloat(constant float64) *value {
	return p.loadConstant(math.Float64bits(constant))
}

func (p *program) addLimb(a, b halfLimb) halfLimb {
	if a.sum == nil {
		return b
	}
	if b.sum == nil {
		return a
	}
	return halfLimb{p.applyOpcode(addOpcode, a.sum, b.sum), a.excess + b.excess}
}

func (p *program) subtractLimb(a, b halfLimb) halfLimb {
	return halfLimb{p.applyOpcode(subtractOpcode, b.sum, a.sum), a.excess - b.excess}
}

func (p *program) shiftLimb(a halfLimb, bitCount U8) halfLimb {
	return halfLimb{p.applyImmediate(shiftLeftOpcode, bitCount, a.sum), a.excess << bitCount}
}

// reduceElement adds the bias itself, so wide limbs may be negative.
func (p *program) reduceElement(a halfElement) halfElement {
	getBiased := func(i int) *value {
		return p.applyOpcode(addOpcode, p.loadConstant(getPrimeLimb(i)<<biasShift-a[i].excess), a[i].sum)
	}
	return mapHalfLimbs(func(i int) halfLimb {
		carry := p.applyImmediate(shiftRightOpcode, U8(limbBits), getBiased((i+limbCount-1)%limbCount))
		if i == 0 {
			carry = p.applyOpcode(multiplyOpcode, p.loadConstant(19), carry)
		}
		return halfLimb{sum: p.applyOpcode(addOpcode, carry, p.applyOpcode(andOpcode, p.loadConstant(limbMask), getBiased(i)))}
	})
}

func (p *program) convertToFloat(reduced halfLimb) *value {
	offset := p.loadFloat(conversionOffset)
	return p.applyOpcode(subtractFloatOpcode, offset, p.applyOpcode(orOpcode, offset, reduced.sum))
}

// multiplyLimbs returns ab as low + 2^51 high.
func (p *program) multiplyLimbs(a, b halfLimb) (low, high halfLimb) {
	x, y := p.convertToFloat(a), p.convertToFloat(b)
	rounded := p.applyOpcode(multiplyAddOpcode, x, y, p.loadFloat(highOffset))
	remainder := p.applyOpcode(multiplyAddOpcode, x, y, p.applyOpcode(subtractFloatOpcode, rounded, p.loadFloat(highOffset+lowOffset)))
	return halfLimb{remainder, math.Float64bits(lowOffset)}, halfLimb{rounded, math.Float64bits(highOffset)}
}

// multiplyElements returns the wide product. A square takes 15 partial products instead of 25.
func (p *program) multiplyElements(a, b halfElement) (result halfElement) {
	var once, twice [2 * limbCount]halfLimb
	for column := range once {
		for i := max(0, column-limbCount+1); i <= min(column, limbCount-1) && (a != b || 2*i <= column); i++ {
			sums := &once
			if a == b && 2*i < column {
				sums = &twice
			}
			low, high := p.multiplyLimbs(a[i], b[column-i])
			sums[column+1], sums[column] = p.addLimb(sums[column+1], high), p.addLimb(sums[column], low)
		}
		sum, limb := p.addLimb(once[column], p.addLimb(twice[column], twice[column])), &result[column%limbCount]
		if *limb = p.addLimb(*limb, sum); column >= limbCount { // 2^255 = 19 = 1 + 2 + 16
			*limb = p.addLimb(*limb, p.addLimb(p.addLimb(sum, sum), p.shiftLimb(sum, 4)))
		}
	}
	return result
}

func (p *program) getField() field[halfElement] {
	combineWith := func(combine func(a, b halfLimb) halfLimb) func(a, b halfElement) halfElement {
		return func(a, b halfElement) halfElement {
			return mapHalfLimbs(func(i int) halfLimb { return combine(a[i], b[i]) })
		}
	}
	return field[halfElement]{
		load: func(source Mem) halfElement {
			return mapHalfLimbs(func(i int) halfLimb { return halfLimb{sum: p.loadInput(source.Offset(i * vectorSize))} })
		},
		store: func(target Mem, reduced halfElement) {
			for i, limb := range reduced {
				p.storeValue(target.Offset(i*vectorSize), limb.sum)
			}
		},
		spill:  func(a halfElement) func() halfElement { return func() halfElement { return a } },
		reduce: p.reduceElement, addBias: keepElement[halfElement],
		add: combineWith(p.addLimb), subtractLimbs: combineWith(p.subtractLimb), multiply: p.multiplyElements,
		square: func(a halfElement) halfElement { return p.multiplyElements(a, a) },
	}
}

// gatherElement loads one packed element for each of four lanes. The values must be below 2^255.
func (p *program) gatherElement(getAddress func(lane int) Mem) halfElement {
	var words [4]*value
	for parity, interleave := range []*opcode{interleaveLowOpcode, interleaveHighOpcode} {
		low := p.applyOpcode(interleave, p.loadImmutable(getAddress(1)), p.loadImmutable(getAddress(0)))
		high := p.applyOpcode(interleave, p.loadImmutable(getAddress(3)), p.loadImmutable(getAddress(2)))
		words[parity], words[2+parity] = p.applyImmediate(permuteOpcode, U8(0x20), high, low), p.applyImmediate(permuteOpcode, U8(0x31), high, low)
	}
	return p.unpackElement(func(index int) *value { return words[index] })
}

// unpackElement ignores bit 255.
func (p *program) unpackElement(getWord func(index int) *value) halfElement {
	return mapHalfLimbs(func(i int) halfLimb {
		index, shift := i*limbBits/64, i*limbBits%64
		bits := getWord(index)
		if shift > 0 {
			bits = p.applyImmediate(shiftRightOpcode, U8(shift), bits)
		}
		if shift+limbBits > 64 {
			bits = p.applyOpcode(orOpcode, bits, p.applyImmediate(shiftLeftOpcode, U8(64-shift), getWord(index+1)))
		}
		return halfLimb{sum: p.applyOpcode(andOpcode, p.loadConstant(limbMask), bits)}
	})
}

// packElement is the function of that name in field.go.
func (p *program) packElement(a halfElement) (words [4]*value) {
	a = p.reduceElement(a) // now below 2p
	var limbs [limbCount]*value
	// propagateCarry sets limbs to those of a + carry, not yet masked, and returns the carry out of the first count.
	propagateCarry := func(carry *value, count int) *value {
		for i := range limbs {
			if limbs[i] = p.applyOpcode(addOpcode, carry, a[i].sum); i < count {
				carry = p.applyImmediate(shiftRightOpcode, U8(limbBits), limbs[i])
			}
		}
		return carry
	}
	// The value is at least p exactly if adding 19 carries out of bit 255.
	propagateCarry(p.applyOpcode(multiplyOpcode, p.loadConstant(19), propagateCarry(p.loadConstant(19), limbCount)), limbCount-1)
	getLimb := func(i int) *value { return p.applyOpcode(andOpcode, p.loadConstant(limbMask), limbs[i]) }
	for i := range words {
		usedBits := i * (64 - limbBits)
		words[i] = p.applyOpcode(orOpcode, p.applyImmediate(shiftRightOpcode, U8(usedBits), getLimb(i)), p.applyImmediate(shiftLeftOpcode, U8(limbBits-usedBits), getLimb(i+1)))
	}
	return words
}

// addTableEntries computes all addresses first, because a program has only vector instructions.
func (p *program) addTableEntries(sum, tables, digits Mem) {
	var addresses [3][laneCount / 2]Mem
	signs := allocateElements(1)[0]
	VMOVDQU(applyToHalf(VPCMPGTQ, getHalfConstant(negativeDigit-1), loadHalf(digits, 0)), signs)
	for lane := range laneCount / 2 {
		// With s = 0 or packedSize, the elements are at s, packedSize - s and 2 packedSize of the entry.
		sign, start := GP64(), loadEntryAddress(tables, digits, lane)
		MOVL(digits.Offset(8*lane+4), sign.As32())
		SUBQ(sign, start.Base)
		addresses[0][lane], addresses[1][lane], addresses[2][lane] = start.Idx(sign, 2), start.Offset(packedSize), start.Idx(sign, 1).Offset(2*packedSize)
	}
	gatherAt := func(index int) func() halfElement {
		return func() halfElement { return p.gatherElement(func(lane int) Mem { return addresses[index][lane] }) }
	}
	p.getField().addPoint(newPoint(sum), newPoint(sum), addend[halfElement]{
		loadYPlusX: gatherAt(0), loadYMinusX: gatherAt(1), loadT2D: gatherAt(2),
		scaleZ: keepElement[halfElement],
		applySign: func(a halfElement) halfElement {
			mask := p.loadImmutable(signs)
			return mapHalfLimbs(func(i int) halfLimb {
				exact := p.applyOpcode(subtractOpcode, p.loadConstant(a[i].excess), a[i].sum)
				return halfLimb{sum: p.applyOpcode(subtractOpcode, mask, p.applyOpcode(xorOpcode, mask, exact))}
			})
		},
	})
}

func generateProgramKernel(name, parameters string, body func(p *program, arguments ...Mem)) {
	generateHalfKernel(name, parameters, func(arguments ...Mem) {
		emitProgram(func(p *program) { body(p, arguments...) })
	})
}

func generateAVX2Kernels() {
	generateFieldKernel := func(name, parameters string, body func(f field[halfElement], arguments ...Mem)) {
		generateProgramKernel(name, parameters, func(p *program, arguments ...Mem) { body(p.getField(), arguments...) })
	}
	generateBinaryKernels("AVX2", generateFieldKernel)
	generateFieldKernel("squareElementAVX2", "result, a", func(f field[halfElement], arguments ...Mem) {
		f.storeReduced(arguments[0], f.square(f.load(arguments[1])))
	})
	generateProgramKernel("unpackElementAVX2", "result, words", func(p *program, arguments ...Mem) {
		p.getField().store(arguments[0], p.unpackElement(func(index int) *value { return p.loadInput(arguments[1].Offset(index * vectorSize)) }))
	})
	generateProgramKernel("packElementAVX2", "words, a", func(p *program, arguments ...Mem) {
		for i, word := range p.packElement(p.getField().load(arguments[1])) {
			p.storeValue(arguments[0].Offset(i*vectorSize), word)
		}
	})
	generateFieldKernel("doublePointAVX2", "p, halfCount", func(f field[halfElement], arguments ...Mem) {
		f.doublePoint(newPoint(arguments[0]))
	})
	generateFieldKernel("addPointAVX2", "result, p, q", func(f field[halfElement], arguments ...Mem) {
		f.addStoredAddend(arguments[0], arguments[1], arguments[2])
	})
	generateProgramKernel("addTableEntriesAVX2", "p, tables, digits, halfCount", func(p *program, arguments ...Mem) {
		p.addTableEntries(arguments[0], arguments[1], arguments[2])
	})
}
