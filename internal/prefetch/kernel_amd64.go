package prefetch

// requestLines prefetches each cache line that overlaps the length bytes at start.
//
//go:noescape
func requestLines(start *byte, length int)
