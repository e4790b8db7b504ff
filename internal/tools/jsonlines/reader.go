// Package jsonlines reads events from JSON lines of the form {"key": ..., "type": ..., "payload": ...}.
package jsonlines

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec/textinput"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

const (
	// MaxLineBytes limits a line. It leaves room for escapes and white space around the largest entry.
	MaxLineBytes = 2 * entry.MaxEntryBytes

	maxIDBytes      = 200
	readBufferBytes = 64 << 10
	whiteSpace      = " \t\r\n"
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
	text := transform.NewReader(bufio.NewReaderSize(source, readBufferBytes), textinput.NewDecoder())
	return &LineScanner{reader: bufio.NewReaderSize(text, MaxLineBytes)}
}

// ReadLine returns the next line without surrounding white space, or io.EOF. The line is valid
// until the next call. After a line that is too long, the next call continues with the following
// line; after a read error it returns io.EOF.
func (s *LineScanner) ReadLine() ([]byte, error) {
	line, err := s.ReadRawLine()
	return bytes.Trim(line, whiteSpace), err
}

// ReadRawLine is ReadLine, but removes only the line ending.
func (s *LineScanner) ReadRawLine() ([]byte, error) {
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
		if line = bytes.TrimPrefix(line, []byte("\uFEFF")); len(bytes.TrimLeft(line, whiteSpace)) > 0 {
			return bytes.TrimRight(line, "\r\n"), nil
		}
	}
	return nil, io.EOF
}

// GetLineNumber returns the number, from 1, of the line that the last call returned or refused.
func (s *LineScanner) GetLineNumber() int { return s.lineNumber }

// Event is the content of a line.
type Event struct {
	entry.Event
	// IfLastPosition is nil unless the line has the member "if_last_position".
	IfLastPosition *uint64
	// ID is empty unless the line has the member "id".
	ID string
}

// Reader reads one event from each line.
type Reader struct{ *LineScanner }

// NewReader returns a reader of the events in source.
func NewReader(source io.Reader) Reader { return Reader{NewLineScanner(source)} }

// ReadEvent returns the next event, which is within the limits of an entry, or io.EOF. The
// payload is the bytes of the line's value as written, or null if the line has none. Any other
// error is an *entry.Error that names the line, and the next call continues after that line.
func (r Reader) ReadEvent() (Event, error) {
	line, err := r.ReadLine()
	if err != nil {
		return Event{}, err
	}
	event, err := parseEvent(line)
	if err != nil {
		return Event{}, entry.Errorf(entry.CodeInvalidArgument, "line %d: %v", r.lineNumber, err)
	}
	if err := (&entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{event.Event}}).ValidateFields(); err != nil {
		coded := entry.AsError(err)
		return Event{}, entry.Errorf(coded.Code, "line %d: %s", r.lineNumber, coded.Message)
	}
	return event, nil
}

// IsValid is json.Valid at several times its speed, and also requires UTF-8.
func IsValid(data []byte) bool {
	document := jsonscan.Parse(data)
	defer document.Release()
	return document.GetRoot().Exists() && utf8.Valid(data)
}

// explainInvalidLine returns why line is not one JSON object.
func explainInvalidLine(line []byte) error {
	if !utf8.Valid(line) {
		return errors.New("it is not valid UTF-8; save the file as UTF-8")
	}
	if line[0] != '{' {
		return fmt.Errorf("it is not a JSON object; each line must be %s", lineFormat)
	}
	switch err := json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)); {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the JSON object is incomplete; write each event on one line")
	case err != nil:
		return err
	case bytes.ContainsRune(line, '\r'):
		return errors.New("its objects are separated by a bare CR; save the file with LF or CRLF line endings")
	}
	return errors.New("text follows the JSON object; write one event a line, without a comma")
}

func parseEvent(line []byte) (Event, error) {
	document := jsonscan.Parse(line)
	defer document.Release()
	if !document.GetRoot().IsObject() || !utf8.Valid(line) {
		return Event{}, explainInvalidLine(line)
	}
	var key, eventType, payload, condition, id jsonscan.Value
	for name, value := range document.GetRoot().VisitChildren {
		var member *jsonscan.Value
		switch name {
		case "key":
			member = &key
		case "type":
			member = &eventType
		case "payload":
			member = &payload
		case "if_last_position":
			member = &condition
		case "id":
			member = &id
		default:
			// It would be neither signed nor stored.
			return Event{}, fmt.Errorf("unknown member %.40q; each line must be %s", name, lineFormat)
		}
		if member.Exists() {
			return Event{}, fmt.Errorf("%q appears twice", name)
		}
		*member = value
	}
	keyText, keyErr := decodeText("key", key)
	typeText, typeErr := decodeText("type", eventType)
	lastPosition, conditionErr := decodeCondition(condition)
	idText, idErr := decodeID(id)
	event := entry.Event{Type: typeText, Key: []byte(keyText), Payload: []byte(cmp.Or(payload.GetRaw(), "null"))}
	return Event{event, lastPosition, idText}, cmp.Or(keyErr, typeErr, conditionErr, idErr)
}

// decodeID takes an unsigned integer as the string of its digits.
func decodeID(value jsonscan.Value) (id string, err error) {
	if id = strings.Clone(value.GetRaw()); strings.Trim(id, "0123456789") != "" {
		id, err = decodeText("id", value)
	}
	if len(id) > maxIDBytes {
		return "", fmt.Errorf(`"id" has %d bytes; the limit is %d`, len(id), maxIDBytes)
	}
	return id, err
}

// decodeCondition refuses null, which is what a script writes when it has failed to read a position.
func decodeCondition(value jsonscan.Value) (*uint64, error) {
	if !value.Exists() {
		return nil, nil
	}
	position, err := strconv.ParseUint(value.GetRaw(), 10, 64)
	if err != nil {
		return nil, fmt.Errorf(`"if_last_position" is %.40s; it must be a position without quotes, or 0 for a key without events`, value.GetRaw())
	}
	return &position, nil
}

// decodeText returns a member's value, which must be a string that is not empty.
func decodeText(name string, value jsonscan.Value) (text string, err error) {
	switch {
	case !value.Exists():
		return "", fmt.Errorf("%q is missing; each line must be %s", name, lineFormat)
	case value.GetKind() != jsonscan.String || value.GetRaw() == `""`:
		return "", fmt.Errorf("%q is %.40s; it must be a string in quotes, and not empty", name, value.GetRaw())
	case !strings.ContainsRune(value.GetRaw(), '\\'):
		return strings.Clone(value.GetString()), nil
	}
	// Decoding turns an unpaired surrogate into U+FFFD, which would merge distinct keys.
	if json.Unmarshal([]byte(value.GetRaw()), &text) != nil || strings.ContainsRune(text, utf8.RuneError) {
		return "", fmt.Errorf("%q is %.40s, which has an invalid Unicode escape", name, value.GetRaw())
	}
	return text, nil
}
