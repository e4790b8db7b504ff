package storage

import (
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// restoreIntactEnd is findIntactEnd for a log from position 1 on, after it has rebuilt the damaged rows
// of the intact frames that follow that end. A repair cannot, because it needs a later intact row.
func (s *ShardStore) restoreIntactEnd(state logState) (*logState, error) {
	end, err := s.findIntactEnd(state)
	if err != nil || end == nil && state.EvictedPosition > 0 {
		return nil, err
	}
	position, chainHash := uint64(0), s.id
	if end != nil {
		position, chainHash = end.Position, end.ChainHash
	}
	files, intactPosition := newLogFiles(s.store.files, s.directory, s.id, &state), position
	for position < state.Position {
		last := files.getSegment(position + 1).last
		if position, chainHash, err = files.rebuildRows(&state, position, chainHash); err != nil {
			return nil, err
		}
		if position < last {
			break
		}
	}
	if position == intactPosition {
		return end, nil
	}
	return s.findIntactEnd(state)
}

// rebuildRows durably writes the rows of one segment's consecutive intact frames after position, whose row must be intact. It
// returns the last position and its chain hash. It writes nothing if the frames contradict an intact row or the chain hash of state.
func (f *logFiles) rebuildRows(state *logState, position uint64, chainHash entry.Hash) (uint64, entry.Hash, error) {
	source := f.getSegment(position + 1)
	// rows[i] is the row before position source.first+i.
	rows, err := f.readRows([]row{{slotEnd: headerBytes}}, source, source.first, min(source.last, state.Position))
	if err != nil {
		return position, chainHash, err
	}
	rows = rows[position+1-source.first:]
	scanner, hasher := frameScanner{log: f, source: source}, chainHasher{shardID: f.codec.shardID}
	rebuilt := []row{{chainHash, rows[0].slotEnd}}
	for i, value := range rows[1:] {
		scanner.offset = rebuilt[i].slotEnd
		stored, err := scanner.readFrame(position + uint64(i) + 1)
		if err != nil {
			return position, chainHash, err
		}
		if stored == nil {
			break
		}
		computed, _ := hasher.hashRecord(rebuilt[i].chainHash, &stored.Record)
		// Without a state file, state.ChainHash is that of the empty log.
		contradictsState := stored.Position == state.Position && state.ChainHash != state.BaseChainHash && computed != state.ChainHash
		if contradictsState || !value.isDamaged() && computed != value.chainHash {
			return position, chainHash, nil
		}
		if rows[i].isDamaged() {
			rebuilt[i].slotEnd = scanner.offset - int64(stored.frameBytes) // includes the unused zeros
		}
		if value.isDamaged() {
			value = row{computed, scanner.offset + int64(getStubGrowth(stored.Data))}
		}
		rebuilt = append(rebuilt, value)
	}
	count := len(rebuilt) - 1
	if count > 0 {
		err = f.writeRows(source, position+1, rebuilt[1:])
	}
	return position + uint64(count), rebuilt[count].chainHash, err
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
