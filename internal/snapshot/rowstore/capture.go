package rowstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

// ErrCaptureClosed reports a read of a Capture that was closed, or whose Store was cleared.
var ErrCaptureClosed = errors.New("row capture is closed")

// ErrPageReleased reports a read of a page that was released and has changed since the capture's start.
var ErrPageReleased = errors.New("the captured page was released and has changed")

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
	// Pages lists the pages that have rows, if only expired ones, in ascending order.
	Pages []PageVersion

	store          *Store
	expiredThrough uint32
	// preimages has a log for each page that is not released. It is nil once
	// closed, and guarded by store.captureMutex.
	preimages     map[uint32]*preimageLog
	preimageBytes int
}

// StartCapture captures the last commit. The caller must close the Capture.
func (s *Store) StartCapture() *Capture {
	s.captureMutex.Lock()
	capture := &Capture{
		Position: s.position, Pages: make([]PageVersion, 0, len(s.pages)),
		store: s, expiredThrough: s.expiredThrough, preimages: make(map[uint32]*preimageLog, len(s.pages)),
	}
	logs := make([]preimageLog, len(s.pages))
	for number, p := range s.pages {
		capture.preimages[number] = &logs[len(capture.Pages)]
		capture.Pages = append(capture.Pages, PageVersion{Number: number, Version: p.version})
	}
	s.captures = append(s.captures, capture)
	s.captureMutex.Unlock()
	slices.SortFunc(capture.Pages, comparePageNumbers)
	return capture
}

func comparePageNumbers(a, b PageVersion) int { return cmp.Compare(a.Number, b.Number) }

// Close ends the Capture and frees the rows that were saved for it.
func (c *Capture) Close() {
	for _, page := range c.Pages {
		c.ReleasePage(page.Number)
	}
	c.store.captureMutex.Lock()
	defer c.store.captureMutex.Unlock()
	c.preimages = nil
	c.store.captures = slices.DeleteFunc(c.store.captures, func(other *Capture) bool { return other == c })
}

// discardPreimages closes the Capture for a caller that holds store.captureMutex.
func (c *Capture) discardPreimages() {
	for _, log := range c.preimages {
		log.freeRecords()
	}
	c.preimages = nil
}

// GetPreimageBytes returns the size of all rows that have been saved for the Capture.
func (c *Capture) GetPreimageBytes() int {
	c.store.captureMutex.RLock()
	defer c.store.captureMutex.RUnlock()
	return c.preimageBytes
}

// ReleasePage frees the saved rows of a page, and saves no more. The page stays readable only while it is unchanged.
func (c *Capture) ReleasePage(number uint32) {
	c.store.captureMutex.Lock()
	log := c.preimages[number]
	delete(c.preimages, number)
	c.store.captureMutex.Unlock()
	if log != nil {
		log.freeRecords()
	}
}

// ReadPage returns copies of the captured rows of a page, ordered by key hash.
// It is safe for concurrent use.
func (c *Capture) ReadPage(number uint32) ([]snapshot.Row, error) {
	return new(PageReader).ReadPage(c, number)
}

// inspectPage calls inspect under the read lock, with the page's current members and its preimages.
func (c *Capture) inspectPage(number uint32, inspect func(*page, *preimageLog)) error {
	c.store.captureMutex.RLock()
	defer c.store.captureMutex.RUnlock()
	if c.preimages == nil {
		return ErrCaptureClosed
	}
	current, log := c.store.pages[number], c.preimages[number]
	if current == nil {
		current = &page{}
	}
	if log == nil {
		index, isCaptured := slices.BinarySearchFunc(c.Pages, PageVersion{Number: number}, comparePageNumbers)
		if log = (&preimageLog{}); !isCaptured {
			current = &page{}
		} else if current.version != c.Pages[index].Version {
			return ErrPageReleased
		}
	}
	inspect(current, log)
	return nil
}

// minReaderBlockBytes is the size of a PageReader's first block. Further ones double up to blockpool.BlockSize.
const minReaderBlockBytes = 8 << 10

// PageReader reads captured pages into memory that it reuses. The zero value is ready for one goroutine.
type PageReader struct {
	// Yield, if set, is called outside the locks after each small part of a page.
	Yield func()

	// blocks hold the copies up to blockIndex, and are empty after it. Growing one slice instead would
	// copy megabytes to new memory, without a chance to yield.
	blocks     [][]byte
	blockIndex int
	// order can have a row twice, with the same content.
	order []recordReference
	rows  []snapshot.Row
}

type recordReference struct {
	keyHashPrefix      uint64
	blockIndex, offset uint32
}

