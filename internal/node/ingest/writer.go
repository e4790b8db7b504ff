package ingest

import (
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// maxWriterBytes is the pending size at which a stream's next request is left unread, so that
	// TCP slows a fast writer down before the budget refuses it.
	maxWriterBytes = 6 << 20
	// maxShareCost bounds the work of one delivering goroutine, in units of one encoded result,
	// where a system call costs writeCost. It is about 0.2 ms.
	maxShareCost = 768
	writeCost    = 64
	// maxInlineResults is how many results are sent sooner than a goroutine could be woken.
	maxInlineResults = 2
	// outcomeRejected marks a rejection that may yet turn out to be a duplicate of a saved entry.
	outcomeRejected = api.Outcome_OUTCOME_UNSPECIFIED
	// outcomeForwarded marks an attempt that has a leaderResult.
	outcomeForwarded api.Outcome = -1
)

// attempt is one entry of one request.
type attempt struct {
	writer    *writer
	id        uint64
	data      []byte
	arrivedAt time.Time
	// chargedBytes is the attempt's part of the budget.
	chargedBytes int64
	// endsBatch marks the last attempt that a batch submitted.
	endsBatch bool
	outcome   api.Outcome
	result    replica.Result
	// leaderResult is the leader's answer to a forwarded attempt. It replaces outcome and result.
	leaderResult *api.AppendResult
}

// resultSink takes results to a client. Its calls do not overlap.
type resultSink interface {
	// send does not block. If it returns false, waitUntilSent is the next call.
	send(results []*api.AppendResult) (isSent bool)
	waitUntilSent()
}

// writer is the unit of fairness: an append stream, or one Connect request.
type writer struct {
	queue *Queue
	sink  resultSink
	// mayForward makes a follower forward the entries to the leader.
	mayForward bool
	// waiting belongs to Queue.mutex.
	waiting []*attempt
	// admissionFilter belongs to the caller of admit, and queueFilter to Queue.Run.
	admissionFilter, queueFilter successorFilter

	mutex sync.Mutex
	// hasDelivered is signalled when pendingBytes falls.
	hasDelivered sync.Cond
	// pendingBytes counts the attempts whose results have not been delivered.
	pendingBytes int64
	finished     []*attempt
	isDelivering bool
}

func newWriter(queue *Queue, sink resultSink) *writer {
	created := &writer{queue: queue, sink: sink}
	created.hasDelivered.L = &created.mutex
	return created
}

// waitUntilBelow blocks while the writer has more than maxBytes pending.
func (w *writer) waitUntilBelow(maxBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.pendingBytes > maxBytes {
		w.hasDelivered.Wait()
	}
}

// admit queues a prefix of a request's entries and refuses the rest. It does not block, and returns
// the bytes that the writer had pending with them.
func (w *writer) admit(firstID uint64, entries [][]byte) (pendingBytes int64) {
	queue, now := w.queue, time.Now()
	slab, attempts := make([]attempt, len(entries)), make([]*attempt, len(entries))
	var requestBytes int64
	for i, data := range entries {
		slab[i] = attempt{writer: w, id: firstID + uint64(i), data: data, arrivedAt: now, chargedBytes: int64(len(data)) + entryOverheadBytes}
		attempts[i] = &slab[i]
		requestBytes += slab[i].chargedBytes
	}
	w.mutex.Lock()
	writerBytes := w.pendingBytes
	w.pendingBytes += requestBytes
	w.mutex.Unlock()

	admittedCount, refusal := 0, queue.shard.CheckAppend()
	if w.shouldForward(refusal) {
		refusal = nil
	}
	if refusal == nil {
		allowance := queue.budget.computeAllowance(queue.pendingBytes.Load(), writerBytes)
		for ; admittedCount < len(attempts) && !w.admissionFilter.isSuccessor(attempts[admittedCount].data, now) && allowance > 0; admittedCount++ {
			allowance -= attempts[admittedCount].chargedBytes
		}
	}
	// Refused attempts are charged too, until their results are encoded.
	queue.charge(requestBytes)
	if admittedCount > 0 {
		queue.enqueue(w, attempts[:admittedCount:admittedCount])
	}
	if admittedCount < len(attempts) {
		if refusal == nil {
			refusal = queue.newOverloadedError()
			w.admissionFilter.recordRefusal(attempts[admittedCount].data, now)
		}
		refuseAll(attempts[admittedCount:], refusal)
	}
	return writerBytes + requestBytes
}

// shouldForward reports whether the replica's refusal of appends sends the entries to the leader.
func (w *writer) shouldForward(refusal *entry.Error) bool {
	return w.mayForward && refusal != nil && refusal.Code == entry.CodeNotLeader
}

func (q *Queue) charge(byteCount int64) {
	q.pendingBytes.Add(byteCount)
	q.budget.usedBytes.Add(byteCount)
}

// refuseAll finishes attempts that were never proposed.
func refuseAll(attempts []*attempt, reason *entry.Error) {
	finishAttempts(markFailed(attempts, api.Outcome_OUTCOME_REFUSED, reason))
}

// markFailed sets the outcome of attempts, and returns them.
func markFailed(attempts []*attempt, outcome api.Outcome, reason *entry.Error) []*attempt {
	for _, failed := range attempts {
		failed.outcome, failed.result.Err = outcome, reason
	}
	return attempts
}

