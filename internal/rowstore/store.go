// Package rowstore holds the rows of one shard of a view, outside the Go heap.
//
// Records lie in dense slabs by size, a hash index finds them by key hash, and
// pages list them by first event for snapshots and expiry. Removed content is
// overwritten, and its memory returns to the kernel, at once.
//
// One goroutine, the writer, stages changes and commits them atomically. It does
// that work outside the locks that readers take: a record is written before the
// index refers to it, and overwritten only after the index has ceased to.
package rowstore

import (
	"hash/maphash"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// rowsPerLock bounds the work that a capture does in one critical section.
const rowsPerLock = MaxPrefetchCount

// Store is a set of rows at a position. ReadRow, GetUsage and StartCapture are
// safe for concurrent use; the other methods belong to the writer.
type Store struct {
	seed    maphash.Seed
	staging staging

	// captureMutex excludes captures from all changes, and is locked before the other mutexes.
	// Captures take the read lock, so that the writer waits for one critical section at most.
	captureMutex spinningMutex
	captures     []*Capture
	commitCount  uint64
	rowCount     int
	pages        map[uint32]*page
	growingPage  *page

	// readMutex guards the next three fields and the lengths of the slabs' block lists.
	readMutex spinningMutex
	position  uint64
	// expiredThrough hides expired rows from readers while they are being removed.
	expiredThrough uint32
	// isStagingVisible is set while a commit is under way, and the staging area is read-only.
	isStagingVisible bool
	slabs            [classCount]slab

	// Each of tableMutexes guards one table and the records that it refers to. Readers
	// lock it after readMutex; the writer holds one at a time, and not with readMutex.
	tableMutexes [tableCount]spinningMutex
	tables       [tableCount]table
}

// New returns an empty Store at position 0. Clear frees its memory.
func New() *Store {
	s := &Store{seed: maphash.MakeSeed(), pages: map[uint32]*page{}}
	s.staging.indexes = map[entry.KeyHash]int{}
	for class := 1; class < classCount; class++ {
		s.slabs[class] = newSlab(class, &s.readMutex)
	}
	return s
}

// ReadRow returns a copy of the committed row of keyHash, if there is one, and
// the position of the last commit.
func (s *Store) ReadRow(keyHash entry.KeyHash) (row snapshot.Row, found bool, position uint64) {
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	tableMutex := &s.tableMutexes[s.getFingerprint(keyHash).getTableIndex()]
	tableMutex.RLock()
	defer tableMutex.RUnlock()
	if s.isStagingVisible {
		found = s.GetRow(keyHash, &row)
	} else {
		found = s.lookUpRow(keyHash, &row)
	}
	if !found || isExpired(row.Expiry, s.expiredThrough) {
		return snapshot.Row{}, false, s.position
	}
	return row.Clone(), true, s.position
}

// Usage is the size of a Store.
type Usage struct {
	RowCount int
	// MemoryBytes covers the records, the index and the pages.
	MemoryBytes int
}

// GetUsage returns the Store's size.
func (s *Store) GetUsage() Usage {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	const memberSize = 8
	usage := Usage{RowCount: s.rowCount, MemoryBytes: s.rowCount * memberSize}
	for class := range s.slabs {
		usage.MemoryBytes += s.slabs[class].getMemoryBytes()
	}
	for index := range s.tables {
		usage.MemoryBytes += s.tables[index].capacity * slotSize
	}
	return usage
}

// RemoveExpired commits position without the rows whose expiry is at or before
// the Unix time now, in seconds. It calls onRemove with each, before removing it.
// Nothing may be staged.
func (s *Store) RemoveExpired(position uint64, now uint32, onRemove func(*snapshot.Row)) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.commitCount++
	s.readMutex.Lock()
	s.position, s.expiredThrough = position, now
	s.readMutex.Unlock()

	var row snapshot.Row
	for number, p := range s.pages {
		if p.minExpiry > now {
			continue
		}
		p.minExpiry = math.MaxUint32
		// A removal moves the last member down, so a descending scan misses none.
		for index := len(p.members) - 1; index >= 0; index-- {
			if expiry := p.members[index].expiry; !isExpired(expiry, now) {
				p.setExpiry(index, expiry)
				continue
			}
			s.findMember(number, p, index).decodeRow(&row)
			onRemove(&row)
			s.deleteRow(row.KeyHash)
		}
	}
}

