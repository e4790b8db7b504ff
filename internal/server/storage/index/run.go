package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	pagePostingCount = 128
	maxBatchBytes    = 256 << 10
	postingKeyBytes  = 24
)

var errMissingPage = fmt.Errorf("%w: a page of postings is missing", errCorrupt)

// Every Pebble key is an index's ID, one of these bytes, and a suffix. Releases up to 8709d7a4 have also used 's' and 'u'.
const (
	keyManifest = 'm' // no suffix
	keyNode     = 'n' // height, offset
	keyPage     = 'p' // tier, the run's first position, table, the page's last posting
	keyRecord   = 'r' // position
)

func makeKey(id uint64, keyType byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 48), id), keyType)
}

// run describes the stored postings of the positions First to Last. Its pages
// may also hold postings above Last, left by a crash; those are ignored.
type run struct {
	First, Last uint64
	Tier        uint8
	TableMask   uint8 // bit t is set if table t has a page
}

func (r run) hasTable(table Table) bool { return r.TableMask&(1<<table) != 0 }

func (r run) makePrefix(id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(makeKey(id, keyPage), r.Tier), r.First)
}

// decodeRunPrefix returns the Tier and First of a page's key.
func decodeRunPrefix(key []byte) run {
	suffix := key[len(makeKey(0, keyPage)):]
	return run{Tier: suffix[0], First: binary.BigEndian.Uint64(suffix[1:])}
}

// deleteRuns deletes the pages of the adjacent runs first to last of one tier.
func deleteRuns(batch *pebble.Batch, id uint64, first, last run) error {
	return batch.DeleteRange(first.makePrefix(id), append(last.makePrefix(id), byte(tableCount)), nil)
}

func appendPostingKey(prefix []byte, posting Posting) []byte {
	prefix = binary.BigEndian.AppendUint64(prefix, posting.High)
	prefix = binary.BigEndian.AppendUint64(prefix, posting.Low)
	return binary.BigEndian.AppendUint64(prefix, posting.Position)
}

// runWriter stores the pages of one run. They take effect when a manifest lists the run.
type runWriter struct {
	database *Database
	batch    *pebble.Batch
	id       uint64
	run      run
	page     []byte
	previous Posting // the key of the table's last page
}

// writePostings stores sorted postings that follow those already written to table.
func (w *runWriter) writePostings(table Table, postings []Posting) error {
	for pagePostings := range slices.Chunk(postings, pagePostingCount) {
		w.run.TableMask |= 1 << table
		if err := w.writePage(table, pagePostings[len(pagePostings)-1], func(page []byte) []byte { return appendPage(page, pagePostings) }); err != nil {
			return err
		}
	}
	return nil
}

// finishTable ends a table that has postings with an empty page under the highest key.
func (w *runWriter) finishTable(table Table) error {
	defer func() { w.previous = Posting{} }()
	if !w.run.hasTable(table) {
		return nil
	}
	return w.writePage(table, Posting{Term{math.MaxUint64, math.MaxUint64}, math.MaxUint64}, func(page []byte) []byte { return page })
}

// writePage stores a page under the key last. The value begins with the
// previous page's key, which lets a cursor notice a missing page: Pebble loses
// whole tables silently if its own manifest is truncated.
func (w *runWriter) writePage(table Table, last Posting, appendContent func([]byte) []byte) error {
	w.page, w.previous = appendContent(appendPostingKey(w.page[:0], w.previous)), last
	if err := w.batch.Set(appendPostingKey(append(w.run.makePrefix(w.id), byte(table)), last), w.page, nil); err != nil {
		return err
	}
	if w.batch.Len() < maxBatchBytes {
		return nil
	}
	return w.commitPages()
}

func (w *runWriter) commitPages() error {
	defer w.batch.Reset()
	return w.database.commit(w.batch, pebble.NoSync)
}

// cursor reads one table of one run in ascending order. Cursors may share an iterator.
type cursor struct {
	iterator    *pebble.Iterator
	prefix      []byte
	source      run
	table       Table
	readBlock   blockReader // for a remote table
	first, last uint64      // a merge omits the other positions
	previous    Posting     // the last posting before page
	page        []Posting   // the decoded page
	remaining   []Posting   // its unread suffix; empty at the end of the table
}

