//go:build !amd64

package ifma

// IsSupported reports whether this processor can run Accept.
func IsSupported() bool { return false }

// Accept requires IsSupported.
func Accept([]Item, []bool) { panic("ifma: Accept called on an unsupported processor") }

// Sign requires IsSupported.
func Sign(*[64]byte, []byte) [64]byte { panic("ifma: Sign called on an unsupported processor") }
