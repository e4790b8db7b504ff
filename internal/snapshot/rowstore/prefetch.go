package rowstore

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
)

// MaxPrefetchCount is the largest number of key hashes for one call of Prefetch.
const MaxPrefetchCount = 32

// prefetchedSlotCount covers most probe sequences of the index.
const prefetchedSlotCount = 8

// Prefetch loads what an update of the rows of keyHashes accesses into the CPU's cache. Each loop
// follows one pointer of every row, so the cache misses overlap; in GetRow they cannot.
func (s *Store) Prefetch(keyHashes []entry.KeyHash) {
	var fingerprints [MaxPrefetchCount]fingerprint
	var mutexes [MaxPrefetchCount]*spinningMutex
	for index, keyHash := range keyHashes {
		fingerprints[index] = s.getFingerprint(keyHash)
		mutexes[index] = &s.tableMutexes[fingerprints[index].getTableIndex()]
	}
	prefetch.RequestValues(mutexes[:len(keyHashes)])
	records, count := s.prefetchRecords(fingerprints[:len(keyHashes)])
	var pages [MaxPrefetchCount]*page
	for index, r := range records[:count] {
		pages[index] = s.pages[r.getPage()]
	}
	var members [MaxPrefetchCount]*member
	for index, r := range records[:count] {
		members[index] = &pages[index].members[r.getMemberIndex()]
	}
	prefetch.RequestValues(members[:count])
}

// prefetchRecords returns the first record under each of fingerprints that has one.
func (s *Store) prefetchRecords(fingerprints []fingerprint) (records [MaxPrefetchCount]record, count int) {
	records, count = s.prefetchHeaders(fingerprints)
	for _, r := range records[:count] {
		prefetch.RequestBytes(r)
	}
	return records, count
}

func (s *Store) prefetchSlots(fingerprints []fingerprint) {
	var slots [MaxPrefetchCount]*byte
	for index, f := range fingerprints {
		if t := s.getTable(f); t.capacity != 0 {
			slots[index] = &t.getSlotBytes(t.getHomeIndex(f.getTag()))[0]
		}
	}
	prefetch.RequestRanges(slots[:len(fingerprints)], prefetchedSlotCount*slotSize)
}

// prefetchHeaders is prefetchRecords without the keys and states.
func (s *Store) prefetchHeaders(fingerprints []fingerprint) (records [MaxPrefetchCount]record, count int) {
	s.prefetchSlots(fingerprints)
	locations, count := s.findFirstLocations(fingerprints)
	var headers [MaxPrefetchCount]*byte
	for index, found := range locations[:count] {
		records[index] = s.getRecord(found)
		headers[index] = &records[index][0]
	}
	prefetch.RequestRanges(headers[:count], headerSize)
	return records, count
}

// prefetchDeletedRows returns the locations of the rows that changes delete.
func (s *Store) prefetchDeletedRows(changes []stagedChange) (locations [MaxPrefetchCount]location, count int) {
	fingerprints := make([]fingerprint, 0, MaxPrefetchCount)
	for index := range changes {
		if changes[index].deletesOld {
			fingerprints = append(fingerprints, changes[index].committed.fingerprint)
		}
	}
	if len(fingerprints) == 0 {
		return locations, 0
	}
	s.prefetchRecords(fingerprints)
	return s.findFirstLocations(fingerprints)
}

// prefetchMovedRows prefetches the rows that changes delete, and those that will take their
// indexes: the last ones of their pages and of their slabs.
func (s *Store) prefetchMovedRows(changes []stagedChange) {
	locations, count := s.prefetchDeletedRows(changes)
	if count == 0 {
		return
	}
	var pages [MaxPrefetchCount]*page
	lastRecords, members := make([]record, 0, MaxPrefetchCount), make([]*member, 0, 2*MaxPrefetchCount)
	var classes [MaxPrefetchCount]int
	for index, deleted := range locations[:count] {
		r := s.getRecord(deleted)
		pages[index], classes[index] = s.pages[r.getPage()], deleted.getClass()
		p, records := pages[index], &s.slabs[classes[index]]
		members = append(members, &p.members[r.getMemberIndex()], &p.members[max(0, len(p.members)-countEqual(pages[:index+1], p))])
		lastRecords = append(lastRecords, records.getRecord(uint32(max(0, int(records.recordCount)-countEqual(classes[:index+1], classes[index])))))
	}
	prefetch.RequestValues(members)
	var fingerprints [MaxPrefetchCount]fingerprint
	for index, r := range lastRecords {
		prefetch.RequestBytes(r)
		fingerprints[index] = members[2*index+1].fingerprint
	}
	s.prefetchHeaders(fingerprints[:count])
	for index, r := range lastRecords {
		fingerprints[index] = s.getFingerprint(r.getKeyHash())
	}
	s.prefetchSlots(fingerprints[:count])
}

func countEqual[T comparable](values []T, expected T) (count int) {
	for _, value := range values {
		if value == expected {
			count++
		}
	}
	return count
}

func (s *Store) findFirstLocations(fingerprints []fingerprint) (locations [MaxPrefetchCount]location, count int) {
	for _, f := range fingerprints {
		if found, _, ok := s.getTable(f).findLocation(f, func(location) bool { return true }); ok {
			locations[count] = found
			count++
		}
	}
	return locations, count
}

// prefetchExpired prefetches the last expired rows of p below the member index end. It returns the lowest index that it covered.
func (s *Store) prefetchExpired(p *page, end int, now uint32) int {
	expired := make([]fingerprint, 0, MaxPrefetchCount)
	for ; end > 0 && len(expired) < MaxPrefetchCount; end-- {
		if m := p.members[end-1]; s.isExpired(m.expiry, now) {
			expired = append(expired, m.fingerprint)
		}
	}
	s.prefetchHeaders(expired)
	return end
}
