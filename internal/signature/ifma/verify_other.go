//go:build !amd64

package ifma

// IsSupported reports whether this processor can run Accept.
func IsSupported() bool { return false }

// Accept requires IsSupported.
func Accept([]Item, []bool) { panic("ifma: Accept called on an unsupported processor") }
