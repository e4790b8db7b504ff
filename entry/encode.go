package entry

import (
	"encoding/binary"
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const (
	continuesFlag  = 0x80 // in the kind byte
	signatureBytes = 32 + 64
	maxHeaderBytes = 2 + binary.MaxVarintLen64 + 1 + binary.MaxVarintLen64 + 4
)

// Encode returns the canonical encoding of e. It does not check e: see Validate.
func (e *Entry) Encode() []byte {
	size := maxHeaderBytes + 3 + len(e.Signatures)*signatureBytes
	for i := range e.Events {
		size += e.Events[i].getEncodedSize()
	}
	return e.AppendEncoding(make([]byte, 0, size))
}

// AppendEncoding appends the canonical encoding of e to buffer.
func (e *Entry) AppendEncoding(buffer []byte) []byte {
	buffer = e.appendHeader(buffer)
	if e.Kind == KindEvents {
		buffer = binary.AppendUvarint(buffer, uint64(len(e.Events)))
		for i := range e.Events {
			buffer = e.Events[i].appendEncoding(buffer)
		}
	} else if fields := e.getFields(); fields != nil {
		buffer = fields.appendEncoding(buffer)
	}
	return appendSignatures(buffer, e.Signatures)
}

func (e *Entry) appendHeader(buffer []byte) []byte {
	kind := byte(e.Kind)
	if e.Continues {
		kind |= continuesFlag
	}
	buffer = append(buffer, FormatVersion, kind)
	buffer = binary.AppendUvarint(buffer, e.Grant)
	buffer = append(buffer, e.Stream)
	buffer = binary.AppendUvarint(buffer, e.Sequence)
	return binary.BigEndian.AppendUint32(buffer, e.Session)
}

func appendSignatures(buffer []byte, signatures []Signature) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(signatures)))
	for i := range signatures {
		buffer = append(buffer, signatures[i].PublicKey[:]...)
		buffer = append(buffer, signatures[i].Value[:]...)
	}
	return buffer
}

func (e *Event) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(buffer, e.Type)
	buffer = binary.AppendUvarint(buffer, e.ErasedBy)
	if e.IsStub() {
		return append(append(buffer, e.KeyHash[:]...), e.Commitment[:]...)
	}
	buffer = append(buffer, e.Salt[:]...)
	return codec.AppendBytes(codec.AppendBytes(buffer, e.Key), e.Payload)
}

// getEncodedSize returns the event's size as it counts toward MaxEntryBytes, which for a stub is
// that of its type alone.
func (e *Event) getEncodedSize() int {
	size := getPrefixedSize(len(e.Type))
	if e.IsStub() {
		return size
	}
	return size + 1 + len(e.Salt) + getPrefixedSize(len(e.Key)) + getPrefixedSize(len(e.Payload))
}

func getPrefixedSize(length int) int { return getVarintSize(uint64(length)) + length }

func getVarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
