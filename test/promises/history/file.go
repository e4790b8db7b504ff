package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// fileVersion starts a file, which is a Zstandard stream of gob values. Fragments of a History follow.
const fileVersion = "chainlog-history/1"

// Encoder writes a history in fragments.
type Encoder struct {
	compressor *zstd.Encoder
	encoder    *gob.Encoder
}

// NewEncoder starts a history file in output.
func NewEncoder(output io.Writer) (*Encoder, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	e := &Encoder{compressor, gob.NewEncoder(compressor)}
	return e, e.encoder.Encode(fileVersion)
}

// WriteFragment passes fragment to the output, so that it is readable even if Close is never called.
func (e *Encoder) WriteFragment(fragment History) error {
	return errors.Join(e.encoder.Encode(fragment), e.compressor.Flush())
}

// Close ends the file. It does not close the output.
func (e *Encoder) Close() error { return e.compressor.Close() }

// Decode calls visit with each fragment of a file. If the recorder was killed, the error wraps
// io.ErrUnexpectedEOF, and the fragments before it are valid.
func Decode(input io.Reader, visit func(History)) error {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var version string
	if err := decoder.Decode(&version); err != nil || version != fileVersion {
		return fmt.Errorf("the file starts with %q (error: %v), expected %q", version, err, fileVersion) //nolint:errorlint // A missing version must not pass for a truncated file.
	}
	for {
		var fragment History
		if err := decoder.Decode(&fragment); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(fragment)
	}
}
