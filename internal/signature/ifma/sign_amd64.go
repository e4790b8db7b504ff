package ifma

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A nonce is 64 windows of 4 bits. Each lane sums eight of them, so one signature fills all lanes.
const (
	windowBits     = 4
	windowsPerLane = 256 / windowBits / laneCount
)

// oddMultiples holds P, 3P, ..., 15P.
type oddMultiples [1 << (windowBits - 1)]addend

// getWindowTables returns, in lane l of table i, the odd multiples of 16^(8l+i) B.
var getWindowTables = sync.OnceValue(func() *[windowsPerLane]oddMultiples {
	base := decodeBasePoint()
	var p point
	for lane := range laneCount {
		p.copyLane(lane, &base)
		doublePoint(&base, windowBits*windowsPerLane)
	}
	tables := new([windowsPerLane]oddMultiples)
	for i := range tables {
		multiple := p
		doublePoint(&p, 1)
		var step addend
		step.setPoint(&p)
		for index := range tables[i] {
			tables[i][index].setPoint(&multiple)
			addPoint(&multiple, &multiple, &step)
		}
		doublePoint(&p, windowBits-1)
	}
	return tables
})

// Sign returns the RFC 8032 signature of message. privateKey is a seed followed by its public key.
// No branch or address depends on a secret. It requires IsSupported and is safe for concurrent use.
func Sign(privateKey *[64]byte, message []byte) (signature [64]byte) {
	expanded := sha512.Sum512(privateKey[:32])
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	// The scalar functions fail only for an argument of the wrong length.
	var secret, nonce, response scalar.Scalar
	_, _ = secret.SetBits(expanded[:32])
	digest := hashParts(expanded[32:], nil, message)
	_, _ = nonce.SetBytesModOrderWide(digest[:])
	var nonceBytes [32]byte
	_ = nonce.ToBytes(nonceBytes[:])

	commitment := multiplyBase(decodeUint256(nonceBytes[:]))
	for i, word := range [...]uint64{commitment.w0, commitment.w1, commitment.w2, commitment.w3} {
		binary.LittleEndian.PutUint64(signature[8*i:], word)
	}
	digest = hashParts(signature[:32], privateKey[32:], message)
	_, _ = response.SetBytesModOrderWide(digest[:])
	_ = response.Mul(&response, &secret).Add(&response, &nonce).ToBytes(signature[32:])
	return signature
}

// multiplyBase returns the encoding of [k]B, for k below L, in constant time.
func multiplyBase(k uint256) uint256 {
	// An odd k is the sum of (2w - 15) 16^i over the windows w of k/2 + 2^255.
	k = makeOdd(k)
	words := [...]uint64{k.w0>>1 | k.w1<<63, k.w1>>1 | k.w2<<63, k.w2>>1 | k.w3<<63, k.w3>>1 | 1<<63}
	var digits [windowsPerLane]vector
	for i := range laneCount * windowsPerLane {
		digits[i%windowsPerLane][i/windowsPerLane] = words[i*windowBits/64] >> (i * windowBits % 64) % (1 << windowBits)
	}
	points := pointBuffers.Get().(*pointBuffer)
	defer pointBuffers.Put(points)
	sum, other, tables := &points[0], &points[1], getWindowTables()
	*sum = identityPoint
	var term addend
	for i := range tables {
		selectAddend(&term, &tables[i], &digits[i])
		addPoint(sum, sum, &term)
	}
	for _, sources := range [...]vector{{1, 0, 3, 2, 5, 4, 7, 6}, {2, 3, 0, 1, 6, 7, 4, 5}, {4, 5, 6, 7, 0, 1, 2, 3}} {
		permuteLanes(other, sum, &sources)
		term.setPoint(other)
		addPoint(sum, sum, &term)
	}
	normalizePoints(points[:1])
	var encodings wordVectors
	encodePoints(&encodings, sum)
	return encodings.getLane(0)
}
