package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/storage/index"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Fetch returns one or more consecutive records of the shard, from position from
// to at most position to. Storage verifies them, so the source needs no trust.
type Fetch func(ctx context.Context, from, to uint64) ([]entry.Record, error)

func (fetch Fetch) fetchPage(ctx context.Context, from, to uint64) ([]entry.Record, error) {
	records, err := fetch(ctx, from, to)
	if err != nil {
		return nil, fmt.Errorf("fetch positions %d to %d: %w", from, to, err)
	}
	if len(records) == 0 {
		return nil, entry.Errorf(entry.CodeUnavailable, "the source returned no record for positions %d to %d", from, to)
	}
	records = records[:min(uint64(len(records)), to-from+1)]
	for i, record := range records {
		if record.Position != from+uint64(i) || len(record.Data) > entry.MaxEncodedBytes {
			return nil, entry.Errorf(entry.CodeChainMismatch, "the source returned position %d with %d bytes, expected position %d",
				record.Position, len(record.Data), from+uint64(i))
		}
	}
	return records, nil
}

// fetchedChain reads fetched records one at a time and chains them.
type fetchedChain struct {
	fetch     Fetch
	hasher    chainHasher
	position  uint64
	chainHash entry.Hash
	to        uint64
	page      []entry.Record
}

func (c *fetchedChain) readNext(ctx context.Context) (record Record, err error) {
	if len(c.page) == 0 {
		if c.page, err = c.fetch.fetchPage(ctx, c.position+1, c.to); err != nil {
			return Record{}, err
		}
	}
	record.Record, c.page = c.page[0], c.page[1:]
	record.ChainHash, record.Entry = c.hasher.hashRecord(c.chainHash, &record.Record)
	c.position, c.chainHash = record.Position, record.ChainHash
	return record, nil
}

func (c *fetchedChain) checkChainHash(expected entry.Hash) error {
	if c.chainHash != expected {
		return entry.Errorf(entry.CodeChainMismatch, "the fetched records give chain hash %s at position %d, expected %s: use another source",
			c.chainHash, c.position, expected)
	}
	return nil
}

// Repair replaces damaged records by fetched ones, and recomputes damaged
// checkpoint states. Before it installs a record, it checks that the record is on
// the shard's chain and that a tombstone covers each stub, and it erases every
// body that a tombstone covers. An *entry.Error means that the source is at fault.
// A *CorruptionError means that the index is lost too: use SalvageShard.
func (s *Shard) Repair(ctx context.Context, damage Damage, fetch Fetch) error {
	log, _ := s.getLogs()
	return s.repairLog(ctx, log, log, damage, fetch)
}

