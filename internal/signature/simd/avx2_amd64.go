package simd

import "unsafe"

// With 16 registers nothing is gained by fusing field operations, so the AVX2 point operations are
// calls of the field kernels. generator/point.go has the origin of the formulas.

func doublePointAVX2(p *point, count int) {
	var x, y, z element
	for range count {
		multiplyElementsAVX2(&x, &p.e, &p.f)
		multiplyElementsAVX2(&y, &p.g, &p.h)
		multiplyElementsAVX2(&z, &p.f, &p.g)
		addElementsAVX2(&p.e, &x, &y)
		squareElementAVX2(&x, &x)
		squareElementAVX2(&y, &y)
		squareElementAVX2(&z, &z)
		squareElementAVX2(&p.e, &p.e)
		addElementsAVX2(&p.h, &y, &x)
		subtractElementsAVX2(&p.g, &y, &x)
		addElementsAVX2(&z, &z, &z)
		subtractElementsAVX2(&p.e, &p.e, &p.h)
		subtractElementsAVX2(&p.f, &z, &p.g)
	}
}

// addPointAVX2 takes q.z to be 1 if isAffine is set.
func addPointAVX2(result, p *point, q *addend, isAffine bool) {
	var x, y, z, t element
	multiplyElementsAVX2(&x, &p.e, &p.f)
	multiplyElementsAVX2(&y, &p.g, &p.h)
	multiplyElementsAVX2(&t, &p.e, &p.h)
	multiplyElementsAVX2(&z, &p.f, &p.g)
	subtractElementsAVX2(&result.e, &y, &x)
	addElementsAVX2(&result.h, &y, &x)
	multiplyElementsAVX2(&t, &t, &q.t2D)
	multiplyElementsAVX2(&x, &result.e, &q.yMinusX)
	multiplyElementsAVX2(&y, &result.h, &q.yPlusX)
	if !isAffine {
		multiplyElementsAVX2(&z, &z, &q.z)
	}
	addElementsAVX2(&z, &z, &z)
	subtractElementsAVX2(&result.e, &y, &x)
	addElementsAVX2(&result.h, &y, &x)
	subtractElementsAVX2(&result.f, &z, &t)
	addElementsAVX2(&result.g, &z, &t)
}

// addTableEntriesAVX2 reads digits as generator/comb.go describes them.
func addTableEntriesAVX2(p *point, tables *laneTables, digits *vector) {
	var yPlusX, yMinusX, t2D [laneCount]*uint256
	var isNegated vector
	for lane, digit := range digits {
		entry, sign := (*tableEntry)(unsafe.Add(unsafe.Pointer(tables[lane]), uint32(digit))), digit>>32/uint64(unsafe.Sizeof(uint256{}))&1
		yPlusX[lane], yMinusX[lane], t2D[lane], isNegated[lane] = &entry[sign], &entry[sign^1], &entry[2], -sign
	}
	var q addend
	gatherElementAVX2(&q.yPlusX, &yPlusX, &zeroElement[0])
	gatherElementAVX2(&q.yMinusX, &yMinusX, &zeroElement[0])
	gatherElementAVX2(&q.t2D, &t2D, &isNegated)
	addPointAVX2(p, p, &q, true)
}

func unpackElementAVX2(result *element, words *wordVectors) {
	var values [laneCount]uint256
	var addresses [laneCount]*uint256
	for lane := range laneCount {
		values[lane], addresses[lane] = words.getLane(lane), &values[lane]
	}
	gatherElementAVX2(result, &addresses, &zeroElement[0])
}

func packElementAVX2(words *wordVectors, a *element) {
	const limbBits = 51
	for lane := range laneCount {
		var limbs [len(a)]uint64
		for i := range limbs {
			limbs[i] = a[i][lane]>>32<<26 + a[i][lane]%(1<<32)
		}
		// propagate adds carry to limbs, and returns the bits from 255 on, which it removes.
		propagate := func(limbs *[len(a)]uint64, carry uint64) uint64 {
			for i := range limbs {
				carry += limbs[i]
				limbs[i], carry = carry%(1<<limbBits), carry>>limbBits
			}
			return carry
		}
		// After the first fold the value is below 2p, and is p or more exactly if adding 19 overflows.
		overflow := propagate(&limbs, 0)
		limbs[0] += 19 * overflow
		trial := limbs
		propagate(&limbs, 19*propagate(&trial, 19))
		words.setLane(lane, uint256{limbs[0] | limbs[1]<<51, limbs[1]>>13 | limbs[2]<<38, limbs[2]>>26 | limbs[3]<<25, limbs[3]>>39 | limbs[4]<<12})
	}
}
