package commit

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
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
	// outcomeUnconfirmed marks a rejection by a state that may not be current.
	outcomeUnconfirmed api.Outcome = -1
	// outcomePing marks a request without entries, which gets a response without results.
	outcomePing api.Outcome = -2
)

// attempt is one entry of one request.
type attempt struct {
	writer    *writer
	id        uint64
	data      []byte
	condition *requestCondition
	forPort   entry.ShardName
	arrivedAt time.Time
	// heldTime is the wait for lookups, which precedes the queue.
	heldTime time.Duration
	// Charge.Bytes is also the attempt's part of the budget.
	admission.Charge
	// ticket is nil unless the attempt is the last of its batch.
	ticket  *admission.Ticket
	outcome api.Outcome
	result  replica.Result
	// source, if not nil, proves a saved attempt.
	source *receiptSource
	// stageTimes is nil unless the attempt is its batch's sample, or has a trace.
	stageTimes *StageTimes
	isSample   bool
	trace      *requestTrace
}

// GetCharge implements admission.Item.
func (a *attempt) GetCharge() *admission.Charge { return &a.Charge }

func (a *attempt) endStage(stage Stage) {
	if a.stageTimes != nil {
		a.stageTimes[stage] = time.Since(a.arrivedAt)
	}
}

// resultSink takes results to a client. Calls of the same method do not overlap.
type resultSink interface {
	// send blocks only for an attempt that needsStorage. If it returns false, it has buffered the results.
	send(finished []*attempt) (isSent bool)
	// waitUntilSent sends the results that were buffered before its call.
	waitUntilSent()
}

