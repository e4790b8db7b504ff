package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// SalvageShard closes a shard, if it is open, and reopens it empty, whatever the
// condition of its files. It sets the old records aside, unreadable: StartAt and
// Backfill reuse them, and they are deleted once the shard has synced all their positions again.
func (s *Store) SalvageShard(name entry.ShardName, shardID entry.Hash) (*ShardStore, error) {
	if err := s.closeShard(name); err != nil {
		return nil, err
	}
	return s.withReservedName(name, func() (*ShardStore, error) {
		shard := newShard(s, name, shardID)
		if err := createDirectory(s.files, shard.directory); err != nil {
			return nil, err
		}
		kept, err := shard.findOldestLog()
		if err != nil {
			return nil, err
		}
		// A segment appears damaged until an interrupted compaction is finished.
		if err := (&recordLog{logFiles: newLogFiles(s.files, shard.directory, shardID, &kept)}).replayJournal(); err != nil {
			return nil, err
		}
		state := shard.newEmptyState()
		if state.Prefix, err = shard.prepareSalvagedLog(kept); err != nil {
			return nil, err
		}
		if err := shard.retainOtherLogs(&state); err != nil {
			return nil, err
		}
		if err := shard.writeState(state); err != nil {
			return nil, err
		}
		return shard, shard.openLogs(state)
	})
}

// retainOtherLogs adds the logs with records that state does not list to its RetainedIDs, and keeps the stored ExcludedObjects.
func (s *ShardStore) retainOtherLogs(state *shardState) error {
	ids, err := listLogIDs(s.store.files, s.directory)
	if err != nil {
		return err
	}
	previous, _ := readShardState(s.store.files, s.directory) // Without it, unsynced records count too.
	state.ExcludedObjects = previous.ExcludedObjects
	for _, id := range ids {
		positions, _, err := s.findLocalRange(id)
		if err != nil {
			return err
		}
		if synced := previous.findLog(id); synced != nil {
			positions.To = min(positions.To, synced.Position)
		}
		if state.findLog(id) == nil && positions.To > 0 {
			state.RetainedIDs, state.RetainedPosition = append(state.RetainedIDs, id), max(state.RetainedPosition, positions.To)
		}
	}
	return nil
}

// findLocalRange returns the positions from a log's first local segment to its last intact frame or row,
// or zeros if it has no such segment, and the names of its files.
func (s *ShardStore) findLocalRange(id uint64) (positions Range, names []string, err error) {
	state := logState{ID: id, SegmentHeight: s.store.options.SegmentHeight}
	if names, err = s.store.files.List(state.getDirectory(s.directory)); err != nil {
		return positions, nil, err
	}
	firstPositions := listFirstPositions(names, recordsSuffix, tableSuffix)
	if len(firstPositions) == 0 {
		return positions, names, nil
	}
	state.Base = firstPositions[0] - 1
	files := newLogFiles(s.store.files, s.directory, s.id, &state)
	for _, first := range slices.Backward(firstPositions) {
		scanner, err := files.newFrameScanner(files.getSegment(first))
		if err != nil {
			return positions, nil, err
		}
		if last, err := scanner.findLastPosition(); last != 0 || err != nil {
			return Range{state.Base + 1, last}, names, err
		}
	}
	return Range{state.Base + 1, state.Base}, names, nil
}

