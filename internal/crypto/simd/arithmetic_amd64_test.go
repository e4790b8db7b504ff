package simd

import (
	"encoding/binary"
	"hash/maphash"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func combineLimbs(limbBits uint, limbs []uint64) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(limbs) {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limb))
	}
	return value
}

func toInteger(a uint256) *big.Int { return combineLimbs(64, []uint64{a.w0, a.w1, a.w2, a.w3}) }

func addIntegers(a, b *big.Int) *big.Int      { return new(big.Int).Add(a, b) }
func subtractIntegers(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func (e *element) getLimbs(lane int) []uint64 {
	return []uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

// getMaxLimb returns the largest limb that the kernels accept.
func getMaxLimb() uint64 {
	if usesIFMA {
		return 1<<52 - 1
	}
	return new(big.Int).Sqrt(new(big.Int).Lsh(big.NewInt(1), 103)).Uint64()
}

func (e *element) getInteger(lane int) *big.Int { return combineLimbs(51, e.getLimbs(lane)) }

// generateElement favors limbs at the ends of their range, where carries and biases would fail.
// Products of 2^25 and 3 * 2^25 are ties for the rounding of the AVX2 kernels, and have their
// largest and smallest remainders.
func generateElement(random *rand.Rand) (result element) {
	maxLimb := getMaxLimb()
	for lane := range laneCount {
		common := []uint64{0, 1 << 25, 3 << 25, 1<<51 - 1, maxLimb, maxLimb}[random.IntN(6)]
		for i := range result {
			result[i][lane] = []uint64{common, common, common, common, min(maxLimb, common^random.Uint64N(32)), random.Uint64N(maxLimb)}[random.IntN(6)]
		}
	}
	return result
}

func requireLane(t *testing.T, name string, actual *element, lane int, expected *big.Int) {
	t.Helper()
	var words wordVectors
	packElement(&words, actual)
	expected = new(big.Int).Mod(expected, fieldPrime)
	if slices.Max(actual.getLimbs(lane)) >= 1<<51+1<<18 || toInteger(words.getLane(lane)).Cmp(expected) != 0 {
		t.Fatalf("%s, lane %d: limbs %x pack to %x, expected %x", name, lane, actual.getLimbs(lane), toInteger(words.getLane(lane)), expected)
	}
}

func TestFieldKernelsMatchBigIntegersAtLimbBounds(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		a, b := generateElement(random), generateElement(random)
		var sum, difference, product, square, unpacked element
		addElements(&sum, &a, &b)
		subtractElements(&difference, &a, &b)
		multiplyElements(&product, &a, &b)
		squareElement(&square, &a, 1)
		var words wordVectors
		packElement(&words, &a)
		unpackElement(&unpacked, &words)
		for lane := range laneCount {
			x, y := a.getInteger(lane), b.getInteger(lane)
			if packed := toInteger(words.getLane(lane)); packed.Cmp(new(big.Int).Mod(x, fieldPrime)) != 0 {
				t.Fatalf("limbs %x pack to %x", a.getLimbs(lane), packed)
			}
			requireLane(t, "unpack", &unpacked, lane, x)
			requireLane(t, "sum", &sum, lane, addIntegers(x, y))
			requireLane(t, "difference", &difference, lane, subtractIntegers(x, y))
			requireLane(t, "product", &product, lane, multiplyIntegers(x, y))
			requireLane(t, "square", &square, lane, multiplyIntegers(x, x))
		}
	}
}

// The formulas are polynomial identities, so the inputs need not be on the curve.
func TestPointKernelsMatchBigIntegersAtLimbBounds(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(2, 2))
	for range 1000 {
		p := point{generateElement(random), generateElement(random), generateElement(random), generateElement(random)}
		q := addend{generateElement(random), generateElement(random), generateElement(random), generateElement(random)}
		doubled, sum := p, p
		doublePoint(&doubled, 1)
		addPoint(&sum, &sum, &q)
		for lane := range laneCount {
			requirePoint := func(name string, actual *point, e, f, g, h *big.Int) {
				requireLane(t, name+" e", &actual.e, lane, e)
				requireLane(t, name+" f", &actual.f, lane, f)
				requireLane(t, name+" g", &actual.g, lane, g)
				requireLane(t, name+" h", &actual.h, lane, h)
			}
			e, f, g, h := p.e.getInteger(lane), p.f.getInteger(lane), p.g.getInteger(lane), p.h.getInteger(lane)
			x, y, z := multiplyIntegers(e, f), multiplyIntegers(g, h), multiplyIntegers(f, g)
			xx, yy := multiplyIntegers(x, x), multiplyIntegers(y, y)
			requirePoint("double", &doubled, multiplyIntegers(addIntegers(x, x), y), subtractIntegers(multiplyIntegers(addIntegers(z, z), z), subtractIntegers(yy, xx)), subtractIntegers(yy, xx), addIntegers(yy, xx))
			a, b := multiplyIntegers(subtractIntegers(y, x), q.yMinusX.getInteger(lane)), multiplyIntegers(addIntegers(y, x), q.yPlusX.getInteger(lane))
			c, d := multiplyIntegers(multiplyIntegers(e, h), q.t2D.getInteger(lane)), multiplyIntegers(addIntegers(z, z), q.z.getInteger(lane))
			requirePoint("sum", &sum, subtractIntegers(b, a), subtractIntegers(d, c), addIntegers(d, c), addIntegers(b, a))
		}
	}
}

