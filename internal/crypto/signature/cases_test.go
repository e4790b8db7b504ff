package signature

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var (
	fieldPrime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

func encodeInteger(value *big.Int) (encoding [32]byte) {
	slices.Reverse(value.FillBytes(encoding[:]))
	return encoding
}

func decodeInteger(encoding []byte) *big.Int {
	reversed := slices.Clone(encoding)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

// testPoint is an encoding of [logarithm]B plus a point of small order, unless it is arbitrary.
type testPoint struct {
	encoding  [32]byte
	logarithm *scalar.Scalar
	isHonest  bool // canonical, and a multiple of B
}

func newTestPoint(logarithm *scalar.Scalar, torsionIndex int) testPoint {
	var point curve.EdwardsPoint
	var compressed curve.CompressedEdwardsY
	point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm).Add(&point, curve.EIGHT_TORSION[torsionIndex])
	return testPoint{*compressed.SetEdwardsPoint(&point), logarithm, torsionIndex == 0}
}

// listEdgeEncodings returns every y within 19 of 0 or of p, and every point of small order, with
// both signs. These include all the non-canonical encodings, and many that are not on the curve.
func listEdgeEncodings() (points []testPoint) {
	var encodings [][32]byte
	for offset := range int64(19) {
		delta := big.NewInt(offset)
		encodings = append(encodings, encodeInteger(delta), encodeInteger(new(big.Int).Add(fieldPrime, delta)), encodeInteger(new(big.Int).Sub(fieldPrime, delta)))
	}
	for i := range curve.EIGHT_TORSION {
		encodings = append(encodings, newTestPoint(scalar.New(), i).encoding)
	}
	for _, encoding := range encodings {
		points = append(points, testPoint{encoding: encoding, logarithm: scalar.New()})
		encoding[31] ^= 0x80
		points = append(points, testPoint{encoding: encoding, logarithm: scalar.New()})
	}
	return points
}

// caseGenerator makes signatures from pools of keys and commitments, so that a case costs far less
// than its verification. It keeps replacing pool members.
type caseGenerator struct {
	random                  *rand.Rand
	keys, commitments       []testPoint
	edgePoints, smallPoints []testPoint
}

func newCaseGenerator(seed uint64) *caseGenerator {
	g := &caseGenerator{random: rand.New(rand.NewPCG(seed, 215)), edgePoints: listEdgeEncodings()}
	for _, candidate := range g.edgePoints {
		var point curve.EdwardsPoint
		if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&candidate.encoding)); err == nil && point.IsSmallOrder() {
			g.smallPoints = append(g.smallPoints, candidate)
		}
	}
	for range 64 {
		g.keys, g.commitments = append(g.keys, g.generatePoint()), append(g.commitments, g.generatePoint())
	}
	return g
}

func chooseElement[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (g *caseGenerator) generateBytes(size int) []byte {
	bytes := make([]byte, size)
	for i := range bytes {
		bytes[i] = byte(g.random.Uint32())
	}
	return bytes
}

// generateScalar is uniform, or else close to a power of two or to its negation.
func (g *caseGenerator) generateScalar() *scalar.Scalar {
	value := decodeInteger(g.generateBytes(40))
	if g.random.IntN(4) == 0 {
		value.Lsh(big.NewInt(chooseElement(g.random, []int64{-1, 0, 1})), g.random.UintN(256)).Add(value, big.NewInt(g.random.Int64N(5)-2))
	}
	encoding := encodeInteger(value.Mod(value, groupOrder))
	result, _ := scalar.NewFromCanonicalBytes(encoding[:])
	return result
}

func (g *caseGenerator) generatePoint() testPoint {
	switch g.random.IntN(20) {
	case 0:
		return chooseElement(g.random, g.edgePoints)
	case 1, 2:
		return chooseElement(g.random, g.smallPoints)
	case 3:
		return testPoint{encoding: [32]byte(g.generateBytes(32)), logarithm: scalar.New()}
	case 4, 5:
		return newTestPoint(g.generateScalar(), g.random.IntN(8))
	default:
		return newTestPoint(g.generateScalar(), 0)
	}
}

// generateCase returns an item, and whether an honest signer could have made it. With a key of
// small order s equals the commitment's logarithm, which covers valid edge values of s.
func (g *caseGenerator) generateCase() (item Item, isHonest bool) {
	if g.random.IntN(8) == 0 {
		pool := chooseElement(g.random, [][]testPoint{g.keys, g.commitments})
		// High indexes are replaced rarely, so their keys recur often enough to get large tables.
		pool[g.random.IntN(1+g.random.IntN(1+g.random.IntN(len(pool))))] = g.generatePoint()
	}
	key, commitment := chooseElement(g.random, g.keys), chooseElement(g.random, g.commitments)
	message := g.generateBytes(chooseElement(g.random, []int{32, 32, 32, g.random.IntN(200)}))
	isHonest = key.isHonest && commitment.isHonest
	if g.random.IntN(32) == 0 { // -R has the y coordinate that the equation yields
		commitment.encoding[31] ^= 0x80
		isHonest = false
	}
	digest := sha512.Sum512(slices.Concat(commitment.encoding[:], key.encoding[:], message))
	response, _ := scalar.NewFromBytesModOrderWide(digest[:])
	var signature [64]byte
	copy(signature[:], commitment.encoding[:])
	_ = response.Mul(response, key.logarithm).Add(response, commitment.logarithm).ToBytes(signature[32:])

	switch g.random.IntN(16) {
	case 0:
		field := chooseElement(g.random, [][]byte{key.encoding[:], message, signature[:32], signature[32:]})
		if len(field) > 0 {
			field[g.random.IntN(len(field))] ^= 1 << g.random.IntN(8)
		}
	case 1: // satisfies the equation, but s is not canonical
		value := new(big.Int).Mul(groupOrder, big.NewInt(chooseElement(g.random, []int64{1, 1, 2, 8, 14})))
		*(*[32]byte)(signature[32:]) = encodeInteger(value.Add(value, decodeInteger(signature[32:])))
	default:
		return Item{PublicKey: &key.encoding, Message: message, Signature: &signature}, isHonest
	}
	return Item{PublicKey: &key.encoding, Message: message, Signature: &signature}, false
}

// forkWithSeed returns an independent generator that starts from the same pools.
func (g *caseGenerator) forkWithSeed(seed uint64) *caseGenerator {
	fork := *g
	fork.random, fork.keys, fork.commitments = rand.New(rand.NewPCG(seed, 215)), slices.Clone(g.keys), slices.Clone(g.commitments)
	return &fork
}
