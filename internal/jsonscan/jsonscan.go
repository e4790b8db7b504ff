// Package jsonscan reads untrusted JSON without reflection, maps or copies. One pass validates a text and indexes all of
// its values, and every later lookup walks only that index.
//
// It agrees with encoding/json: the same texts are valid, strings and names decode equally, and
// the last of several members with one name counts. Names are case-sensitive.
package jsonscan

import (
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
	"unsafe"
)

// Kind is the type of a Value.
type Kind uint8

// The values of Kind. Absent is that of the zero Value.
const (
	Absent Kind = iota
	Null
	Boolean
	Number
	String
	Array
	Object
)

// Document is an indexed JSON text.
type Document struct {
	text  string
	nodes []node
}

// maxPooledNodeCount keeps the index of a large text out of the pool.
const maxPooledNodeCount = 4096

var documents = sync.Pool{New: func() any { return new(Document) }}

// Parse indexes data. The Document's values, and the strings that they return, alias data. So the caller must
// not modify data while it uses them, and must clone a string that it keeps.
func Parse(data []byte) *Document {
	d := documents.Get().(*Document)
	d.text = unsafe.String(unsafe.SliceData(data), len(data))
	if len(data) > math.MaxInt32 {
		return d
	}
	if end := d.scanValue(skipSpace(d.text, 0), 0, node{}); end == invalidOffset || skipSpace(d.text, end) != len(data) {
		d.nodes = d.nodes[:0]
	}
	return d
}

// Release lets a later Parse reuse the index. The Document and its values must not be used afterwards.
func (d *Document) Release() {
	if d.text, d.nodes = "", d.nodes[:0]; cap(d.nodes) <= maxPooledNodeCount {
		documents.Put(d)
	}
}

// GetRoot returns the whole text's value, which is absent if the text is invalid.
func (d *Document) GetRoot() Value {
	if len(d.nodes) == 0 {
		return Value{}
	}
	return Value{d, 0}
}

// Value is one value of a Document. The zero Value is absent.
type Value struct {
	document *Document
	index    uint32
}

func (v Value) getNode() *node { return &v.document.nodes[v.index] }

// Exists reports whether the value is present, even as null.
func (v Value) Exists() bool { return v.document != nil }

// GetKind returns the value's type.
func (v Value) GetKind() Kind {
	if v.document == nil {
		return Absent
	}
	return v.getNode().kind
}

// IsObject reports whether the value is an object.
func (v Value) IsObject() bool { return v.GetKind() == Object }

// IsArray reports whether the value is an array.
func (v Value) IsArray() bool { return v.GetKind() == Array }

// HasElements reports whether the value is an array that is not empty.
func (v Value) HasElements() bool { return v.IsArray() && v.getNode().next > v.index+1 }

// GetRaw returns the value as the text spells it, or "" if it is absent.
func (v Value) GetRaw() string {
	if v.document == nil {
		return ""
	}
	located := v.getNode()
	return v.document.text[located.start:located.end]
}

// GetString returns the value's text, or "" if it is not a string.
func (v Value) GetString() string {
	if v.GetKind() != String {
		return ""
	}
	located := v.getNode()
	return v.document.decodeString(located.start+1, located.end-1, located.isEncoded)
}

// GetNumber returns the nearest float64 of a number, which may be infinite, or 0 for any other value.
func (v Value) GetNumber() float64 {
	number, _ := strconv.ParseFloat(v.GetRaw(), 64)
	return number
}

// decodeString returns the text of the string whose content is between the offsets start and end.
func (d *Document) decodeString(start, end uint32, isEncoded bool) string {
	if isEncoded {
		return decodeQuoted(d.text[start-1 : end+1])
	}
	return d.text[start:end]
}

func decodeQuoted(quoted string) string {
	if !strings.Contains(quoted, `\`) && utf8.ValidString(quoted) {
		return quoted[1 : len(quoted)-1]
	}
	var text string
	_ = json.Unmarshal([]byte(quoted), &text) // Parse has validated it.
	return text
}

// VisitChildren yields the members of an object, or the elements of an array with empty names. It yields any other present value itself.
func (v Value) VisitChildren(yield func(name string, child Value) bool) {
	if kind := v.GetKind(); kind < Array {
		_ = kind != Absent && yield("", v)
		return
	}
	d := v.document
	for index, end := v.index+1, v.getNode().next; index < end; {
		child := &d.nodes[index]
		if !yield(d.decodeString(child.nameStart, child.nameEnd, child.isNameEncoded), Value{d, index}) {
			return
		}
		index = child.next
	}
}

// GetMember returns the last member of an object with name. It is absent if there is none, or if that is null.
func (v Value) GetMember(name string) Value {
	if !v.IsObject() {
		return Value{}
	}
	d, found := v.document, uint32(0)
	for index, end := v.index+1, v.getNode().next; index < end; {
		child := &d.nodes[index]
		if (int(child.nameEnd-child.nameStart) == len(name) || child.isNameEncoded) && d.decodeString(child.nameStart, child.nameEnd, child.isNameEncoded) == name {
			found = index
		}
		index = child.next
	}
	if found == 0 || d.nodes[found].kind == Null {
		return Value{}
	}
	return Value{d, found}
}

// escapePattern matches a surrogate pair, an unpaired surrogate, or the start of any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..|\\.`)

// HasMalformedText reports whether the JSON text data has invalid UTF-8 or an unpaired surrogate.
func HasMalformedText(data []byte) bool {
	return !utf8.Valid(data) || slices.ContainsFunc(escapePattern.FindAll(data, -1), func(escape []byte) bool { return len(escape) == len(`\ud800`) })
}
