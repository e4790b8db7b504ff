package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Repair replaces damaged records by fetched ones, and recomputes damaged
// checkpoint states. Before it installs a record, it checks that the record is on
// the shard's chain and that a tombstone covers each stub, and it erases every
// body that a tombstone covers. An *entry.Error means that all sources are at fault.
// A *CorruptionError or *ReadError names a record that must be repaired first.
//
// If damage keeps the index from being rebuilt, the bodies are erased by the Compact after LoadBacklog.
func (s *ShardStore) Repair(ctx context.Context, damage Damage, sources ...batch.PageSource) error {
	log, _ := s.getLogs()
	return s.repairLog(ctx, log, log, damage, sources)
}

// repairLog repairs log. later is the log that follows it, or log itself.
func (s *ShardStore) repairLog(ctx context.Context, log, later *recordLog, damage Damage, sources []batch.PageSource) error {
	for _, positions := range mergeDenseRanges(damage.Ranges, log.segmentHeight) {
		var err error
		for _, source := range sources {
			var r *repair
			if r, err = s.newRepair(log, later, log.addSignerFallback(source, true)); err != nil {
				return err
			}
			if err = r.runExclusively(func() error { return r.replaceRange(ctx, positions) }); !entry.GetCode(err).IsIntegrityFailure() {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	if err := s.reloadBacklog(log); err != nil && !isDamage(err) {
		return err
	}
	for _, position := range damage.Checkpoints {
		// Applying the checkpoint again stores its state.
		_, err := s.replayLog(ctx, log, position-1, position)
		if err != nil && !errors.Is(err, ErrNotStored) { // Backfill recomputes the first one after StartAt.
			return err
		}
	}
	return nil
}

// mergeDenseRanges joins the ranges that start in one segment if there are more than
// maxSegmentRangeCount, since each costs a rewrite. One damaged public key can cause thousands.
// Fewer stay apart, so that the source need not have the records between them intact.
func mergeDenseRanges(ranges []Range, segmentHeight uint8) (merged []Range) {
	const maxSegmentRangeCount = 4
	for len(ranges) > 0 {
		count := 1
		for count < len(ranges) && (ranges[count].From-1)>>segmentHeight == (ranges[0].From-1)>>segmentHeight {
			count++
		}
		if count > maxSegmentRangeCount {
			merged = append(merged, Range{ranges[0].From, ranges[count-1].To})
		} else {
			merged = append(merged, ranges[:count]...)
		}
		ranges = ranges[count:]
	}
	return merged
}

// repair replaces one range of a log.
type repair struct {
	shard      *ShardStore
	log, later *recordLog
	source     batch.PageSource
	// hasIndex is false if the index of log ends before a damaged record.
	hasIndex bool
	// lastTombstone is the last one that erases a fetched body.
	lastTombstone uint64
	// skipsEarlierDamage is set if the source may be gone before the records that precede the range are repaired.
	skipsEarlierDamage bool
	// anchors has the chain hash at the end of each page of the range.
	anchors []batch.Anchor
	// position is that of the last verdict, and indexErr the first failure to look one up.
	position uint64
	indexErr error
}

func (s *ShardStore) newRepair(log, later *recordLog, source batch.PageSource) (*repair, error) {
	err := log.catchUpIndex()
	r := &repair{shard: s, log: log, later: later, source: source, hasIndex: err == nil, lastTombstone: anyTombstone}
	if isDamage(err) {
		err = s.invalidateBacklog(log, err)
	}
	return r, err
}

// runExclusively calls replace while every record is in the files, and no other maintenance changes them.
func (r *repair) runExclusively(replace func() error) error {
	r.log.maintenanceMutex.Lock()
	defer r.log.maintenanceMutex.Unlock()
	if err := r.log.writeBuffer(false); err != nil {
		return err
	}
	r.log.releaseWrittenChunks(0)
	return replace()
}

// findIntactRow returns the first position from position on, in the direction of
// step, whose chain hash is readable. Both ends of a log have theirs in memory.
func (r *repair) findIntactRow(position uint64, step int) (uint64, entry.Hash, error) {
	for ; ; position += uint64(step) {
		if chainHash, err := r.log.getChainHash(position); !isDamage(err) {
			return position, chainHash, err
		}
	}
}

// addUncopyableRecords extends positions to the records of their segments that copySlot refuses.
func (r *repair) addUncopyableRecords(ctx context.Context, positions Range) (Range, error) {
	l := r.log
	err := l.scanBatchesAsOf(0, l.getSegment(positions.From).first, min(l.getSegment(positions.To).last, l.getWrittenPosition()), func(batch *readBatch) error {
		for i := range batch.records {
			if stored := &batch.records[i]; stored.slot == nil {
				positions = Range{min(positions.From, stored.Position), max(positions.To, stored.Position)}
			}
		}
		return l.throttle(ctx, len(batch.slots))
	})
	return positions, err
}

func (r *repair) replaceRange(ctx context.Context, positions Range) error {
	l := r.log
	if positions.From <= l.base || positions.From > positions.To {
		return fmt.Errorf("repair positions %d to %d: %w", positions.From, positions.To, ErrNotStored)
	}
	if positions.From = max(positions.From, l.evictedPosition.Load()+1); positions.From > positions.To {
		return nil
	}
	positions, err := r.addUncopyableRecords(ctx, positions)
	if err != nil {
		return err
	}
	var start, end batch.Anchor
	if end.Position, end.ChainHash, err = r.findIntactRow(positions.To, 1); err != nil {
		return err
	}
	start.Position, start.ChainHash, err = r.findIntactRow(positions.From-1, -1)
	if errors.Is(err, ErrObjectStore) && start.Position == l.evictedPosition.Load() {
		start.ChainHash, err = r.restoreLastReference(ctx, end, err)
	}
	if err != nil {
		return err
	}
	return r.replaceBetween(ctx, start, end)
}

// restoreLastReference gives the last evicted segment, whose lost reference has caused referenceErr, the object
// from which the source's records lead to end. It returns that object's last chain hash.
func (r *repair) restoreLastReference(ctx context.Context, end batch.Anchor, referenceErr error) (entry.Hash, error) {
	l := r.log
	source := l.getSegment(l.evictedPosition.Load())
	listing, err := l.listObjects(ctx, sealed.Name{First: source.first}.GetSegmentPrefix())
	err = cmp.Or(err, referenceErr)
	for _, object := range listing.objects {
		if err = r.computeAnchors(ctx, batch.Anchor{Position: source.last, ChainHash: object.LastChainHash}, end); err != nil {
			continue
		}
		if _, err = l.fetchDirectory(ctx, &object); err != nil {
			continue
		}
		if _, err := l.setReference(Reference{Object: object}); err != nil {
			return entry.Hash{}, err
		}
		// The index can now reach the damaged record, as the replay up to it requires.
		if err := l.catchUpIndex(); !isDamage(err) {
			return object.LastChainHash, err
		}
		return object.LastChainHash, nil
	}
	return entry.Hash{}, err
}

// replaceBetween replaces the records after start through end.
func (r *repair) replaceBetween(ctx context.Context, start, end batch.Anchor) error {
	l := r.log
	if l.isEvicted(start.Position + 1) {
		return fmt.Errorf("replace the evicted position %d: %w", start.Position+1, ErrNotStored)
	}
	l.forgetSigners()
	if err := r.computeAnchors(ctx, start, end); err != nil {
		return err
	}
	r.position = start.Position
	chain, judge := verifier.NewHashChain(start.Position, start.ChainHash), batch.Judge(r)
	if !r.hasIndex {
		if state, err := r.shard.replayLog(ctx, l, start.Position, start.Position); err == nil {
			chain, judge = state.GetChain(), state
		} else if !errors.Is(err, ErrNotStored) && (!r.skipsEarlierDamage || !isDamage(err)) {
			return err
		}
	}
	reader := batch.Reader{ShardID: l.codec.shardID, Source: r.readAnchoredPage, Checks: batch.Checks{CheckStubs: r.checkStubs}}
	return r.rewriteSegments(ctx, Range{start.Position + 1, end.Position}, reader.ReadBatches(ctx, chain, judge, end.Position))
}

// computeAnchors hashes the source's records after start, and fails unless they lead to end. The rows
// between the two may be lost, so only this pass lets the next check each page before installing it.
func (r *repair) computeAnchors(ctx context.Context, start, end batch.Anchor) error {
	current, hasher := start, chainHasher{shardID: r.log.codec.shardID}
	r.anchors = nil
	for current.Position < end.Position {
		records, err := r.source.FetchRecords(ctx, current.Position+1, end.Position)
		for i := 0; i < len(records) && err == nil; i++ {
			current.ChainHash, _ = hasher.hashRecord(current.ChainHash, &records[i])
			current.Position, err = records[i].Position, r.log.throttle(ctx, len(records[i].Data))
		}
		if err != nil {
			return err
		}
		r.anchors = append(r.anchors, current)
	}
	if current.ChainHash != end.ChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "the fetched records give chain hash %s at position %d, expected %s", current.ChainHash, end.Position, end.ChainHash)
	}
	return nil
}

// readAnchoredPage is a batch.PageSource whose pages end at r.anchors.
func (r *repair) readAnchoredPage(ctx context.Context, from, _ uint64, accept func(batch.Page) error) error {
	anchor := r.anchors[sort.Search(len(r.anchors), func(i int) bool { return r.anchors[i].Position >= from })]
	page := batch.Page{FirstPosition: from, LastChainHash: anchor.ChainHash}
	for from <= anchor.Position {
		records, err := r.source.FetchRecords(ctx, from, anchor.Position)
		if err != nil {
			return err
		}
		for _, record := range records {
			page.Records, from = entry.AppendRecord(page.Records, record), from+1
		}
	}
	return accept(page)
}

// rewriteSegments replaces the records at positions by those of batches.
func (r *repair) rewriteSegments(ctx context.Context, positions Range, batches iter.Seq2[batch.Verified, error]) error {
	nextBatch, stop := iter.Pull2(batches)
	defer stop()
	var records []Record
	finder := frameFinder{log: &r.log.logFiles}
	replaceSlot := func(output *chunk, stored *storedRecord) error {
		if stored.Position < positions.From || stored.Position > positions.To {
			return finder.copySlot(output, stored)
		}
		if len(records) == 0 {
			verified, err, _ := nextBatch()
			if err := cmp.Or(err, r.indexErr); err != nil {
				return err
			}
			records = verified.GetRecords()
		}
		fetched := &records[0]
		records = records[1:]
		// A stub whose tombstone may be damaged, or not yet fetched, replaces no intact record.
		if stored.isIntact() && fetched.Entry.HasStubs() && (!r.hasIndex || r.log.getPosition() < r.later.base) {
			return r.log.copySlot(output, stored)
		}
		erased, err := r.eraseCoveredEvents(fetched)
		if err != nil {
			return err
		}
		output.slots = r.log.codec.appendRewrittenSlot(output.slots, &erased, fetched.Rejected != nil, 0)
		output.finishSlot(fetched.ChainHash)
		return nil
	}
	for next := positions.From; next <= positions.To; next = r.log.getSegment(next).last + 1 {
		source := r.log.getSegment(next)
		err := r.log.runWithRewriteSpace(source, 0, func() error {
			_, err := r.log.rewriteSegment(ctx, source, replaceSlot)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Apply implements batch.Judge with the verdicts that the index kept when the records were first stored.
func (r *repair) Apply(prepared *verifier.Prepared, _ int64) (verdict verifier.Verdict) {
	if !r.hasIndex {
		// The records before this one cannot be replayed, and a replica appends no rejected entry.
		return verifier.Verdict{Err: prepared.Err}
	}
	r.position++
	table, term := makeAcceptanceTerm(&prepared.Entry)
	accepted, err := r.log.findPositions(table, term, r.position, r.position, 1)
	if r.indexErr = cmp.Or(r.indexErr, err); len(accepted) == 0 {
		verdict.Err = errStoredAsRejected
	}
	return verdict
}

// findTombstone returns the earliest stored tombstone that covers an event of record, or 0. It uses
// the index, since the tombstone's own record may be among the damaged ones.
func (r *repair) findTombstone(record *Record, eventIndex int) (uint64, error) {
	event := &record.Entry.Events[eventIndex]
	if !r.hasIndex {
		return r.findCitedTombstone(record.Position, eventIndex, event)
	}
	tombstone, err := r.log.findTombstone(record.Position, eventIndex, event.KeyHash)
	switch {
	case err != nil || tombstone != 0 || r.later == r.log:
		return tombstone, err
	case event.ErasedBy > r.log.getPosition() && event.ErasedBy <= r.later.base:
		return event.ErasedBy, nil // Backfill has yet to fetch this tombstone, and checks the stub before it serves it.
	}
	return r.later.findTombstone(record.Position, eventIndex, event.KeyHash)
}

// findCitedTombstone returns the position that event cites, or 0 if it is no stub or the record there
// does not cover it. If that record is damaged, the next scrub checks the stub.
func (r *repair) findCitedTombstone(position uint64, eventIndex int, event *entry.Event) (uint64, error) {
	if event.ErasedBy <= position {
		return 0, nil
	}
	tombstone, err := readCitedTombstone(r.log, r.later, event.ErasedBy)
	if isDamage(err) || err == nil && (tombstone == nil || tombstone.Covers(event.ErasedBy, position, eventIndex, event.KeyHash)) {
		return event.ErasedBy, nil
	}
	return 0, err
}

// checkStubs is a batch.Checks.CheckStubs.
func (r *repair) checkStubs(_ context.Context, records []Record) error {
	for _, record := range records {
		for i, event := range record.Entry.Events {
			if !event.IsStub() {
				continue
			}
			if tombstone, err := r.findTombstone(&record, i); err != nil {
				return err
			} else if tombstone == 0 {
				return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d is a stub citing position %d, but no tombstone here covers it",
					i, record.Position, event.ErasedBy)
			}
		}
	}
	return nil
}

// eraseCoveredEvents returns record with a stub for each covered event, which cites the earliest tombstone.
func (r *repair) eraseCoveredEvents(record *Record) (_ entry.Record, err error) {
	erased, decoded := record.Record, *record.Entry
	decoded.Events = slices.Clone(decoded.Events)
	for i := 0; i < len(decoded.Events) && err == nil; i++ {
		var tombstone uint64
		if tombstone, err = r.findTombstone(record, i); tombstone <= r.lastTombstone {
			decoded.Events[i].ErasedBy = tombstone
		}
	}
	if decoded.HasStubs() {
		erased.Data = decoded.Encode()
	}
	return erased, err
}
