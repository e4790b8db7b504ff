package shard

import (
	"context"
	"errors"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// minCheckpointInterval limits the checkpoints that readers can cause.
const minCheckpointInterval = time.Second

// maxIdleCheckpointCount limits the consecutive checkpoints with only attestations before them that
// readers can cause. Each gets attestations of its own, so the sequence would never end.
const maxIdleCheckpointCount = 4

// answer is the result of a request other than an append. The request's tag is a chan answer.
type answer struct {
	Receipt
	timestamp int64
	plan      *replica.RecoveryPlan
	err       *entry.Error
}

// answerRequest delivers result if tag is that of a request, and ignores an append's tag.
func answerRequest(tag any, result answer) {
	if answers, ok := tag.(chan answer); ok {
		answers <- result
	}
}

// callReplica runs request on the raft goroutine, and waits for the answer to its tag.
func (s *Runner) callReplica(ctx context.Context, request func(tag any)) (answer, error) {
	answers := make(chan answer, 1)
	if !s.raftCalls.post(func() { request(answers) }) {
		return answer{}, s.newStoppedError()
	}
	select {
	case result := <-answers:
		if result.err != nil {
			return result, result.err
		}
		return result, nil
	case <-ctx.Done():
		return answer{}, ctx.Err()
	}
}

// ConfirmPosition asks a majority, and returns an applied position that covers every entry
// acknowledged before the call.
func (s *Runner) ConfirmPosition(ctx context.Context) (uint64, error) {
	requestedAt := time.Now()
	result, err := s.callReplica(ctx, s.replica.RequestRead)
	if err == nil {
		s.staleness.AddConfirmation(requestedAt, result.Position)
	}
	return result.Position, err
}

// CreateCheckpoint appends a checkpoint entry. Only the leader can.
func (s *Runner) CreateCheckpoint(ctx context.Context) (Receipt, error) {
	result, err := s.callReplica(ctx, s.replica.RequestCheckpoint)
	return result.Receipt, err
}

// EnsureCheckpoint returns a checkpoint at or after every entry acknowledged before the call, or after
// afterPosition if that is not 0. It appends at most one for each minCheckpointInterval, however many callers ask,
// and returns the last one instead of exceeding maxIdleCheckpointCount. With isReader, a new one needs the readers' budget.
func (s *Runner) EnsureCheckpoint(ctx context.Context, afterPosition uint64, isReader bool) (Receipt, error) {
	minPosition, err := s.ConfirmPosition(ctx)
	if err != nil {
		return Receipt{}, err
	}
	if afterPosition != 0 && afterPosition < minPosition {
		minPosition = afterPosition + 1
	}
	if err := s.checkpointSlot.Acquire(ctx, 1); err != nil {
		return Receipt{}, err
	}
	defer s.checkpointSlot.Release(1)
	position, err := s.store.FindCheckpoint(s.applied.Load().Position)
	// The pause precedes a checkpoint, so that the other callers which it satisfies get it at once. A follower only redirects.
	if position < minPosition && s.status.Load().IsLeader && !wait.Sleep(ctx, time.Until(s.nextCheckpointAt)) {
		return Receipt{}, ctx.Err()
	}
	isAtLimit := false
	if err == nil && position < minPosition {
		if isAtLimit, err = s.isAtIdleCheckpointLimit(); err == nil && !isAtLimit && isReader && !s.name.IsRegistry() {
			err = s.chargeReaderCheckpoint(position)
		}
	}
	if err == nil && position < minPosition && !isAtLimit || errors.Is(err, storage.ErrNotStored) {
		defer func() { s.nextCheckpointAt = time.Now().Add(minCheckpointInterval) }()
		return s.CreateCheckpoint(ctx)
	}
	if err != nil {
		return Receipt{}, err
	}
	chainHash, err := s.store.GetChainHash(position)
	return Receipt{position, chainHash}, err
}

// chargeReaderCheckpoint takes the size of the state of the checkpoint at lastPosition from the readers' budget, which checkpointSlot guards.
func (s *Runner) chargeReaderCheckpoint(lastPosition uint64) error {
	// An offset above 0 reads only the size. A missing or damaged state costs nothing, but only once.
	_, stateBytes, _ := s.store.ReadCheckpointPart(lastPosition, 1, 1)
	if !s.status.Load().IsLeader {
		return nil
	}
	delaySeconds := s.readerStateBudget.chargeCheckpoint(s.applied.Load().Position, stateBytes)
	if delaySeconds == 0 {
		return nil
	}
	return entry.Errorf(entry.CodeOverloaded, "readers have used their budget for checkpoints of shard %s, whose state has %d bytes; try again in %d s, or use a key with the attest or configure permission",
		s.name, stateBytes, delaySeconds)
}

// isAtIdleCheckpointLimit reports whether the log ends with only attestations and more than maxIdleCheckpointCount checkpoints.
func (s *Runner) isAtIdleCheckpointLimit() (bool, error) {
	// searchLength covers the attestations of 1,000 attesters for each of those checkpoints.
	const searchLength = 1000 * (maxIdleCheckpointCount + 2)
	last := s.applied.Load().Position
	first := last - min(last, searchLength) + 1
	checkpoints, err := s.store.FindKind(entry.KindCheckpoint, first, last, searchLength)
	if err != nil || len(checkpoints) <= maxIdleCheckpointCount {
		return false, err
	}
	start := checkpoints[len(checkpoints)-maxIdleCheckpointCount-1]
	attestations, err := s.store.FindKind(entry.KindAttest, start, last, searchLength)
	return uint64(len(attestations)+maxIdleCheckpointCount) == last-start, err
}
