package rowstore

import "math"

// expiredRows lists where the rows are that have expired and are still stored. They count as absent,
// except for VisitStaged, VisitRows and VisitKeys.
type expiredRows struct {
	rowCount int
	// pages may have such rows, the last of them only below the member index end.
	pages []uint32
	end   int
}

func (s *Store) isExpired(expiry, now uint32) bool {
	return expiry != 0 && expiry <= now && expiry&s.PinMask == 0
}

// ExpireRows commits position without the rows whose expiry is at or before the Unix time now, in
// seconds. It reads no record, and leaves their removal to StageExpired. Nothing may be staged.
func (s *Store) ExpireRows(position uint64, now uint32) (hasExpiredRows bool) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.commitCount++
	s.readMutex.Lock()
	s.position, s.expiredThrough = position, now
	s.readMutex.Unlock()
	s.commitMemory()

	s.expired = expiredRows{end: math.MaxInt}
	for number, p := range s.pages {
		if p.minExpiry > now {
			continue
		}
		previousCount := s.expired.rowCount
		p.minExpiry = math.MaxUint32
		for index, m := range p.members {
			if p.setExpiry(index, m.expiry); s.isExpired(m.expiry, now) {
				s.expired.rowCount++
			}
		}
		if s.expired.rowCount != previousCount {
			p.version, s.expired.pages = s.commitCount, append(s.expired.pages, number)
		}
	}
	return len(s.expired.pages) != 0
}

// StageExpired stages the deletion of up to MaxPrefetchCount expired rows, and reports whether more
// may remain. Nothing else may be staged.
func (s *Store) StageExpired() (hasMore bool) {
	expired := &s.expired
	if len(expired.pages) == 0 {
		return false
	}
	number, start := expired.pages[len(expired.pages)-1], 0
	if p := s.pages[number]; p != nil {
		// A removal moves the last member down, so a descending scan misses none.
		end := min(expired.end, len(p.members))
		start = s.prefetchExpired(p, end, s.expiredThrough)
		for index := end - 1; index >= start; index-- {
			if s.isExpired(p.members[index].expiry, s.expiredThrough) {
				s.StageDeletion(s.findMember(number, p, index).getKeyHash())
			}
		}
	}
	if expired.end = start; start == 0 {
		expired.pages, expired.end = expired.pages[:len(expired.pages)-1], math.MaxInt
	}
	return len(expired.pages) != 0
}
