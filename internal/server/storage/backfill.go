package storage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	backfillSyncBytes = 64 << 20
	// maxJoinRecordCount is the most records that the join copies while appends wait.
	maxJoinRecordCount = 4096
	// MinFreeBytes of the reserve are kept from a replica's entries and earlier records, so that its node
	// can store the registry and the other shards' revocations.
	MinFreeBytes = 48 << 20
)

var allPositions = Range{1, math.MaxUint64}

// StartAt makes the shard continue after start, and stores applyPoint as Sync
// does. If the shard, or what SalvageShard kept, reaches start on the same chain,
// it is complete at once. Otherwise it serves only later positions until Backfill
// has finished, which reuses the records that the shard had. It fails during a backfill that follows appends.
func (s *ShardStore) StartAt(start Start, applyPoint []byte) error {
	return s.startAt(start, 0, applyPoint)
}

// StartAfterObjects is StartAt, without an apply point, for the end of a segment up to which the object store has all.
// Backfill then needs no peer.
func (s *ShardStore) StartAfterObjects(start Start) error {
	return s.startAt(start, start.Position, nil)
}

func (s *ShardStore) startAt(start Start, evictedPosition uint64, applyPoint []byte) error {
	if start.Frontier.GetSize() != start.Position {
		return fmt.Errorf("start at position %d with a frontier of size %d", start.Position, start.Frontier.GetSize())
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if last := s.log.getPosition(); s.log.base > 0 && last > s.log.base {
		return fmt.Errorf("starting shard %s at position %d during its backfill would delete positions %d to %d", s.name, start.Position, s.log.base+1, last)
	}
	previous := s.state.Load()
	state := *previous
	state.Log, state.Prefix, state.ApplyPoint = newLogState(s.store.options.SegmentHeight, start), nil, append([]byte(nil), applyPoint...)
	state.Log.EvictedPosition = evictedPosition
	kept := s.log
	if s.prefix != nil && (kept.base > 0 || s.prefix.getPosition() > kept.getPosition()) {
		kept = s.prefix
	}
	if kept.base == 0 {
		switch keptState, err := s.syncIntactRecords(kept, *previous.findLog(kept.id), start.Position); {
		case err != nil:
			return s.setSpaceError(err)
		case keptState == nil:
		case keptState.Position < start.Position:
			state.Prefix = keptState
		case keptState.ChainHash == start.ChainHash:
			state.Log = *keptState
		}
	}
	return s.reopenLogs(state)
}

// reopenLogs writes state, and replaces the open logs by those that it lists. The caller holds s.syncMutex.
func (s *ShardStore) reopenLogs(state shardState) error {
	if err := s.checkpoints.writePending(); err != nil {
		return err
	}
	if err := s.writeState(state); err != nil {
		return err
	}
	s.interruptLogs()
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if err := s.closeLogs(); err != nil {
		return s.store.files.setFailure(err)
	}
	return s.store.files.setFailure(s.openLogs(state))
}

// syncIntactRecords syncs log, and returns its state up to the last intact record at or below maxPosition, or nil.
func (s *ShardStore) syncIntactRecords(log *recordLog, state logState, maxPosition uint64) (*logState, error) {
	if err := log.sync(&state, log.getPosition()); err != nil {
		return nil, err
	}
	state.Position = min(state.Position, maxPosition)
	log.fileMutex.RLock()
	defer log.fileMutex.RUnlock()
	return s.findIntactEnd(state)
}

// Backfill fetches and verifies the records below GetFirstPosition, with their
// checkpoint states, and then makes them readable. It scrubs and repairs those
// that the shard already had, and erases what tombstones cover before it serves any.
// It is throttled, and continues after an error or a restart when it is called again.
//
// If the peers have evicted segments, a first pass fetches only the records that the object store
// lacks. The Archiver then runs while a second pass indexes the objects.
func (s *ShardStore) Backfill(ctx context.Context, copies ...batch.Copy) error {
	for s.GetFirstPosition() > 1 {
		if err := (&backfill{shard: s, copies: copies}).run(ctx); err != nil {
			s.reportObjectDamage(ctx, err)
			return err
		}
	}
	return nil
}

// reportObjectDamage makes the peers replace the object that err calls missing or wrong, if there is one.
func (s *ShardStore) reportObjectDamage(ctx context.Context, err error) {
	if failure, isFound := errors.AsType[objectError](err); isFound && isObjectDamage(failure) && s.archiver.Load() != nil {
		s.archiver.Load().config.ReportLoss(ctx, failure.name.First)
	}
}

// BackfillAndRestoreVerifier is Backfill followed by RestoreVerifier, without verifying a record twice.
func (s *ShardStore) BackfillAndRestoreVerifier(ctx context.Context, position uint64, copies ...batch.Copy) (*verifier.Verifier, error) {
	b := backfill{shard: s, copies: copies}
	if err := b.run(ctx); err != nil {
		return nil, err
	}
	if b.state != nil && b.state.GetPosition() == position {
		return b.state, nil
	}
	return s.RestoreVerifier(ctx, position)
}

func (b *backfill) run(ctx context.Context) error {
	s := b.shard
	s.backfillMutex.Lock()
	defer s.backfillMutex.Unlock()
	if b.log, b.prefix = s.getLogs(); b.log.base == 0 {
		return nil
	}
	if err := b.openPrefix(ctx); err != nil {
		return err
	}
	if err := b.fetchRecords(ctx); err != nil {
		if entry.GetCode(err) == entry.CodeChainMismatch && b.isPrefixForked(ctx) {
			return errors.Join(err, b.discardPrefix())
		}
		return err
	}
	// The peers may have confirmed more objects meanwhile.
	if b.prefix.base > 0 && b.prefix.base <= b.log.base {
		if err := b.openPrefix(ctx); err != nil {
			return err
		}
	}
	log, prefix := b.log, b.prefix
	if chainHash, err := prefix.getChainHash(log.base); err == nil && chainHash != log.baseChainHash {
		mismatch := entry.Errorf(entry.CodeChainMismatch, "the kept records give chain hash %s at position %d, expected %s: they were discarded",
			chainHash, log.base, log.baseChainHash)
		return errors.Join(mismatch, b.discardPrefix())
	}
	if err := b.repairPrefix(ctx, allPositions); err != nil {
		return err
	}
	if _, err := s.Compact(ctx); err != nil {
		return err
	}
	if err := b.adoptEvictedSegments(ctx); err != nil {
		return err
	}
	return b.joinLogs(ctx)
}

// backfill extends prefix to the start of log and joins the two.
type backfill struct {
	// keepsRestoredSegments is set once the object store has refused the upload of one.
	keepsRestoredSegments bool

	shard       *ShardStore
	log, prefix *recordLog
	copies      []batch.Copy
	// state is the verifier at the end of the prefix, or nil.
	state *verifier.Verifier
}

// updateState calls update with the syncMutex held and a copy of the state, unless StartAt or Close replaced the logs.
func (b *backfill) updateState(update func(state shardState) error) error {
	b.shard.syncMutex.Lock()
	defer b.shard.syncMutex.Unlock()
	if b.log.lifetime.Err() != nil {
		return ErrClosed
	}
	return update(b.shard.copyState())
}

func (b *backfill) discardPrefix() error {
	return b.updateState(func(state shardState) error {
		state.Prefix = nil
		return b.shard.replaceLogs(state, b.log, nil)
	})
}

// repairPrefix scrubs and repairs positions.
func (b *backfill) repairPrefix(ctx context.Context, positions Range) error {
	damage, err := b.shard.scrubLog(ctx, b.prefix, b.log, positions)
	if err != nil {
		return err
	}
	return b.shard.repairLog(ctx, b.prefix, b.log, damage, batch.ListRotations(b.copies))
}

// syncPrefix stores the progress, and compacts, which keeps the prefix's backlog small.
func (b *backfill) syncPrefix(ctx context.Context) error {
	position := min(b.prefix.getPosition(), max(b.log.base, b.prefix.evictedPosition.Load()))
	// The long part of the sync does not delay the shard's own.
	if err := b.prefix.writeBuffer(true); err != nil {
		return err
	}
	err := b.updateState(func(state shardState) error {
		if err := b.prefix.sync(state.Prefix, position); err != nil {
			return err
		}
		return b.shard.writeState(state)
	})
	if err != nil {
		return err
	}
	// The final scrub repairs any damage.
	if err := b.shard.compactLog(ctx, b.prefix, position, new(CompactionStats)); err != nil && !isDamage(err) {
		return err
	}
	if b.shard.store.options.EvictsRestored && !b.shard.name.IsRegistry() {
		return b.evictRestoredSegments(ctx, position)
	}
	return nil
}

func (b *backfill) fetchRecords(ctx context.Context) error {
	if err := b.adoptObjects(ctx); err != nil {
		return err
	}
	position := b.prefix.getPosition()
	if position >= b.log.base {
		return b.syncPrefix(ctx)
	}
	if err := b.checkSpace(); err != nil {
		return err
	}
	state, err := b.restoreVerifier(ctx, position)
	if err != nil {
		return err
	}
	unsyncedBytes := 0
	for verified, err := range b.newReader().Advance(ctx, state, b.log.base) {
		if err != nil {
			return err
		}
		records := slices.Clone(verified.GetRecords())
		pageBytes, hasTombstones := 0, b.log.erasures.getLastPosition() != 0
		for i := range records {
			if hasTombstones {
				records[i].Data, _ = b.log.erasures.eraseEvents(b.shard.id, &records[i].Record, anyTombstone)
			}
			pageBytes += len(records[i].Data)
			if err := b.shard.checkpoints.writeIfPresent(records[i].Position, records[i].State); err != nil {
				return err
			}
		}
		if err := b.appendToPrefix(ctx, records, pageBytes); err != nil {
			return err
		}
		verified.Recycle()
		if unsyncedBytes += pageBytes; unsyncedBytes >= backfillSyncBytes {
			if err := b.syncPrefix(ctx); err != nil {
				return err
			}
			unsyncedBytes = 0
		}
		if err := b.checkSpace(); err != nil && b.prefix.getPosition() < b.log.base {
			return errors.Join(err, b.syncPrefix(ctx))
		}
	}
	b.state = state
	return b.syncPrefix(ctx)
}

// checkSpace fails with ErrNoSpace if the buffered records leave less than both the reserve and MinFreeBytes. A size that cannot be read prevents nothing.
func (b *backfill) checkSpace() error {
	options := &b.shard.store.options
	if options.GetFreeBytes == nil {
		return nil
	}
	b.prefix.mutex.Lock()
	unwrittenBytes := int64(b.prefix.bufferedBytes)
	b.prefix.mutex.Unlock()
	if freeBytes, err := options.GetFreeBytes(); err == nil && freeBytes-unwrittenBytes < min(options.ReserveBytes, MinFreeBytes) {
		return fmt.Errorf("%d bytes are free, which leaves no room for the records after position %d: %w", freeBytes, b.prefix.getPosition(), ErrNoSpace)
	}
	return nil
}

// restoreVerifier returns the verifier at position, the end of the prefix.
func (b *backfill) restoreVerifier(ctx context.Context, position uint64) (*verifier.Verifier, error) {
	switch {
	case b.state != nil:
		return b.state, nil
	case b.prefix.base > 0:
		return b.fetchVerifier(ctx, position)
	}
	state, err := b.shard.replayLog(ctx, b.prefix, position, position)
	if isDamage(err) {
		if err = b.repairPrefix(ctx, allPositions); err == nil {
			return b.shard.replayLog(ctx, b.prefix, position, position)
		}
	}
	return state, err
}

// newCopies returns the sources of the history that leads to the start of log.
func (b *backfill) newCopies() *batch.Copies {
	return &batch.Copies{
		ShardID: b.shard.id, Head: proof.Head{Size: b.log.base, Root: b.log.baseFrontier.ComputeRoot()}, List: b.copies,
		OnRefusal: batch.LogRefusals(b.shard.store.options.Logger.With("shard", b.shard.name)),
	}
}

// newReader returns a reader that takes the tombstones after the start of log from log itself.
func (b *backfill) newReader() batch.Reader {
	copies := b.newCopies()
	tombstones := &batch.Tombstones{Fetch: func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		found, err := copies.FetchTombstones(ctx, positions)
		for i := 0; i < len(positions) && err == nil; i++ {
			if positions[i] > b.log.base && positions[i] <= b.log.getPosition() {
				found[i], err = b.log.readTombstone(positions[i])
			}
		}
		return found, err
	}}
	return batch.Reader{ShardID: b.shard.id, Source: copies.ReadPage, Checks: batch.Checks{CheckStubs: tombstones.CheckStubs}}
}

