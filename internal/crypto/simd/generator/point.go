package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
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

func (f field[E]) doublePoint(p point) {
	wideX := f.multiplyStored(p.e, p.f)
	x := f.spill(f.reduce(wideX))
	wideY := f.multiplyStored(p.g, p.h)
	y := f.spill(f.reduce(wideY))
	sum := f.spill(f.reduce(f.add(wideX, wideY)))
	z := f.spill(f.reduce(f.multiplyStored(p.f, p.g)))

	xx, yy := f.square(x()), f.square(y())
	h, g := f.add(yy, xx), f.subtract(yy, xx)
	f.storeReduced(p.h, h)
	f.storeReduced(p.g, g)
	f.storeReduced(p.e, f.subtract(f.square(sum()), h))
	zz := f.square(z())
	// G holds one bias, so F = 2ZZ - G needs two. No limb exceeds 2^63 + 2^61.1.
	f.storeReduced(p.f, f.subtractLimbs(f.addBias(f.addBias(f.add(zz, zz))), g))
}

// addend supplies the second operand of an addition.
type addend[E any] struct {
	loadYPlusX, loadYMinusX, loadT2D func() E
	// scaleZ multiplies the first operand's wide Z by the addend's Z.
	scaleZ func(z E) E
	// applySign negates the limbs, modulo 2^64, of the lanes in which the addend's T has the opposite
	// sign. The bias undoes the wraparound.
	applySign func(product E) E
}

func keepElement[E any](a E) E { return a }

func (f field[E]) addPoint(result, p point, q addend[E]) {
	x, y := f.multiplyStored(p.e, p.f), f.multiplyStored(p.g, p.h)
	difference := f.spill(f.reduce(f.subtract(y, x)))
	sum := f.spill(f.reduce(f.add(y, x)))
	t := f.spill(f.reduce(f.multiplyStored(p.e, p.h)))
	z := f.spill(q.scaleZ(f.multiplyStored(p.f, p.g)))

	a := f.multiply(q.loadYMinusX(), difference())
	b := f.multiply(q.loadYPlusX(), sum())
	f.storeReduced(result.e, f.subtract(b, a))
	f.storeReduced(result.h, f.add(b, a))

	c := q.applySign(f.multiply(q.loadT2D(), t()))
	wideZ := z()
	d := f.addBias(f.add(wideZ, wideZ))
	f.storeReduced(result.f, f.subtractLimbs(d, c))
	f.storeReduced(result.g, f.add(d, c))
}

func (f field[E]) addStoredAddend(result, p, stored Mem) {
	q := splitElements(stored, 4)
	f.addPoint(newPoint(result), newPoint(p), addend[E]{
		loadYPlusX:  func() E { return f.load(q[0]) },
		loadYMinusX: func() E { return f.load(q[1]) },
		loadT2D:     func() E { return f.load(q[2]) },
		scaleZ:      func(z E) E { return f.multiply(f.reduce(z), f.load(q[3])) },
		applySign:   keepElement[E],
	})
}

func generatePointKernels() {
	generateKernel("doublePointIFMA", "p, count", func(arguments ...Mem) {
		p := newPoint(arguments[0])
		Label("loop")
		ifmaField.doublePoint(p)
		DECQ(arguments[1].Base)
		JNZ(LabelRef("loop"))
	})
	generateKernel("addPointIFMA", "result, p, q", func(arguments ...Mem) {
		ifmaField.addStoredAddend(arguments[0], arguments[1], arguments[2])
	})
}
