// Package rowstore holds the rows of one shard of a view, outside the Go heap.
//
// Records lie in dense slabs by size, a hash index finds them by key hash, and
// pages list them by first event for snapshots and expiry. Removed content is
// overwritten, and its memory returns to the kernel, at once.
//
// With a rowfile.File, the slabs are in shared memory, and a later process can attach to the last commit.
//
// One goroutine, the writer, stages changes and commits them atomically. It does
// that work outside the locks that readers take: a record is written before the
// index refers to it, and overwritten only after the index has ceased to.
package rowstore

import (
	"hash/maphash"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// rowsPerLock bounds the work that a capture does in one critical section.
const rowsPerLock = MaxPrefetchCount

// Store is a set of rows at a position. ReadRow, GetUsage and StartCapture are
// safe for concurrent use; the other methods belong to the writer.
type Store struct {
	// PinMask has the bits of a row's Expiry that exempt it from ExpireRows. Set it before the first row.
	PinMask uint32
	// GetMetadata returns what each commit stores in the Store's file. The writer calls it.
	GetMetadata func(rowCount int) rowfile.Metadata

	seed    maphash.Seed
	staging staging
	latest  latestLookup

	// captureMutex excludes captures from all changes, and is locked before the other mutexes.
	// Captures take the read lock, so that the writer waits for one critical section at most.
	captureMutex spinningMutex
	captures     []*Capture
	commitCount  uint64
	rowCount     int
	pages        map[uint32]*page
	growingPage  *page
	expired      expiredRows
	memory       slabMemory

	// readMutex guards the next three fields and the lengths of the slabs' block lists.
	readMutex spinningMutex
	position  uint64
	// expiredThrough hides expired rows until they are removed.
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
	for class := 1; class < classCount; class++ {
		s.slabs[class] = newSlab(class, &s.memory, &s.readMutex)
	}
	return s
}

// ReadRow returns a copy of the committed row of keyHash, if there is one, and
// the position of the last commit.
func (s *Store) ReadRow(keyHash entry.KeyHash) (row snapshot.Row, found bool, position uint64) {
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	l := lookup{fingerprint: s.getFingerprint(keyHash)}
	tableMutex := &s.tableMutexes[l.fingerprint.getTableIndex()]
	tableMutex.RLock()
	defer tableMutex.RUnlock()
	if !s.getRow(&l, keyHash, s.isStagingVisible, &row) || s.isExpired(row.Expiry, s.expiredThrough) {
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
	usage := Usage{RowCount: s.rowCount - s.expired.rowCount, MemoryBytes: s.rowCount * memberSize}
	for class := range s.slabs {
		usage.MemoryBytes += s.slabs[class].getMemoryBytes()
	}
	for index := range s.tables {
		usage.MemoryBytes += s.tables[index].capacity * slotSize
	}
	return usage
}

// Clear removes every row, frees the memory and returns to position 0. Open captures fail.
// It closes the Store's file, which keeps the last commit.
func (s *Store) Clear() {
	s.staging.clearRows()
	s.latest = latestLookup{}
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	for _, capture := range s.captures {
		capture.discardPreimages()
	}
	for class := range s.slabs {
		s.slabs[class].freeRecords()
	}
	for index := range s.tables {
		blockpool.FreeBlocks(s.tables[index].blocks)
		s.tables[index] = table{}
	}
	s.memory.closeFile()
	s.captures, s.pages, s.growingPage = nil, map[uint32]*page{}, nil
	s.position, s.expiredThrough, s.rowCount, s.expired = 0, 0, 0, expiredRows{}
}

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

// putRow replaces the row of the same key hash, in its page, or else adds row to newPage.
func (s *Store) putRow(row *snapshot.Row, newPage uint32, committed lookup) {
	s.completeLookup(&committed, row.KeyHash)
	f, old, slotIndex, size := committed.fingerprint, committed.location, committed.slotIndex, getSlotSize(row)
	class := getSizeClass(size)
	if old != 0 && s.isExpired(s.getRecord(old).getExpiry(), s.expiredThrough) {
		s.deleteRow(row.KeyHash)
		old = 0
	}
	if old == 0 {
		added := newLocation(class, s.slabs[class].allocateRecord(size))
		s.memory.addRecord(s.getRecord(added), row, newPage, 0)
		s.linkRecord(f, added)
		return
	}
	oldRecord := s.getRecord(old)
	number, memberIndex := oldRecord.getPage(), oldRecord.getMemberIndex()
	s.savePreimage(number, row.KeyHash, oldRecord)
	p := s.pages[number]
	p.version = s.commitCount
	p.addCreation(row.FirstPosition)
	if row.Expiry != oldRecord.getExpiry() {
		p.setExpiry(memberIndex, row.Expiry)
	}
	s.memory.subtractChecksum(oldRecord)
	if class == old.getClass() && class != oversizeClass {
		s.memory.file.SaveUndo(oldRecord, oldRecord.getUsedSize())
		s.changeTable(f, func(*table) { oldRecord.encodeRow(row, number, memberIndex) })
		s.memory.addChecksum(oldRecord)
		return
	}
	added := newLocation(class, s.slabs[class].allocateRecord(size))
	s.memory.addRecord(s.getRecord(added), row, number, memberIndex)
	s.changeTable(f, func(t *table) { t.setSlot(slotIndex, packSlot(f, added)) })
	s.removeRecord(old)
}

// linkRecord adds the record of a new row to its page and to the index.
func (s *Store) linkRecord(f fingerprint, added location) {
	r := s.getRecord(added)
	s.savePreimage(r.getPage(), r.getKeyHash(), nil)
	p, memberIndex := s.addMember(r.getPage(), f)
	r.setMemberIndex(memberIndex)
	s.changeTable(f, func(t *table) { t.insertSlot(packSlot(f, added)) })
	p.setExpiry(memberIndex, r.getExpiry())
	p.addCreation(r.getFirstPosition())
	p.version = s.commitCount
	s.rowCount++
}

func (s *Store) deleteRow(keyHash entry.KeyHash) {
	f := s.getFingerprint(keyHash)
	old, slotIndex, ok := s.findKey(f, keyHash)
	if !ok {
		return
	}
	oldRecord := s.getRecord(old)
	if s.isExpired(oldRecord.getExpiry(), s.expiredThrough) {
		s.expired.rowCount--
	}
	s.savePreimage(oldRecord.getPage(), keyHash, oldRecord)
	s.memory.subtractChecksum(oldRecord)
	s.removeMember(oldRecord.getPage(), oldRecord.getMemberIndex())
	s.changeTable(f, func(t *table) { t.removeSlot(slotIndex) })
	s.removeRecord(old)
	s.rowCount--
}

// removeRecord frees a record that the index no longer refers to, and updates
// the slots of any records that move into holes.
func (s *Store) removeRecord(removed location) {
	class := removed.getClass()
	records := &s.slabs[class]
	for records.addHole(removed.getIndex()); records.hasExcessHole(); {
		index, isMoved := records.fillHole()
		if isMoved {
			s.relocateSlot(newLocation(class, records.recordCount-1), newLocation(class, index))
		}
		records.removeLastRecord(isMoved)
	}
	if records.hasExcessMemory() {
		s.memory.shrunkSlabs = append(s.memory.shrunkSlabs, records)
	}
}

// relocateSlot makes the index refer to the copy at destination of the record at source.
func (s *Store) relocateSlot(source, destination location) {
	f := s.getFingerprint(s.getRecord(destination).getKeyHash())
	_, slotIndex, _ := s.getTable(f).findLocation(f, func(candidate location) bool { return candidate == source })
	s.changeTable(f, func(t *table) { t.setSlot(slotIndex, packSlot(f, destination)) })
}
