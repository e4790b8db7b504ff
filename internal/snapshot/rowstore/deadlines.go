package rowstore

import "github.com/ridgeway-exchange/chainlog/entry"

// ListDeadlines returns the key hashes of the rows, pinned or not, whose expiry without PinMask is after the Unix
// time after, in seconds, and at or before now. Nothing may be staged.
func (s *Store) ListDeadlines(after, now uint32) (keyHashes []entry.KeyHash) {
	fingerprints, memberIndexes := make([]fingerprint, 0, MaxPrefetchCount), make([]int, 0, MaxPrefetchCount)
	for number, p := range s.pages {
		if p.minExpiry&^s.PinMask > now {
			continue
		}
		for index, m := range p.members {
			if deadline := m.expiry &^ s.PinMask; deadline > after && deadline <= now {
				fingerprints, memberIndexes = append(fingerprints, m.fingerprint), append(memberIndexes, index)
			}
			if len(fingerprints) == MaxPrefetchCount || len(fingerprints) != 0 && index == len(p.members)-1 {
				s.prefetchHeaders(fingerprints)
				for _, memberIndex := range memberIndexes {
					keyHashes = append(keyHashes, s.findMember(number, p, memberIndex).getKeyHash())
				}
				fingerprints, memberIndexes = fingerprints[:0], memberIndexes[:0]
			}
		}
	}
	return keyHashes
}
