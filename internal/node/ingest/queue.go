// Package ingest is the path of an append from a client's request to a shard's replica and back:
// admission, fair queueing between writers, batched signature checks and the results.
package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// entryOverheadBytes is charged for each entry's decoded form and bookkeeping.
	entryOverheadBytes = 768
	// maxBatchBytes is the soft limit of one batch of signature checks.
	maxBatchBytes = 2 << 20
	// turnBytes is the soft limit of what one writer adds to a batch before the next has its turn.
	turnBytes = 128 << 10
	// maxSubmittedBytes bounds what the replica holds. The replica is first in, first out, so any
	// longer backlog waits here, where a quiet writer passes a flooding one.
	maxSubmittedBytes = 16 << 20
	// The first two batches in the replica may have any size. Each further one must be batchStepBytes
	// larger, up to fullBatchBytes. A batch costs a round of messages and signatures, and its size
	// delays every stage, so it grows with the square root of what is in flight (journal/batching.md).
	batchStepBytes = 16 << 10
	fullBatchBytes = 512 << 10
	// maxQueueDelay is how long an entry may wait for its turn before it is refused.
	maxQueueDelay = time.Second
	// overloadRetryDelay is the retry hint of an `overloaded` refusal.
	overloadRetryDelay = 50 * time.Millisecond
)

// Shard is the replica that a Queue feeds. Its methods are called concurrently.
type Shard interface {
	// CheckAppend returns the reason for which the replica takes no appends now, or nil.
	CheckAppend() *entry.Error
	// Submit hands entries to the replica without blocking. Each tag must come back exactly once
	// through Queue.Complete.
	Submit(submissions []replica.Submission)
	// ResolveDuplicate turns a rejection into the original receipt if the same entry was saved
	// before. It fails if it cannot tell.
	ResolveDuplicate(result replica.Result) (replica.Result, error)
	// GetLeaderHint returns the replica's belief about the leader.
	GetLeaderHint() *api.LeaderHint
	// ListDestinations returns the nodes to which a replica with streamCount append streams should move some.
	ListDestinations(streamCount int) []string
	// DialLeader opens an append stream to another node that leads the shard. The stream closes when
	// the leader changes or ctx ends.
	DialLeader(ctx context.Context) (*transport.Conn, error)
}

// Statistics counts a queue's results by outcome. Overloaded refusals are part of RefusedCount.
type Statistics struct {
	SavedCount, RefusedCount, UnknownCount, OverloadedCount atomic.Uint64
}

// Queue holds the pending appends of one shard.
type Queue struct {
	// Statistics is updated as results are sent.
	Statistics Statistics

	name    entry.ShardName
	shardID entry.Hash
	shard   Shard
	budget  *Budget
	// observeLatency receives the time from the arrival to the result of one entry per response.
	observeLatency func(time.Duration)
	// pendingBytes is the shard's part of the budget.
	pendingBytes atomic.Int64
	hasWork      wait.Signal
	streamCount  atomic.Int64
	// forwarder belongs to Run. It is nil while no stream to the leader is open.
	forwarder *forwarder

	mutex sync.Mutex
	// active lists the writers with waiting entries, the next to be served first.
	active       []*writer
	waitingBytes int64
	// submittedBytes and submittedBatchCount count what the replica holds.
	submittedBytes      int64
	submittedBatchCount int
	isClosed            bool
}

// NewQueue returns the queue of a shard. Call Run to process it.
func NewQueue(name entry.ShardName, shardID entry.Hash, shard Shard, budget *Budget, observeLatency func(time.Duration)) *Queue {
	return &Queue{name: name, shardID: shardID, shard: shard, budget: budget, observeLatency: observeLatency, hasWork: wait.NewSignal()}
}

// Run checks and submits the waiting entries until ctx ends, and then refuses the rest. A batch is
// whatever arrived while the pipeline was full, so no timer delays a lone append.
func (q *Queue) Run(ctx context.Context) {
	var batch []*attempt
	for {
		select {
		case <-q.hasWork:
		case <-ctx.Done():
			q.close()
			return
		}
		for ctx.Err() == nil {
			if batch = q.takeBatch(batch[:0]); len(batch) == 0 {
				break
			}
			q.submitBatch(ctx, batch)
			clear(batch)
		}
	}
}

func (q *Queue) close() {
	q.mutex.Lock()
	var waiting []*attempt
	for _, source := range q.active {
		waiting = append(waiting, source.waiting...)
	}
	q.active, q.isClosed = nil, true
	q.mutex.Unlock()
	refuseAll(waiting, q.newClosedError())
}

// isBatchDueLocked reports whether waiting entries should be submitted now.
func (q *Queue) isBatchDueLocked() bool {
	return len(q.active) > 0 && q.submittedBytes < maxSubmittedBytes &&
		q.waitingBytes >= min(int64(q.submittedBatchCount-1)*batchStepBytes, fullBatchBytes)
}

// countSubmitted adds to what the replica holds, and wakes Run if that makes a batch due.
func (q *Queue) countSubmitted(byteCount int64, batchCount int) {
	q.mutex.Lock()
	q.submittedBytes += byteCount
	q.submittedBatchCount += batchCount
	isDue := q.isBatchDueLocked()
	q.mutex.Unlock()
	if isDue {
		q.hasWork.Notify()
	}
}

