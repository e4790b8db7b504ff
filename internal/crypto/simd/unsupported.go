//go:build !amd64

package simd

// IsSupported reports whether this processor can run Accept.
func IsSupported() bool { return false }

// UsesAVX512 reports whether Accept uses AVX-512 IFMA in place of AVX2.
func UsesAVX512() bool { return false }

// Accept requires IsSupported.
func Accept([]Item, []bool) { panic("simd: Accept called on an unsupported processor") }

// Sign requires IsSupported.
func Sign(*[64]byte, []byte) [64]byte { panic("simd: Sign called on an unsupported processor") }

// Equation requires IsSupported.
type Equation struct{}

// Reset removes all signatures.
func (*Equation) Reset() {}

// AddItems ignores the signatures.
func (*Equation) AddItems([]Item) {}

// AcceptAll accepts nothing.
func (*Equation) AcceptAll() bool { return false }
