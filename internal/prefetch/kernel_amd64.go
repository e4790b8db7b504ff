package prefetch

import "unsafe"

// requestLines prefetches each cache line that overlaps the length bytes at start.
//
//go:noescape
func requestLines(start *byte, length int)

// requestRanges is requestLines for each of the count pointers at starts, at least one. No branch depends on a pointer.
//
//go:noescape
func requestRanges(starts unsafe.Pointer, count, length int)
