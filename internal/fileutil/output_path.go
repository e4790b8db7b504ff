package fileutil

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// CheckOutputPath fails if path holds a key, a trust file or a configuration, any of which may be the only copy.
// It judges the content, so no link or other spelling of the path passes. mayReplace, if not nil, accepts some PEM blocks.
func CheckOutputPath(path string, mayReplace func(*pem.Block) bool) error {
	if info, _ := os.Stat(path); info == nil || !info.Mode().IsRegular() {
		return nil // The write reports a path that it cannot use.
	}
	// No command reads its settings from a file that fails here for its size or encoding.
	text, err := ReadText(path)
	if _, isAccessError := errors.AsType[*fs.PathError](err); isAccessError {
		return err
	}
	newError := func(content string) error {
		return entry.Errorf(entry.CodeAlreadyExists, "%s holds %s and was not replaced; choose another path", path, content)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if mayReplace == nil || !mayReplace(block) {
			return newError("a key or a certificate")
		}
	}
	var settings struct {
		Countries json.RawMessage `json:"countries"`
		KeyFile   json.RawMessage `json:"key_file"`
	}
	if json.Unmarshal(text, &settings) == nil && (settings.Countries != nil || settings.KeyFile != nil) {
		return newError("a trust file or a configuration")
	}
	return nil
}
