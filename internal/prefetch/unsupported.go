//go:build !amd64

package prefetch

import "unsafe"

func requestLines(*byte, int) {}

func requestRanges(unsafe.Pointer, int, int) {}
