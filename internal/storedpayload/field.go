// Package storedpayload encodes the payload that a view's state keeps.
package storedpayload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// HashSize is the size of the hash that stands for a missing payload.
const HashSize = sha256.Size

// Field is the part of a state that keeps the payload of one of the row's events.
//
//	field = varint(len(data) + 1) data | varint(0) hash:32
type Field struct {
	// Data is nil while the payload is missing.
	Data []byte
	// hash is set only while the payload is missing.
	hash []byte
}

// IsMissing reports whether the view has yet to fetch Data.
func (p Field) IsMissing() bool { return p.hash != nil }

// AppendEncoding appends the field to buffer.
func (p Field) AppendEncoding(buffer []byte) []byte {
	if p.IsMissing() {
		return append(append(buffer, 0), p.hash...)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(p.Data))+1), p.Data...)
}

// Decode returns the field at the start of encoded, and the bytes after it. Both alias encoded.
func Decode(encoded []byte) (_ Field, rest []byte, _ error) {
	if prefix, size := binary.Uvarint(encoded); size > 0 {
		switch body := encoded[size:]; {
		case prefix != 0 && prefix-1 <= uint64(len(body)):
			return Field{Data: body[: prefix-1 : prefix-1]}, body[prefix-1:], nil
		case prefix == 0 && len(body) >= HashSize:
			return Field{hash: body[:HashSize]}, body[HashSize:], nil
		}
	}
	return Field{}, nil, fmt.Errorf("%d bytes do not start with a complete stored payload", len(encoded))
}

// NewMissing returns the field of a missing payload with hash.
func NewMissing(hash []byte) Field { return Field{hash: hash} }

// GetHash returns nil unless the payload of field is missing.
func GetHash(field Field) []byte { return field.hash }
