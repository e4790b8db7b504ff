package spec

import (
	"encoding/binary"
	"fmt"
)

// reader returns zeros, and sets isMalformed, once the data runs out.
type reader struct {
	data        []byte
	offset      int
	isMalformed bool
}

func (r *reader) readFixed(size int) []byte {
	if size > len(r.data)-r.offset {
		r.isMalformed = true
		return make([]byte, size)
	}
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

func (r *reader) readByte() byte { return r.readFixed(1)[0] }

func (r *reader) readInt64() int64 { return int64(binary.BigEndian.Uint64(r.readFixed(8))) }

func (r *reader) readVarint() uint64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.isMalformed = true
		return 0
	}
	r.offset += size
	return value
}

// readCount reads the length of a list or byte string, whose elements take at least one byte each.
func (r *reader) readCount() int {
	count := r.readVarint()
	if count > uint64(len(r.data)-r.offset) {
		r.isMalformed = true
		return 0
	}
	return int(count)
}

func (r *reader) readBytes() []byte { return r.readFixed(r.readCount()) }

// Record is an encoded entry with its timestamp.
type Record struct {
	Timestamp int64
	Data      []byte
}

// DecodePage splits a page into its records, which alias it.
func DecodePage(page []byte) ([]Record, error) {
	var records []Record
	for r := (&reader{data: page}); r.offset < len(page); {
		if records = append(records, Record{r.readInt64(), r.readBytes()}); r.isMalformed {
			return nil, fmt.Errorf("page of %d bytes is malformed at byte %d", len(page), r.offset)
		}
	}
	return records, nil
}
