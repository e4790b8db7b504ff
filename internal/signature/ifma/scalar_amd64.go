package ifma

import "math/bits"

// The group order is L = 2^252 + c, where c is the 125-bit value of the two low words.
var groupOrder = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

const low60Bits = 1<<60 - 1

func addUint256(a, b uint256) (sum uint256) {
	var carry uint64
	sum[0], carry = bits.Add64(a[0], b[0], 0)
	sum[1], carry = bits.Add64(a[1], b[1], carry)
	sum[2], carry = bits.Add64(a[2], b[2], carry)
	sum[3], _ = bits.Add64(a[3], b[3], carry)
	return sum
}

func subtractUint256(a, b uint256) (difference uint256, borrow uint64) {
	difference[0], borrow = bits.Sub64(a[0], b[0], 0)
	difference[1], borrow = bits.Sub64(a[1], b[1], borrow)
	difference[2], borrow = bits.Sub64(a[2], b[2], borrow)
	difference[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return difference, borrow
}

func isBelowOrder(a uint256) bool {
	_, borrow := subtractUint256(a, groupOrder)
	return borrow == 1
}

// makeOdd returns a or a + L, whichever is odd.
func makeOdd(a uint256) uint256 {
	mask := a[0]&1 - 1
	return addUint256(a, uint256{groupOrder[0] & mask, groupOrder[1] & mask, 0, groupOrder[3] & mask})
}

// reduceScalar returns a value below 3L that equals the 512-bit x modulo L.
func reduceScalar(x *[8]uint64) uint256 {
	// Since 2^252 = -c, each step replaces x by its low 252 bits minus c times the rest. The
	// products have at most 385, 258 and 131 bits.
	first, second, third := splitScalar(x, 5), splitScalar(x, 3), splitScalar(x, 1)
	sum := addUint256(addUint256(first, third), groupOrder) // below 2^253 + L
	sum, _ = subtractUint256(sum, second)
	remainder := uint256(x[:4])
	difference, borrow := subtractUint256(sum, remainder)
	if borrow != 0 {
		return addUint256(difference, groupOrder)
	}
	return difference
}

// splitScalar returns the low 252 bits of x, and replaces x by c times its remaining bits, which
// must fit in wordCount words.
func splitScalar(x *[8]uint64, wordCount int) uint256 {
	low := uint256{x[0], x[1], x[2], x[3] & low60Bits}
	var product [8]uint64
	for i := range wordCount {
		word := x[3+i] >> 60
		if 4+i < len(x) {
			word |= x[4+i] << 4
		}
		var carry uint64
		carry, product[i] = multiplyAdd(word, groupOrder[0], product[i], 0)
		product[i+2], product[i+1] = multiplyAdd(word, groupOrder[1], product[i+1], carry)
	}
	*x = product
	return low
}

// multiplyAdd returns a*b + c + d, which cannot overflow.
func multiplyAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}
