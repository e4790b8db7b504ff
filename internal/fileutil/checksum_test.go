package fileutil

import (
	"bytes"
	"testing"
)

func TestNoFlippedBitChangesCheckedJSON(t *testing.T) {
	type state struct {
		Size int `json:"size"`
	}
	expected := state{Size: 4711}
	data, err := EncodeCheckedJSON(expected)
	for _, intact := range [][]byte{data, []byte(`{"size":4711}`)} {
		var actual state
		if decodeErr := DecodeCheckedJSON(intact, &actual); err != nil || decodeErr != nil || actual != expected {
			t.Fatalf("%s decodes to %v with errors %v and %v", intact, actual, err, decodeErr)
		}
	}
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		var actual state
		if DecodeCheckedJSON(damaged, &actual) == nil && actual != expected {
			t.Errorf("%s decodes to %v without an error", damaged, actual)
		}
	}
}
