package ifma

// The alternatives to cached comb tables, and a signer, for journal/signatures.md. They handle only
// what the benchmarks give them: whole groups of well-formed items.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func buildOddMultiples(table *[8]addend, p point) {
	doubled := p
	doublePoint(&doubled, 1)
	var step addend
	step.setPoint(&doubled)
	table[0].setPoint(&p)
	for i := 1; i < len(table); i++ {
		addPoint(&p, &p, &step)
		table[i].setPoint(&p)
	}
}

// recodeWindows makes the odd scalar the sum of (2 digit - 15) 16^window over windowCount windows.
func recodeWindows(odd uint256, windowCount int) uint256 {
	half := uint256{odd.w0>>1 | odd.w1<<63, odd.w1>>1 | odd.w2<<63, odd.w2>>1 | odd.w3<<63, odd.w3 >> 1}
	if windowCount == 32 {
		half.w1 |= 1 << 63
	} else {
		half.w3 |= 1 << 63
	}
	return half
}

type windowTerm struct {
	table   [8]addend
	scalars wordVectors
}

func (t *windowTerm) setNegatedPoints(encodings *wordVectors) {
	var p point
	decodePoints(&p, encodings)
	p.negate()
	buildOddMultiples(&t.table, p)
}

type experimentState struct {
	sum               point
	selected          addend
	keys, commitments [128]windowTerm
	points            [128]point
}

var experiment = new(experimentState)

func (s *experimentState) sumWindows(baseScalars *wordVectors, keys, commitments []windowTerm) {
	var baseDigits [baseSpacing]vector
	recodeBaseScalars(&baseDigits, baseScalars)
	addTerms := func(terms []windowTerm, window int) {
		for i := range terms {
			var digits vector
			for lane := range digits {
				digits[lane] = terms[i].scalars[window/16][lane] >> (window % 16 * 4) & 15
			}
			selectAddend(&s.selected, &terms[i].table, &digits)
			addPoint(&s.sum, &s.sum, &s.selected)
		}
	}
	s.sum = identityPoint
	for bit := 252; bit >= 0; bit-- {
		doublePoint(&s.sum, 1)
		if bit%4 == 0 {
			addTerms(keys, bit/4)
			if bit < 128 {
				addTerms(commitments, bit/4)
			}
		}
		if bit < baseSpacing {
			addTableEntries(&s.sum, getBaseTables(), &baseDigits[bit])
		}
	}
}

// acceptPerLane checks each signature by itself, without a cache.
func acceptPerLane(items []Item, accepted []bool) {
	s, groupCount := experiment, len(items)/laneCount
	for group := range groupCount {
		var digests [2]wordVectors
		var keys, responses wordVectors
		hashChallenges(&digests, items[group*laneCount:][:laneCount])
		for lane, item := range items[group*laneCount:][:laneCount] {
			keys.setLane(lane, decodeUint256(item.PublicKey[:]))
			responses.setLane(lane, makeOdd(decodeUint256(item.Signature[32:])))
			s.keys[0].scalars.setLane(lane, recodeWindows(makeOdd(reduceScalar(digests[0].getLane(lane), digests[1].getLane(lane))), 64))
		}
		s.keys[0].setNegatedPoints(&keys)
		s.sumWindows(&responses, s.keys[:1], nil)
		s.points[group] = s.sum
	}
	normalizePoints(s.points[:groupCount])
	var encodings wordVectors
	for i, item := range items {
		if i%laneCount == 0 {
			encodePoints(&encodings, &s.points[i/laneCount])
		}
		accepted[i] = encodings.getLane(i%laneCount) == decodeUint256(item.Signature[:32])
	}
}

