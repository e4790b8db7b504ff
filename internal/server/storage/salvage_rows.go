package storage

import (
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// prepareSalvagedLog returns the state under which a salvage opens a log from position 1 on, or nil if it is empty.
// It rebuilds the damaged rows of the intact frames after the last readable record, and gives up no position.
func (s *ShardStore) prepareSalvagedLog(state logState) (*logState, error) {
	end, err := s.findIntactEnd(state)
	if err != nil || state.Position <= state.EvictedPosition {
		return end, err
	}
	files := newLogFiles(s.store.files, s.directory, s.id, &state)
	if end != nil || state.EvictedPosition == 0 {
		position, chainHash := uint64(0), s.id
		if end != nil {
			position, chainHash = end.Position, end.ChainHash
		}
		if err := files.rebuildRowsAfter(&state, position, chainHash); err != nil {
			return nil, err
		}
		if end, err = s.findIntactEnd(state); err != nil || end != nil && end.Position == state.Position {
			return end, err
		}
	}
	if state.ChainHash == (entry.Hash{}) {
		rows, err := files.readRows(nil, files.getSegment(state.Position), state.Position, state.Position)
		if err != nil {
			return nil, err
		}
		state.ChainHash = rows[0].chainHash // zero if the row is damaged
	}
	state.HasDamagedEnd = true
	return &state, nil
}

// RebuildDamagedRows rebuilds the damaged synced rows from their frames, up to the first segment with a damaged frame among them.
// It is for a shard that is neither written nor evicted. If it returns true, reopen the shard, whose index may have met the damage.
func (s *ShardStore) RebuildDamagedRows() (isRebuilt bool, _ error) {
	log, _ := s.getLogs()
	log.fileMutex.Lock()
	defer log.fileMutex.Unlock()
	state := s.copyState().Log
	for position, chainHash := state.Base, state.BaseChainHash; position < state.Position; {
		source := log.getSegment(position + 1)
		last := min(source.last, state.Position)
		rows, err := log.readRows(nil, source, position+1, last)
		if err != nil {
			return isRebuilt, err
		}
		for ; len(rows) > 0 && !rows[0].isDamaged(); rows = rows[1:] {
			position, chainHash = position+1, rows[0].chainHash
		}
		if position == last {
			continue
		}
		s.store.options.Logger.Warn("a row is damaged; rebuilding it from its frame", "file", source.name+tableSuffix, "position", position+1)
		intactPosition := position
		position, chainHash, err = log.rebuildRows(&state, position, chainHash)
		if isRebuilt = isRebuilt || position > intactPosition; err != nil || position < last {
			return isRebuilt, err
		}
	}
	return isRebuilt, nil
}

// rebuildFinalRows is rebuildRowsAfter from the last intact row, or else from the chain hash before the local segments.
func (f *logFiles) rebuildFinalRows(state *logState) error {
	position := state.Position
	for position > max(state.Base, state.EvictedPosition) {
		source := f.getSegment(position)
		rows, err := f.readRows(nil, source, source.first, position)
		if err != nil {
			return err
		}
		for _, value := range slices.Backward(rows) {
			if !value.isDamaged() {
				return f.rebuildRowsAfter(state, position, value.chainHash)
			}
			position--
		}
	}
	if position == state.Base {
		return f.rebuildRowsAfter(state, position, state.BaseChainHash)
	}
	evicted, err := f.readReference(f.getSegment(position))
	if evicted == nil {
		return err
	}
	return f.rebuildRowsAfter(state, position, evicted.LastChainHash)
}

// rebuildRowsAfter repeats rebuildRows through state.Position, or until it leaves a segment incomplete.
func (f *logFiles) rebuildRowsAfter(state *logState, position uint64, chainHash entry.Hash) (err error) {
	for isComplete := true; err == nil && isComplete && position < state.Position; {
		last := f.getSegment(position + 1).last
		position, chainHash, err = f.rebuildRows(state, position, chainHash)
		isComplete = position == last
	}
	return err
}

// rebuildRows durably writes the rows of one segment's consecutive intact frames after position, whose row must be intact. It
// returns the last position and its chain hash. It writes nothing if the frames contradict an intact row or the chain hash of state.
func (f *logFiles) rebuildRows(state *logState, position uint64, chainHash entry.Hash) (uint64, entry.Hash, error) {
	source := f.getSegment(position + 1)
	scanner, err := f.newFrameScanner(source)
	if err != nil {
		return position, chainHash, err
	}
	var rebuilt []row
	hasher, computed := chainHasher{shardID: f.codec.shardID}, chainHash
	for next := position + 1; next <= min(source.last, state.Position); next++ {
		stored, err := scanner.readFrame(next)
		if err != nil {
			return position, chainHash, err
		}
		if stored == nil {
			break
		}
		computed, _ = hasher.hashRecord(computed, &stored.Record)
		value := scanner.rows[next-source.first]
		contradictsState := next == state.Position && state.ChainHash != entry.Hash{} && computed != state.ChainHash
		if contradictsState || !value.isDamaged() && computed != value.chainHash {
			return position, chainHash, nil
		}
		if len(rebuilt) > 0 {
			rebuilt[len(rebuilt)-1].slotEnd = scanner.frameEnd - int64(stored.frameBytes) // includes the unused zeros
		}
		if value.isDamaged() {
			value = row{computed, scanner.frameEnd + int64(getStubGrowth(stored.Data))}
		}
		rebuilt = append(rebuilt, value)
	}
	if len(rebuilt) > 0 {
		err = f.writeRows(source, position+1, rebuilt)
	}
	return position + uint64(len(rebuilt)), computed, err
}

// writeRows durably overwrites the rows of source from position from on. The table file may be missing.
func (f *logFiles) writeRows(source segment, from uint64, rows []row) error {
	var data []byte
	if from == source.first {
		data = f.codec.encodeHeader(magicTable, source.first, 0)
	}
	offset := source.getRowOffset(from) - int64(len(data))
	for i, value := range rows {
		data = f.codec.appendRow(data, from+uint64(i), value)
	}
	table, err := f.files.OpenForWrite(source.name + tableSuffix)
	if err != nil {
		return err
	}
	defer table.Close()
	if _, err := table.WriteAt(data, offset); err != nil {
		return err
	}
	return errors.Join(table.Sync(), syncParent(f.files, source.name))
}
