package simd

const signBit = 1 << 63

var identityPoint = point{f: oneElement, g: oneElement, h: oneElement}

// decodePoints decodes each lane as ZIP-215 does: y may be p or more, and x = 0 may have either
// sign. Lanes that are not on the curve hold meaningless values.
func decodePoints(result *point, encodings *wordVectors) (isOnCurve [laneCount]bool) {
	words := *encodings
	for lane := range laneCount {
		words[3][lane] &^= signBit
	}
	*result = identityPoint
	x, y := &result.e, &result.h
	unpackElement(y, &words)

	// x^2 = u/v. The candidate u (uv)^((p-5)/8) is a square root of u/v or of -u/v, if u/v has one.
	var u, v, t element
	squareElement(&u, y, 1)
	multiplyElements(&v, &u, &curveD)
	addElements(&v, &v, &oneElement)
	subtractElements(&u, &u, &oneElement)
	multiplyElements(&t, &u, &v)
	raiseToRootExponent(&t, &t)
	multiplyElements(x, &t, &u)

	var difference, sum wordVectors
	squareAndMultiply(&v, x, 1, &v)
	subtractElements(&t, &v, &u)
	packElement(&difference, &t)
	addElements(&t, &v, &u)
	packElement(&sum, &t)
	multiplyElements(&t, x, &sqrtOfMinusOne)
	for lane := range laneCount {
		isOnCurve[lane] = difference.getLane(lane) == uint256{}
		if !isOnCurve[lane] {
			x.copyLane(lane, &t)
			isOnCurve[lane] = sum.getLane(lane) == uint256{}
		}
	}

	packElement(&words, x)
	subtractElements(&t, &zeroElement, x)
	for lane := range laneCount {
		if words[0][lane]&1 != encodings[3][lane]>>63 {
			x.copyLane(lane, &t)
		}
	}
	return isOnCurve
}

// decodeBasePoint returns B, whose y is 4/5, in every lane.
func decodeBasePoint() (base point) {
	const word = 0x6666666666666666
	var encodings wordVectors
	for lane := range laneCount {
		encodings.setLane(lane, uint256{0x6666666666666658, word, word, word})
	}
	decodePoints(&base, &encodings)
	return base
}

// normalizePoints sets e and h of each point to its affine x and y, with one inversion for all of
// them (Montgomery's trick). It overwrites f and g. No denominator of a curve point is zero.
func normalizePoints(points []point, invert func(element) element) {
	product := oneElement
	for i := range points {
		p := &points[i]
		multiplyElements(&p.e, &p.e, &p.f)
		multiplyElements(&p.h, &p.h, &p.g)
		multiplyElements(&p.g, &p.g, &p.f) // Z
		p.f = product                      // of all earlier Z
		multiplyElements(&product, &product, &p.g)
	}
	product = invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		multiplyElements(&p.f, &p.f, &product) // 1/Z
		multiplyElements(&product, &product, &p.g)
		multiplyElements(&p.e, &p.e, &p.f)
		multiplyElements(&p.h, &p.h, &p.f)
	}
}

// encodePoints stores the canonical encoding of a point from normalizePoints.
func encodePoints(encodings *wordVectors, p *point) {
	var x wordVectors
	packElement(&x, &p.e)
	packElement(encodings, &p.h)
	for lane := range laneCount {
		encodings[3][lane] |= x[0][lane] << 63
	}
}

func (p *point) copyLane(lane int, source *point) {
	p.e.copyLane(lane, &source.e)
	p.f.copyLane(lane, &source.f)
	p.g.copyLane(lane, &source.g)
	p.h.copyLane(lane, &source.h)
}

func (p *point) negate() { subtractElements(&p.e, &zeroElement, &p.e) }

func (a *addend) setPoint(p *point) {
	var x, y element
	multiplyElements(&x, &p.e, &p.f)
	multiplyElements(&y, &p.g, &p.h)
	multiplyElements(&a.t2D, &p.e, &p.h)
	multiplyElements(&a.z, &p.f, &p.g)
	multiplyElements(&a.t2D, &a.t2D, &curveDDoubled)
	addElements(&a.yPlusX, &y, &x)
	subtractElements(&a.yMinusX, &y, &x)
}
