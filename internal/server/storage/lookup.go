package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// indexSyncRecordCount is the number of records after which catchUpIndex
// flushes, which bounds its memory and keeps its progress across a restart.
const indexSyncRecordCount = 1 << 18

func makeKeyTerm(keyHash entry.KeyHash) index.Term {
	return index.Term{High: binary.BigEndian.Uint64(keyHash[:]), Low: binary.BigEndian.Uint64(keyHash[8:])}
}

func makeSequenceTerm(grant uint64, stream uint8, sequence uint64) index.Term {
	return index.Term{High: grant<<index.StreamBits | uint64(stream), Low: sequence}
}

func makeKindTerm(kind entry.Kind) index.Term { return index.Term{High: uint64(kind)} }

// makeAcceptanceTerm returns a term that has a posting at an entry's position only if it was accepted.
func makeAcceptanceTerm(header *entry.Entry) (index.Table, index.Term) {
	if header.Sequence != 0 {
		return index.TableSequence, makeSequenceTerm(header.Grant, header.Stream, header.Sequence)
	}
	return index.TableKind, makeKindTerm(header.Kind)
}

// makeTargetTerm returns the term of a tombstone's target in index.TableErasure. That of a bounded target omits the bound.
func makeTargetTerm(target entry.Target) index.Term {
	if target.Position == 0 {
		return makeKeyTerm(target.KeyHash)
	} else if target.IsBounded() {
		target.Position = 0
	}
	data := binary.BigEndian.AppendUint64(target.KeyHash[:], target.Position)
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(data, uint16(target.Index)))
	return makeKeyTerm(entry.KeyHash(sum[:]))
}

// makeBoundTerm returns the term of index.TableKind that lists the tombstones whose bound has the given bit. The index
// must give the bound, since the tombstone's record may be damaged, or evicted with the events that it covers.
func makeBoundTerm(bit int) index.Term {
	return index.Term{High: uint64(entry.KindTombstone), Low: uint64(bit) + 1}
}

// findBound returns the entry.Tombstone.GetBound of the tombstone at position.
func (l *recordLog) findBound(position uint64) (bound uint64, _ error) {
	terms := make([]index.Term, 64)
	for bit := range terms {
		terms[bit] = makeBoundTerm(bit)
	}
	postings, err := l.findPostings(index.TableKind, terms, position, position)
	for _, posting := range postings {
		bound |= 1 << (posting.Low - 1)
	}
	return bound, err
}

// addPostings adds every posting of record. A rejected record is indexed only so
// that compaction finds its events.
func addPostings(postings *index.Postings, record *Record) {
	decoded, position := record.Entry, record.Position
	if decoded == nil {
		return
	}
	keyTable := index.TableKey
	if record.Rejected != nil {
		keyTable = index.TableRejectedKey
	}
	for i := range decoded.Events {
		postings.Add(keyTable, makeKeyTerm(decoded.Events[i].KeyHash), position)
	}
	if record.Rejected != nil {
		return
	}
	if decoded.Sequence != 0 {
		postings.Add(index.TableSequence, makeSequenceTerm(decoded.Grant, decoded.Stream, decoded.Sequence), position)
	}
	if decoded.Kind != entry.KindEvents {
		postings.Add(index.TableKind, makeKindTerm(decoded.Kind), position)
	}
	if decoded.Kind == entry.KindTombstone {
		for _, target := range decoded.Tombstone.Targets {
			postings.Add(index.TableKey, makeKeyTerm(target.KeyHash), position)
			postings.Add(index.TableErasure, makeTargetTerm(target), position)
		}
		for bound := decoded.Tombstone.GetBound(); bound != 0; bound &= bound - 1 {
			postings.Add(index.TableKind, makeBoundTerm(bits.TrailingZeros64(bound)), position)
		}
	}
}

// queryIndex calls query until the index, which it fills from the files if
// necessary, is complete enough for it. query must start afresh on each call.
func (l *recordLog) queryIndex(query func() error) error {
	for {
		if err := query(); !errors.Is(err, index.ErrIncomplete) {
			return err
		}
		if err := l.catchUpIndex(); err != nil {
			return err
		}
	}
}

// catchUpIndex indexes the records that the index lost or never had.
func (l *recordLog) catchUpIndex() error {
	l.indexingMutex.Lock()
	defer l.indexingMutex.Unlock()
	for {
		// Append adds to the index under l.mutex, so it takes over once the two are equal.
		l.mutex.Lock()
		indexedPosition, position := l.index.GetPosition(), l.position
		l.mutex.Unlock()
		if indexedPosition == position {
			return nil
		}
		if l.lifetime.Err() != nil {
			return ErrClosed
		}
		last := min(position, (indexedPosition/indexSyncRecordCount+1)*indexSyncRecordCount)
		err := l.indexRecords(indexedPosition+1, last)
		if err == nil && last < position {
			err = errors.Join(l.prepareTree(last), l.index.Sync())
			if l.isEvicted(last) {
				offloader{l}.offloadRebuiltIndex()
			}
		}
		// On a full disk the postings stay in memory.
		if err != nil && !errors.Is(err, index.ErrIncomplete) && !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
}

// startIndexRebuild runs catchUpIndex in the background.
func (l *recordLog) startIndexRebuild() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() == nil && l.isIndexRebuilding.CompareAndSwap(false, true) {
		l.background.Go(func() {
			_ = l.catchUpIndex() // The next lookup starts it again, and the scrub reports damage.
			l.isIndexRebuilding.Store(false)
		})
	}
}

