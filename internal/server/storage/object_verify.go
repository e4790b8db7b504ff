package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// uncoveredStubError means that no tombstone up to the checked position covers a stub of an object.
type uncoveredStubError struct {
	target   entry.Target
	erasedBy uint64
}

func (e *uncoveredStubError) Error() string {
	return fmt.Sprintf("event %d at position %d is a stub, and cites position %d, where this replica has no tombstone for it", e.target.Index, e.target.Position, e.erasedBy)
}

func (*uncoveredStubError) Unwrap() error { return sealed.ErrInvalid }

// IsUncoveredStub reports whether a read failed because the object store holds a stub for which the log has no
// tombstone. Repeating the read fails likewise until the log has one.
func IsUncoveredStub(err error) bool {
	_, isStub := errors.AsType[*uncoveredStubError](err)
	return isStub
}

// findPostings returns the postings of terms, which it reorders, from position from to position to.
func (l *recordLog) findPostings(table index.Table, terms []index.Term, from, to uint64) (postings []index.Posting, _ error) {
	slices.SortFunc(terms, index.Term.Compare)
	terms = slices.Compact(terms)
	err := l.queryIndex(func() error {
		postings = postings[:0]
		return l.index.Visit(table, terms, from, to, func(posting index.Posting) bool {
			postings = append(postings, posting)
			return true
		})
	})
	return postings, err
}

// visitEvents calls visit for each event of records, with the target that names only that event.
func (l *recordLog) visitEvents(records []sealed.Record, visit func(target entry.Target, erasedBy uint64)) {
	var decoded entry.Entry
	for i := range records {
		if entry.DecodeInto(&decoded, records[i].Data) != nil {
			continue
		}
		for j, event := range decoded.Events {
			if !event.IsStub() {
				event.KeyHash = entry.HashKey(l.codec.shardID, event.Key)
			}
			visit(entry.Target{KeyHash: event.KeyHash, Position: records[i].Position, Index: j}, event.ErasedBy)
		}
	}
}

// findTombstones returns, from the index, the targets of tombstones up to position that match an event of records.
func (l *recordLog) findTombstones(records []sealed.Record, position uint64) (*erasureSet, error) {
	found := &erasureSet{isComplete: true}
	first, err := l.findPositions(index.TableKind, makeKindTerm(entry.KindTombstone), records[0].Position, position, 1)
	if len(first) == 0 {
		return found, err
	}
	targets := make(map[index.Term]entry.Target, 3*len(records))
	l.visitEvents(records, func(target entry.Target, _ uint64) {
		targets[makeTargetTerm(target)], targets[makeKeyTerm(target.KeyHash)] = target, entry.Target{KeyHash: target.KeyHash}
		bounded := newBoundedTarget(target.KeyHash)
		targets[makeTargetTerm(bounded)] = bounded
	})
	postings, err := l.findPostings(index.TableErasure, slices.Collect(maps.Keys(targets)), first[0], position)
	slices.SortFunc(postings, func(a, b index.Posting) int { return cmp.Compare(a.Position, b.Position) })
	bounds := map[uint64]uint64{}
	for _, posting := range postings {
		target := targets[posting.Term]
		if target.IsBounded() {
			if _, isKnown := bounds[posting.Position]; !isKnown && err == nil {
				bounds[posting.Position], err = l.findBound(posting.Position)
			}
			if target.Position = bounds[posting.Position]; target.Position == 0 {
				continue
			}
		}
		found.insert(pendingTombstone{posting.Position, []entry.Target{target}})
	}
	return found, err
}

// applyTombstones replaces the data of the records that tombstones up to position cover.
func (l *recordLog) applyTombstones(records []sealed.Record, position uint64) error {
	tombstones, err := l.findTombstones(records, position)
	l.eraseRecords(records, tombstones)
	return err
}

func (l *recordLog) eraseRecords(records []sealed.Record, tombstones *erasureSet) {
	for i := 0; i < len(records) && tombstones.targetCount > 0; i++ {
		records[i].Data, _ = tombstones.eraseEvents(l.codec.shardID, &records[i].Record, anyTombstone)
	}
}

// stubCheck is the result of checkObjectStubs.
type stubCheck struct {
	tombstones *erasureSet
	// checkedPosition is the highest position up to which the records have every tombstone applied.
	checkedPosition uint64
	// hasWrongCitation means that a stub cites another position than that of its first tombstone.
	hasWrongCitation bool
}

// checkObjectStubs fails unless a tombstone up to position covers each stub of records, since no chain hash shows that.
func (l *recordLog) checkObjectStubs(name sealed.Name, records []sealed.Record, position uint64) (stubCheck, error) {
	tombstones, err := l.findTombstones(records, position)
	check := stubCheck{tombstones: tombstones, checkedPosition: position}
	if err != nil {
		return check, err
	}
	l.visitEvents(records, func(target entry.Target, erasedBy uint64) {
		switch first := tombstones.findTombstone(target.Position, target.Index, target.KeyHash); {
		case erasedBy == 0:
			check.checkedPosition = min(check.checkedPosition, first-1)
		case first <= position:
			check.hasWrongCitation = check.hasWrongCitation || erasedBy != first
		case err == nil:
			err = newObjectError(name, &uncoveredStubError{target, erasedBy})
		}
	})
	return check, err
}

