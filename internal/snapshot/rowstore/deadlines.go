package rowstore

import (
	"runtime"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListDeadlines returns the key hashes of the rows, pinned or not, whose expiry without PinMask is after the Unix
// time after, in seconds, and at or before now. Nothing may be staged.
//
// The writer waits for it, and each row takes two misses of the TLB. So it divides the pages among all processors.
func (s *Store) ListDeadlines(after, now uint32) []entry.KeyHash {
	var numbers []uint32
	for number, p := range s.pages {
		if p.minExpiry&^s.PinMask <= now && now > after {
			numbers = append(numbers, number)
		}
	}
	var workers sync.WaitGroup
	results := make([][]entry.KeyHash, min(len(numbers), runtime.GOMAXPROCS(0)))
	for index := range results {
		assigned := numbers[index*len(numbers)/len(results) : (index+1)*len(numbers)/len(results)]
		workers.Go(func() { results[index] = s.listPageDeadlines(assigned, after, now) })
	}
	workers.Wait()
	return slices.Concat(results...)
}

func (s *Store) listPageDeadlines(numbers []uint32, after, now uint32) (keyHashes []entry.KeyHash) {
	var memberIndexes []uint16
	var fingerprints [MaxPrefetchCount]fingerprint
	for _, number := range numbers {
		p := s.pages[number]
		memberIndexes = p.selectDeadlines(memberIndexes, s.PinMask, after, now)
		for group := range slices.Chunk(memberIndexes, MaxPrefetchCount) {
			for index, memberIndex := range group {
				fingerprints[index] = p.members[memberIndex].fingerprint
			}
			s.prefetchHeaders(fingerprints[:len(group)])
			for _, memberIndex := range group {
				keyHashes = append(keyHashes, s.findMember(number, p, int(memberIndex)).getKeyHash())
			}
		}
	}
	return keyHashes
}

// selectDeadlines overwrites buffer with the indexes of the members that ListDeadlines lists. Its loop has no unpredictable branch.
func (p *page) selectDeadlines(buffer []uint16, pinMask, after, now uint32) []uint16 {
	buffer, count := slices.Grow(buffer[:0], len(p.members))[:len(p.members)], 0
	for index, m := range p.members {
		// A deadline at or before after wraps around.
		if buffer[count] = uint16(index); m.expiry&^pinMask-after-1 < now-after {
			count++
		}
	}
	return buffer[:count]
}
