package commit

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// An entry is charged its size, entryOverheadBytes and eventOverheadBytes for each event.
	entryOverheadBytes = 512
	eventOverheadBytes = 256
	// windowBytes is the credit of the entries between their check and their apply. The replica is first
	// in, first out, so any longer backlog waits here, where a quiet writer passes a flooding one.
	windowBytes = 12 << 20
	// maxBatchBytes and maxBatchEvents are the soft limits of one batch of checks.
	maxBatchBytes  = 2 << 20
	maxBatchEvents = 2000
	// turnBytes is the soft limit of what one writer adds to a batch before the next has its turn.
	turnBytes = 128 << 10
	// batchDepth is the depth of the queue's replica.Pacer.
	batchDepth = 8
	// minEventInterval spaces the events beyond an entry's first. They cost a replica far less than a
	// view, so an upload would otherwise leave all views behind (journal/commit-path.md).
	minEventInterval = 4 * time.Microsecond
	// maxQueueDelay is how long an entry may wait for its turn before it is refused.
	maxQueueDelay = time.Second
	// overloadRetryDelay is the retry hint of an `overloaded` refusal.
	overloadRetryDelay = 50 * time.Millisecond
)

// Queue holds the pending appends of one shard.
type Queue struct {
	// Statistics and Stages are updated as results are sent.
	Statistics Statistics
	Stages     StageTotals

	name    entry.ShardName
	shardID entry.Hash
	shard   Target
	budget  *Budget
	// observeStages receives the times of one random entry of each batch.
	observeStages func(*StageTimes)
	// pendingBytes is the shard's part of the budget.
	pendingBytes      atomic.Int64
	requestSubmission func()
	// isDelayed is set while a timer will request the next submission.
	isDelayed atomic.Bool
	// nextBatchTime and batch belong to SubmitNextBatch.
	nextBatchTime time.Time
	batch         []*attempt
	heads         headWaiters

	mutex sync.Mutex
	// active lists the writers with waiting entries, the next to be served first.
	active []*writer
	// submittedBytes is the used part of the window.
	submittedBytes int64
	pacer          replica.Pacer
	isClosed       bool
}

// NewQueue returns the queue of a shard. requestSubmission must cause a call of SubmitNextBatch, and must not block.
func NewQueue(name entry.ShardName, shardID entry.Hash, shard Target, budget *Budget, observeStages func(*StageTimes), requestSubmission func()) *Queue {
	return &Queue{name: name, shardID: shardID, shard: shard, budget: budget, observeStages: observeStages, requestSubmission: requestSubmission}
}

// SubmitNextBatch checks and submits waiting entries, if a batch is due. Its calls must not overlap.
func (q *Queue) SubmitNextBatch() {
	if delay := time.Until(q.nextBatchTime); delay > 0 {
		if q.hasWaitingEntries() && !q.isDelayed.Swap(true) {
			time.AfterFunc(delay, func() {
				q.isDelayed.Store(false)
				q.requestSubmission()
			})
		}
		return
	}
	var interval time.Duration
	if q.batch, interval = q.takeBatch(q.batch[:0]); len(q.batch) > 0 {
		q.nextBatchTime = time.Now().Add(interval)
		q.submitBatch(q.batch)
		if clear(q.batch); q.hasWaitingEntries() {
			q.requestSubmission()
		}
	}
}

func (q *Queue) hasWaitingEntries() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.active) > 0
}

// Close refuses the waiting entries and all later ones. No SubmitNextBatch may follow.
func (q *Queue) Close() {
	q.mutex.Lock()
	var waiting []*attempt
	for _, source := range q.active {
		waiting = append(waiting, source.waiting...)
	}
	q.active, q.isClosed = nil, true
	q.mutex.Unlock()
	refuseAll(waiting, q.newClosedError())
	q.heads.close()
}

// useCredit adds byteCount, which may be negative, to the used part of the window.
func (q *Queue) useCredit(byteCount int64) {
	q.mutex.Lock()
	wasFull := q.submittedBytes >= windowBytes
	q.submittedBytes += byteCount
	q.mutex.Unlock()
	if wasFull {
		q.requestSubmission()
	}
}

