// Package index holds the rebuildable lookup data of shards in one Pebble
// database: inverted indexes from terms to positions, and Merkle tree nodes.
//
// One Pebble key per posting costs several microseconds, so postings are
// collected in memory, sorted, and stored as a run: a sequence of packed pages
// that covers a range of positions. Every mergeFanIn adjacent runs of one tier
// are merged into one run of the next, so a lookup seeks in a logarithmic number
// of runs. See journal/decisions/indexes.md. The runs of evicted records become stored runs, most of
// whose bytes are in the object store.
package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// Table selects one of the inverted indexes. Its values are part of the stored format.
type Table uint8

// The tables of an Index. The caller defines their terms.
const (
	TableKey Table = iota
	TableSequence
	TableKind
	TableErasure
	TableRejectedKey
	tableCount
)

// Term is a 128-bit lookup key.
type Term struct{ High, Low uint64 }

// Compare orders terms numerically.
func (t Term) Compare(other Term) int {
	if t.High != other.High {
		return cmp.Compare(t.High, other.High)
	}
	return cmp.Compare(t.Low, other.Low)
}

// Posting states that the record at Position has Term.
type Posting struct {
	Term
	Position uint64
}

// Postings holds the postings of each table, in position order.
type Postings [tableCount][]Posting

// Add appends one posting to table.
func (p *Postings) Add(table Table, term Term, position uint64) {
	p[table] = append(p[table], Posting{term, position})
}

// Reset empties every table and keeps its capacity.
func (p *Postings) Reset() {
	for table := range p {
		p[table] = p[table][:0]
	}
}

func (p Posting) isBefore(other Posting) bool {
	if p.High != other.High {
		return p.High < other.High
	}
	if p.Low != other.Low {
		return p.Low < other.Low
	}
	return p.Position < other.Position
}

func comparePostings(a, b Posting) int {
	if order := a.Compare(b.Term); order != 0 {
		return order
	}
	return cmp.Compare(a.Position, b.Position)
}

// A page stores each posting as a signed varint, four times the difference from
// the previous position plus one of these tags, and then what the tag requires.
const (
	tagSameTerm   = iota // nothing
	tagNextTerm          // nothing: Low is one higher, as in a stream's next sequence number
	tagSmallTerm         // uvarints of the difference of High, and of Low
	tagRandomTerm        // 16 bytes
)

const maxSmallLow = 1 << 48

// appendPage appends the encoding of sorted postings to page.
func appendPage(page []byte, postings []Posting) []byte {
	var previous Posting
	for _, posting := range postings {
		prefix := int64(posting.Position-previous.Position) << 2
		switch {
		case posting.Term == previous.Term:
			page = binary.AppendVarint(page, prefix+tagSameTerm)
		case posting.Term == Term{previous.High, previous.Low + 1}:
			page = binary.AppendVarint(page, prefix+tagNextTerm)
		case posting.Low < maxSmallLow:
			page = binary.AppendVarint(page, prefix+tagSmallTerm)
			page = binary.AppendUvarint(page, posting.High-previous.High)
			page = binary.AppendUvarint(page, posting.Low)
		default:
			page = binary.AppendVarint(page, prefix+tagRandomTerm)
			page = binary.BigEndian.AppendUint64(page, posting.High)
			page = binary.BigEndian.AppendUint64(page, posting.Low)
		}
		previous = posting
	}
	return page
}

var errMalformedPage = fmt.Errorf("%w: a page of postings does not decode", errCorrupt)

// decodePage appends the postings of page to postings.
func decodePage(postings []Posting, page []byte) ([]Posting, error) {
	err := visitPage(page, func(posting Posting) bool {
		postings = append(postings, posting)
		return true
	})
	return postings, err
}

// visitPage calls visit with the postings of page in order, until visit returns false.
func visitPage(page []byte, visit func(Posting) bool) error {
	var posting Posting
	for len(page) > 0 {
		prefix, length := binary.Varint(page)
		if length <= 0 {
			return errMalformedPage
		}
		page = page[length:]
		posting.Position += uint64(prefix >> 2)
		switch prefix & 3 {
		case tagNextTerm:
			posting.Low++
		case tagSmallTerm:
			highDelta, highLength := binary.Uvarint(page)
			low, lowLength := binary.Uvarint(page[max(highLength, 0):])
			if highLength <= 0 || lowLength <= 0 {
				return errMalformedPage
			}
			posting.Term = Term{posting.High + highDelta, low}
			page = page[highLength+lowLength:]
		case tagRandomTerm:
			if len(page) < 16 {
				return errMalformedPage
			}
			posting.Term = Term{binary.BigEndian.Uint64(page), binary.BigEndian.Uint64(page[8:])}
			page = page[16:]
		}
		if !visit(posting) {
			break
		}
	}
	return nil
}