// writer is an append stream, or one Connect request.
type writer struct {
	queue *Queue
	sink  resultSink
	// Source belongs to Queue.mutex.
	admission.Source[*attempt]
	// admissionFilter belongs to the caller of admit, and queueFilter to Queue.SubmitNextBatch.
	admissionFilter, queueFilter successorFilter
	// held is the attempts from the first one whose lookup has not ended. heldMutex is taken before Queue.mutex.
	heldMutex sync.Mutex
	held      []*attempt

	mutex sync.Mutex
	// hasDelivered is signalled when pendingBytes falls.
	hasDelivered sync.Cond
	// pendingBytes counts the attempts whose results have not been delivered.
	pendingBytes int64
	// unsentBytes is the part of pendingBytes whose results the sink has buffered.
	unsentBytes  int64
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
func (w *writer) admit(firstID uint64, request requestEntries) (pendingBytes int64) {
	queue, entries, now := w.queue, request.encodings, time.Now()
	slab, attempts := make([]attempt, len(entries)), make([]*attempt, len(entries))
	var requestBytes int64
	for i, data := range entries {
		slab[i] = attempt{writer: w, id: firstID + uint64(i), data: data, forPort: request.forPort, trace: request.trace, arrivedAt: now, Charge: computeCharge(data)}
		if attempts[i] = &slab[i]; request.conditions != nil && request.conditions[i] != nil {
			// A condition is a further element of the proposal.
			slab[i].condition, slab[i].Bytes = request.conditions[i], slab[i].Bytes+admission.EntryOverheadBytes
			slab[i].Bytes += int64(len(slab[i].condition.SpellingHashes) * keyHashBytes)
		}
		if request.forPort != "" {
			slab[i].Bytes += admission.EntryOverheadBytes
		}
		requestBytes += slab[i].Bytes
	}
	w.mutex.Lock()
	writerBytes := w.pendingBytes
	w.pendingBytes += requestBytes
	w.mutex.Unlock()

	admittedCount, allowance := 0, queue.budget.computeAllowance(queue.pendingBytes.Load(), writerBytes)
	for ; admittedCount < len(attempts) && !w.admissionFilter.isSuccessor(attempts[admittedCount].data, now) && allowance > 0; admittedCount++ {
		allowance -= attempts[admittedCount].Bytes
	}
	// Refused attempts are charged too, until their results are encoded.
	queue.charge(requestBytes)
	if admittedCount > 0 {
		queue.lookups.addAttempts(w, attempts[:admittedCount:admittedCount])
	}
	if admittedCount < len(attempts) {
		w.admissionFilter.recordRefusal(attempts[admittedCount].data, now)
		refuseAll(attempts[admittedCount:], queue.newOverloadedError())
	}
	return writerBytes + requestBytes
}

// computeCharge reads the header of an encoded entry. It counts the events that the entry declares, as far as its size allows.
func computeCharge(data []byte) admission.Charge {
	const fixedHeaderBytes, minEventBytes = 7, 21
	header, err := entry.DecodeHeader(data)
	eventCount := 1
	if err == nil && header.Kind == entry.KindEvents {
		count, _ := binary.Uvarint(data[fixedHeaderBytes+protowire.SizeVarint(header.Grant)+protowire.SizeVarint(header.Sequence):])
		eventCount = int(max(1, min(count, entry.MaxEvents, uint64(len(data)/minEventBytes))))
	}
	return admission.Charge{
		Bytes: admission.ComputeCost(len(data), eventCount), EventCount: eventCount, Grant: header.Grant,
		IsUrgent: header.Kind == entry.KindRevoke || header.Kind == entry.KindRevokeKey,
	}
}

// answerPing is admit for a request without entries.
func (w *writer) answerPing() (pendingBytes int64) {
	w.mutex.Lock()
	w.pendingBytes += admission.EntryOverheadBytes
	pendingBytes = w.pendingBytes
	w.mutex.Unlock()
	w.queue.charge(admission.EntryOverheadBytes)
	finishAttempts([]*attempt{{writer: w, outcome: outcomePing, Charge: admission.Charge{Bytes: admission.EntryOverheadBytes}}})
	return pendingBytes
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

// deliverShare sends the results of writers in turn. A writer whose results need the disk, or
// that has more of them afterwards, continues on a goroutine of its own.
func deliverShare(writers []*writer) {
	for _, w := range writers {
		attempts := w.takeFinished()
		if !slices.ContainsFunc(attempts, (*attempt).needsStorage) {
			attempts = w.sendResults(attempts)
		}
		if len(attempts) > 0 {
			go w.deliverRest(attempts)
		}
	}
}

// deliverRest delivers attempts, and all that finish meanwhile.
func (w *writer) deliverRest(attempts []*attempt) {
	for len(attempts) > 0 {
		attempts = w.sendResults(attempts)
	}
}

func (w *writer) takeFinished() []*attempt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	attempts := w.finished
	w.finished = nil
	return attempts
}

func sumChargedBytes(attempts []*attempt) (byteCount int64) {
	for _, charged := range attempts {
		byteCount += charged.Bytes
	}
	return byteCount
}

// sendResults releases the budget of attempts, even if the client does not read their results. It returns
// the attempts that have finished meanwhile, or ends the delivery.
func (w *writer) sendResults(attempts []*attempt) []*attempt {
	byteCount := sumChargedBytes(attempts)
	isSent := w.sink.send(attempts)
	w.queue.charge(-byteCount)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isSent {
		w.pendingBytes -= byteCount
		w.hasDelivered.Signal()
	} else if w.unsentBytes += byteCount; w.unsentBytes == byteCount {
		go w.flushResults(byteCount)
	}
	attempts = w.finished
	w.finished, w.isDelivering = nil, len(attempts) > 0
	return attempts
}

// flushResults runs while unsentBytes, which was byteCount at first, is positive.
func (w *writer) flushResults(byteCount int64) {
	for byteCount > 0 {
		w.sink.waitUntilSent()
		w.mutex.Lock()
		w.pendingBytes, w.unsentBytes = w.pendingBytes-byteCount, w.unsentBytes-byteCount
		byteCount = w.unsentBytes
		w.hasDelivered.Signal()
		w.mutex.Unlock()
	}
}
