package fileutil

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/ridgeway-exchange/chainlog/internal/codec/textinput"
)

// ReadText returns a text file as UTF-8, following and removing its byte order mark.
func ReadText(path string) ([]byte, error) {
	data, err := ReadFile(path, MaxSettingsBytes)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(textinput.NewDecoder(), data)
	if isConverted := !bytes.HasSuffix(data, text); isConverted && !utf8.Valid(text) {
		return nil, fmt.Errorf("%s is not valid UTF-16; save it as UTF-8", path)
	}
	return text, err
}

// DecodeJSON decodes one JSON value, and refuses unknown fields and any text after it.
func DecodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("there is text after its JSON object")
	}
	return nil
}