// repairLog repairs log. later is the log that follows it, or log itself.
func (s *Shard) repairLog(ctx context.Context, log, later *recordLog, damage Damage, fetch Fetch) error {
	for _, positions := range mergeDenseRanges(damage.Ranges, log.segmentHeight) {
		if err := (&repair{log: log, later: later}).replaceRange(ctx, positions, fetch); err != nil {
			return err
		}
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
type repair struct{ log, later *recordLog }

// findIntactRow returns the first position from position on, in the direction of
// step, whose chain hash is readable. Both ends of a log have theirs in memory.
func (r *repair) findIntactRow(position uint64, step int) (uint64, entry.Hash, error) {
	for ; ; position += uint64(step) {
		if chainHash, err := r.log.getChainHash(position); !IsCorruption(err) {
			return position, chainHash, err
		}
	}
}

func (r *repair) replaceRange(ctx context.Context, positions Range, fetch Fetch) error {
	l := r.log
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if positions.From <= l.base || positions.From > positions.To {
		return fmt.Errorf("repair positions %d to %d: %w", positions.From, positions.To, ErrNotStored)
	}
	before, beforeHash, err := r.findIntactRow(positions.From-1, -1)
	if err != nil {
		return err
	}
	to, toHash, err := r.findIntactRow(positions.To, 1)
	if err := errors.Join(err, l.writeBuffer(false)); err != nil {
		return err
	}
	l.releaseWrittenChunks(0)
	l.forgetSigners()
	// Rows inside the range may be lost, so the first pass proves the chain hash at
	// the end of each segment, against which the second checks what it installs.
	start := fetchedChain{fetch: fetch, hasher: chainHasher{shardID: l.codec.shardID}, position: before, chainHash: beforeHash, to: to}
	var segmentHashes []entry.Hash
	chain := start
	for chain.position < to {
		record, err := chain.readNext(ctx)
		if err := cmp.Or(err, l.throttle(ctx, len(record.Data))); err != nil {
			return err
		}
		if chain.position == to || chain.position%(1<<l.segmentHeight) == 0 {
			segmentHashes = append(segmentHashes, chain.chainHash)
		}
	}
	if err := chain.checkChainHash(toHash); err != nil {
		return err
	}
	chain = start
	for _, expected := range segmentHashes {
		if err := r.replaceInSegment(ctx, &chain, expected); err != nil {
			return err
		}
	}
	return nil
}

// replaceInSegment rewrites the segment of chain's next record, whose last fetched record must have the chain hash expected.
func (r *repair) replaceInSegment(ctx context.Context, chain *fetchedChain, expected entry.Hash) error {
	target := r.log.getSegment(chain.position + 1)
	from, to := chain.position+1, min(target.last, chain.to)
	_, err := r.log.rewriteSegment(ctx, target, func(output *chunk, stored *storedRecord) error {
		if stored.Position < from || stored.Position > to {
			copySlot(output, stored)
			return nil
		}
		record, err := chain.readNext(ctx)
		if err == nil && record.Position == to {
			err = chain.checkChainHash(expected)
		}
		if err == nil {
			err = r.prepareRecord(&record)
		}
		if err != nil {
			return err
		}
		output.slots = r.log.codec.appendRewrittenSlot(output.slots, &record.Record, record.Rejected, 0)
		output.finishSlot(record.ChainHash)
		return nil
	})
	return err
}

// prepareRecord restores record's verdict from the index, and makes exactly the covered events stubs.
func (r *repair) prepareRecord(record *Record) error {
	decoded := record.Entry
	if decoded == nil {
		record.Rejected = true
		return nil
	}
	table, term := index.TableKind, makeKindTerm(decoded.Kind)
	if decoded.Sequence != 0 {
		table, term = index.TableSequence, makeSequenceTerm(decoded.Grant, decoded.Stream, decoded.Sequence)
	}
	accepted, err := r.log.findPositions(table, term, record.Position, record.Position, 1)
	if err != nil {
		return err
	}
	record.Rejected = len(accepted) == 0
	for i := range decoded.Events {
		event := &decoded.Events[i]
		tombstone, err := r.log.findTombstone(record.Position, i, event.KeyHash)
		if err == nil && tombstone == 0 && event.ErasedBy > r.log.getPosition() && event.ErasedBy <= r.later.base {
			continue // Backfill has yet to fetch this tombstone, and checks the stub afterwards.
		}
		if err == nil && tombstone == 0 && r.later != r.log {
			tombstone, err = r.later.findTombstone(record.Position, i, event.KeyHash)
		}
		if err != nil {
			return err
		}
		if tombstone == 0 && event.IsStub() {
			return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d is a stub citing position %d, but no tombstone here covers it: use another source",
				i, record.Position, event.ErasedBy)
		}
		event.ErasedBy = tombstone
	}
	if decoded.HasStubs() {
		record.Data = decoded.Encode()
	}
	return nil
}

// restoreCheckpoint returns the verifier after the last checkpoint at or below
// maxPosition whose state is intact, or before the genesis.
func (s *Shard) restoreCheckpoint(log *recordLog, maxPosition uint64) (*verifier.Verifier, error) {
	for {
		position, err := log.findLastCheckpoint(maxPosition)
		if err != nil {
			return nil, err
		}
		if position == 0 && log.base > 0 {
			return nil, fmt.Errorf("no checkpoint from position %d to %d: %w", log.base+1, maxPosition, ErrNotStored)
		}
		if position == 0 {
			return verifier.New(s.id), nil
		}
		record, err := log.getRecord(position)
		if err != nil {
			return nil, err
		}
		if state, err := s.checkpoints.read(position); err == nil {
			if restored, err := verifier.RestoreAtCheckpoint(s.id, state, record); err == nil {
				return restored, nil
			}
		}
		maxPosition = position - 1
	}
}

// preparedPage is consecutive records after the checks that need no verdicts.
type preparedPage struct {
	records  []entry.Record
	prepared []verifier.Prepared
}

// preparePage also extends chain, which ends before records.
func (s *Shard) preparePage(chain *verifier.Chain, records []entry.Record) preparedPage {
	prepared := verifier.PrepareRecords(s.id, records)
	chain.AppendRecords(prepared, records)
	return preparedPage{records, prepared}
}

// applyPage gives page to state, and writes the checkpoint states in it.
func (s *Shard) applyPage(state *verifier.Verifier, page preparedPage) ([]Record, error) {
	prepared, applied := page.prepared, make([]Record, len(page.records))
	for i, record := range page.records {
		verdict := state.Apply(&prepared[i], record.Timestamp)
		applied[i] = Record{Record: record, ChainHash: verdict.ChainHash, Rejected: verdict.Err != nil}
		if prepared[i].Entry.Kind != 0 {
			applied[i].Entry = &prepared[i].Entry
		}
		if verdict.State != nil {
			if err := s.checkpoints.write(record.Position, verdict.State); err != nil {
				return nil, err
			}
		}
	}
	return applied, nil
}

// replayLog returns the verifier at position, replayed from a checkpoint at or below maxCheckpoint.
func (s *Shard) replayLog(ctx context.Context, log *recordLog, maxCheckpoint, position uint64) (*verifier.Verifier, error) {
	state, err := s.restoreCheckpoint(log, maxCheckpoint)
	if err != nil {
		return nil, err
	}
	var records []entry.Record
	err = log.scanBatches(state.GetPosition()+1, position, func(batch *readBatch) error {
		records = records[:0]
		for i := range batch.records {
			if !batch.records[i].isIntact() {
				return log.newDamageError(&batch.records[i])
			}
			records = append(records, batch.records[i].Record)
		}
		if _, err := s.applyPage(state, s.preparePage(new(state.GetChain()), records)); err != nil {
			return err
		}
		if last := &batch.records[len(records)-1]; last.chainHash != state.GetChainHash() {
			return &CorruptionError{File: log.getSegment(last.Position).name + recordsSuffix, Position: last.Position, Reason: "the records do not give the stored chain hash"}
		}
		return log.throttle(ctx, len(batch.slots))
	})
	return state, err
}

// RestoreVerifier returns the verifier at position, by verifying the records after the last checkpoint before it.
func (s *Shard) RestoreVerifier(ctx context.Context, position uint64) (*verifier.Verifier, error) {
	log, _ := s.getLogs()
	return s.replayLog(ctx, log, position, position)
}
