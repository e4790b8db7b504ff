package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestReadUvarintAcceptsExactlyMinimalEncodings(t *testing.T) {
	random, edgeBytes := rand.New(rand.NewPCG(1, 2)), []byte{0, 1, 0x7f, 0x80, 0x81, 0xff, 0xff}
	for range 500_000 {
		data := make([]byte, random.IntN(13))
		for index := range data {
			if data[index] = byte(random.Uint32()); random.IntN(2) == 0 {
				data[index] = edgeBytes[random.IntN(len(edgeBytes))]
			}
		}
		expected, length := binary.Uvarint(data)
		isValid := length > 0 && bytes.Equal(data[:length], binary.AppendUvarint(nil, expected))
		reader := NewReader(data)
		actual := reader.ReadUvarint()
		if (reader.GetError() == nil) != isValid || isValid && (actual != expected || reader.GetOffset() != length) {
			t.Fatalf("ReadUvarint of %x = %d at offset %d with error %v; expected %d at offset %d, valid: %t", data, actual, reader.GetOffset(), reader.GetError(), expected, length, isValid)
		}
	}
}
