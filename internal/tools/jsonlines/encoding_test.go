package jsonlines

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestUTF16LineWithUnpairedSurrogateIsRefused(t *testing.T) {
	input := []byte{0xFF, 0xFE}
	for _, character := range []byte(`{"key":"box-?","type":"hold"}` + "\n" + `{"key":"box","type":"hold"}`) {
		input = append(input, character, 0)
	}
	reader := NewReader(bytes.NewReader(bytes.Replace(input, []byte("?\x00"), []byte{0x3D, 0xD8}, 1)))
	if event, err := reader.ReadEvent(); entry.GetCode(err) != entry.CodeInvalidArgument {
		t.Errorf("line 1 has key %q and error %v, expected invalid_argument", event.Key, err)
	}
	if event, err := reader.ReadEvent(); err != nil || string(event.Key) != "box" {
		t.Errorf("line 2 has key %q and error %v, expected key box", event.Key, err)
	}
}
