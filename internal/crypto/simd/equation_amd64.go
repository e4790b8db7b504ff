package simd

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
	"sync"
)

// Equation checks many signatures at once, by the batch equation of ZIP-215:
//
//	[8]([sum z s]B - sum [z h]A - sum [z]R) = 0
//
// These invariants hold:
//
//  1. Each signature has its own odd z, with 128 secret bits from crypto/rand. So if one signature is invalid under
//     ZIP-215, the equation holds with a probability of at most 2^-128, whatever the other signatures are.
//  2. If all are valid, the equation holds. The factor 8 removes the small-order components, which are all that a
//     reduction of a scalar modulo L can change.
//  3. A failure is no verdict about any signature.
//
// The terms of one key merge, so a signature costs one square root and one short multiple of R.
// journal/decisions/batch-equation.md has the measurements.
//
// The zero value has no signature. An Equation requires IsSupported, and serves one goroutine.
type Equation struct {
	// isMalformed is set once an s is not below L, or an R is not on the curve.
	isMalformed bool
	sum         shortSum
	// keys has each distinct key, at the index that keyIndexes has for it.
	keys       []mergedKey
	keyIndexes map[[32]byte]int32
	baseScalar wideScalar
}

// mergedKey has the sum of z h over the signatures of a key.
type mergedKey struct {
	publicKey [32]byte
	scalar    wideScalar
}

// wideScalar is a 512-bit integer as little-endian words. It has room for 2^128 products of a z and a scalar.
type wideScalar [8]uint64

const randomizerBytes = 16

// negatedBaseKey encodes -B, so that its table has the multiples of B.
var negatedBaseKey = [32]byte(append(append([]byte{0x58}, slices.Repeat([]byte{0x66}, 30)...), 0xe6))

// Reset removes all signatures, and keeps the memory.
func (q *Equation) Reset() {
	q.sum.removeTerms()
	clear(q.keyIndexes)
	q.isMalformed, q.keys, q.baseScalar = false, q.keys[:0], wideScalar{}
}

// AddItems adds the signatures of items, to which it keeps no reference.
func (q *Equation) AddItems(items []Item) {
	var random [maxChunkSize * randomizerBytes]byte
	for chunk := range slices.Chunk(items, maxChunkSize) {
		rand.Read(random[:len(chunk)*randomizerBytes])
		for start := 0; start < len(chunk) && !q.isMalformed; start += laneCount {
			q.addGroup(chunk[start:min(start+laneCount, len(chunk))], random[start*randomizerBytes:])
		}
	}
}

// addGroup adds up to eight items, each with randomizerBytes of random.
func (q *Equation) addGroup(group []Item, random []byte) {
	var encodings wordVectors
	for lane, item := range group {
		encodings.setLane(lane, decodeUint256(item.Signature[:32]))
	}
	var commitments point
	isOnCurve := decodePoints(&commitments, &encodings)
	commitments.negate()
	var entries [laneCount]tableEntry
	var destinations [laneCount][]tableEntry
	for lane := range destinations {
		destinations[lane] = entries[lane:]
	}
	storeEntries(destinations[:], 0, &commitments.e, &commitments.h)
	var digests [2]wordVectors
	hashChallenges(&digests, group)
	for lane, item := range group {
		response := decodeUint256(item.Signature[32:])
		if !isOnCurve[lane] || !isBelowOrder(response) {
			q.isMalformed = true
			return
		}
		low, high := binary.LittleEndian.Uint64(random[lane*randomizerBytes:]), binary.LittleEndian.Uint64(random[lane*randomizerBytes+8:])
		z := uint256{low<<1 | 1, high<<1 | low>>63, high >> 63, 0}
		q.sum.addTerm(&entries[lane], z)
		q.baseScalar.addProduct(z, response)
		q.findKeyScalar(item.PublicKey).addProduct(z, reduceScalar(digests[0].getLane(lane), digests[1].getLane(lane)))
	}
}

// findKeyScalar adds publicKey if it is new.
func (q *Equation) findKeyScalar(publicKey *[32]byte) *wideScalar {
	index, exists := q.keyIndexes[*publicKey]
	if !exists {
		if q.keyIndexes == nil {
			q.keyIndexes = map[[32]byte]int32{}
		}
		index, q.keys = int32(len(q.keys)), append(q.keys, mergedKey{publicKey: *publicKey})
		q.keyIndexes[*publicKey] = index
	}
	return &q.keys[index].scalar
}