// finishAttempts hands attempts, which have their outcomes, to their writers. It does not block.
// One goroutine delivers to many writers, because waking one for each would cost more than the write.
func finishAttempts(attempts []*attempt) {
	isSmall := len(attempts) <= maxInlineResults
	var share []*writer
	for shareCost := 0; len(attempts) > 0; {
		target, count := attempts[0].writer, 1
		for count < len(attempts) && attempts[count].writer == target {
			count++
		}
		target.mutex.Lock()
		target.finished = append(target.finished, attempts[:count]...)
		if !target.isDelivering {
			target.isDelivering = true
			share = append(share, target)
			shareCost += writeCost + count
		}
		target.mutex.Unlock()
		if attempts = attempts[count:]; shareCost >= maxShareCost {
			go deliverShare(share)
			share, shareCost = nil, 0
		}
	}
	if isSmall {
		deliverShare(share)
	} else if len(share) > 0 {
		go deliverShare(share)
	}
}

// deliverShare sends the results of writers in turn. A writer whose client is slow, or whose
// results need the disk, continues on a goroutine of its own.
func deliverShare(writers []*writer) {
	for _, w := range writers {
		attempts := w.takeFinished()
		if slices.ContainsFunc(attempts, func(finished *attempt) bool { return finished.outcome == outcomeRejected }) {
			go w.deliverRest(attempts)
			continue
		}
		if byteCount, isSent := w.sendResults(attempts); !isSent {
			go func() {
				w.sink.waitUntilSent()
				w.deliverRest(w.completeDelivery(byteCount))
			}()
		} else if attempts = w.completeDelivery(byteCount); len(attempts) > 0 {
			go w.deliverRest(attempts)
		}
	}
}

// deliverRest delivers attempts, and all that finish meanwhile.
func (w *writer) deliverRest(attempts []*attempt) {
	for len(attempts) > 0 {
		byteCount, isSent := w.sendResults(attempts)
		if !isSent {
			w.sink.waitUntilSent()
		}
		attempts = w.completeDelivery(byteCount)
	}
}

func (w *writer) takeFinished() []*attempt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	attempts := w.finished
	w.finished = nil
	return attempts
}

// sendResults returns the budget of attempts, even if the client does not read their results.
func (w *writer) sendResults(attempts []*attempt) (byteCount int64, isSent bool) {
	results, byteCount := w.queue.buildResults(attempts)
	w.queue.charge(-byteCount)
	return byteCount, w.sink.send(results)
}

// completeDelivery returns the attempts that have finished since, or ends the delivery.
func (w *writer) completeDelivery(byteCount int64) []*attempt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes -= byteCount
	w.hasDelivered.Signal()
	attempts := w.finished
	w.finished, w.isDelivering = nil, len(attempts) > 0
	return attempts
}

// buildResults returns the wire form of finished attempts, and the bytes that they were charged.
func (q *Queue) buildResults(attempts []*attempt) ([]*api.AppendResult, int64) {
	slab, results := make([]api.AppendResult, len(attempts)), make([]*api.AppendResult, len(attempts))
	var byteCount int64
	var savedCount uint64
	for i, finished := range attempts {
		if finished.outcome == outcomeRejected {
			q.resolveRejection(finished)
		}
		byteCount += finished.chargedBytes
		if results[i] = finished.leaderResult; results[i] != nil {
			results[i].Id = finished.id
			continue
		}
		result := &slab[i]
		results[i] = result
		result.Id, result.Outcome = finished.id, finished.outcome
		if finished.outcome == api.Outcome_OUTCOME_SAVED {
			result.Position, result.ChainHash = finished.result.Position, finished.result.ChainHash[:]
			savedCount++
		} else {
			q.describeFailure(result, finished.result.Err)
		}
	}
	if savedCount > 0 {
		q.Statistics.SavedCount.Add(savedCount)
		q.observeLatency(time.Since(attempts[0].arrivedAt))
	}
	return results, byteCount
}

// resolveRejection decides the outcome of an attempt that the verifier rejected. It may read from
// disk, so it runs on a goroutine that serves only this writer.
func (q *Queue) resolveRejection(rejected *attempt) {
	resolved, err := q.shard.ResolveDuplicate(rejected.result)
	switch {
	case err != nil:
		rejected.outcome = api.Outcome_OUTCOME_UNKNOWN
		rejected.result.Err = entry.Errorf(entry.CodeOutcomeUnknown,
			"this replica of shard %s cannot tell whether the entry was saved before: %v; send it again", q.name, err)
	case resolved.Err != nil:
		rejected.outcome, rejected.result = api.Outcome_OUTCOME_REFUSED, resolved
	default:
		rejected.outcome, rejected.result = api.Outcome_OUTCOME_SAVED, resolved
	}
}

func (q *Queue) describeFailure(result *api.AppendResult, err *entry.Error) {
	result.Error = transport.EncodeError(err)
	if result.Outcome == api.Outcome_OUTCOME_UNKNOWN {
		q.Statistics.UnknownCount.Add(1)
	} else {
		q.Statistics.RefusedCount.Add(1)
	}
	switch err.Code {
	case entry.CodeOverloaded:
		q.Statistics.OverloadedCount.Add(1)
	case entry.CodeNotLeader, entry.CodeNotReady, entry.CodeNoQuorum, entry.CodeOutcomeUnknown:
		result.Leader = q.shard.GetLeaderHint()
	}
}
