//go:build !linux

package simd

// mapEntries returns nil: only Linux has transparent huge pages.
func mapEntries(int) []tableEntry { return nil }