// isPrefixForked reports whether a copy proves that the history does not continue the prefix. A
// page that does not match shows only that either of them is wrong.
func (b *backfill) isPrefixForked(ctx context.Context) bool {
	position, head := b.prefix.getPosition(), b.newCopies().Head
	chainHash, err := b.prefix.getChainHash(position)
	return err == nil && slices.ContainsFunc(b.copies, func(source batch.Copy) bool {
		proved, err := source.ProveRecords(ctx, []uint64{position + 1}, head.Size)
		if err == nil {
			_, err = batch.CheckProvedRecords(b.shard.id, proved, []uint64{position + 1}, head)
		}
		return err == nil && proved[0].PreviousChainHash != chainHash
	})
}

// appendToPrefix refuses on a full disk, where append would wait regardless of ctx.
func (b *backfill) appendToPrefix(ctx context.Context, records []Record, throttledBytes int) error {
	if err := errors.Join(b.prefix.getWriteError(), b.prefix.throttle(ctx, throttledBytes)); err != nil {
		return err
	}
	return b.prefix.append(records)
}

// joinLogs appends the records of log to prefix and replaces log by it. Copying
// them keeps every log contiguous, with no partial segments or indexes to combine.
func (b *backfill) joinLogs(ctx context.Context) error {
	copyRecords := func() error {
		return b.log.scanRecords(b.prefix.getPosition()+1, b.log.getPosition(), func(records []Record) error {
			// The records take their space twice until log is removed.
			if err := b.checkSpace(); err != nil {
				return err
			}
			return b.appendToPrefix(ctx, records, 0)
		})
	}
	for isFirst := true; isFirst || b.prefix.getPosition()+maxJoinRecordCount < b.log.getPosition(); isFirst = false {
		if err := errors.Join(copyRecords(), b.prefix.writeBuffer(true)); err != nil {
			return err
		}
	}
	s := b.shard
	return b.updateState(func(state shardState) error {
		err := func() error {
			s.logMutex.Lock()
			defer s.logMutex.Unlock()
			if err := copyRecords(); err != nil {
				return err
			}
			if err := b.prefix.sync(state.Prefix, state.Log.Position); err != nil {
				return err
			}
			if state.Log, state.Prefix = *state.Prefix, nil; state.Log.Position >= state.RetainedPosition {
				state.RetainedIDs, state.RetainedPosition = nil, 0
			}
			if err := s.writeState(state); err != nil {
				return err
			}
			s.log, s.prefix = b.prefix, nil
			return nil
		}()
		if err != nil {
			return err
		}
		return s.removeOldLogs([]*recordLog{b.log})
	})
}
