package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// SalvageShard closes a shard, if it is open, and reopens it empty, whatever the
// condition of its files. It sets the old records aside, unreadable: StartAt and
// Backfill reuse them, and a Sync without StartAt deletes them.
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
		state := shard.newEmptyState()
		for {
			if state.Prefix, err = shard.findIntactEnd(kept); err != nil {
				return nil, err
			}
			if err := shard.writeState(state); err != nil {
				return nil, err
			}
			// Opening reads the records that the index lacks, and pending tombstones.
			err := shard.openLogs(state)
			corruption, isCorrupt := errors.AsType[*CorruptionError](err)
			if !isCorrupt || state.Prefix == nil {
				return shard, err
			}
			kept.Position = min(max(corruption.Position, 1), state.Prefix.Position) - 1
		}
	})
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
		names, err := s.store.files.List((&logState{ID: id}).getDirectory(s.directory))
		if err != nil {
			return oldest, err
		}
		var firstPositions []uint64
		for _, name := range names {
			if first, err := strconv.ParseUint(strings.TrimSuffix(name, tableSuffix), 10, 64); err == nil {
				firstPositions = append(firstPositions, first)
			}
		}
		if len(firstPositions) > 0 && (slices.Contains(firstPositions, 1) || slices.Contains(names, fmt.Sprintf("%016d%s", 1, referenceSuffix))) && slices.Max(firstPositions) > oldest.Position {
			oldest.ID, oldest.Position = id, slices.Max(firstPositions)-1+1<<oldest.SegmentHeight
			oldest.EvictedPosition = slices.Min(firstPositions) - 1
			oldest.AdoptedPosition = oldest.EvictedPosition
		}
	}
	return oldest, nil
}

// findIntactEnd returns state shortened to its last intact record, or nil if it has none.
func (s *ShardStore) findIntactEnd(state logState) (*logState, error) {
	files, batch := newLogFiles(s.store.files, s.directory, s.id, &state), new(readBatch)
	maxPosition := state.Position
	for to := maxPosition; to > state.EvictedPosition; {
		from := to - min(to-state.EvictedPosition, maxBatchRecordCount) + 1
		state.Position = 0
		for next := from; next <= to; next += uint64(len(batch.records)) {
			if err := files.readFiles(batch, next, to, maxBatchBytes); err != nil {
				return nil, err
			}
			for i := range batch.records {
				if stored := &batch.records[i]; stored.isIntact() {
					state.Position, state.ChainHash = stored.Position, stored.chainHash
				}
			}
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
