package rowstore

import (
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	// maxStagedCount is the number of changes from which IsStagingFull is true.
	maxStagedCount = 64
	// minSlotCount is a power of two.
	minSlotCount = 8 * maxStagedCount
	// maxRetainedStagingBytes bounds the staging buffer that is kept between commits.
	maxRetainedStagingBytes = 1 << 20
)

// staging holds the changes since the last commit, one per key hash.
type staging struct {
	changes []stagedChange
	// slots is a hash table with linear probing, at most half full, of each change's index plus 1.
	slots []int32
	// buffer backs the keys and states of the changes.
	buffer []byte
}

type stagedChange struct {
	row  snapshot.Row
	page uint32
	// The committed row is deleted first if deletesOld, and row is put if putsNew.
	deletesOld, putsNew bool
	committed           lookup
}

// lookup saves repeated searches of the index for one key hash.
type lookup struct {
	fingerprint fingerprint
	// location and slotIndex are set if isDone. location is 0 for an absent row.
	isDone    bool
	location  location
	slotIndex int
}

// latestLookup is that of the writer's last GetRow. It is valid until the next commit.
type latestLookup struct {
	lookup
	keyHash     entry.KeyHash
	commitCount uint64
}

// findSlot returns the slot of keyHash, or the empty one where it belongs.
func (s *staging) findSlot(f fingerprint, keyHash entry.KeyHash) *int32 {
	for index := uint(f); ; index++ {
		slot := &s.slots[index&uint(len(s.slots)-1)]
		if *slot == 0 || s.changes[*slot-1].row.KeyHash == keyHash {
			return slot
		}
	}
}

// findChange returns nil if keyHash has no change.
func (s *staging) findChange(f fingerprint, keyHash entry.KeyHash) *stagedChange {
	if len(s.changes) != 0 {
		if index := *s.findSlot(f, keyHash); index != 0 {
			return &s.changes[index-1]
		}
	}
	return nil
}

// getChange adds an empty change if keyHash has none.
func (s *Store) getChange(keyHash entry.KeyHash) *stagedChange {
	committed, staged := s.latest.lookup, &s.staging
	if !committed.isDone || s.latest.keyHash != keyHash || s.latest.commitCount != s.commitCount {
		committed = lookup{fingerprint: s.getFingerprint(keyHash)}
	}
	if 2*len(staged.changes) >= len(staged.slots) {
		staged.slots = make([]int32, max(minSlotCount, 2*len(staged.slots)))
		for index := range staged.changes {
			*staged.findSlot(staged.changes[index].committed.fingerprint, staged.changes[index].row.KeyHash) = int32(index + 1)
		}
	}
	slot := staged.findSlot(committed.fingerprint, keyHash)
	if *slot == 0 {
		staged.changes = append(staged.changes, stagedChange{row: snapshot.Row{KeyHash: keyHash}, committed: committed})
		*slot = int32(len(staged.changes))
	}
	return &staged.changes[*slot-1]
}

// completeLookup searches the index, unless l still holds. During a commit, other changes move records and slots.
func (s *Store) completeLookup(l *lookup, keyHash entry.KeyHash) {
	t := s.getTable(l.fingerprint)
	if l.isDone && (l.location == 0 ||
		l.slotIndex < t.capacity && t.getSlot(l.slotIndex) == packSlot(l.fingerprint, l.location) && s.getRecord(l.location).getKeyHash() == keyHash) {
		return
	}
	l.location, l.slotIndex, _ = s.findKey(l.fingerprint, keyHash)
	l.isDone = true
}

// getGroup returns the changes from index start on that one prefetch covers.
func (s *staging) getGroup(start int) []stagedChange {
	return s.changes[start:min(start+MaxPrefetchCount, len(s.changes))]
}

// copyBytes overwrites previous, an earlier result or nil, if data fits. Otherwise it at least doubles
// the capacity, so that repeated changes of one row take memory in proportion to its size.
func (s *staging) copyBytes(previous, data []byte) []byte {
	if len(data) <= cap(previous) {
		return append(previous[:0], data...)
	}
	start := len(s.buffer)
	s.buffer = append(append(s.buffer, data...), make([]byte, max(2*cap(previous)-len(data), 0))...)
	return s.buffer[start : start+len(data) : len(s.buffer)]
}

func (s *staging) clearRows() {
	if clear(s.slots); len(s.slots) > minSlotCount {
		s.slots = nil
	}
	clear(s.changes)
	clear(s.buffer)
	s.changes, s.buffer = s.changes[:0], s.buffer[:0]
	if cap(s.buffer) > maxRetainedStagingBytes {
		s.buffer = nil
	}
}