func newCursor(iterator *pebble.Iterator, id uint64, source run, table Table) *cursor {
	return &cursor{iterator: iterator, prefix: append(source.makePrefix(id), byte(table)), source: source, table: table, last: source.Last}
}

func (c *cursor) isRemote() bool { return c.source.isStored() && c.table.isRemote() }

// findPage returns the value of the first page that has a posting at or after target.
func (c *cursor) findPage(target Posting) ([]byte, error) {
	target.Position = max(target.Position, 1) // The first page follows the zero posting.
	key := appendPostingKey(c.prefix, target)
	if !c.iterator.SeekGE(key) || !bytes.HasPrefix(c.iterator.Key(), c.prefix) {
		return nil, cmp.Or(c.iterator.Error(), errMissingPage)
	}
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	if len(value) < postingKeyBytes || bytes.Compare(value[:postingKeyBytes], key[len(c.prefix):]) >= 0 {
		return nil, errMissingPage
	}
	return value, nil
}

// readPage returns the postings of the result of findPage, or the block to which it refers, and the last posting before them.
func (c *cursor) readPage(target Posting) (content []byte, previous Posting, _ error) {
	value, err := c.findPage(target)
	if err != nil {
		return nil, previous, err
	}
	content = value[postingKeyBytes:]
	previous = Posting{Term{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, binary.BigEndian.Uint64(value[16:])}
	if c.isRemote() && len(content) > 0 {
		var reference blockReference
		if reference, _, err = decodeStoredPage(content); err == nil {
			content, err = c.readBlock(c.source, reference)
		}
	}
	return content, previous, err
}

// loadPage decodes the result of readPage.
func (c *cursor) loadPage(target Posting) error {
	c.remaining = nil
	content, previous, err := c.readPage(target)
	if c.previous = previous; err == nil {
		c.page, err = decodePage(c.page[:0], content)
	}
	if err == nil {
		c.remaining = c.page
	}
	return err
}

// seek moves forward to the first posting at or after target.
func (c *cursor) seek(target Posting) error {
	if len(c.remaining) == 0 || c.remaining[len(c.remaining)-1].isBefore(target) {
		if err := c.loadPage(target); err != nil {
			return err
		}
	}
	skipCount, _ := slices.BinarySearchFunc(c.remaining, target, comparePostings)
	c.remaining = c.remaining[skipCount:]
	return nil
}

// findPredecessor returns the last posting before target, or the zero posting. It does not move the cursor.
// Hashed terms rarely share a page, so it decodes only up to target and keeps nothing.
func (c *cursor) findPredecessor(target Posting) (Posting, error) {
	content, predecessor, err := c.readPage(target)
	if err == nil {
		err = visitPage(content, func(posting Posting) bool {
			isBefore := posting.isBefore(target)
			if isBefore {
				predecessor = posting
			}
			return isBefore
		})
	}
	return predecessor, err
}

// advance moves past the current posting.
func (c *cursor) advance() error {
	if len(c.remaining) > 1 {
		c.remaining = c.remaining[1:]
		return nil
	}
	return c.seek(Posting{c.remaining[0].Term, c.remaining[0].Position + 1})
}

// visitTerms calls visit for the positions from to to of each of the sorted
// terms, and reports whether visit always returned true.
func (c *cursor) visitTerms(terms []Term, from, to uint64, visit func(Posting) bool) (bool, error) {
	to = min(to, c.last)
	for _, term := range terms {
		if mayHaveTerm, err := c.mayHaveTerm(term); err != nil {
			return true, err
		} else if !mayHaveTerm {
			continue
		}
		err := c.seek(Posting{term, from})
		for err == nil && len(c.remaining) > 0 && c.remaining[0].Term == term && c.remaining[0].Position <= to {
			if !visit(c.remaining[0]) {
				return false, nil
			}
			err = c.advance()
		}
		if err != nil || len(c.remaining) == 0 {
			return true, err
		}
	}
	return true, nil
}