func encodeUint256(buffer []byte, a uint256) []byte {
	for _, word := range [...]uint64{a.w0, a.w1, a.w2, a.w3} {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func convertScalar(s *scalar.Scalar) uint256 {
	var encoding [32]byte
	_ = s.ToBytes(encoding[:])
	return decodeUint256(encoding[:])
}

// acceptByBatchEquation checks one random linear combination in each lane, without a cache.
func acceptByBatchEquation(items []Item, accepted []bool) {
	s, groupCount := experiment, len(items)/laneCount
	var responseSums [laneCount]scalar.Scalar
	for group := range groupCount {
		var digests [2]wordVectors
		var keys, commitments wordVectors
		var random [laneCount * 16]byte
		_, _ = rand.Read(random[:])
		hashChallenges(&digests, items[group*laneCount:][:laneCount])
		for lane, item := range items[group*laneCount:][:laneCount] {
			var weight, value scalar.Scalar
			var buffer [32]byte
			copy(buffer[:16], random[16*lane:])
			buffer[0] |= 1
			_, _ = weight.SetBits(buffer[:])
			s.commitments[group].scalars.setLane(lane, recodeWindows(decodeUint256(buffer[:]), 32))
			_, _ = value.SetBits(item.Signature[32:])
			responseSums[lane].Add(&responseSums[lane], value.Mul(&value, &weight))
			_, _ = value.SetBits(encodeUint256(buffer[:0], reduceScalar(digests[0].getLane(lane), digests[1].getLane(lane))))
			s.keys[group].scalars.setLane(lane, recodeWindows(makeOdd(convertScalar(value.Mul(&value, &weight))), 64))
			keys.setLane(lane, decodeUint256(item.PublicKey[:]))
			commitments.setLane(lane, decodeUint256(item.Signature[:32]))
		}
		s.keys[group].setNegatedPoints(&keys)
		s.commitments[group].setNegatedPoints(&commitments)
	}
	var responses, x wordVectors
	for lane := range responseSums {
		responses.setLane(lane, makeOdd(convertScalar(&responseSums[lane])))
	}
	s.sumWindows(&responses, s.keys[:groupCount], s.commitments[:groupCount])
	doublePoint(&s.sum, 3)
	packElement(&x, &s.sum.e)
	for i := range items {
		accepted[i] = x.getLane(i%laneCount) == uint256{}
	}
}

func BenchmarkUncached(b *testing.B) {
	requireSupport(b)
	items := signItems(8192, 2000)
	for _, batchSize := range []int{8, 16, 64, 1024} {
		b.Run(fmt.Sprint("perLane/batch=", batchSize), func(b *testing.B) { benchmarkBatches(b, items, batchSize, acceptPerLane) })
		b.Run(fmt.Sprint("equation/batch=", batchSize), func(b *testing.B) { benchmarkBatches(b, items, batchSize, acceptByBatchEquation) })
	}
}

// laneSigner spreads the 64 windows of one nonce over the lanes, so that one signature is fast too.
type laneSigner struct {
	tables    [8][8]addend // lane l of tables[i] has the odd multiples of 16^(8l+i) B
	sums      [laneCount + 1]point
	selected  addend
	secret    scalar.Scalar
	prefix    []byte
	publicKey []byte
}

func newLaneSigner(key ed25519.PrivateKey) *laneSigner {
	expanded := sha512.Sum512(key[:32])
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	s := &laneSigner{prefix: expanded[32:], publicKey: key[32:]}
	_, _ = s.secret.SetBytesModOrder(expanded[:32])
	const word = 0x6666666666666666
	var encodings wordVectors
	var base, spread point
	for lane := range laneCount {
		encodings.setLane(lane, uint256{0x6666666666666658, word, word, word})
	}
	decodePoints(&base, &encodings)
	for lane := range laneCount {
		movePointLane(&spread, lane, &base, lane)
		doublePoint(&base, 32)
	}
	for i := range s.tables {
		buildOddMultiples(&s.tables[i], spread)
		doublePoint(&spread, 4)
	}
	return s
}

func movePointLane(target *point, targetLane int, source *point, sourceLane int) {
	for i := range target.e {
		target.e[i][targetLane], target.f[i][targetLane] = source.e[i][sourceLane], source.f[i][sourceLane]
		target.g[i][targetLane], target.h[i][targetLane] = source.g[i][sourceLane], source.h[i][sourceLane]
	}
}

// signMessages signs up to eight 32-byte messages.
func (s *laneSigner) signMessages(messages [][]byte, signatures [][64]byte) {
	var nonces [laneCount]scalar.Scalar
	var buffer [96]byte
	for i, message := range messages {
		digest := sha512.Sum512(append(append(buffer[:0], s.prefix...), message...))
		_, _ = nonces[i].SetBytesModOrderWide(digest[:])
		windows := encodeUint256(buffer[:0], recodeWindows(makeOdd(convertScalar(&nonces[i])), 64))
		s.sums[i] = identityPoint
		for step := range s.tables {
			var digits vector
			for lane := range digits {
				digits[lane] = uint64(windows[4*lane+step/2] >> (step % 2 * 4) & 15)
			}
			selectAddend(&s.selected, &s.tables[step], &digits)
			addPoint(&s.sums[i], &s.sums[i], &s.selected)
		}
	}
	// Three rounds of adding neighboring lanes leave message i's sum in lane i.
	for round, count := 0, len(messages); round < 3; round, count = round+1, (count+1)/2 {
		for i := 0; i < count; i += 2 {
			var even, odd point
			for lane := range laneCount {
				movePointLane(&even, lane, &s.sums[i+lane/4], 2*(lane%4))
				movePointLane(&odd, lane, &s.sums[i+lane/4], 2*(lane%4)+1)
			}
			s.selected.setPoint(&odd)
			addPoint(&s.sums[i/2], &even, &s.selected)
		}
	}
	normalizePoints(s.sums[:1])
	var encodings wordVectors
	encodePoints(&encodings, &s.sums[0])
	for i, message := range messages {
		commitment := encodeUint256(signatures[i][:0], encodings.getLane(i))
		digest := sha512.Sum512(append(append(append(buffer[:0], commitment...), s.publicKey...), message...))
		var response scalar.Scalar
		_, _ = response.SetBytesModOrderWide(digest[:])
		_ = response.Mul(&response, &s.secret).Add(&response, &nonces[i]).ToBytes(signatures[i][32:])
	}
}

func BenchmarkSign(b *testing.B) {
	requireSupport(b)
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	signer := newLaneSigner(key)
	var messages [][]byte
	for i := range laneCount {
		messages = append(messages, slices.Repeat([]byte{byte(i)}, 32))
	}
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(key, messages[0])
		}
	})
	for _, count := range []int{1, laneCount} {
		b.Run(fmt.Sprint("lanes/batch=", count), func(b *testing.B) {
			signatures := make([][64]byte, count)
			for b.Loop() {
				signer.signMessages(messages[:count], signatures)
			}
			for i := range signatures {
				if !bytes.Equal(signatures[i][:], ed25519.Sign(key, messages[i])) {
					b.Fatalf("signature %d differs from the library's", i)
				}
			}
		})
	}
}
