package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// ErrCaptureClosed reports a read of a Capture that was closed, or whose Store was cleared.
var ErrCaptureClosed = errors.New("row capture is closed")

// PageVersion identifies the content of a page: within one Store, a page has the
// same rows whenever it has the same version.
type PageVersion struct {
	Number  uint32
	Version uint64
}

// Capture is the state of a Store at one commit. It copies nothing at its start:
// while it is open, the writer saves each row before its first change.
type Capture struct {
	// Position is the position of the captured commit.
	Position uint64
	// Pages lists the pages that have rows, in ascending order.
	Pages []PageVersion

	store *Store
	// preimages maps a page and key hash to the captured row, or to nil for a row
	// that was added later. It is nil once closed, and guarded by store.captureMutex.
	preimages map[uint32]map[entry.KeyHash]*snapshot.Row
}

// StartCapture captures the last commit. The caller must close the Capture.
func (s *Store) StartCapture() *Capture {
	capture := &Capture{store: s, preimages: map[uint32]map[entry.KeyHash]*snapshot.Row{}}
	s.captureMutex.Lock()
	capture.Position, capture.Pages = s.position, make([]PageVersion, 0, len(s.pages))
	for number, p := range s.pages {
		capture.Pages = append(capture.Pages, PageVersion{Number: number, Version: p.version})
	}
	s.captures = append(s.captures, capture)
	s.captureMutex.Unlock()
	slices.SortFunc(capture.Pages, func(a, b PageVersion) int { return cmp.Compare(a.Number, b.Number) })
	return capture
}

// Close ends the Capture and drops the rows that were saved for it.
func (c *Capture) Close() {
	c.store.captureMutex.Lock()
	defer c.store.captureMutex.Unlock()
	c.preimages = nil
	c.store.captures = slices.DeleteFunc(c.store.captures, func(other *Capture) bool { return other == c })
}

// ReadPage returns copies of the captured rows of a page, ordered by key hash.
// It is safe for concurrent use.
func (c *Capture) ReadPage(number uint32) ([]snapshot.Row, error) {
	var rows []snapshot.Row
	var buffer []byte
	var offsets []int
	var row snapshot.Row
	// A removal moves the last member down, so a descending scan that releases the
	// lock can see a row twice but misses none.
	for end := math.MaxInt; end > 0; {
		buffer, offsets, end = c.copyMembers(buffer[:0], offsets[:0], number, end)
		// An allocation can fault or assist the garbage collector, so it happens without the lock.
		rows = slices.Grow(rows, end+len(offsets))
		for _, offset := range offsets {
			record(buffer[offset:]).decodeRow(&row)
			rows = append(rows, row.Clone())
		}
	}
	rows, err := c.applyPreimages(rows, number)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(rows, func(a, b snapshot.Row) int { return bytes.Compare(a.KeyHash[:], b.KeyHash[:]) })
	return slices.CompactFunc(rows, func(a, b snapshot.Row) bool { return a.KeyHash == b.KeyHash }), nil
}

// copyMembers appends to buffer the current records of up to rowsPerLock members below the index
// end. It returns their offsets in buffer, and the lowest index that it read.
func (c *Capture) copyMembers(buffer []byte, offsets []int, number uint32, end int) ([]byte, []int, int) {
	c.store.captureMutex.RLock()
	defer c.store.captureMutex.RUnlock()
	p := c.store.pages[number]
	if p == nil {
		return buffer, offsets, 0
	}
	end = min(end, len(p.members))
	start := max(end-rowsPerLock, 0)
	fingerprints := make([]fingerprint, 0, rowsPerLock)
	for _, m := range p.members[start:end] {
		fingerprints = append(fingerprints, m.fingerprint)
	}
	c.store.prefetchRecords(fingerprints)
	for index := start; index < end; index++ {
		offsets = append(offsets, len(buffer))
		buffer = append(buffer, c.store.findMember(number, p, index)...)
	}
	return buffer, offsets, start
}

// applyPreimages replaces the rows that have changed since the capture's start.
func (c *Capture) applyPreimages(rows []snapshot.Row, number uint32) ([]snapshot.Row, error) {
	c.store.captureMutex.RLock()
	defer c.store.captureMutex.RUnlock()
	if c.preimages == nil {
		return nil, ErrCaptureClosed
	}
	preimages := c.preimages[number]
	rows = slices.DeleteFunc(rows, func(row snapshot.Row) bool {
		_, hasChanged := preimages[row.KeyHash]
		return hasChanged
	})
	for _, preimage := range preimages {
		if preimage != nil {
			rows = append(rows, *preimage)
		}
	}
	return rows, nil
}

// savePreimage gives every open capture the record of keyHash in a page, or nil
// if there is none, unless the capture has an earlier one.
func (s *Store) savePreimage(number uint32, keyHash entry.KeyHash, old record) {
	for _, capture := range s.captures {
		preimages := capture.preimages[number]
		if preimages == nil {
			preimages = map[entry.KeyHash]*snapshot.Row{}
			capture.preimages[number] = preimages
		}
		if _, isSaved := preimages[keyHash]; isSaved {
			continue
		}
		preimages[keyHash] = nil
		if old != nil {
			var row snapshot.Row
			old.decodeRow(&row)
			row = row.Clone()
			preimages[keyHash] = &row
		}
	}
}
