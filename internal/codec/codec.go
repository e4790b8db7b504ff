// Package codec implements the primitives of the canonical binary encoding: minimal unsigned
// varints, big-endian fixed-width integers, and length-prefixed byte strings and lists.
package codec

import (
	"encoding/binary"
	"fmt"
	"math"
)

// AppendBytes appends value with its length as a varint prefix.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendList appends the element count as a varint and then each element.
func AppendList[T any](buffer []byte, list []T, appendElement func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(list)))
	for _, element := range list {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

// ReadList reads a list written by AppendList. An empty list is nil. The result grows only as
// elements are read, so a false count cannot cause a large allocation.
func ReadList[T any](reader *Reader, maxCount int, readElement func(*Reader) T) []T {
	var list []T
	for count := reader.ReadCount(maxCount); count > 0 && reader.err == nil; count-- {
		list = append(list, readElement(reader))
	}
	return list
}

// Reader decodes values from a byte slice. After the first error every read returns a zero
// value, so callers check once, with Finish or GetError.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// GetOffset returns the number of bytes consumed.
func (r *Reader) GetOffset() int { return r.offset }

// HasMore reports whether unread bytes remain and no error has occurred.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// GetError returns the first error, or nil.
func (r *Reader) GetError() error { return r.err }

// Fail records an error at the current offset, unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("at byte %d: %s", r.offset, fmt.Sprintf(format, arguments...))
		r.offset = len(r.data)
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.HasMore() {
		r.Fail("%d trailing bytes", len(r.data)-r.offset)
	}
	return r.err
}

func (r *Reader) readSlice(length uint64) []byte {
	if remaining := len(r.data) - r.offset; length > uint64(remaining) {
		r.Fail("field of %d bytes exceeds the %d remaining", length, remaining)
		return nil
	}
	start := r.offset
	r.offset += int(length)
	return r.data[start:r.offset:r.offset]
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) {
	copy(destination, r.readSlice(uint64(len(destination))))
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if value := r.readSlice(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// ReadUint16 reads a big-endian 16-bit integer.
func (r *Reader) ReadUint16() uint16 {
	var value [2]byte
	r.ReadInto(value[:])
	return binary.BigEndian.Uint16(value[:])
}

// ReadUint32 reads a big-endian 32-bit integer.
func (r *Reader) ReadUint32() uint32 {
	var value [4]byte
	r.ReadInto(value[:])
	return binary.BigEndian.Uint32(value[:])
}

// ReadInt64 reads a big-endian two's complement 64-bit integer.
func (r *Reader) ReadInt64() int64 {
	var value [8]byte
	r.ReadInto(value[:])
	return int64(binary.BigEndian.Uint64(value[:]))
}

// ReadBool reads a byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// ReadUvarint reads an unsigned varint that must have the minimal length.
func (r *Reader) ReadUvarint() uint64 {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	value, length := binary.Uvarint(r.data[r.offset:])
	if length <= 0 || (length > 1 && r.data[r.offset+length-1] == 0) {
		r.Fail("varint is truncated, too large or not minimal")
		return 0
	}
	r.offset += length
	return value
}

// NoLimit is the maxCount of a list that is bounded only by the size of its input.
const NoLimit = math.MaxInt

// ReadCount reads an element count of at most maxCount.
func (r *Reader) ReadCount(maxCount int) int {
	count := r.ReadUvarint()
	if count > uint64(maxCount) {
		r.Fail("list has %d elements, the limit is %d", count, maxCount)
		return 0
	}
	return int(count)
}

// ReadBytes reads a length-prefixed byte string. The result aliases the input.
func (r *Reader) ReadBytes() []byte { return r.readSlice(r.ReadUvarint()) }

// ReadRaw returns the next length bytes, which alias the input.
func (r *Reader) ReadRaw(length int) []byte { return r.readSlice(uint64(length)) }

// ReadString reads a length-prefixed byte string into a new string.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }
