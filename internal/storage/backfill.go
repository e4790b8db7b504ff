package storage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	backfillSyncBytes = 64 << 20
	// maxJoinRecordCount is the most records that the join copies while appends wait.
	maxJoinRecordCount = 4096
)

var allPositions = Range{1, math.MaxUint64}

// StartAt makes the shard continue after start, and stores applyPoint as Sync
// does. If the shard, or what SalvageShard kept, reaches start on the same chain,
// it is complete at once. Otherwise it serves only later positions until Backfill
// has finished, which reuses the records that the shard had.
func (s *Shard) StartAt(start Start, applyPoint []byte) error {
	if start.Frontier.GetSize() != start.Position {
		return fmt.Errorf("start at position %d with a frontier of size %d", start.Position, start.Frontier.GetSize())
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	previous := s.state.Load()
	state := shardState{ShardID: s.id, Log: newLogState(s.store.options.segmentHeight, start), ApplyPoint: append([]byte(nil), applyPoint...)}
	kept, keptState := s.log, previous.Log
	if s.prefix != nil {
		kept, keptState = s.prefix, *previous.Prefix
	}
	if kept.base == 0 {
		err := kept.sync(&keptState, min(kept.getPosition(), start.Position))
		keptState.CompactedPosition = min(keptState.CompactedPosition, keptState.Position)
		switch {
		case IsCorruption(err): // Backfill fetches everything.
		case err != nil:
			return s.setSpaceError(err)
		case keptState.Position < start.Position:
			state.Prefix = &keptState
		case keptState.ChainHash == start.ChainHash:
			state.Log = keptState
		}
	}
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

// Backfill fetches and verifies the records below GetFirstPosition, with their
// checkpoint states, and then makes them readable. It scrubs and repairs those
// that the shard already had, and erases what tombstones cover before it serves any.
// It is throttled, and continues after an error or a restart when it is called again.
func (s *Shard) Backfill(ctx context.Context, fetch Fetch) error {
	return (&backfill{shard: s, fetch: fetch}).run(ctx)
}

// BackfillAndRestoreVerifier is Backfill followed by RestoreVerifier, without verifying a record twice.
func (s *Shard) BackfillAndRestoreVerifier(ctx context.Context, fetch Fetch, position uint64) (*verifier.Verifier, error) {
	b := backfill{shard: s, fetch: fetch}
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
	log, prefix, err := s.openPrefix()
	if prefix == nil {
		return err
	}
	b.log, b.prefix = log, prefix
	if err := b.fetchRecords(ctx); err != nil {
		return err
	}
	if chainHash, err := prefix.getChainHash(log.base); err == nil && chainHash != log.baseChainHash {
		mismatch := entry.Errorf(entry.CodeChainMismatch, "the backfilled records give chain hash %s at position %d, expected %s: they were discarded",
			chainHash, log.base, log.baseChainHash)
		return errors.Join(mismatch, b.discardPrefix())
	}
	if err := b.repairPrefix(ctx, allPositions); err != nil {
		return err
	}
	if _, err := s.Compact(ctx); err != nil {
		return err
	}
	return b.joinLogs(ctx)
}

// openPrefix returns the logs, with a prefix unless the shard is complete.
func (s *Shard) openPrefix() (log, prefix *recordLog, err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	switch {
	case s.isClosed:
		return nil, nil, ErrClosed
	case s.log.base == 0:
		return nil, nil, nil
	case s.prefix != nil:
		return s.log, s.prefix, nil
	}
	state := *s.state.Load()
	state.Prefix = new(s.newEmptyState().Log)
	if prefix, err = openLog(s.store, s.directory, s.id, *state.Prefix); err != nil {
		return nil, nil, err
	}
	if err := s.replaceLogs(state, s.log, prefix); err != nil {
		return nil, nil, err
	}
	return s.log, prefix, nil
}

// backfill extends prefix to the start of log and joins the two.
type backfill struct {
	shard       *Shard
	log, prefix *recordLog
	fetch       Fetch
	// state is the verifier after the fetched records, or nil if there were none to fetch.
	state *verifier.Verifier
}

// updateState calls update with the syncMutex held and a copy of the state, unless StartAt or Close replaced the logs.
func (b *backfill) updateState(update func(state shardState) error) error {
	b.shard.syncMutex.Lock()
	defer b.shard.syncMutex.Unlock()
	if b.log.lifetime.Err() != nil {
		return ErrClosed
	}
	state := *b.shard.state.Load()
	state.Prefix = new(*state.Prefix)
	return update(state)
}

func (b *backfill) discardPrefix() error {
	return b.updateState(func(state shardState) error {
		state.Prefix = nil
		return b.shard.replaceLogs(state, b.log, nil)
	})
}

// repairPrefix scrubs and repairs positions. It discards a prefix that cannot be repaired.
func (b *backfill) repairPrefix(ctx context.Context, positions Range) error {
	damage, err := b.shard.scrubLog(ctx, b.prefix, b.log, positions)
	if err == nil {
		err = b.shard.repairLog(ctx, b.prefix, b.log, damage, b.fetch)
	}
	if IsCorruption(err) {
		return errors.Join(err, b.discardPrefix())
	}
	return err
}

// syncPrefix stores the progress, and compacts, which keeps the prefix's backlog small.
func (b *backfill) syncPrefix(ctx context.Context) error {
	position := min(b.prefix.getPosition(), b.log.base)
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
	if err := b.shard.compactLog(ctx, b.prefix, position, new(CompactionStats)); !IsCorruption(err) {
		return err
	}
	return nil // The final scrub repairs the damage.
}

func (b *backfill) fetchRecords(ctx context.Context) error {
	position := b.prefix.getPosition()
	if position >= b.log.base {
		return b.syncPrefix(ctx)
	}
	state, err := b.shard.replayLog(ctx, b.prefix, position, position)
	if IsCorruption(err) {
		if err = b.repairPrefix(ctx, allPositions); err == nil {
			state, err = b.shard.replayLog(ctx, b.prefix, position, position)
		}
	}
	if err != nil {
		return err
	}
	unsyncedBytes := 0
	for page, err := range b.preparePages(ctx, state.GetChain()) {
		if err != nil {
			return err
		}
		records, err := b.shard.applyPage(state, page)
		if err != nil {
			return err
		}
		pageBytes, hasTombstones := 0, b.log.erasures.getLastPosition() != 0
		for i := range records {
			if hasTombstones {
				records[i].Data, _ = b.log.erasures.eraseEvents(b.shard.id, &records[i].Record, anyTombstone)
			}
			pageBytes += len(records[i].Data)
		}
		if err := b.appendToPrefix(ctx, records, pageBytes); err != nil {
			return err
		}
		if unsyncedBytes += pageBytes; unsyncedBytes >= backfillSyncBytes {
			if err := b.syncPrefix(ctx); err != nil {
				return err
			}
			unsyncedBytes = 0
		}
	}
	b.state = state
	return b.syncPrefix(ctx)
}

// fetchPages yields the records from position from to the start of log.
func (b *backfill) fetchPages(ctx context.Context, from uint64) iter.Seq2[[]entry.Record, error] {
	return wait.ReadAhead(ctx, func(ctx context.Context, emit func([]entry.Record) bool) error {
		for from <= b.log.base {
			records, err := b.fetch.fetchPage(ctx, from, b.log.base)
			if err != nil || !emit(records) {
				return err
			}
			from += uint64(len(records))
		}
		return nil
	})
}

// preparePages yields the pages from the end of chain to the start of log. Fetching, preparing and
// the caller's work run concurrently.
func (b *backfill) preparePages(ctx context.Context, chain verifier.Chain) iter.Seq2[preparedPage, error] {
	return wait.ReadAhead(ctx, func(ctx context.Context, emit func(preparedPage) bool) error {
		for records, err := range b.fetchPages(ctx, chain.GetPosition()+1) {
			if err != nil || !emit(b.shard.preparePage(&chain, records)) {
				return err
			}
		}
		return nil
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
			state.Log, state.Prefix = *state.Prefix, nil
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
