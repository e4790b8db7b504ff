package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// spacePollInterval is how often work that found the disk full is tried again.
const spacePollInterval = 250 * time.Millisecond

// handleBatch applies a committed batch, answers its tags and signs the new head.
func (s *Runner) handleBatch(committed replica.Batch) {
	if s.waitUntilWritable(); !s.resolveConditions(&committed) {
		s.answerFailures(committed.ListFailures(entry.Errorf(entry.CodeOutcomeUnknown, "this node stopped its replica of shard %s; send the same entry to another", s.name)))
		return
	}
	start, startTime := s.applier.GetVerifier().GetChain(), time.Now()
	applied, err := s.applyBatch(committed)
	if err != nil {
		s.handleStoreError(err)
	}
	s.queue.CompleteBatch(&start, &applied, startTime)
	for _, result := range applied.Results {
		answerRequest(result.Tag, answer{Receipt: Receipt{result.Position, result.ChainHash}, timestamp: result.Timestamp, err: result.Err})
	}
	if err != nil {
		return
	}
	if applied.Size > 0 {
		s.restrictions.addRecords(applied.Verified.GetRecords())
		s.heads.onBatch(applied.Verified)
		s.signHead(applied.Size, applied.Root)
		s.tasks.RecordLoad(len(applied.Verified.GetRecords()), countDataBytes(applied.Verified.GetRecords()))
	}
	s.syncs.markDirty()
	s.raftCalls.postAndRun(func() { s.replica.ReportApplied(applied.Progress) })
}

// waitUntilWritable pauses while the store has neither disk nor buffer space, unless the shard
// stops. Until then records wait in memory, so that revocations take effect on a full disk.
func (s *Runner) waitUntilWritable() {
	for err := s.store.CheckWritable(); err != nil; err = s.store.CheckWritable() {
		s.failIfFatal(err)
		if errors.Is(err, storage.ErrNoSpace) && s.store.HasBufferSpace() || !wait.Sleep(s.ctx, spacePollInterval) {
			return
		}
	}
}

// applyBatch applies batch and stores its records.
func (s *Runner) applyBatch(batch replica.Batch) (replica.Applied, error) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.verifierMutex.Lock()
	applied := s.applier.Apply(batch)
	if slices.ContainsFunc(applied.Verified.GetRecords(), func(record verifier.Record) bool { return record.Entry.Kind != entry.KindEvents }) {
		s.handleAuthorityChange()
	}
	s.verifierMutex.Unlock()

	if err := s.storeBatch(applied.Verified); err != nil {
		return applied, err
	}
	s.publishApplied()
	return applied, nil
}

// storeBatch appends the records that the store lacks. An interrupted catch-up leaves it ahead
// of the applier.
func (s *Runner) storeBatch(verified batch.Verified) error {
	records := verified.GetRecords()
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
	return s.store.Append(verified.SkipThrough(s.store.GetPosition()))
}

// publishApplied must be called by the goroutine that changes the applier, once the store has its records.
func (s *Runner) publishApplied() {
	point := s.applier.GetPoint()
	s.isPending.Store(s.inherits && s.applier.GetVerifier().GetInheritance().OpenedAt == 0)
	s.hasHoldRule.Store(s.applier.GetVerifier().HasHoldRule())
	if count, incompleteCount := s.applier.GetVerifier().GetLegalHolds().CountHolds(); count == 0 {
		s.legalHolds.Store(nil)
	} else {
		s.legalHolds.Store(&api.LegalHoldCounts{Count: uint32(count), IncompleteCount: uint32(incompleteCount)})
	}
	if state := s.applier.GetVerifier(); s.epochs.Load() == nil || s.GetEpochNumber() != state.GetEpochNumber() {
		s.epochs.Store(new(state.ListEpochs()))
	}
	s.applied.Store(&Receipt{point.Position, point.ChainHash})
}
