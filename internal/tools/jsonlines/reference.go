package jsonlines

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// Reference names all events of Key or, if Position is not 0, one event. Its other fields are zero unless they were given.
type Reference struct {
	Key       string
	Shard     entry.ShardName
	Position  uint64
	Index     *int
	KeyHash   entry.KeyHash
	ChainHash entry.Hash
}

// ParseReference parses a result of ReadRawLine: a key as text or as a JSON string, or a JSON object with
// a "key", or with a "position" and an "index". It refuses a line that has two possible meanings.
func ParseReference(rawLine []byte) (Reference, error) {
	line := bytes.Trim(rawLine, whiteSpace)
	switch {
	case len(line) == 0:
		return Reference{}, errors.New("it is blank")
	case bytes.ContainsRune(line, utf8.RuneError), bytes.IndexByte(line, 0) >= 0:
		return Reference{}, errors.New("it is not valid UTF-8; save the file as UTF-8")
	case bytes.ContainsRune(line, '\r'):
		return Reference{}, errors.New("it has a bare CR; save the file with LF or CRLF line endings")
	case line[0] == '"' || line[0] == '{':
		return parseJSONReference(line)
	case bytes.ContainsAny(rawLine, ",;\t"):
		return Reference{}, errors.New("it has a comma, semicolon or tab, like a row of a table; keep only the key, or write it as a JSON string")
	case len(bytes.TrimSpace(rawLine)) != len(rawLine):
		return Reference{}, fmt.Errorf("key %.80q begins or ends with white space; remove it, or write the key as a JSON string", rawLine)
	}
	return Reference{Key: string(line)}, nil
}

func parseJSONReference(line []byte) (reference Reference, err error) {
	if !IsValid(line) {
		return reference, errors.New("it begins like JSON, but is not one JSON string or object")
	}
	document := jsonscan.Parse(line)
	defer document.Release()
	value := document.GetRoot()
	if !value.IsObject() {
		reference.Key, err = decodeText("key", value)
		return reference, err
	}
	hasMember := map[string]bool{}
	for rawName, member := range value.VisitChildren {
		// An ignored "Position" would widen the line to its whole key.
		name := strings.ToLower(strings.TrimSpace(rawName))
		if hasMember[name] {
			return reference, fmt.Errorf("%.40q appears twice", name)
		}
		hasMember[name] = true
		if err := reference.setMember(name, member); err != nil {
			return reference, err
		}
	}
	const choices = `give "position" and "index" for one event, or only "key" for all events of the key`
	switch {
	// The position in the answer of a query is that of an unrelated entry.
	case reference.Position != 0 && reference.Index != nil:
		return reference, nil
	case reference.Key == "":
		return reference, fmt.Errorf("it names no key and no event; %s", choices)
	}
	for _, name := range []string{"position", "index", "chain_hash", "key_hash", "timestamp", "type", "payload"} {
		if hasMember[name] {
			return reference, fmt.Errorf("it has %q, so it may mean one event or the whole key; %s", name, choices)
		}
	}
	return reference, nil
}

func (r *Reference) setMember(name string, value jsonscan.Value) (err error) {
	switch name {
	case "key":
		// The commands print null for a key that is not UTF-8.
		if value.GetKind() != jsonscan.Null {
			r.Key, err = decodeText(name, value)
		}
		return err
	case "shard":
		r.Shard, err = entry.ParseShardName(strings.Clone(value.GetString()))
	case "position":
		if r.Position, err = strconv.ParseUint(value.GetRaw(), 10, 64); r.Position == 0 {
			err = cmp.Or(err, strconv.ErrRange)
		}
	case "index":
		var index uint64
		index, err = strconv.ParseUint(value.GetRaw(), 10, 16)
		r.Index = new(int(index))
	case "key_hash":
		err = r.KeyHash.UnmarshalText([]byte(value.GetString()))
	case "chain_hash":
		err = r.ChainHash.UnmarshalText([]byte(value.GetString()))
	}
	if err != nil {
		return fmt.Errorf("%q is %.80s; expected a value as 'chainlog history --json' prints it", name, value.GetRaw())
	}
	return nil
}