func (l *recordLog) indexRecords(from, to uint64) error {
	for ; from <= to; from = l.getSegment(from).last + 1 {
		if err := l.restoreReference(l.getSegment(from)); err != nil {
			return err
		}
		isIndexed, err := l.indexEvictedSegment(from)
		if err == nil && !isIndexed {
			err = l.addScannedPostings(l.index, from, min(to, l.getSegment(from).last))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *recordLog) addScannedPostings(target *index.Index, from, to uint64) error {
	var postings index.Postings
	return l.scanRecords(from, to, func(records []Record) error {
		postings.Reset()
		for i := range records {
			addPostings(&postings, &records[i])
		}
		target.Add(records[0].Position, records[len(records)-1].Position, &postings)
		return nil
	})
}

// findPositions returns the first limit positions in [from, to] that have term in table.
func (l *recordLog) findPositions(table index.Table, term index.Term, from, to uint64, limit int) (positions []uint64, err error) {
	to = min(to, l.getPosition())
	if limit <= 0 || from > to {
		return nil, nil
	}
	err = l.queryIndex(func() error {
		positions = positions[:0]
		return l.index.Visit(table, []index.Term{term}, from, to, func(posting index.Posting) bool {
			positions = append(positions, posting.Position)
			return len(positions) < limit
		})
	})
	return positions, err
}

// findCompletePositions is findPositions that refuses a range which begins before the log.
func (l *recordLog) findCompletePositions(table index.Table, term index.Term, from, to uint64, limit int) ([]uint64, error) {
	if max(from, 1) <= l.base {
		return nil, fmt.Errorf("position %d precedes the first position %d: %w", from, l.base+1, ErrNotStored)
	}
	return l.findPositions(table, term, from, to, limit)
}

// findLastPosition returns the highest position in [from, to] that has term in table, or 0. It may return index.ErrIncomplete.
func (l *recordLog) findLastPosition(table index.Table, term index.Term, from, to uint64) (uint64, error) {
	positions, err := l.index.FindLast(table, []index.Term{term}, from, to)
	return positions[0], err
}

func (l *recordLog) findSequence(grant uint64, stream uint8, sequence uint64) (position uint64, err error) {
	last := l.getPosition()
	if grant > last {
		return 0, nil
	}
	err = l.queryIndex(func() error {
		position, err = l.findLastPosition(index.TableSequence, makeSequenceTerm(grant, stream, sequence), 0, last)
		return err
	})
	return position, err
}

// findLastCheckpoint returns the last checkpoint at or below maxPosition, 0 if the shard has none, or ErrNotStored.
// It searches windows of growing size, so its cost follows the distance, not the history.
func (l *recordLog) findLastCheckpoint(maxPosition uint64) (uint64, error) {
	to := min(maxPosition, l.getPosition())
	for window := uint64(1 << 10); to > l.base; window *= 4 {
		from := to - min(window, to-l.base) + 1
		positions, err := l.findPositions(index.TableKind, makeKindTerm(entry.KindCheckpoint), from, to, int(window))
		if err != nil {
			return 0, err
		}
		if len(positions) > 0 {
			return positions[len(positions)-1], nil
		}
		to = from - 1
	}
	if l.base > 0 {
		return 0, fmt.Errorf("no checkpoint from position %d to %d: %w", l.base+1, maxPosition, ErrNotStored)
	}
	return 0, nil
}

// findTombstone returns the earliest tombstone in this log that covers an event, or 0.
func (l *recordLog) findTombstone(position uint64, eventIndex int, keyHash entry.KeyHash) (uint64, error) {
	earliest, to := uint64(0), l.getPosition()
	for _, target := range []entry.Target{{KeyHash: keyHash}, {KeyHash: keyHash, Position: position, Index: eventIndex}} {
		positions, err := l.findPositions(index.TableErasure, makeTargetTerm(target), position+1, to, 1)
		if err != nil {
			return 0, err
		}
		if len(positions) > 0 {
			earliest, to = positions[0], positions[0]
		}
	}
	bounded, err := l.findPositions(index.TableErasure, makeTargetTerm(newBoundedTarget(keyHash)), position+1, to, math.MaxInt)
	for _, candidate := range bounded {
		if bound, err := l.findBound(candidate); err != nil {
			return 0, err
		} else if position <= bound {
			return candidate, nil
		}
	}
	return earliest, err
}

// newBoundedTarget returns a target with the term of every bounded target of keyHash.
func newBoundedTarget(keyHash entry.KeyHash) entry.Target {
	return entry.Target{KeyHash: keyHash, Position: math.MaxUint64, Index: entry.BoundedIndex}
}
