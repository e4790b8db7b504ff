package replica

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// formatVersion is the first byte of every message, WAL record, proposal and apply state.
const formatVersion = 1

// maxMembers bounds the lists of Raft IDs in decoded input.
const maxMembers = 64

// maxCounter bounds the terms and indexes that peers send, so that no increment overflows.
const maxCounter = 1 << 62

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendFlags(buffer []byte, flags ...bool) []byte {
	return appendNumbers(buffer, packFlags(flags...))
}

// packFlags packs flags into one number, the first flag in the lowest bit.
func packFlags(flags ...bool) uint64 {
	var bits uint64
	for i, flag := range flags {
		if flag {
			bits |= 1 << i
		}
	}
	return bits
}

// reservedFlag is the value of the flags that pings and memberships of formatVersion must set for conditional appends.
const reservedFlag = true

// decoder reads the encodings of this package. Returned byte slices alias the input.
type decoder struct {
	codec.Reader
}

// newDecoder returns a decoder that has consumed and checked the format version.
func newDecoder(data []byte) *decoder {
	d := &decoder{codec.NewReader(data)}
	if version := d.ReadUint8(); version != formatVersion {
		d.Fail("format version is %d, expected %d", version, formatVersion)
	}
	return d
}

func appendIDs(buffer []byte, ids []uint64) []byte {
	return codec.AppendList(buffer, ids, binary.AppendUvarint)
}

func (d *decoder) readIDs() []uint64 {
	return codec.ReadList(&d.Reader, maxMembers, (*codec.Reader).ReadUvarint)
}

func (d *decoder) readHash() (hash entry.Hash) {
	d.ReadInto(hash[:])
	return hash
}

func (d *decoder) readFlags(flags ...*bool) {
	bits := d.ReadUvarint()
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}
