package rowstore

import (
	"errors"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// ErrDuplicateRow reports that LoadRows received a key hash twice. The Store must be cleared.
var ErrDuplicateRow = errors.New("two rows have the same key hash")

// LoadRows adds at most MaxPrefetchCount rows to a Store that has had no other change since Clear.
// pages has each row's page. Calls may be concurrent with each other. Call TrimPages after the last.
func (s *Store) LoadRows(rows []snapshot.Row, pages []uint32) error {
	var locations [MaxPrefetchCount]location
	var records [MaxPrefetchCount]record
	var fingerprints [MaxPrefetchCount]fingerprint
	s.captureMutex.Lock()
	for index := range rows {
		size := getSlotSize(&rows[index])
		class := getSizeClass(size)
		locations[index] = newLocation(class, s.slabs[class].allocateRecord(size))
		records[index] = s.getRecord(locations[index])
	}
	s.captureMutex.Unlock()

	// The copies and their page faults are most of the work. Nothing refers to these records yet,
	// and only a removal would move them.
	for index := range rows {
		records[index].encodeRow(&rows[index], pages[index], 0)
		fingerprints[index] = s.getFingerprint(rows[index].KeyHash)
	}
	var checksum *rowfile.Checksum
	if s.memory.file.IsShared() {
		checksum = s.memory.file.NewChecksum()
		for _, r := range records[:len(rows)] {
			checksum.AddRecord(r.getChecksumInput(), r.getSealedTag())
		}
	}

	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	if checksum != nil {
		s.memory.file.Checksum.AddChecksum(checksum)
	}
	return s.linkLoadedRecords(fingerprints[:len(rows)], locations[:len(rows)])
}

// linkLoadedRecords is linkRecord for at most MaxPrefetchCount records.
func (s *Store) linkLoadedRecords(fingerprints []fingerprint, locations []location) error {
	s.commitCount++
	s.prefetchSlots(fingerprints)
	for index := range locations {
		if _, _, exists := s.findKey(fingerprints[index], s.getRecord(locations[index]).getKeyHash()); exists {
			return ErrDuplicateRow
		}
		// The rows are not ordered by page, so each change of page would trim one.
		s.growingPage = nil
		s.linkRecord(fingerprints[index], locations[index])
	}
	return nil
}

// TrimPages frees the spare capacity that LoadRows has left.
func (s *Store) TrimPages() {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	for _, p := range s.pages {
		p.trimMembers()
	}
}
