package storage

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// spellingScanRecordCount is the number of records that one call of ScanSpellings reads.
const spellingScanRecordCount = 1 << 12

// ScanSpellings indexes the unlisted spellings of the latest records that may lack such postings: those that an earlier
// release indexed, or that were indexed from an object's postings. It is throttled, and returns false if no such record remains.
func (s *ShardStore) ScanSpellings(ctx context.Context) (hasScanned bool, _ error) {
	log, _ := s.getLogs()
	if log.index.GetUnscannedPosition() <= log.base {
		return false, nil
	}
	// A rebuild raises the unscanned position with each evicted segment.
	last, err := useLog(s, func(current *recordLog) (uint64, error) {
		err := current.catchUpIndex()
		return log.index.GetUnscannedPosition(), err
	})
	if err != nil || last <= log.base {
		return true, err
	}
	first := max((last-1)/spellingScanRecordCount*spellingScanRecordCount, log.base) + 1
	missing, err := log.findMissingSpellings(ctx, first, last)
	if err != nil {
		return true, err
	}
	return useLog(s, func(current *recordLog) (bool, error) {
		if current != log {
			return true, nil
		}
		return true, log.index.AddSupplement(first, last, missing)
	})
}

// CountUnscanned returns an upper bound for the stored records in [from, to] whose unlisted spellings the index lacks.
func (s *ShardStore) CountUnscanned(from, to uint64) uint64 {
	log, _ := s.getLogs()
	if to = min(to, log.getPosition()); log.index.GetPosition() < to {
		log.startIndexRebuild()
	} else {
		to = min(to, log.index.GetUnscannedPosition())
	}
	return to - min(to, max(from, log.base+1)-1)
}

// findMissingSpellings returns the results of addUnlistedPostings in [first, last] that index.TableKey lacks.
func (l *recordLog) findMissingSpellings(ctx context.Context, first, last uint64) ([]index.Posting, error) {
	var postings index.Postings
	err := l.scanRecords(first, last, func(records []Record) error {
		byteCount := 0
		for i := range records {
			l.addUnlistedPostings(&postings, &records[i])
			byteCount += len(records[i].Data)
		}
		return l.throttle(ctx, byteCount)
	})
	if err != nil || postings.Count() == 0 {
		return nil, err
	}
	var terms []index.Term
	for _, posting := range postings[index.TableKey] {
		terms = append(terms, posting.Term)
	}
	indexed, err := l.findPostings(index.TableKey, terms, first, last)
	isIndexed := make(map[index.Posting]bool, len(indexed))
	for _, posting := range indexed {
		isIndexed[posting] = true
	}
	return slices.DeleteFunc(postings[index.TableKey], func(posting index.Posting) bool { return isIndexed[posting] }), err
}

// mergeSupplement returns the first limit of positions, which ascend, and of those in [from, to] that ScanSpellings has added for terms.
func (l *recordLog) mergeSupplement(positions []uint64, terms []index.Term, from, to uint64, limit int) ([]uint64, error) {
	truncate := func() {
		slices.Sort(positions)
		positions = slices.Compact(positions)
		positions = positions[:min(len(positions), max(limit, 0))]
	}
	err := l.index.VisitSupplement(terms, from, to, func(_ int, position uint64) bool {
		if positions = append(positions, position); limit > 0 && len(positions)/2 > limit {
			if truncate(); len(positions) == limit {
				to = positions[limit-1]
			}
		}
		return position < to
	})
	truncate()
	return positions, err
}
