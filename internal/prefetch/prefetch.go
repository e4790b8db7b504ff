// Package prefetch asks the processor to load memory into its cache, without waiting for it.
package prefetch

//go:generate go run -C ../crypto/simd/generator . -kernels prefetch -out ../../../prefetch/kernel_amd64.s

import "unsafe"

// MaxBytes bounds how much of the cache one long value displaces before it is needed.
const MaxBytes = 2048

// RequestBytes starts loading the beginning of data. It does nothing on processors other than x86-64.
func RequestBytes(data []byte) {
	if len(data) > 0 {
		requestLines(&data[0], min(len(data), MaxBytes))
	}
}

// RequestRanges is RequestBytes for the length bytes at each of starts, which may be nil or overrun their objects.
//
// A prefetch occupies the processor until its address is translated. Only prefetches that directly
// follow each other overlap those waits, so compute all addresses first.
func RequestRanges[T any](starts []*T, length int) {
	if len(starts) > 0 {
		requestRanges(unsafe.Pointer(&starts[0]), len(starts), length)
	}
}

// RequestValues is RequestRanges for the memory of each value.
func RequestValues[T any](values []*T) {
	var value *T
	RequestRanges(values, int(unsafe.Sizeof(*value)))
}
