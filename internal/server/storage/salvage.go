package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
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
		if state.Prefix, err = shard.restoreIntactEnd(kept); err != nil {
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

// retainOtherLogs adds the logs with records that state does not list to its RetainedIDs.
func (s *ShardStore) retainOtherLogs(state *shardState) error {
	ids, err := listLogIDs(s.store.files, s.directory)
	if err != nil {
		return err
	}
	previous, _ := readShardState(s.store.files, s.directory) // Without it, unsynced records count too.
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

// findLocalRange returns the positions of the rows in the files of a log, or zeros, and the names of those files.
func (s *ShardStore) findLocalRange(id uint64) (positions Range, names []string, err error) {
	directory := (&logState{ID: id}).getDirectory(s.directory)
	if names, err = s.store.files.List(directory); err != nil {
		return positions, nil, err
	}
	var firstPositions []uint64
	for _, name := range names {
		if first, err := strconv.ParseUint(strings.TrimSuffix(name, tableSuffix), 10, 64); err == nil {
			firstPositions = append(firstPositions, first)
		}
	}
	if len(firstPositions) == 0 {
		return positions, names, nil
	}
	table, err := s.store.files.OpenForRead(fmt.Sprintf("%s/%016d%s", directory, slices.Max(firstPositions), tableSuffix))
	if err != nil {
		return positions, nil, err
	}
	defer table.Close()
	size, err := table.GetSize()
	return Range{slices.Min(firstPositions), slices.Max(firstPositions) - 1 + uint64(max(size-headerBytes, 0)/rowBytes)}, names, err
}

// findOldestLog returns the state of the log that starts at position 1, with an upper bound as its position.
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
		if (positions.From == 1 || slices.Contains(names, fmt.Sprintf("%016d%s", 1, referenceSuffix))) && positions.To > oldest.Position {
			oldest.ID, oldest.Position, oldest.EvictedPosition = id, positions.To, positions.From-1
			oldest.AdoptedPosition = oldest.EvictedPosition
		}
	}
	return oldest, nil
}

// findIntactEnd returns state shortened to its last intact record, or nil if it has none. It
// fails if a later record is unreadable, since that may be intact.
func (s *ShardStore) findIntactEnd(state logState) (*logState, error) {
	files, batch := newLogFiles(s.store.files, s.directory, s.id, &state), new(readBatch)
	maxPosition := state.Position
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

// ReadSalvagedRecords calls read with a view of the records of VerifySalvagedRecords. The view is valid
// during the call, and only for reads of records and roots.
func (s *ShardStore) ReadSalvagedRecords(read func(salvaged *ShardStore) error) error {
	s.logMutex.RLock()
	defer s.logMutex.RUnlock()
	if s.isClosed || s.prefix == nil || s.log.base > 0 {
		return fmt.Errorf("salvaged records from position 1 on: %w", ErrNotStored)
	}
	return read(&ShardStore{log: s.prefix})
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

// CheckSalvagedRecords fails unless the records of VerifySalvagedRecords are intact and hold the tombstones of their stubs.
func (s *ShardStore) CheckSalvagedRecords(ctx context.Context) error {
	log, prefix := s.getLogs()
	if prefix == nil || log.base > 0 {
		return nil
	}
	position, err := prefix.findSelfContainedPrefix(ctx, prefix.getPosition())
	if err == nil && position < prefix.getPosition() {
		return fmt.Errorf("a salvaged record after position %d is damaged, or is a stub whose tombstone is missing", position)
	}
	return err
}

// RepairSalvagedRecords is Repair for the records of VerifySalvagedRecords. It stops at the first
// damaged range that no source has.
func (s *ShardStore) RepairSalvagedRecords(ctx context.Context, sources ...batch.PageSource) error {
	s.backfillMutex.Lock()
	defer s.backfillMutex.Unlock()
	log, prefix := s.getLogs()
	if prefix == nil || log.base > 0 {
		return nil
	}
	_, err := s.repairLogAfter(ctx, prefix, 0, sources)
	return err
}

// RepairRecordsAfter is Repair for the local records after position that fail their checksum or cite foreignTombstone. It stops
// at the first range that it cannot repair, and returns its first position with the error.
func (s *ShardStore) RepairRecordsAfter(ctx context.Context, position uint64, sources ...batch.PageSource) (damagedPosition uint64, _ error) {
	log, _ := s.getLogs()
	return s.repairLogAfter(ctx, log, position, sources)
}

func (s *ShardStore) repairLogAfter(ctx context.Context, log *recordLog, position uint64, sources []batch.PageSource) (damagedPosition uint64, _ error) {
	var damage Damage
	err := log.scanBatches(max(position, log.base, log.evictedPosition.Load())+1, log.getPosition(), func(batch *readBatch) error {
		for i := range batch.records {
			if stored := &batch.records[i]; !stored.isIntact() || FindCitedPosition(stored.Data) == foreignTombstone {
				damage.addPosition(stored.Position)
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return 0, err
	}
	// repairLog would merge dense ranges into one that a lagging source lacks.
	for _, positions := range damage.Ranges {
		if err := s.repairLog(ctx, log, log, Damage{Ranges: []Range{positions}}, sources); err != nil {
			return positions.From, err
		}
	}
	return 0, nil
}

// VerifySalvagedPrefix is VerifySalvagedRecords for the longest prefix that is intact and holds
// the tombstones of its stubs, which may be empty.
func (s *ShardStore) VerifySalvagedPrefix(ctx context.Context) (*verifier.Verifier, error) {
	log, prefix := s.getLogs()
	if prefix == nil || log.base > 0 {
		return verifier.New(s.id), nil
	}
	return s.verifyLogPrefix(ctx, prefix, prefix.getPosition())
}

// VerifyPrefix is VerifySalvagedPrefix for the shard's own records up to maxPosition. GetFirstPosition must be 1.
func (s *ShardStore) VerifyPrefix(ctx context.Context, maxPosition uint64) (*verifier.Verifier, error) {
	log, _ := s.getLogs()
	return s.verifyLogPrefix(ctx, log, maxPosition)
}

func (s *ShardStore) verifyLogPrefix(ctx context.Context, log *recordLog, maxPosition uint64) (*verifier.Verifier, error) {
	for position := maxPosition; position > 0; {
		state, err := s.replayLog(ctx, log, position, position)
		if err == nil {
			// The replay started at a checkpoint and resolved no stub, but the peers must copy every record.
			if position, err = log.findSelfContainedPrefix(ctx, position); err != nil || position == state.GetPosition() {
				return state, err
			}
			continue
		}
		damage, isDamaged := errors.AsType[*CorruptionError](err)
		if !isDamaged || damage.Position == 0 || damage.Position > position {
			return state, err
		}
		position = damage.Position - 1
	}
	return verifier.New(s.id), nil
}

// findSelfContainedPrefix returns the last position up to maxPosition through which the local records are intact
// and cite no later tombstone.
func (l *recordLog) findSelfContainedPrefix(ctx context.Context, maxPosition uint64) (uint64, error) {
	position, citedPosition := min(l.evictedPosition.Load(), maxPosition), uint64(0)
	err := l.scanBatches(position+1, maxPosition, func(batch *readBatch) error {
		for i := range batch.records {
			stored := &batch.records[i]
			if !stored.isIntact() {
				citedPosition = math.MaxUint64
			} else if citedPosition = max(citedPosition, FindCitedPosition(stored.Data)); citedPosition <= stored.Position {
				position = stored.Position
			}
		}
		return ctx.Err()
	})
	return position, err
}
