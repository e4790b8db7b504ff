// Package jsonlines reads events from JSON lines of the form {"key": ..., "type": ..., "payload": ...}.
package jsonlines

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// MaxLineBytes limits a line. It leaves room for escapes and white space around the largest entry.
	MaxLineBytes = 2 * entry.MaxEntryBytes

	readBufferBytes = 64 << 10
	lineFormat      = `{"key": "...", "type": "...", "payload": ...}`
)

// LineScanner yields the lines of a text file that are not blank. It accepts a byte order mark,
// CRLF line endings and a missing final newline.
type LineScanner struct {
	reader     *bufio.Reader
	lineNumber int
	// isInLongLine reports that the rest of a refused line has yet to be skipped.
	isInLongLine bool
	hasEnded     bool
}

// NewLineScanner returns a scanner that reads from source.
func NewLineScanner(source io.Reader) *LineScanner {
	text := transform.NewReader(bufio.NewReaderSize(source, readBufferBytes), unicode.BOMOverride(transform.Nop))
	return &LineScanner{reader: bufio.NewReaderSize(text, MaxLineBytes)}
}

// ReadLine returns the next line without surrounding white space, or io.EOF. The line is valid
// until the next call. After a line that is too long, the next call continues with the following
// line; after a read error it returns io.EOF.
func (s *LineScanner) ReadLine() ([]byte, error) {
	for !s.hasEnded {
		line, err := s.reader.ReadSlice('\n')
		isRemainder := s.isInLongLine
		if !isRemainder {
			s.lineNumber++
		}
		s.isInLongLine = errors.Is(err, bufio.ErrBufferFull)
		s.hasEnded = err != nil && !s.isInLongLine
		switch {
		case s.hasEnded && !errors.Is(err, io.EOF):
			return nil, entry.Errorf(entry.CodeInvalidArgument, "read line %d: %v", s.lineNumber, err)
		case isRemainder:
			continue
		case s.isInLongLine:
			return nil, entry.Errorf(entry.CodeEntryTooLarge, "line %d exceeds %d bytes; an entry holds at most %d", s.lineNumber, MaxLineBytes, entry.MaxEntryBytes)
		}
		// Concatenated files have a byte order mark after the first line too.
		if line = bytes.Trim(bytes.TrimPrefix(line, []byte("\uFEFF")), " \t\r\n"); len(line) > 0 {
			return line, nil
		}
	}
	return nil, io.EOF
}

// GetLineNumber returns the number, from 1, of the line that the last call returned or refused.
func (s *LineScanner) GetLineNumber() int { return s.lineNumber }

// Reader reads one event from each line.
type Reader struct {
	*LineScanner
	line    bytes.Reader
	decoder *json.Decoder // reads line
}

// NewReader returns a reader of the events in source.
func NewReader(source io.Reader) *Reader {
	reader := &Reader{LineScanner: NewLineScanner(source)}
	reader.resetDecoder()
	return reader
}

func (r *Reader) resetDecoder() {
	r.decoder = json.NewDecoder(&r.line)
	// An unknown member would be neither signed nor stored.
	r.decoder.DisallowUnknownFields()
}

// ReadEvent returns the next event, which is within the limits of an entry, or io.EOF. The
// payload is the bytes of the line's value as written, or null if the line has none. Any other
// error is an *entry.Error that names the line, and the next call continues after that line.
func (r *Reader) ReadEvent() (entry.Event, error) {
	line, err := r.ReadLine()
	if err != nil {
		return entry.Event{}, err
	}
	event, err := r.parseEvent(line)
	if err != nil {
		r.resetDecoder()
		return entry.Event{}, entry.Errorf(entry.CodeInvalidArgument, "line %d: %v", r.lineNumber, err)
	}
	if err := (&entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{event}}).ValidateFields(); err != nil {
		coded := entry.AsError(err)
		return entry.Event{}, entry.Errorf(coded.Code, "line %d: %s", r.lineNumber, coded.Message)
	}
	return event, nil
}

// memberValue keeps a value as written, and counts the members that have its name.
type memberValue struct {
	data  []byte
	count int
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *memberValue) UnmarshalJSON(data []byte) error {
	v.data = bytes.Clone(data)
	v.count++
	return nil
}

func (r *Reader) parseEvent(line []byte) (entry.Event, error) {
	if !utf8.Valid(line) {
		return entry.Event{}, errors.New("it is not valid UTF-8; save the file as UTF-8")
	}
	if line[0] != '{' {
		return entry.Event{}, fmt.Errorf("it is not a JSON object; each line must be %s", lineFormat)
	}
	var members struct {
		Key     memberValue `json:"key"`
		Type    memberValue `json:"type"`
		Payload memberValue `json:"payload"`
	}
	r.line.Reset(line)
	endOffset := r.decoder.InputOffset() + int64(len(line))
	switch err := r.decoder.Decode(&members); {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return entry.Event{}, errors.New("the JSON object is incomplete; write each event on one line")
	case err != nil:
		return entry.Event{}, fmt.Errorf("%s; each line must be %s", strings.TrimPrefix(err.Error(), "json: "), lineFormat)
	case r.decoder.InputOffset() != endOffset && bytes.ContainsRune(line, '\r'):
		return entry.Event{}, errors.New("its objects are separated by a bare CR; save the file with LF or CRLF line endings")
	case r.decoder.InputOffset() != endOffset:
		return entry.Event{}, errors.New("text follows the JSON object; write one event a line, without a comma")
	case members.Payload.count > 1:
		return entry.Event{}, errors.New(`"payload" appears twice`)
	case members.Payload.count == 0:
		members.Payload.data = []byte("null")
	}
	key, err := members.Key.decodeText("key")
	if err != nil {
		return entry.Event{}, err
	}
	eventType, err := members.Type.decodeText("type")
	if err != nil {
		return entry.Event{}, err
	}
	return entry.Event{Type: eventType, Key: []byte(key), Payload: members.Payload.data}, nil
}

// decodeText returns the value of a member that must appear once, as a string that is not empty.
func (v *memberValue) decodeText(name string) (string, error) {
	switch {
	case v.count == 0:
		return "", fmt.Errorf("%q is missing; each line must be %s", name, lineFormat)
	case v.count > 1:
		return "", fmt.Errorf("%q appears twice", name)
	case v.data[0] != '"' || len(v.data) == len(`""`):
		return "", fmt.Errorf("%q is %.40s; it must be a string in quotes, and not empty", name, v.data)
	case !bytes.ContainsRune(v.data, '\\'):
		return string(v.data[1 : len(v.data)-1]), nil
	}
	var text string
	if err := json.Unmarshal(v.data, &text); err != nil {
		return "", err
	}
	// Decoding turns an unpaired surrogate into U+FFFD, which would merge distinct keys.
	if strings.ContainsRune(text, utf8.RuneError) {
		return "", fmt.Errorf("%q is %.40s, which has an invalid Unicode escape", name, v.data)
	}
	return text, nil
}
