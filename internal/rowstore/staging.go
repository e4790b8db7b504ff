package rowstore

import (
	"runtime"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	// MaxPrefetchCount is the largest number of key hashes for one call of Prefetch.
	MaxPrefetchCount = 32

	// maxStagedCount is the number of changes from which IsStagingFull is true.
	maxStagedCount = 64
	// maxRetainedStagingBytes bounds the staging buffer that is kept between commits.
	maxRetainedStagingBytes = 1 << 20
)

// staging holds the changes since the last commit, one per key hash.
type staging struct {
	changes []stagedChange
	indexes map[entry.KeyHash]int
	// buffer backs the keys and states of the changes.
	buffer []byte
}

type stagedChange struct {
	row  snapshot.Row
	page uint32
	// The committed row is deleted first if deletesOld, and row is put if putsNew.
	deletesOld, putsNew bool
}

func (s *staging) getChange(keyHash entry.KeyHash) *stagedChange {
	index, ok := s.indexes[keyHash]
	if !ok {
		index = len(s.changes)
		s.indexes[keyHash] = index
		s.changes = append(s.changes, stagedChange{row: snapshot.Row{KeyHash: keyHash}})
	}
	return &s.changes[index]
}

func (s *staging) copyBytes(data []byte) []byte {
	start := len(s.buffer)
	s.buffer = append(s.buffer, data...)
	return s.buffer[start:len(s.buffer):len(s.buffer)]
}

func (s *staging) clearRows() {
	// Clearing a map takes time in proportion to the largest size that it has had.
	if clear(s.indexes); len(s.changes) > 2*maxStagedCount {
		s.indexes = map[entry.KeyHash]int{}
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
// valid until the next commit.
func (s *Store) GetRow(keyHash entry.KeyHash, row *snapshot.Row) bool {
	index, isStaged := s.staging.indexes[keyHash]
	if !isStaged {
		return s.lookUpRow(keyHash, row)
	}
	change := &s.staging.changes[index]
	if change.putsNew {
		*row = change.row
	}
	return change.putsNew
}

// StageRow stages a copy of row. If its key hash has no row, the row joins the
// page newPage, which holds at most 65,536 rows.
func (s *Store) StageRow(row *snapshot.Row, newPage uint32) {
	change := s.staging.getChange(row.KeyHash)
	if !change.putsNew {
		change.page = newPage
	}
	change.row, change.putsNew = *row, true
	change.row.Key, change.row.State = s.staging.copyBytes(row.Key), s.staging.copyBytes(row.State)
}

// StageDeletion stages the removal of the row of keyHash, if there is one.
func (s *Store) StageDeletion(keyHash entry.KeyHash) {
	change := s.staging.getChange(keyHash)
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
		change := &s.staging.changes[index]
		if !s.lookUpRow(change.row.KeyHash, &committed) {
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
		change := &s.staging.changes[index]
		if change.deletesOld {
			s.deleteRow(change.row.KeyHash)
		}
		if change.putsNew {
			s.putRow(&change.row, change.page)
		}
	}
	s.setReadState(position, false)
	s.staging.clearRows()
}

func (s *Store) setReadState(position uint64, isStagingVisible bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.position, s.isStagingVisible = position, isStagingVisible
}

// Prefetch loads the index slots and records of keyHashes into the CPU's cache.
// Its loads are independent, so their misses overlap; in GetRow they cannot.
func (s *Store) Prefetch(keyHashes []entry.KeyHash) {
	var fingerprints [MaxPrefetchCount]fingerprint
	for index, keyHash := range keyHashes {
		fingerprints[index] = s.getFingerprint(keyHash)
	}
	s.prefetchRecords(fingerprints[:len(keyHashes)])
}

func (s *Store) prefetchRecords(fingerprints []fingerprint) {
	var sum uint64
	for _, f := range fingerprints {
		if t := s.getTable(f); t.capacity != 0 {
			sum += t.getSlot(t.getHomeIndex(f.getTag()))
		}
	}
	runtime.KeepAlive(sum) // or the compiler drops the loads
	for _, f := range fingerprints {
		if found, _, ok := s.getTable(f).findLocation(f, func(location) bool { return true }); ok {
			prefetch.RequestBytes(s.getRecord(found))
		}
	}
}