// listFirstPositions returns, in ascending order, those of the segments that have a file with one of suffixes among names.
func listFirstPositions(names []string, suffixes ...string) (positions []uint64) {
	for _, name := range names {
		first, err := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
		if err == nil && first > 0 && slices.Contains(suffixes, path.Ext(name)) {
			positions = append(positions, first)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// findOldestLog returns the state of the log that starts at position 1, up to its last known position.
// Without a state file, its chain hash is zero.
func (s *ShardStore) findOldestLog() (logState, error) {
	oldest := s.newEmptyState().Log
	state, err := readShardState(s.store.files, s.directory)
	switch {
	case err != nil && !IsCorruption(err) && !errors.Is(err, fs.ErrNotExist):
		return oldest, err
	case err == nil && state.ShardID != s.id:
		return oldest, s.newWrongShardError(state.ShardID)
	case err == nil && state.Prefix != nil && state.Prefix.Base == 0:
		return *state.Prefix, nil
	case err == nil && state.Log.Base == 0:
		return state.Log, nil
	case err == nil:
		return oldest, nil
	}
	ids, err := listLogIDs(s.store.files, s.directory)
	if err != nil {
		return oldest, err
	}
	for _, id := range ids {
		positions, names, err := s.findLocalRange(id)
		if err != nil {
			return oldest, err
		}
		referenced := listFirstPositions(names, referenceSuffix)
		for _, first := range listFirstPositions(names, referenceGroupSuffix) {
			referenced = append(referenced, first, first+(1<<referenceGroupHeight-1)<<oldest.SegmentHeight)
		}
		if positions.From == 0 && len(referenced) > 0 {
			positions.From = slices.Max(referenced) + 1<<oldest.SegmentHeight
			positions.To = positions.From - 1
		}
		if (positions.From == 1 || slices.Contains(referenced, 1)) && positions.To > oldest.Position {
			oldest.ID, oldest.Position, oldest.EvictedPosition = id, positions.To, positions.From-1
			oldest.AdoptedPosition, oldest.ChainHash = oldest.EvictedPosition, entry.Hash{}
		}
	}
	return oldest, nil
}

// findIntactEnd returns state shortened to its last intact record, or nil if it has none. It
// fails if a later record is unreadable, since that may be intact.
func (s *ShardStore) findIntactEnd(state logState) (*logState, error) {
	files, batch := newLogFiles(s.store.files, s.directory, s.id, &state), new(readBatch)
	maxPosition := state.Position
	state.HasDamagedEnd = false
	for to := maxPosition; to > state.EvictedPosition; {
		from := to - min(to-state.EvictedPosition, maxBatchRecordCount) + 1
		state.Position = 0
		var readErr error
		for next := from; next <= to; next += uint64(len(batch.records)) {
			if err := files.readFiles(batch, next, to, maxBatchBytes); err != nil {
				return nil, err
			}
			for i := range batch.records {
				if stored := &batch.records[i]; stored.isIntact() {
					state.Position, state.ChainHash, readErr = stored.Position, stored.chainHash, nil
				} else if stored.readErr != nil {
					readErr = stored.readErr
				}
			}
		}
		if readErr != nil {
			return nil, readErr
		}
		if state.Position > 0 {
			state.CompactedPosition = min(state.CompactedPosition, state.Position)
			return &state, nil
		}
		to = from - 1
	}
	if state.EvictedPosition == 0 || maxPosition < state.EvictedPosition {
		return nil, nil
	}
	last, err := files.readReference(files.getSegment(state.EvictedPosition))
	if last == nil {
		return nil, err
	}
	state.Position, state.ChainHash, state.CompactedPosition = state.EvictedPosition, last.LastChainHash, min(state.CompactedPosition, state.EvictedPosition)
	return &state, nil
}

// GetPrefixPosition returns the last of the records from position 1 on that SalvageShard has set aside
// or Backfill has fetched, or 0.
func (s *ShardStore) GetPrefixPosition() uint64 {
	if _, prefix := s.getLogs(); prefix != nil && prefix.base == 0 {
		return prefix.getPosition()
	}
	return 0
}

// GetPrefixChainHash returns the chain hash at GetPrefixPosition.
func (s *ShardStore) GetPrefixChainHash() (entry.Hash, error) {
	if _, prefix := s.getLogs(); prefix != nil && prefix.base == 0 {
		return prefix.getChainHash(prefix.getPosition())
	}
	return s.id, nil
}

// FindPrefixCitedPosition returns the largest FindCitedPosition of the intact local records up to GetPrefixPosition.
func (s *ShardStore) FindPrefixCitedPosition(ctx context.Context) (position uint64, err error) {
	_, prefix := s.getLogs()
	if prefix == nil || prefix.base > 0 {
		return 0, nil
	}
	err = prefix.scanBatches(prefix.evictedPosition.Load()+1, prefix.getPosition(), func(batch *readBatch) error {
		for i := range batch.records {
			if stored := &batch.records[i]; stored.isIntact() {
				position = max(position, FindCitedPosition(stored.Data))
			}
		}
		return ctx.Err()
	})
	return position, err
}

// GetSalvagedPosition returns the last of the records that SalvageShard has set aside and StartAt has not reused, or 0.
func (s *ShardStore) GetSalvagedPosition() uint64 { return s.state.Load().getSalvagedPosition() }

// ReadRetainedEnd returns the last record that SalvageShard has set aside outside GetSalvagedLog, or zeros.
// Its chain hash is zero if its row is damaged.
func (s *ShardStore) ReadRetainedEnd() batch.Anchor {
	state := s.state.Load()
	end := batch.Anchor{Position: state.RetainedPosition}
	for _, id := range state.RetainedIDs {
		positions, _, _ := s.findLocalRange(id) // An unreadable log confirms nothing.
		if end.Position < positions.From || end.Position > positions.To {
			continue
		}
		files := newLogFiles(s.store.files, s.directory, s.id, &logState{ID: id, SegmentHeight: s.store.options.SegmentHeight, Base: positions.From - 1})
		if rows, err := files.readRows(nil, files.getSegment(end.Position), end.Position, end.Position); err == nil && !rows[0].isDamaged() {
			end.ChainHash = rows[0].chainHash
		}
	}
	return end
}

// ListSalvagedEnds returns the last record of GetSalvagedLog and ReadRetainedEnd, if they have one. A chain hash that is damaged is zero.
func (s *ShardStore) ListSalvagedEnds() []batch.Anchor {
	ends := []batch.Anchor{s.ReadRetainedEnd()}
	if salvaged := s.GetSalvagedLog(); salvaged != nil {
		position := salvaged.GetLocalRange().To
		chainHash, _ := salvaged.GetChainHash(position)
		ends = append(ends, batch.Anchor{Position: position, ChainHash: chainHash})
	}
	return slices.DeleteFunc(ends, func(end batch.Anchor) bool { return end.Position == 0 })
}

func (s *shardState) getSalvagedPosition() uint64 {
	if s.Prefix != nil && s.Log.Base == 0 {
		return max(s.RetainedPosition, s.Prefix.Position)
	}
	return s.RetainedPosition
}

// DiscardSalvagedRecords durably deletes the records of GetSalvagedPosition. It does nothing during a backfill,
// since they may then include the only copy of a record below GetFirstPosition.
func (s *ShardStore) DiscardSalvagedRecords() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if s.log.base > 0 {
		return nil
	}
	return s.removeSalvagedLogs(*s.state.Load())
}

// removeSalvagedLogs writes state without its salvaged logs, and deletes them. The caller holds s.syncMutex.
func (s *ShardStore) removeSalvagedLogs(state shardState) error {
	state.Prefix, state.RetainedIDs, state.RetainedPosition = nil, nil, 0
	return s.replaceLogs(state, s.log, nil)
}

// VerifySalvagedRecords returns the verifier after the records from position 1 on that SalvageShard
// has set aside. A StartAt there makes them the shard's records again.
func (s *ShardStore) VerifySalvagedRecords(ctx context.Context) (*verifier.Verifier, error) {
	log, prefix := s.getLogs()
	if prefix == nil || log.base > 0 {
		return nil, fmt.Errorf("salvaged records from position 1 on: %w", ErrNotStored)
	}
	return s.replayLog(ctx, prefix, prefix.getPosition(), prefix.getPosition())
}

// VerifySalvagedRecordsBeforeDamagedEnd is VerifySalvagedRecords through the last readable record. A StartAt there
// deletes the later frames, so the caller needs another copy of those.
func (s *ShardStore) VerifySalvagedRecordsBeforeDamagedEnd(ctx context.Context) (*verifier.Verifier, error) {
	_, prefix := s.getLogs()
	if state := s.state.Load().Prefix; state != nil && state.HasDamagedEnd {
		if end, _ := s.findIntactEnd(*state); end != nil { // Otherwise the whole replay reports the damage.
			return s.replayLog(ctx, prefix, end.Position, end.Position)
		}
	}
	return s.VerifySalvagedRecords(ctx)
}