// The table kernels unpack and negate their addend themselves, and may skip half of the lanes.
func TestTableAdditionMatchesPointAdditionAtLimbBounds(t *testing.T) {
	requireSupport(t)
	const negativeDigit = 32 << 32
	random := rand.New(rand.NewPCG(4, 4))
	for range 500 {
		p := point{generateElement(random), generateElement(random), generateElement(random), generateElement(random)}
		q := addend{generateElement(random), generateElement(random), generateElement(random), oneElement}
		negated := addend{yPlusX: q.yMinusX, yMinusX: q.yPlusX}
		subtractElements(&negated.t2D, &zeroElement, &q.t2D)
		var tables laneTables
		var digits vector
		for lane := range laneCount {
			stored := &q
			if random.IntN(2) == 0 {
				stored, digits[lane] = &negated, negativeDigit
			}
			tables[lane] = new(tableEntry)
			for i, value := range []*element{&stored.yPlusX, &stored.yMinusX, &stored.t2D} {
				var words wordVectors
				packElement(&words, value)
				tables[lane][i] = words.getLane(lane)
			}
		}
		var expected point
		addPoint(&expected, &p, &q)
		usedLaneCount := 1 + random.IntN(laneCount)
		addTableEntries(&p, &tables, &digits, usedLaneCount)
		for lane := range usedLaneCount {
			requireLane(t, "e", &p.e, lane, expected.e.getInteger(lane))
			requireLane(t, "f", &p.f, lane, expected.f.getInteger(lane))
			requireLane(t, "g", &p.g, lane, expected.g.getInteger(lane))
			requireLane(t, "h", &p.h, lane, expected.h.getInteger(lane))
		}
	}
}

func TestCombsCoverAScalar(t *testing.T) {
	for _, c := range []comb{smallComb, largeComb, baseComb, wideBaseComb} {
		if digitCount := c.blockCount * c.spacing; digitCount*c.toothCount < scalarBits || digitCount > maxDigitCount {
			t.Errorf("comb %+v must cover %d bits with at most %d digits", c, scalarBits, maxDigitCount)
		}
	}
}

func TestReducedScalarsAreOddCongruentAndInRange(t *testing.T) {
	random, order := rand.New(rand.NewPCG(3, 3)), toInteger(groupOrder)
	for range 50000 {
		var words [8]uint64
		for i := range words {
			words[i] = []uint64{0, 0, 1<<64 - 1, 1<<64 - 1, 1 << 60, groupOrder.w0, groupOrder.w1, random.Uint64()}[random.IntN(8)]
		}
		input := combineLimbs(64, words[:])
		actual := toInteger(makeOdd(reduceScalar(uint256{words[0], words[1], words[2], words[3]}, uint256{words[4], words[5], words[6], words[7]})))
		if actual.Bit(0) != 1 || actual.BitLen() > scalarBits || new(big.Int).Mod(subtractIntegers(input, actual), order).Sign() != 0 {
			t.Fatalf("%x reduced to %x", input, actual)
		}
	}
}

func TestFullCacheEvictsAndNeverReturnsAnotherKeysTable(t *testing.T) {
	cache := &tableCache{seed: maphash.MakeSeed()}
	var keys [][32]byte
	for i := uint64(0); len(keys) < 3*cacheWayCount; i++ {
		key := [32]byte(binary.LittleEndian.AppendUint64(make([]byte, 24), i))
		if set, _ := cache.locateSet(cache.hashKey(&key)); set == &cache.sets[0] {
			keys = append(keys, key)
			table := &keyTable{publicKey: key}
			if cache.insertTable(table); cache.findTable(&key) != table {
				t.Fatalf("key %d is missing right after its insertion", len(keys))
			}
		}
	}
	foundCount := 0
	for _, key := range keys {
		_, tag := cache.locateSet(cache.hashKey(&key))
		for way := range cacheWayCount {
			cache.sets[0].tags[way].Store(tag) // as if every hash collided
		}
		if table := cache.findTable(&key); table != nil {
			foundCount++
			if table.publicKey != key {
				t.Fatalf("key %x found the table of %x", key, table.publicKey)
			}
		}
	}
	if foundCount != cacheWayCount {
		t.Fatalf("the set holds %d tables, expected %d", foundCount, cacheWayCount)
	}
}
