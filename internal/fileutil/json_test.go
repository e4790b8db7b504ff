package fileutil

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSavedJSONDecodesOnlyIfItIsOneKnownObject(t *testing.T) {
	for text, isValid := range map[string]bool{
		`{"a":1}`:             true,
		"\uFEFF{\"a\":1}\r\n": true,
		"\xff\xfe{\x00\"\x00a\x00\"\x00:\x001\x00}\x00": true,
		`{"a":1} {"a":2}`: false,
		`{"a":1,"b":2}`:   false,
	} {
		path := filepath.Join(t.TempDir(), "file.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var value struct{ A int }
		data, err := ReadText(path)
		if err == nil {
			err = DecodeJSON(data, &value)
		}
		if (err == nil) != isValid || (isValid && value.A != 1) {
			t.Errorf("%q: got value %d and error %v", text, value.A, err)
		}
	}
}
