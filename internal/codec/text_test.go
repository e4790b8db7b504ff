package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTextIsToldFromRandomAndShortData(t *testing.T) {
	text, random := bytes.Repeat([]byte(`{"id":1}`), 50), make([]byte, 400)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	if !ContainsText(text) || !ContainsText(append(random, text...)) {
		t.Error("ContainsText is false for data of which at least half is JSON")
	}
	if ContainsText(random) || ContainsText(text[:127]) {
		t.Error("ContainsText is true for random data or for 127 bytes")
	}
}