// ReadPage is Capture.ReadPage with rows that are valid until the next call.
func (r *PageReader) ReadPage(c *Capture, number uint32) ([]snapshot.Row, error) {
	for index := range r.blocks {
		r.blocks[index] = r.blocks[index][:0]
	}
	r.blockIndex, r.order = 0, r.order[:0]
	if err := r.copyUnchangedRecords(c, number); err != nil {
		return nil, err
	}
	if err := r.copyPreimages(c, number); err != nil {
		return nil, err
	}
	slices.SortFunc(r.order, r.compareKeyHashes)
	r.order = slices.CompactFunc(r.order, func(a, b recordReference) bool { return r.compareKeyHashes(a, b) == 0 })
	r.rows = slices.Grow(r.rows[:0], len(r.order))[:len(r.order)]
	for index, reference := range r.order {
		if r.getRecord(reference).decodeRow(&r.rows[index]); index%rowsPerLock == 0 {
			r.yieldProcessor()
		}
	}
	return r.rows, nil
}

func (r *PageReader) yieldProcessor() {
	if r.Yield != nil {
		r.Yield()
	}
}

func (r *PageReader) getRecord(reference recordReference) record {
	return r.blocks[reference.blockIndex][reference.offset:]
}

func (r *PageReader) compareKeyHashes(a, b recordReference) int {
	if a.keyHashPrefix != b.keyHashPrefix {
		return cmp.Compare(a.keyHashPrefix, b.keyHashPrefix)
	}
	const size = len(entry.KeyHash{})
	return bytes.Compare(r.getRecord(a)[keyHashOffset:][:size], r.getRecord(b)[keyHashOffset:][:size])
}

// prepareSection yields, and makes room for the next critical section, in which an allocation would delay the writer.
func (r *PageReader) prepareSection() {
	r.yieldProcessor()
	if len(r.blocks) <= r.blockIndex+1 && len(r.order) != 0 {
		r.addBlock(0)
	}
	r.order = slices.Grow(r.order, rowsPerLock)
}

func (r *PageReader) addBlock(minBytes int) {
	size := minReaderBlockBytes
	if count := len(r.blocks); count != 0 {
		size = min(2*cap(r.blocks[count-1]), blockpool.BlockSize)
	}
	r.blocks = append(r.blocks, make([]byte, 0, max(size, minBytes)))
}

// copyRecord takes a record without padding.
func (r *PageReader) copyRecord(source record) {
	for r.blockIndex < len(r.blocks) && cap(r.blocks[r.blockIndex])-len(r.blocks[r.blockIndex]) < len(source) {
		if len(r.blocks[r.blockIndex]) == 0 {
			r.blocks[r.blockIndex] = make([]byte, 0, len(source))
		} else {
			r.blockIndex++
		}
	}
	if r.blockIndex == len(r.blocks) {
		r.addBlock(len(source))
	}
	block := &r.blocks[r.blockIndex]
	r.order = append(r.order, recordReference{binary.BigEndian.Uint64(source[keyHashOffset:]), uint32(r.blockIndex), uint32(len(*block))})
	*block = append(*block, source...)
}

func (r *PageReader) copyUnchangedRecords(c *Capture, number uint32) (err error) {
	// A removal moves the last member down, so a descending scan that releases the
	// lock can see a row twice but misses none.
	for end := math.MaxInt; end > 0 && err == nil; {
		r.prepareSection()
		err = c.inspectPage(number, func(p *page, log *preimageLog) {
			end = min(end, len(p.members))
			start := max(end-rowsPerLock, 0)
			fingerprints := make([]fingerprint, 0, rowsPerLock)
			for _, m := range p.members[start:end] {
				fingerprints = append(fingerprints, m.fingerprint)
			}
			c.store.prefetchRecords(fingerprints)
			for index := start; index < end; index++ {
				current := c.store.findMember(number, p, index)
				if _, hasChanged := log.changedKeys[current.getKeyHash()]; !hasChanged && !c.store.isExpired(current.getExpiry(), c.expiredThrough) {
					r.copyRecord(current.trimPadding())
				}
			}
			end = start
		})
	}
	return err
}

// copyPreimages can miss the records that are saved meanwhile, which copyUnchangedRecords has copied.
func (r *PageReader) copyPreimages(c *Capture, number uint32) (err error) {
	for index, hasMore := 0, true; hasMore && err == nil; index++ {
		r.prepareSection()
		err = c.inspectPage(number, func(_ *page, log *preimageLog) {
			for _, list := range [][][]byte{log.blocks, log.oversizeRecords} {
				for offset := 0; index < len(list) && offset < len(list[index]); {
					saved := record(list[index][offset:]).trimPadding()
					r.copyRecord(saved)
					offset += len(saved)
				}
			}
			hasMore = index+1 < max(len(log.blocks), len(log.oversizeRecords))
		})
	}
	return err
}
