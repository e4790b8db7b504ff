package rowstore

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// VisitStagedKeys calls visit with the key hash of each staged change.
func (s *Store) VisitStagedKeys(visit func(entry.KeyHash)) {
	for index := range s.staging.changes {
		visit(s.staging.changes[index].row.KeyHash)
	}
}

// VisitRows calls visit with the committed row and the page of each of at most MaxPrefetchCount key
// hashes, or with a nil row. It is safe for concurrent use. visit delays commits, and must not keep the row.
func (s *Store) VisitRows(keyHashes []entry.KeyHash, visit func(keyHash entry.KeyHash, row *snapshot.Row, page uint32)) {
	var row snapshot.Row
	s.captureMutex.RLock()
	defer s.captureMutex.RUnlock()
	var fingerprints [MaxPrefetchCount]fingerprint
	for index, keyHash := range keyHashes {
		fingerprints[index] = s.getFingerprint(keyHash)
	}
	s.prefetchRecords(fingerprints[:len(keyHashes)])
	for index, keyHash := range keyHashes {
		if found, _, ok := s.findKey(fingerprints[index], keyHash); ok {
			s.getRecord(found).decodeRow(&row)
			visit(keyHash, &row, s.getRecord(found).getPage())
		} else {
			visit(keyHash, nil, 0)
		}
	}
}

// VisitKeys calls visit, outside the locks, with groups of key hashes. They include every row that
// exists throughout the call, some perhaps twice. It is safe for concurrent use.
func (s *Store) VisitKeys(visit func([]entry.KeyHash)) {
	for _, number := range s.ListPages() {
		for keyHashes := range s.ReadPageKeys(number) {
			visit(keyHashes)
		}
	}
}

// ListPages returns the numbers of the pages, in no order. It is safe for concurrent use.
func (s *Store) ListPages() []uint32 {
	s.captureMutex.RLock()
	defer s.captureMutex.RUnlock()
	return slices.Collect(maps.Keys(s.pages))
}

// ReadPageKeys is VisitKeys for one page, with groups of at most MaxPrefetchCount.
func (s *Store) ReadPageKeys(number uint32) iter.Seq[[]entry.KeyHash] {
	return func(yield func([]entry.KeyHash) bool) {
		keyHashes := make([]entry.KeyHash, 0, rowsPerLock)
		// A removal moves the last member down, so a descending scan misses none.
		for end := math.MaxInt; end > 0; {
			if keyHashes, end = s.appendMemberKeys(keyHashes[:0], number, end); !yield(keyHashes) {
				return
			}
		}
	}
}

// appendMemberKeys appends up to rowsPerLock members below the index end, and returns the lowest index that it read.
func (s *Store) appendMemberKeys(keyHashes []entry.KeyHash, number uint32, end int) ([]entry.KeyHash, int) {
	s.captureMutex.RLock()
	defer s.captureMutex.RUnlock()
	p := s.pages[number]
	if p == nil {
		return keyHashes, 0
	}
	end = min(end, len(p.members))
	start := max(end-rowsPerLock, 0)
	var fingerprints [rowsPerLock]fingerprint
	for index, m := range p.members[start:end] {
		fingerprints[index] = m.fingerprint
	}
	s.prefetchHeaders(fingerprints[:end-start])
	for index := start; index < end; index++ {
		keyHashes = append(keyHashes, s.findMember(number, p, index).getKeyHash())
	}
	return keyHashes, start
}
