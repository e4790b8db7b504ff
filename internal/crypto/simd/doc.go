// Package simd accelerates Ed25519 verification on x86-64 processors with AVX-512 IFMA, or with AVX2
// and FMA, by checking eight signatures at once, one in each 64-bit lane.
//
// It only ever accepts. A signature (R, s) is accepted if s is below the group order L and R is
// byte for byte the encoding of [s]B - [h]A, for some h that equals the challenge modulo L. That
// implies the cofactored equation of ZIP-215. Every signature from an honest signer passes; the
// caller must take anything else to a full verifier, since ZIP-215 also allows non-canonical
// encodings and small-order components.
//
// Lanes are independent, so a bad signature does not slow down the others, and no result of Accept is
// randomized. An Equation instead accepts all of many signatures, or none. Running time depends on the inputs,
// so Sign suits only keys that protect nothing.
// journal/decisions/signatures.md has the alternatives and their measurements.
package simd

//go:generate go run -C generator . -out ../kernels_amd64.s

// Item is one signature to verify.
type Item struct {
	PublicKey *[32]byte
	Message   []byte
	Signature *[64]byte
}
