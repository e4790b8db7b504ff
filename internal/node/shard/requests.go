package shard

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
)

// minCheckpointInterval limits the checkpoints that readers can cause.
const minCheckpointInterval = time.Second

// answer is the result of a request other than an append. The request's tag is a chan answer.
type answer struct {
	Receipt
	bestNode replica.NodeID
	err      *entry.Error
}

// answerRequest delivers result if tag is that of a request, and ignores an append's tag.
func answerRequest(tag any, result answer) {
	if answers, ok := tag.(chan answer); ok {
		answers <- result
	}
}

// callReplica runs request on the raft goroutine, and waits for the answer to its tag.
func (s *Shard) callReplica(ctx context.Context, request func(tag any)) (answer, error) {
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
func (s *Shard) ConfirmPosition(ctx context.Context) (uint64, error) {
	result, err := s.callReplica(ctx, s.replica.RequestRead)
	return result.Position, err
}

// CreateCheckpoint appends a checkpoint entry. Only the leader can.
func (s *Shard) CreateCheckpoint(ctx context.Context) (Receipt, error) {
	result, err := s.callReplica(ctx, s.replica.RequestCheckpoint)
	return result.Receipt, err
}

// EnsureCheckpoint returns a checkpoint at or after every entry acknowledged before the call. It
// appends at most one for each minCheckpointInterval, however many callers ask.
func (s *Shard) EnsureCheckpoint(ctx context.Context) (Receipt, error) {
	minPosition, err := s.ConfirmPosition(ctx)
	if err != nil {
		return Receipt{}, err
	}
	if err := s.checkpointSlot.Acquire(ctx, 1); err != nil {
		return Receipt{}, err
	}
	releaseSlot := func() { s.checkpointSlot.Release(1) }
	position, err := s.store.FindCheckpoint(s.applied.Load().Position)
	if err == nil && position < minPosition {
		defer time.AfterFunc(minCheckpointInterval, releaseSlot)
		return s.CreateCheckpoint(ctx)
	}
	releaseSlot()
	if err != nil {
		return Receipt{}, err
	}
	chainHash, err := s.store.GetChainHash(position)
	return Receipt{position, chainHash}, err
}

// Recover resumes a shard whose replicas cannot confirm their disks to each other, or that was
// restored from a backup. Restored records must extend each of the signed heads in notes.
func (s *Shard) Recover(ctx context.Context, notes [][]byte) error {
	// Only the replica with the most recent log has to reach the heads, so a failure waits for the survey.
	reconciliation, reconcileErr := s.reconcile(notes)
	result, err := s.callReplica(ctx, func(tag any) { s.replica.Recover(tag, reconciliation) })
	if reconcileErr != nil && entry.GetCode(err) == entry.CodeNotReady {
		return reconcileErr
	}
	if result.bestNode != 0 {
		return entry.Errorf(entry.CodeNotLeader, "node %s holds a more recent log of shard %s; run `chainlog recover` for that node",
			s.getNodeName(result.bestNode), s.name)
	}
	return err
}

// ingestTarget is a Shard as an ingest.Shard.
type ingestTarget Shard

// CheckAppend implements ingest.Shard.
func (t *ingestTarget) CheckAppend() *entry.Error {
	// Without a leader, the replica itself tells an election from a missing majority.
	if current := t.status.Load(); !current.IsLeader && current.Leader != 0 {
		return entry.Errorf(entry.CodeNotLeader, "node %s leads shard %s; send the entry there", (*Shard)(t).getNodeName(current.Leader), t.name)
	}
	// The registry is small, and changing it is one way to relieve a full disk.
	if t.name.IsRegistry() {
		return nil
	}
	return t.env.CheckSpace()
}

// Submit implements ingest.Shard.
func (t *ingestTarget) Submit(submissions []replica.Submission) {
	if submissions = t.answerResentEntries(submissions); len(submissions) == 0 {
		return
	}
	if t.raftCalls.post(func() { t.replica.Submit(submissions...) }) {
		return
	}
	failures := make([]replica.Failure, len(submissions))
	err := entry.Errorf(entry.CodeNotLeader, "this node stopped its replica of shard %s", t.name)
	for i, submission := range submissions {
		failures[i] = replica.Failure{Tag: submission.Tag, Err: err}
	}
	t.queue.Complete(nil, failures)
}

// answerResentEntries answers the submissions whose sequence number is already applied or whose grant
// is pruned, and returns the others. Proposing them would give the same answer, but would write their
// content to every write-ahead log again, also after its erasure.
func (t *ingestTarget) answerResentEntries(submissions []replica.Submission) []replica.Submission {
	if !t.status.Load().IsLeader {
		return submissions
	}
	var results []replica.Result
	t.verifierMutex.Lock()
	state := t.applier.GetVerifier()
	submissions = slices.DeleteFunc(submissions, func(submission replica.Submission) bool {
		submitted := &submission.Prepared.Entry
		stream, hasGrant := state.GetStream(submitted.Grant, submitted.Stream)
		isPruned := !hasGrant && submitted.Grant < state.GetPosition()
		if submitted.Sequence == 0 || submitted.Sequence > stream.LastSequence && !isPruned {
			return false
		}
		err := state.Check(submission.Prepared, state.GetTimestamp())
		if err != nil {
			results = append(results, replica.Result{Tag: submission.Tag, Prepared: submission.Prepared, Err: err})
		}
		return err != nil
	})
	t.verifierMutex.Unlock()
	if len(results) > 0 {
		// The store has every applied record once applyMutex is free.
		t.applyMutex.Lock()
		defer t.applyMutex.Unlock()
		t.queue.Complete(results, nil)
	}
	return submissions
}

// ResolveDuplicate implements ingest.Shard.
func (t *ingestTarget) ResolveDuplicate(result replica.Result) (replica.Result, error) {
	if t.hasStoreFailed.Load() {
		return result, storage.ErrFailed
	}
	resolved, err := replica.ResolveDuplicate(history{t.store}, t.id, result)
	if err != nil {
		(*Shard)(t).ReportError(err)
	}
	return resolved, err
}

// GetLeaderHint implements ingest.Shard.
func (t *ingestTarget) GetLeaderHint() *api.LeaderHint {
	return (*Shard)(t).buildLeaderHint(t.status.Load())
}

// history is a store as a replica.History.
type history struct{ *storage.Shard }

// GetRecord implements replica.History.
func (h history) GetRecord(position uint64) (entry.Record, entry.Hash, error) {
	record, err := h.Shard.GetRecord(position)
	if err != nil {
		return record, entry.Hash{}, err
	}
	chainHash, err := h.GetChainHash(position)
	return record, chainHash, err
}
