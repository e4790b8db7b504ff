package storage

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// restoreCheckpoint returns the verifier after the last checkpoint at or below
// maxPosition whose state is intact, or before the genesis.
func (s *ShardStore) restoreCheckpoint(log *recordLog, maxPosition uint64) (*verifier.Verifier, error) {
	for {
		position, err := log.findLastCheckpoint(maxPosition)
		if err != nil {
			return nil, err
		}
		if position == 0 {
			return verifier.New(s.id), nil
		}
		record, err := log.getRecord(position)
		if err != nil {
			return nil, err
		}
		if state, err := s.checkpoints.readState(log, position); errors.Is(err, ErrObjectStore) {
			return nil, err
		} else if err == nil {
			if restored, err := verifier.RestoreAtCheckpoint(s.id, state, record); err == nil {
				return restored, nil
			}
		}
		maxPosition = position - 1
	}
}

// replayRecords gives stored records to state, and writes the checkpoint states among them.
func (s *ShardStore) replayRecords(state *verifier.Verifier, records []entry.Record) error {
	prepared, chain := verifier.PrepareRecords(s.id, records), state.GetChain()
	chain.AppendRecords(prepared, records)
	for i, record := range records {
		if err := s.checkpoints.writeIfPresent(record.Position, state.Apply(&prepared[i], record.Timestamp).State); err != nil {
			return err
		}
	}
	return nil
}

// replayLog returns the verifier at position, replayed from a checkpoint at or below maxCheckpoint.
func (s *ShardStore) replayLog(ctx context.Context, log *recordLog, maxCheckpoint, position uint64) (*verifier.Verifier, error) {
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
		if err := s.replayRecords(state, records); err != nil {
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
func (s *ShardStore) RestoreVerifier(ctx context.Context, position uint64) (*verifier.Verifier, error) {
	log, _ := s.getLogs()
	return s.replayLog(ctx, log, position, position)
}