// Clear removes every row, frees the memory and returns to position 0. Open captures fail.
func (s *Store) Clear() {
	s.staging.clearRows()
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	for _, capture := range s.captures {
		capture.preimages = nil
	}
	for class := range s.slabs {
		s.slabs[class].freeRecords()
	}
	for index := range s.tables {
		freeBlocks(s.tables[index].blocks)
		s.tables[index] = table{}
	}
	s.captures, s.pages, s.growingPage = nil, map[uint32]*page{}, nil
	s.position, s.expiredThrough, s.rowCount = 0, 0, 0
}

func isExpired(expiry, now uint32) bool { return expiry != 0 && expiry <= now }

func (s *Store) getFingerprint(keyHash entry.KeyHash) fingerprint {
	return fingerprint(maphash.Comparable(s.seed, keyHash))
}

func (s *Store) getTable(f fingerprint) *table { return &s.tables[f.getTableIndex()] }

// changeTable calls change with the table of f, locked against readers.
func (s *Store) changeTable(f fingerprint, change func(*table)) {
	s.tableMutexes[f.getTableIndex()].Lock()
	defer s.tableMutexes[f.getTableIndex()].Unlock()
	change(s.getTable(f))
}

func (s *Store) getRecord(l location) record { return s.slabs[l.getClass()].getRecord(l.getIndex()) }

func (s *Store) findKey(f fingerprint, keyHash entry.KeyHash) (found location, slotIndex int, ok bool) {
	return s.getTable(f).findLocation(f, func(candidate location) bool {
		return s.getRecord(candidate).getKeyHash() == keyHash
	})
}

// lookUpRow fills row, which then aliases the record, if keyHash has a committed row.
func (s *Store) lookUpRow(keyHash entry.KeyHash, row *snapshot.Row) bool {
	found, _, ok := s.findKey(s.getFingerprint(keyHash), keyHash)
	if ok {
		s.getRecord(found).decodeRow(row)
	}
	return ok
}

// putRow replaces the row of the same key hash, in its page, or else adds row to newPage.
func (s *Store) putRow(row *snapshot.Row, newPage uint32) {
	f, size := s.getFingerprint(row.KeyHash), getRecordSize(row)
	class := getSizeClass(size)
	old, slotIndex, ok := s.findKey(f, row.KeyHash)
	if !ok {
		s.savePreimage(newPage, row.KeyHash, nil)
		p, memberIndex := s.addMember(newPage, f)
		added := newLocation(class, s.slabs[class].appendRecord(size))
		s.getRecord(added).encodeRow(row, newPage, memberIndex)
		s.changeTable(f, func(t *table) { t.insertSlot(packSlot(f, added)) })
		p.setExpiry(memberIndex, row.Expiry)
		p.version = s.commitCount
		s.rowCount++
		return
	}
	oldRecord := s.getRecord(old)
	number, memberIndex := oldRecord.getPage(), oldRecord.getMemberIndex()
	s.savePreimage(number, row.KeyHash, oldRecord)
	p := s.pages[number]
	p.version = s.commitCount
	if row.Expiry != oldRecord.getExpiry() {
		p.setExpiry(memberIndex, row.Expiry)
	}
	if class == old.getClass() && class != oversizeClass {
		s.changeTable(f, func(*table) { oldRecord.encodeRow(row, number, memberIndex) })
		return
	}
	added := newLocation(class, s.slabs[class].appendRecord(size))
	s.getRecord(added).encodeRow(row, number, memberIndex)
	s.changeTable(f, func(t *table) { t.setSlot(slotIndex, packSlot(f, added)) })
	s.removeRecord(old)
}

func (s *Store) deleteRow(keyHash entry.KeyHash) {
	f := s.getFingerprint(keyHash)
	old, slotIndex, ok := s.findKey(f, keyHash)
	if !ok {
		return
	}
	oldRecord := s.getRecord(old)
	s.savePreimage(oldRecord.getPage(), keyHash, oldRecord)
	s.removeMember(oldRecord.getPage(), oldRecord.getMemberIndex())
	s.changeTable(f, func(t *table) { t.removeSlot(slotIndex) })
	s.removeRecord(old)
	s.rowCount--
}

// removeRecord frees a record that the index no longer refers to, and updates
// the slot of the record that moves into the hole.
func (s *Store) removeRecord(hole location) {
	records := &s.slabs[hole.getClass()]
	if last := newLocation(hole.getClass(), records.recordCount-1); last != hole {
		records.copyLastRecord(hole.getIndex())
		f := s.getFingerprint(s.getRecord(hole).getKeyHash())
		_, slotIndex, _ := s.getTable(f).findLocation(f, func(candidate location) bool { return candidate == last })
		s.changeTable(f, func(t *table) { t.setSlot(slotIndex, packSlot(f, hole)) })
	}
	records.removeLastRecord()
}
