package code

import (
	"math/bits"
	"sync"
)

// sizeClassBits gives each power of two 4 size classes, so that a buffer is at most a quarter larger than its content.
const sizeClassBits = 2

// bufferPools holds the unused buffers of each size class.
var bufferPools [bits.UintSize << sizeClassBits]sync.Pool

// Buffer is memory that Release makes available for reuse. One that is never released is left to the garbage collector.
type Buffer struct{ Bytes []byte }

// getSizeClass returns the smallest class that holds length bytes, and its capacity.
func getSizeClass(length int) (index, capacity int) {
	last := max(length, 2<<sizeClassBits) - 1
	shift := bits.Len(uint(last)) - 1 - sizeClassBits
	return shift<<sizeClassBits + last>>shift, (last>>shift + 1) << shift
}

// getBuffer returns length bytes of unspecified content.
func getBuffer(length int) *Buffer {
	index, capacity := getSizeClass(length)
	buffer, isPooled := bufferPools[index].Get().(*Buffer)
	if !isPooled {
		return &Buffer{make([]byte, length, capacity)}
	}
	buffer.Bytes = buffer.Bytes[:length]
	return buffer
}

// Release ends the use of the buffer and of every slice of its bytes.
func (b *Buffer) Release() {
	index, _ := getSizeClass(cap(b.Bytes))
	bufferPools[index].Put(b)
}
