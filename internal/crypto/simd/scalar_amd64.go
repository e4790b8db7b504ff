package simd

import "math/bits"

// The group order is L = 2^252 + c, where c is the 125-bit value of the two low words.
var groupOrder = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

const low60Bits = 1<<60 - 1

func addUint256(a, b uint256) (sum uint256) {
	var carry uint64
	sum.w0, carry = bits.Add64(a.w0, b.w0, 0)
	sum.w1, carry = bits.Add64(a.w1, b.w1, carry)
	sum.w2, carry = bits.Add64(a.w2, b.w2, carry)
	sum.w3, _ = bits.Add64(a.w3, b.w3, carry)
	return sum
}

func subtractUint256(a, b uint256) (difference uint256, borrow uint64) {
	difference.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	difference.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	difference.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	difference.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return difference, borrow
}

func isBelowOrder(a uint256) bool {
	_, borrow := subtractUint256(a, groupOrder)
	return borrow == 1
}

// makeOdd returns a or a + L, whichever is odd.
func makeOdd(a uint256) uint256 {
	mask := a.w0&1 - 1
	return addUint256(a, uint256{groupOrder.w0 & mask, groupOrder.w1 & mask, 0, groupOrder.w3 & mask})
}

// reduceScalar returns a value below 4L that equals low + 2^256 high modulo L.
//
// Since 2^252 = -c, each step replaces a value by its low 252 bits minus c times the rest. The
// three products have at most 385, 258 and 131 bits.
func reduceScalar(low, high uint256) uint256 {
	a0, a1, a2 := multiplyByC(low.w3>>60|high.w0<<4, 0, 0)
	a1, a2, a3 := multiplyByC(high.w0>>60|high.w1<<4, a1, a2)
	a2, a3, a4 := multiplyByC(high.w1>>60|high.w2<<4, a2, a3)
	a3, a4, a5 := multiplyByC(high.w2>>60|high.w3<<4, a3, a4)
	a4, a5, a6 := multiplyByC(high.w3>>60, a4, a5)

	b0, b1, b2 := multiplyByC(a3>>60|a4<<4, 0, 0)
	b1, b2, b3 := multiplyByC(a4>>60|a5<<4, b1, b2)
	b2, b3, b4 := multiplyByC(a5>>60|a6<<4, b2, b3)

	c0, c1, c2 := multiplyByC(b3>>60|b4<<4, 0, 0)

	low.w3 &= low60Bits
	positive := addUint256(addUint256(low, uint256{b0, b1, b2, b3 & low60Bits}), addUint256(groupOrder, groupOrder))
	result, _ := subtractUint256(positive, addUint256(uint256{a0, a1, a2, a3 & low60Bits}, uint256{c0, c1, c2, 0}))
	return result
}

// multiplyByC returns the three words of word*c + addend0 + 2^64 addend1.
func multiplyByC(word, addend0, addend1 uint64) (r0, r1, r2 uint64) {
	high0, low0 := bits.Mul64(word, groupOrder.w0)
	high1, low1 := bits.Mul64(word, groupOrder.w1)
	r0, carry := bits.Add64(low0, addend0, 0)
	r1, carry = bits.Add64(low1, addend1, carry)
	r2, _ = bits.Add64(high1, 0, carry)
	r1, carry = bits.Add64(r1, high0, 0)
	r2, _ = bits.Add64(r2, 0, carry)
	return r0, r1, r2
}