func (q *Queue) newClosedError() *entry.Error {
	return entry.Errorf(entry.CodeNotLeader, "this node stopped its replica of shard %s; send the entry to the leader", q.name)
}

func (q *Queue) newOverloadedError() *entry.Error {
	err := entry.Errorf(entry.CodeOverloaded, "shard %s has more pending appends than it can take; retry after %s", q.name, overloadRetryDelay)
	err.RetryAfter = overloadRetryDelay
	return err
}

// enqueue adds attempts of one writer in order.
func (q *Queue) enqueue(source *writer, attempts []*attempt) {
	q.mutex.Lock()
	if q.isClosed {
		q.mutex.Unlock()
		refuseAll(attempts, q.newClosedError())
		return
	}
	if len(source.waiting) == 0 {
		q.active = append(q.active, source)
		source.waiting = attempts
	} else {
		source.waiting = append(source.waiting, attempts...)
	}
	for _, added := range attempts {
		q.waitingBytes += added.chargedBytes
	}
	isDue := q.isBatchDueLocked()
	q.mutex.Unlock()
	if isDue {
		q.hasWork.Notify()
	}
}

// takeBatch appends waiting attempts to batch, round-robin over the writers, if a batch is due.
func (q *Queue) takeBatch(batch []*attempt) []*attempt {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isBatchDueLocked() {
		return batch
	}
	var batchBytes int64
	for len(q.active) > 0 && batchBytes < maxBatchBytes {
		source := q.active[0]
		q.active[0], q.active = nil, q.active[1:]
		count := 0
		for limit := batchBytes + turnBytes; count < len(source.waiting) && batchBytes < limit; count++ {
			batchBytes += source.waiting[count].chargedBytes
		}
		batch = append(batch, source.waiting[:count]...)
		if source.waiting = source.waiting[count:]; len(source.waiting) > 0 {
			q.active = append(q.active, source)
		} else {
			source.waiting = nil
		}
	}
	q.waitingBytes -= batchBytes
	return batch
}

// submitBatch checks the hashes and signatures of batch, and submits the entries that pass.
func (q *Queue) submitBatch(ctx context.Context, batch []*attempt) {
	refusal := q.shard.CheckAppend()
	var refused, expired []*attempt
	live, data, now := batch[:0], make([][]byte, 0, len(batch)), time.Now()
	for _, pending := range batch {
		if refusal != nil && !pending.writer.shouldForward(refusal) {
			refused = append(refused, pending)
		} else if filter := &pending.writer.queueFilter; filter.isSuccessor(pending.data, now) || now.Sub(pending.arrivedAt) > maxQueueDelay {
			filter.recordRefusal(pending.data, now)
			expired = append(expired, pending)
		} else {
			live, data = append(live, pending), append(data, pending.data)
		}
	}
	refuseAll(refused, refusal)
	if len(expired) > 0 {
		refuseAll(expired, q.newOverloadedError())
	}

	prepared := verifier.Prepare(q.shardID, data)
	submissions := make([]replica.Submission, 0, len(live))
	var invalid []*attempt
	valid := live[:0]
	var submittedBytes int64
	for i, pending := range live {
		if err := prepared[i].CheckSubmission(); err != nil {
			pending.outcome, pending.result.Err = api.Outcome_OUTCOME_REFUSED, err
			invalid = append(invalid, pending)
			continue
		}
		valid, submissions = append(valid, pending), append(submissions, replica.Submission{Prepared: &prepared[i], Tag: pending})
		submittedBytes += pending.chargedBytes
	}
	finishAttempts(invalid)
	if len(valid) == 0 {
		return
	}
	valid[len(valid)-1].endsBatch = true
	if q.countSubmitted(submittedBytes, 1); refusal == nil {
		q.shard.Submit(submissions)
	} else {
		q.forwardAttempts(ctx, valid)
	}
}

// Complete delivers the verdicts and failures of submitted entries, and ignores any other tags.
// It does not block.
func (q *Queue) Complete(results []replica.Result, failures []replica.Failure) {
	finished := make([]*attempt, 0, len(results)+len(failures))
	for _, result := range results {
		if pending, ok := result.Tag.(*attempt); ok {
			pending.result, pending.outcome = result, api.Outcome_OUTCOME_SAVED
			if result.Err != nil {
				pending.outcome = outcomeRejected
			}
			finished = append(finished, pending)
		}
	}
	for _, failure := range failures {
		if pending, ok := failure.Tag.(*attempt); ok {
			pending.result.Err, pending.outcome = failure.Err, api.Outcome_OUTCOME_REFUSED
			if failure.WasProposed {
				pending.outcome = api.Outcome_OUTCOME_UNKNOWN
			}
			finished = append(finished, pending)
		}
	}
	q.finishSubmitted(finished)
}

// finishSubmitted is finishAttempts for attempts that were submitted or forwarded.
func (q *Queue) finishSubmitted(finished []*attempt) {
	var finishedBytes int64
	var batchCount int
	for _, pending := range finished {
		if finishedBytes += pending.chargedBytes; pending.endsBatch {
			batchCount++
		}
	}
	q.countSubmitted(-finishedBytes, -batchCount)
	finishAttempts(finished)
}
