// Package prefetch asks the processor to load memory into its cache, without waiting for it.
package prefetch

//go:generate go run -C ../signature/simd/generator . -kernels prefetch -out ../../../prefetch/kernel_amd64.s

// maxBytes bounds how much of the cache one long value displaces before it is needed.
const maxBytes = 2048

// RequestBytes starts loading the beginning of data. It does nothing on processors other than x86-64.
func RequestBytes(data []byte) {
	if len(data) > 0 {
		requestLines(&data[0], min(len(data), maxBytes))
	}
}
