package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// ErrIndexing reports that a lookup needs the index, which is being rebuilt.
var ErrIndexing = errors.New("the index is being rebuilt")

// UnknownPosition is the result of PollLastEvents for a key that needs the object store. It exceeds every position.
const UnknownPosition = index.UnknownPosition

// FindLastEvents returns, for each of keyHashes, the highest position in [from, to] of an accepted
// event with that key, erased or not, or 0. It reads only the index, and does not wait for its rebuild.
func (s *ShardStore) FindLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return s.findLastEvents((*index.Index).FindLast, keyHashes, from, to)
}

// PollLastEvents is FindLastEvents that sends no request to the object store. A key that needs one gets UnknownPosition.
func (s *ShardStore) PollLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return s.findLastEvents((*index.Index).PollLast, keyHashes, from, to)
}

// AwaitLastEvents is FindLastEvents that fails with ErrObjectStore if a request to the object store takes over a second.
func (s *ShardStore) AwaitLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return s.findLastEvents((*index.Index).AwaitLast, keyHashes, from, to)
}

type lastPositionFinder func(_ *index.Index, _ index.Table, terms []index.Term, from, to uint64) ([]uint64, error)

func (s *ShardStore) findLastEvents(findLast lastPositionFinder, keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return useLog(s, func(log *recordLog) ([]uint64, error) {
		if err := log.checkHolds(from, to); err != nil {
			return nil, err
		}
		positions, err := log.findLastEvents(findLast, keyHashes, from, to)
		if errors.Is(err, index.ErrIncomplete) {
			log.startIndexRebuild()
			return nil, ErrIndexing
		}
		return positions, err
	})
}

// VisitAcceptedEntries calls visit with each accepted entry in [from, to], in order. It needs no index.
func (s *ShardStore) VisitAcceptedEntries(from, to uint64, visit func(position uint64, accepted *entry.Entry)) error {
	_, err := useLog(s, func(log *recordLog) (none struct{}, _ error) {
		if err := log.checkHolds(from, to); err != nil {
			return none, err
		}
		return none, log.scanRecords(from, to, func(records []Record) error {
			for i := range records {
				if records[i].Rejected == nil && records[i].Entry != nil {
					visit(records[i].Position, records[i].Entry)
				}
			}
			return nil
		})
	})
	return err
}

func (l *recordLog) checkHolds(from, to uint64) error {
	if last := l.getPosition(); from <= l.base || to > last {
		return fmt.Errorf("positions %d to %d are not within %d to %d: %w", from, to, l.base+1, last, ErrNotStored)
	}
	return nil
}

func (l *recordLog) findLastEvents(findLast lastPositionFinder, keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	terms := make([]index.Term, len(keyHashes))
	for i, keyHash := range keyHashes {
		terms[i] = makeKeyTerm(keyHash)
	}
	slices.SortFunc(terms, index.Term.Compare)
	terms = slices.Compact(terms)
	found, err := findLast(l.index, index.TableKey, terms, from, to)
	if err == nil {
		err = l.skipTombstones(findLast, terms, found, from, to)
	}
	positions := make([]uint64, len(keyHashes))
	for i, keyHash := range keyHashes {
		termIndex, _ := slices.BinarySearchFunc(terms, makeKeyTerm(keyHash), index.Term.Compare)
		if positions[i] = found[termIndex]; keyHash == entry.AnyTombstone && err == nil {
			positions[i], err = l.findLastPosition(index.TableKind, makeKindTerm(entry.KindTombstone), from, to)
		}
	}
	return positions, err
}

// skipTombstones moves each of positions back until it is no tombstone. index.TableKey also lists their targets.
func (l *recordLog) skipTombstones(findLast lastPositionFinder, terms []index.Term, positions []uint64, from, to uint64) error {
	tombstoneTerm := makeKindTerm(entry.KindTombstone)
	lastTombstone, err := l.findLastPosition(index.TableKind, tombstoneTerm, from, to)
	for i := 0; i < len(terms) && err == nil; i++ {
		for err == nil && positions[i] != 0 && positions[i] <= lastTombstone {
			var tombstone uint64
			if tombstone, err = l.findLastPosition(index.TableKind, tombstoneTerm, positions[i], positions[i]); tombstone == 0 {
				break
			}
			var earlier []uint64
			earlier, err = findLast(l.index, index.TableKey, terms[i:i+1], from, tombstone-1)
			positions[i] = earlier[0]
		}
	}
	return err
}