// AcceptAll returns true only if every added signature is valid under ZIP-215. Call Reset afterwards.
func (q *Equation) AcceptAll() bool {
	if q.isMalformed {
		return false
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	q.keys = append(q.keys, mergedKey{negatedBaseKey, q.baseScalar})
	for keys := range slices.Chunk(q.keys, maxChunkSize) {
		var items [maxChunkSize]Item
		for index := range keys {
			items[index].PublicKey = &keys[index].publicKey
		}
		resolveTables(items[:len(keys)], w.tables[:len(keys)], w.points)
		for index, table := range w.tables[:len(keys)] {
			if table == nil {
				return false
			}
			plusScalar, minusScalar := splitScalar(keys[index].scalar.reduceToScalar())
			q.sum.addTerm(&table.entries[plusEntryIndex], plusScalar)
			q.sum.addTerm(&table.entries[minusEntryIndex], minusScalar)
		}
	}
	total := q.sum.computeSum()
	doubleLanes(&total, 3, 1)
	var x, difference wordVectors
	packElement(&x, &total.e)
	subtractElements(&total.h, &total.h, &total.f)
	packElement(&difference, &total.h)
	return x.getLane(0) == uint256{} && difference.getLane(0) == uint256{}
}

// With u = 2^86 + 2^43 + 1, two entries of the smallComb table of a point P are [2^129 u + u]P and [2^129 u - u]P.
const (
	plusEntryIndex  = 0b11111
	minusEntryIndex = 0b11000
)

// getSplitFactor returns 1/(2u) modulo L.
var getSplitFactor = sync.OnceValue(func() uint256 {
	order := new(big.Int).SetBits([]big.Word{big.Word(groupOrder.w0), big.Word(groupOrder.w1), big.Word(groupOrder.w2), big.Word(groupOrder.w3)})
	doubled := new(big.Int).SetBits([]big.Word{1<<44 | 1<<1, 1 << (87 - 64)})
	encoding := doubled.ModInverse(doubled, order).FillBytes(make([]byte, 32))
	slices.Reverse(encoding)
	return decodeUint256(encoding)
})

// splitScalar returns odd multipliers of those two entries whose sum is [scalar]P, apart from a small-order component.
// If scalar = 2u (2^129 high + low) modulo L, they are high + low and high - low, in two's complement and of at most 130 bits.
func splitScalar(scalar uint256) (plusScalar, minusScalar uint256) {
	var product wideScalar
	product.addProduct(scalar, getSplitFactor())
	quotient := product.reduceToScalar()
	low, high := uint256{quotient.w0, quotient.w1, quotient.w2 & 1, 0}, uint256{quotient.w2>>1 | quotient.w3<<63, quotient.w3 >> 1, 0, 0}
	if (low.w0+high.w0)&1 == 0 {
		// Adding L changes only the parity of low.
		low, high = addUint256(low, uint256{groupOrder.w0, groupOrder.w1, 0, 0}), addUint256(high, uint256{0, groupOrder.w3 >> 1, 0, 0})
	}
	minusScalar, _ = subtractUint256(high, low)
	return addUint256(high, low), minusScalar
}

// addProduct adds a times b to s. The sum must be below 2^512.
func (s *wideScalar) addProduct(a, b uint256) {
	var product wideScalar
	words := [4]uint64{b.w0, b.w1, b.w2, b.w3}
	for i, factor := range [4]uint64{a.w0, a.w1, a.w2, a.w3} {
		var carry uint64
		for j, word := range &words {
			high, low := bits.Mul64(factor, word)
			low, overflow := bits.Add64(low, carry, 0)
			high, _ = bits.Add64(high, 0, overflow)
			product[i+j], overflow = bits.Add64(product[i+j], low, 0)
			carry, _ = bits.Add64(high, 0, overflow)
		}
		product[i+4] = carry
	}
	var carry uint64
	for i, word := range &product {
		s[i], carry = bits.Add64(s[i], word, carry)
	}
}

// reduceToScalar returns a value below 4L that equals s modulo L.
func (s *wideScalar) reduceToScalar() uint256 {
	return reduceScalar(uint256{s[0], s[1], s[2], s[3]}, uint256{s[4], s[5], s[6], s[7]})
}
