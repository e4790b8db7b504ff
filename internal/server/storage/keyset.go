package storage

import (
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// FindKeys is FindKey for the entries of any of keyHashes, which must ascend strictly.
func (s *ShardStore) FindKeys(keyHashes []entry.KeyHash, from, to uint64, limit int) ([]uint64, error) {
	terms := make([]index.Term, len(keyHashes))
	for i, keyHash := range keyHashes {
		terms[i] = makeKeyTerm(keyHash)
	}
	return useLog(s, func(log *recordLog) ([]uint64, error) {
		if max(from, 1) <= log.base {
			return nil, fmt.Errorf("position %d precedes the first position %d: %w", from, log.base+1, ErrNotStored)
		}
		return log.findKeyTerms(terms, from, min(to, log.getPosition()), limit)
	})
}

// findKeyTerms returns the first limit positions in [from, to] that have any of terms. Postings of
// different terms arrive in no order, so it narrows the range until the matches fit in a bounded buffer.
func (l *recordLog) findKeyTerms(terms []index.Term, from, to uint64, limit int) (positions []uint64, err error) {
	for isComplete := limit <= 0 || from > to; !isComplete && err == nil; {
		err = l.queryIndex(func() error {
			positions, isComplete = positions[:0], true
			return l.index.Visit(index.TableKey, terms, from, to, func(posting index.Posting) bool {
				if positions = append(positions, posting.Position); len(positions) >= 8*limit {
					slices.Sort(positions)
					positions = slices.Compact(positions)
					isComplete = len(positions) <= limit
				}
				return isComplete
			})
		})
		slices.Sort(positions)
		if positions = slices.Compact(positions); len(positions) > limit {
			positions, to = positions[:limit], positions[limit-1]
		}
	}
	return positions, err
}
