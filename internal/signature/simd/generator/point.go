package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// point is the reduced elements E, F, G and H in memory, which stand for x = E/G and y = H/F.
// The formulas are those of Hisil, Wong, Carter and Dawson for a = -1, which are complete on this
// curve. They end before their last multiplications, X = EF, Y = GH, Z = FG and T = EH, so that
// each operation computes only the coordinates that it needs.
type point struct{ e, f, g, h Mem }

func newPoint(base Mem) point {
	elements := splitElements(base, 4)
	return point{elements[0], elements[1], elements[2], elements[3]}
}

func doublePoint(result, p point, temporary []Mem) {
	x, y, sum, z := temporary[0], temporary[1], temporary[2], temporary[3]
	wideX := multiplyStored(p.e, p.f)
	storeReduced(x, wideX)
	wideY := multiplyStored(p.g, p.h)
	storeReduced(y, wideY)
	storeReduced(sum, addElements(wideX, wideY))
	storeReduced(z, multiplyStored(p.f, p.g))

	xx, yy := squareElement(loadElement(x)), squareElement(loadElement(y))
	h, g := addElements(yy, xx), subtractElements(yy, xx)
	storeReduced(result.h, h)
	storeReduced(result.g, g)
	storeReduced(result.e, subtractElements(squareElement(loadElement(sum)), h))
	zz := squareElement(loadElement(z))
	// G holds one bias, so F = 2ZZ - G needs two. No limb exceeds 2^63 + 2^61.1.
	storeReduced(result.f, subtractLimbs(addBias(addBias(addElements(zz, zz))), g))
}

// addend supplies the second operand of an addition.
type addend struct {
	loadYPlusX, loadYMinusX, loadT2D func() element
	// scaleZ multiplies the first operand's wide Z by the addend's Z.
	scaleZ func(z element) element
	// isNegated, if set, selects the lanes in which the addend's T has the opposite sign.
	isNegated Register
}

func addPoint(result, p point, q addend, temporary []Mem) {
	difference, sum, t, z := temporary[0], temporary[1], temporary[2], temporary[3]
	x, y := multiplyStored(p.e, p.f), multiplyStored(p.g, p.h)
	storeReduced(difference, subtractElements(y, x))
	storeReduced(sum, addElements(y, x))
	storeReduced(t, multiplyStored(p.e, p.h))
	storeElement(z, q.scaleZ(multiplyStored(p.f, p.g)))

	a := multiplyElements(q.loadYMinusX(), loadElement(difference))
	b := multiplyElements(q.loadYPlusX(), loadElement(sum))
	storeReduced(result.e, subtractElements(b, a))
	storeReduced(result.h, addElements(b, a))

	c := multiplyElements(q.loadT2D(), loadElement(t))
	if q.isNegated != nil {
		for _, limb := range c {
			VPSUBQ(limb, createZeroVector(), q.isNegated, limb) // wraps around; the bias undoes that
		}
	}
	wideZ := loadElement(z)
	d := addBias(addElements(wideZ, wideZ))
	storeReduced(result.f, subtractLimbs(d, c))
	storeReduced(result.g, addElements(d, c))
}

func generatePointKernels() {
	generateKernel("doublePointIFMA", "p, count", func(arguments ...Mem) {
		p, temporary := newPoint(arguments[0]), allocateElements(4)
		Label("loop")
		doublePoint(p, p, temporary)
		DECQ(arguments[1].Base)
		JNZ(LabelRef("loop"))
	})
	generateKernel("addPointIFMA", "result, p, q", func(arguments ...Mem) {
		q := splitElements(arguments[2], 4)
		addPoint(newPoint(arguments[0]), newPoint(arguments[1]), addend{
			loadYPlusX:  func() element { return loadElement(q[0]) },
			loadYMinusX: func() element { return loadElement(q[1]) },
			loadT2D:     func() element { return loadElement(q[2]) },
			scaleZ:      func(z element) element { return multiplyElements(reduceElement(z), loadElement(q[3])) },
		}, allocateElements(4))
	})
}
