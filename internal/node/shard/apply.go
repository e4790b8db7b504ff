package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// spacePollInterval is how often work that found the disk full is tried again.
const spacePollInterval = 250 * time.Millisecond

// applyTask is a snapshot to catch up to, if set, and otherwise a committed batch.
type applyTask struct {
	batch    replica.Batch
	snapshot *replica.Snapshot
}

// runApply processes tasks until the raft goroutine has stopped, so that every tag is answered.
func (s *Shard) runApply() {
	var records []storage.Record
	for task := range s.applyTasks {
		if task.snapshot != nil {
			s.handleSnapshot(*task.snapshot)
			continue
		}
		s.waitUntilWritable()
		applied, err := s.applyBatch(task.batch, &records)
		if err != nil {
			// The entries are committed, so their results hold although this node cannot serve them.
			s.handleStoreError(err)
		}
		if len(applied.Results) > 0 {
			s.queue.Complete(applied.Results, nil)
		}
		for _, result := range applied.Results {
			answerRequest(result.Tag, answer{Receipt: Receipt{result.Position, result.ChainHash}, err: result.Err})
		}
		if err != nil {
			continue
		}
		s.raftCalls.post(func() { s.replica.ReportApplied(applied.Progress) })
		if len(applied.Records) > 0 {
			s.signHead(applied.Size, applied.Root)
		}
		s.syncs.markDirty()
	}
}

// waitUntilWritable pauses while the store has no disk space, unless the shard stops.
func (s *Shard) waitUntilWritable() {
	for err := s.store.CheckWritable(); err != nil; err = s.store.CheckWritable() {
		s.failIfFatal(err)
		if !wait.Sleep(s.ctx, spacePollInterval) {
			return
		}
	}
}

// applyBatch applies batch and stores its records. buffer is reused between calls.
func (s *Shard) applyBatch(batch replica.Batch, buffer *[]storage.Record) (replica.Applied, error) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.verifierMutex.Lock()
	applied := s.applier.Apply(batch)
	if slices.ContainsFunc(applied.Records, func(record replica.Record) bool { return record.Entry.Kind != entry.KindEvents }) {
		s.permissions.Store(&sync.Map{})
	}
	s.verifierMutex.Unlock()

	records := (*buffer)[:0]
	for _, record := range applied.Records {
		records = append(records, storage.Record{Record: record.Record, ChainHash: record.ChainHash, Entry: record.Entry})
	}
	*buffer = records
	defer clear(records)
	if err := s.storeRecords(records, applied.Checkpoints); err != nil {
		return applied, err
	}
	s.publishApplied()
	return applied, nil
}

// storeRecords appends the records that the store lacks. An interrupted catch-up leaves it ahead
// of the applier.
func (s *Shard) storeRecords(records []storage.Record, checkpoints []replica.Checkpoint) error {
	if s.hasStoreFailed.Load() {
		return errStoreIsBehind
	}
	if len(records) == 0 {
		return nil
	}
	storedCount := min(uint64(len(records)), s.store.GetPosition()+1-records[0].Position)
	if storedCount > 0 {
		expected := records[storedCount-1]
		actual, err := s.store.GetChainHash(expected.Position)
		if err != nil {
			return err
		}
		if actual != expected.ChainHash {
			s.requestSalvage()
			return entry.Errorf(entry.CodeChainMismatch, "the stored chain hash at position %d is %s, expected %s", expected.Position, actual, expected.ChainHash)
		}
	}
	if records = records[storedCount:]; len(records) == 0 {
		return nil
	}
	for _, checkpoint := range checkpoints {
		if checkpoint.Position >= records[0].Position {
			s.store.PutCheckpoint(checkpoint.Position, checkpoint.State)
		}
	}
	return s.store.Append(records)
}

// publishApplied must be called by the goroutine that changes the applier, once the store has its records.
func (s *Shard) publishApplied() {
	point := s.applier.GetPoint()
	s.applied.Store(&Receipt{point.Position, point.ChainHash})
}