func (q *Queue) newClosedError() *entry.Error {
	return entry.Errorf(entry.CodeUnavailable, "this node stopped its replica of shard %s; use another replica", q.name)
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
	q.mutex.Unlock()
	if !q.isDelayed.Load() {
		q.requestSubmission()
	}
}

// takeBatch appends waiting attempts to batch, round-robin over the writers, within the window. It
// also returns the time until the next batch.
func (q *Queue) takeBatch(batch []*attempt) (_ []*attempt, interval time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batchBytes, eventCount := int64(0), 0
	for len(q.active) > 0 && q.submittedBytes < windowBytes && batchBytes < maxBatchBytes && eventCount < maxBatchEvents {
		source := q.active[0]
		q.active[0], q.active = nil, q.active[1:]
		count := 0
		for limit := batchBytes + turnBytes; count < len(source.waiting) && batchBytes < limit; count++ {
			batchBytes += source.waiting[count].chargedBytes
			eventCount += source.waiting[count].eventCount
		}
		batch = append(batch, source.waiting[:count]...)
		if source.waiting = source.waiting[count:]; len(source.waiting) > 0 {
			q.active = append(q.active, source)
		} else {
			source.waiting = nil
		}
	}
	if len(q.active) == 0 {
		interval = q.pacer.ComputeInterval(len(batch), batchDepth)
	}
	return batch, max(interval, time.Duration(eventCount-len(batch))*minEventInterval)
}

// submitBatch submits the entries of batch that have not expired and pass their checks.
func (q *Queue) submitBatch(batch []*attempt) {
	var expired []*attempt
	live, now := batch[:0], time.Now()
	for _, pending := range batch {
		if filter := &pending.writer.queueFilter; filter.isSuccessor(pending.data, now) || now.Sub(pending.arrivedAt) > maxQueueDelay {
			filter.recordRefusal(pending.data, now)
			expired = append(expired, pending)
		} else {
			live = append(live, pending)
		}
	}
	if len(expired) > 0 {
		refuseAll(expired, q.newOverloadedError())
	}
	valid := q.checkAttempts(live)
	if len(valid) == 0 {
		return
	}
	submissions, submittedBytes := make([]replica.Submission, len(valid)), int64(0)
	for i, pending := range valid {
		submissions[i] = replica.Submission{Prepared: pending.result.Prepared, Condition: pending.condition, ForPort: pending.forPort, Tag: pending}
		submittedBytes += pending.chargedBytes
	}
	sample := valid[rand.IntN(len(valid))]
	sample.stageTimes, sample.sampledCount = &StageTimes{StageQueue: now.Sub(sample.arrivedAt)}, len(valid)
	sample.endStage(StageCheck)
	q.useCredit(submittedBytes)
	q.shard.Submit(submissions)
}

// PublishHead sends the receipts that waited for head, which a majority has signed. It does not block.
func (q *Queue) PublishHead(head *transport.ReceiptHead) { q.heads.publishHead(head) }

// CompleteBatch is Complete for the results of a batch that was applied to start, beginning at startTime.
func (q *Queue) CompleteBatch(start *verifier.Chain, applied *replica.Applied, startTime time.Time) {
	var rejected []replica.Result
	saved := make([]*attempt, 0, len(applied.Results))
	for _, result := range applied.Results {
		if result.Err != nil {
			rejected = append(rejected, result)
		} else if pending, ok := result.Tag.(*attempt); ok {
			pending.result, pending.outcome = result, api.Outcome_OUTCOME_SAVED
			if saved = append(saved, pending); pending.stageTimes != nil {
				pending.stageTimes[StageReplicate] = startTime.Sub(pending.arrivedAt)
				pending.endStage(StageApply)
				q.recordLatency(pending.stageTimes[StageReplicate] - pending.stageTimes[StageCheck])
			}
		}
	}
	q.releaseSubmitted(saved)
	if q.heads.addBatch(start, applied.Verified.GetRecords(), saved); len(rejected) > 0 {
		q.Complete(rejected, nil)
	}
}

func (q *Queue) recordLatency(sample time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pacer.RecordLatency(sample)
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
	q.releaseSubmitted(finished)
	finishAttempts(finished)
}

func (q *Queue) releaseSubmitted(finished []*attempt) {
	var finishedBytes int64
	for _, pending := range finished {
		finishedBytes += pending.chargedBytes
	}
	q.useCredit(-finishedBytes)
}
