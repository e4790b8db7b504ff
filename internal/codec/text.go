package codec

import "encoding/binary"

// ContainsText reports whether at least a quarter of evenly spaced samples of data are ASCII. It
// predicts in nanoseconds whether compression, which takes about a microsecond for each kilobyte
// even of random data, would gain anything.
func ContainsText(data []byte) bool {
	const sampleCount, sampleBytes, highBits = 16, 8, 0x8080808080808080
	step, textCount := len(data)/sampleCount, 0
	if step < sampleBytes {
		return false
	}
	for i := range sampleCount {
		if binary.LittleEndian.Uint64(data[i*step:])&highBits == 0 {
			textCount++
		}
	}
	return textCount >= sampleCount/4
}
