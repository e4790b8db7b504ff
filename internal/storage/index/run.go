package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	pagePostingCount = 128
	maxBatchBytes    = 256 << 10
)

// Every Pebble key is an index's ID, one of these bytes, and a suffix.
const (
	keyManifest = 'm' // no suffix
	keyNode     = 'n' // height, offset
	keyPage     = 'p' // tier, the run's first position, table, the page's last posting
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
}

// writePostings stores sorted postings that follow those already written to table.
func (w *runWriter) writePostings(table Table, postings []Posting) error {
	prefix := append(w.run.makePrefix(w.id), byte(table))
	for pagePostings := range slices.Chunk(postings, pagePostingCount) {
		w.run.TableMask |= 1 << table
		w.page = appendPage(w.page[:0], pagePostings)
		if err := w.batch.Set(appendPostingKey(prefix, pagePostings[len(pagePostings)-1]), w.page, nil); err != nil {
			return err
		}
		if w.batch.Len() >= maxBatchBytes {
			if err := w.commitPages(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *runWriter) commitPages() error {
	defer w.batch.Reset()
	return w.database.commit(w.batch, pebble.NoSync)
}

// cursor reads one table of one run in ascending order. Cursors may share an iterator.
type cursor struct {
	iterator  *pebble.Iterator
	prefix    []byte
	last      uint64
	page      []Posting // the decoded page
	remaining []Posting // its unread suffix; empty at the end of the table
}

func newCursor(iterator *pebble.Iterator, id uint64, source run, table Table) *cursor {
	return &cursor{iterator: iterator, prefix: append(source.makePrefix(id), byte(table)), last: source.Last}
}

// loadPage decodes the first page that has a posting at or after target.
func (c *cursor) loadPage(target Posting) error {
	c.remaining = nil
	if !c.iterator.SeekGE(appendPostingKey(c.prefix, target)) || !bytes.HasPrefix(c.iterator.Key(), c.prefix) {
		return c.iterator.Error()
	}
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		return err
	}
	c.page, err = decodePage(c.page[:0], value)
	c.remaining = c.page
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