// GetRow fills row with the latest row of keyHash, staged or committed, and
// reports whether there is one. The key and state must not be modified, and are
// valid until the next commit, or StageRow of keyHash.
func (s *Store) GetRow(keyHash entry.KeyHash, row *snapshot.Row) bool {
	s.latest = latestLookup{lookup{fingerprint: s.getFingerprint(keyHash)}, keyHash, s.commitCount}
	return s.getRow(&s.latest.lookup, keyHash, true, row) && !s.isExpired(row.Expiry, s.expiredThrough)
}

// getRow completes l, unless includesStaged is set and keyHash has a staged change.
func (s *Store) getRow(l *lookup, keyHash entry.KeyHash, includesStaged bool, row *snapshot.Row) bool {
	if includesStaged {
		if change := s.staging.findChange(l.fingerprint, keyHash); change != nil {
			if change.putsNew {
				*row = change.row
			}
			return change.putsNew
		}
	}
	if !l.isDone {
		s.completeLookup(l, keyHash)
	}
	if l.location != 0 {
		s.getRecord(l.location).decodeRow(row)
	}
	return l.location != 0
}

// StageRow stages a copy of row. If its key hash has no row, the row joins the
// page newPage, which holds at most 65,536 rows.
func (s *Store) StageRow(row *snapshot.Row, newPage uint32) {
	change := s.getChange(row.KeyHash)
	if !change.putsNew {
		change.page = newPage
	}
	key, state := s.staging.copyBytes(change.row.Key, row.Key), s.staging.copyBytes(change.row.State, row.State)
	change.row, change.putsNew = *row, true
	change.row.Key, change.row.State = key, state
}

// StageDeletion stages the removal of the row of keyHash, if there is one.
func (s *Store) StageDeletion(keyHash entry.KeyHash) {
	change := s.getChange(keyHash)
	change.deletesOld, change.putsNew = true, false
}

// IsStagingFull reports whether the writer should commit at the next entry
// boundary, while the staged rows are still in the CPU's cache.
func (s *Store) IsStagingFull() bool {
	return len(s.staging.changes) >= maxStagedCount || len(s.staging.buffer) >= maxRetainedStagingBytes/4
}

// VisitStaged calls visit with the committed and the staged row of each staged
// key hash, in the order of their first changes. An absent row is the zero Row.
func (s *Store) VisitStaged(visit func(committed, staged *snapshot.Row)) {
	var committed, absent snapshot.Row
	for index := range s.staging.changes {
		if index%MaxPrefetchCount == 0 {
			s.prefetchDeletedRows(s.staging.getGroup(index))
		}
		change := &s.staging.changes[index]
		if !s.getRow(&change.committed, change.row.KeyHash, false, &committed) {
			committed = snapshot.Row{}
		}
		if change.putsNew {
			visit(&committed, &change.row)
		} else {
			visit(&committed, &absent)
		}
	}
}

// Commit publishes the staged changes and position to readers, atomically. While
// it copies the changes into the slabs, readers look in the staging area first.
func (s *Store) Commit(position uint64) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.commitCount++
	s.setReadState(position, true)
	for index := range s.staging.changes {
		if index%MaxPrefetchCount == 0 {
			s.prefetchDestinations(s.staging.getGroup(index))
			s.prefetchMovedRows(s.staging.getGroup(index))
		}
		change := &s.staging.changes[index]
		committed := change.committed
		if change.deletesOld {
			s.deleteRow(change.row.KeyHash)
			committed.isDone, committed.location = true, 0
		}
		if change.putsNew {
			s.putRow(&change.row, change.page, committed)
		}
	}
	s.setReadState(position, false)
	s.commitMemory()
	s.staging.clearRows()
}

// prefetchDestinations prefetches the free slots that the rows of changes will probably take.
func (s *Store) prefetchDestinations(changes []stagedChange) {
	slabs := make([]*slab, 0, MaxPrefetchCount)
	for index := range changes {
		change := &changes[index]
		if class := getSizeClass(getSlotSize(&change.row)); change.putsNew && class != change.committed.location.getClass() {
			slabs = append(slabs, &s.slabs[class])
		}
	}
	prefetch.RequestValues(slabs)
	var records [MaxPrefetchCount]record
	var starts [MaxPrefetchCount]*byte
	for index, destination := range slabs {
		records[index] = destination.peekFreeRecord()
		starts[index] = unsafe.SliceData(records[index])
	}
	prefetch.RequestValues(starts[:len(slabs)])
	for _, r := range records[:len(slabs)] {
		prefetch.RequestBytes(r)
	}
}

func (s *Store) setReadState(position uint64, isStagingVisible bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.position, s.isStagingVisible = position, isStagingVisible
}