// findVerdicts reports for each of records, which are consecutive, whether the index has it as accepted.
func (l *recordLog) findVerdicts(records []sealed.Record) (isAccepted []bool, _ error) {
	terms, resetCount := map[index.Table][]index.Term{}, l.store.indexes.GetResetCount()
	first, isAccepted, storedPosition := records[0].Position, make([]bool, len(records)), l.index.GetStoredPosition()
	recordTerms := make([]index.Term, len(records))
	for i := range records {
		if header, err := entry.DecodeHeader(records[i].Data); err == nil {
			table, term := makeAcceptanceTerm(&header)
			if table == index.TableSequence && records[i].Position <= storedPosition {
				table, term, isAccepted[i] = index.TableKind, index.UnsequencedTerm, true
			}
			recordTerms[i] = term
			terms[table] = append(terms[table], term)
		}
	}
	for table := range terms {
		postings, err := l.findPostings(table, terms[table], first, records[len(records)-1].Position)
		if err != nil {
			return nil, err
		}
		for _, posting := range postings {
			if i := posting.Position - first; posting.Term == recordTerms[i] {
				isAccepted[i] = posting.Term != index.UnsequencedTerm
			}
		}
	}
	// A reset of the index has removed the postings of index.UnsequencedTerm.
	if l.store.indexes.GetResetCount() != resetCount {
		return l.findVerdicts(records)
	}
	return isAccepted, nil
}

// recordVisitor receives consecutive records, which follow previousChainHash. It may replace their Data.
type recordVisitor func(previousChainHash entry.Hash, records []sealed.Record) error

// scanObject passes all records of an object to visit, past the cache. It completes object like fetchDirectory.
func (l *recordLog) scanObject(ctx context.Context, object *Object, visit recordVisitor) error {
	directory, err := l.fetchDirectory(ctx, object)
	if err != nil {
		return err
	}
	for remaining := directory.Blocks; len(remaining) > 0; {
		blocks := limitBlocks(remaining, maxScannedBytes)
		records, err := l.fetchBlocks(ctx, object.Name, blocks)
		for remaining = remaining[len(blocks):]; len(blocks) > 0 && err == nil; {
			count := len(limitBlocks(blocks, maxFetchedBytes))
			if err = l.throttle(ctx, int(blocks[count-1].GetEnd()-blocks[0].Offset)); err == nil {
				err = visit(blocks[0].PreviousChainHash, slices.Concat(records[:count]...))
			}
			blocks, records = blocks[count:], records[count:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkObjectRecords reads all records of an object and checks their hashes.
func (l *recordLog) checkObjectRecords(ctx context.Context, object Object) error {
	return l.scanObject(ctx, &object, func(entry.Hash, []sealed.Record) error { return nil })
}

// checkObjectBytes is checkObjectRecords for the postings and the trailer too.
func (l *recordLog) checkObjectBytes(ctx context.Context, object Object) error {
	located := object
	located.DirectoryBytes = 0 // It is read from the trailer.
	directory, err := l.fetchDirectory(ctx, &located)
	if err == nil {
		_, err = l.fetchPostings(ctx, object.Name, directory)
	}
	if err != nil {
		return err
	}
	return l.checkObjectRecords(ctx, object)
}

// verifyObject reads a whole object, whose last chain hash the caller has checked, and makes it the segment's reference.
// Only a tombstone up to syncedPosition justifies a stub, because a recovery may lose a later one.
func (l *recordLog) verifyObject(ctx context.Context, object Object, syncedPosition uint64) (*Reference, error) {
	compactedPosition, builder := min(syncedPosition, l.getCompactedPosition()), postingsBuilder{shardID: l.codec.shardID}
	checkedPosition, hasWrongCitation := syncedPosition, false
	var groups sealed.GroupHasher
	var groupHashes []entry.Hash
	err := l.scanObject(ctx, &object, func(_ entry.Hash, records []sealed.Record) error {
		check, err := l.checkObjectStubs(object.Name, records, syncedPosition)
		if err != nil {
			return err
		}
		builder.addRecords(records)
		for i := range records {
			if hash, endsGroup := groups.AddRecord(&records[i]); endsGroup {
				groupHashes = append(groupHashes, hash)
			}
		}
		checkedPosition, hasWrongCitation = min(checkedPosition, check.checkedPosition), hasWrongCitation || check.hasWrongCitation
		isAccepted, err := l.findVerdicts(records)
		if err == nil && !slices.EqualFunc(records, isAccepted, func(record sealed.Record, isAccepted bool) bool { return record.IsRejected != isAccepted }) {
			err = newObjectError(object.Name, fmt.Errorf("%w: it has a wrong verdict", sealed.ErrInvalid))
		}
		return err
	})
	if err == nil {
		err = l.checkDerivedParts(ctx, object, builder.encodePostings(), groupHashes)
	}
	if err != nil {
		return nil, err
	}
	if hasWrongCitation {
		checkedPosition = 0
	}
	// A later compaction outdates the object for each tombstone that is still in the backlog.
	return l.setReferenceAsOf(Reference{Object: object, IsVerified: !hasWrongCitation, CheckedPosition: checkedPosition}, compactedPosition)
}

// scrubObjects reads the objects of the segments that start in positions, and leaves damaged ones to the Archiver.
// It writes missing or damaged pinned records again.
func (l *recordLog) scrubObjects(ctx context.Context, positions Range) error {
	if l.store.options.Objects == nil || l.base > 0 {
		return nil
	}
	for next := max(positions.From, 1); next <= min(positions.To, l.getPosition()); next = l.getSegment(next).last + 1 {
		source := l.getSegment(next)
		stored, err := l.getReference(source)
		if stored != nil && next == source.first {
			err = l.checkEachCopy(ctx, stored.Object)
		}
		if err == nil && next == source.first && l.isEvicted(next) {
			err = l.pinRecords(source)
		}
		// An outage must not keep the scrub from the local segments, so it only postpones this check.
		if errors.Is(err, ErrObjectStore) && ctx.Err() == nil {
			err = l.invalidateObject(source)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
