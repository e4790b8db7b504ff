package client

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

var errQueuedTooLong = entry.Errorf(entry.CodeOverloaded,
	"the entry waited behind earlier ones until too little time was left to save it; append more slowly or raise the timeout")

var errStreamTaken = entry.Errorf(entry.CodeOverloaded,
	"another writer with this key took the entry's stream; a grant has 256 streams, so share a Writer or use more keys")

// pendingEntry is an entry between AppendAsync and its callback.
type pendingEntry struct {
	// content has no header and no signature. Only the sender accesses it.
	content entry.Entry
	// ifLastPosition is nil unless content has a condition.
	ifLastPosition  *uint64
	countryPosition uint64
	// isSum reports that the replica resolves ifLastPosition, so that it never passes ResolveCondition.
	isSum bool
	// isUnresolved reports that ifLastPosition has not passed ResolveCondition, because the port was not open.
	isUnresolved bool
	// requiresPort reports that the port has opened without a split, so ifLastPosition must not be judged in the country's shard.
	requiresPort bool
	sizeBytes    int
	// preparationTime is the part of the timeout that passed before queueTime.
	preparationTime time.Duration
	// queueTime is the start of the timeout, and sendTime the time of the latest attempt.
	queueTime, sendTime, deadline time.Time
	// maxDeadline bounds the deadline that restartTimeout may set.
	maxDeadline time.Time
	callback    func(Result)
	// trace is nil without WriterOptions.Trace.
	trace *Trace
	// isProbe marks the request of Writer.Connect, which completes in place of being sent.
	isProbe bool

	// result is set once the caller's outcome is decided. An entry that then still holds an
	// unused sequence number is sent as a filler: an empty entry that keeps its successors valid.
	result Result

	// restartsSession sends the filler without the continues flag, which a shard below its reserve admits.
	restartsSession bool

	// sent is the entry of the latest attempt.
	sent       sentEntry
	isInFlight bool
	// isAmbiguous reports that an attempt went unanswered or had an unknown outcome.
	isAmbiguous bool
	// hasDelayedCopy reports that such an attempt may still reach the shard.
	hasDelayedCopy bool
	// isSequenceUsed reports that the shard has an entry at this sequence number.
	isSequenceUsed bool
	// failure is the error of the latest attempt.
	failure *entry.Error
}

func (e *pendingEntry) hasResult() bool { return e.result.Outcome != "" }

// restartTimeout moves the start of the timeout to receiptTime, unless the entry is in flight. A backlog
// therefore waits while the shard saves the entries before it, however low their rate is.
func (e *pendingEntry) restartTimeout(receiptTime time.Time) {
	if !e.isInFlight {
		extension := max(min(receiptTime.Sub(e.queueTime), e.maxDeadline.Sub(e.deadline)), 0)
		e.queueTime, e.deadline = e.queueTime.Add(extension), e.deadline.Add(extension)
	}
}

// pipeline is a Writer's state machine. It performs no I/O and has no lock.
//
// Invariants:
//  1. An entry keeps its sequence number until the shard shows that no copy can be saved under it.
//  2. An entry is reported as refused only if no copy of it can be saved.
//  3. After a failed attempt, nothing is sent until every attempt in flight has ended and
//     recoverFromFailure has run.
type pipeline struct {
	// session is nil until a grant and stream are chosen, and after they become unusable.
	session *session
	// pool is nil unless the Writer holds one of its streams.
	pool *streamPool
	// undelivered holds the entries whose callbacks have not run, in call order.
	undelivered []*pendingEntry
	// waiting holds the entries without a sequence number.
	waiting []*pendingEntry
	// numbered[i] has sequence number firstSequence+i. Those below sendIndex have been sent.
	numbered      []*pendingEntry
	firstSequence uint64
	sendIndex     int

	inFlightCount int
	window        window
	hasFailed     bool
	// isDraining is set while the Writer waits for the attempts in flight, to change its connection.
	isDraining bool
	// isStalled is set while those attempts are overdue, and no other connection is open.
	isStalled bool
	// lastFailure is the latest transient error since the last saved entry. It explains a timeout.
	lastFailure *entry.Error
	// receiptTime is when the latest entry was saved.
	receiptTime time.Time
	// streamLossTime is when another session last took the stream. It explains the timeout of an entry that was pending then.
	streamLossTime time.Time
	// isInCountry is set while the events of a port go to its country's shard.
	isInCountry bool
}

// action is what the sender must do next.
type action int

const (
	actionWait action = iota
	actionReplaceConnection
	actionRecover
	actionOpenSession
	actionSend
	actionYield
	actionResolveConditions
)

func (p *pipeline) push(pending *pendingEntry) {
	p.undelivered = append(p.undelivered, pending)
	if !pending.hasResult() {
		p.waiting = append(p.waiting, pending)
	}
}

func (p *pipeline) getNextAction() action {
	p.waiting = dropWhile(p.waiting, (*pendingEntry).hasResult)
	switch {
	case p.mustYield():
		return actionYield
	case p.isStalled && len(p.undelivered) > 0:
		return actionReplaceConnection
	case len(p.undelivered) == 0 || ((p.hasFailed || p.isDraining) && p.inFlightCount > 0):
		return actionWait
	case p.hasFailed:
		return actionRecover
	case p.isWindowFull():
		return actionWait
	case p.sendIndex < len(p.numbered):
		return actionSend
	case len(p.waiting) == 0 || len(p.numbered) > 0 && p.isTurnOver():
		return actionWait
	case p.inFlightCount > 0 && len(p.waiting) < congestedBatchEntries && p.window.isCongested():
		return actionWait
	case p.needsResolution(p.waiting[0]) && p.isInCountry && len(p.numbered) > 0:
		return actionWait
	case p.needsResolution(p.waiting[0]) && p.session.allows(p.waiting[0]):
		return actionResolveConditions
	case p.session.allows(p.waiting[0]):
		return actionSend
	case len(p.numbered) == 0:
		return actionOpenSession
	}
	// The next entry needs another grant, and must not overtake the numbered entries.
	return actionWait
}

// listWaitingTargets returns the grants that the next waiting entries revoke or rotate.
func (p *pipeline) listWaitingTargets() (targets []uint64) {
	for _, pending := range p.waiting[:min(len(p.waiting), writerstate.MaxTargets)] {
		if target, hasTarget := getTarget(&pending.content); hasTarget {
			targets = append(targets, target)
		}
	}
	return targets
}

func (p *pipeline) hasAllNumberedResults() bool {
	return !slices.ContainsFunc(p.numbered, func(e *pendingEntry) bool { return !e.hasResult() })
}

func (p *pipeline) isWindowFull() bool { return p.inFlightCount >= p.window.getLimit() }

// startSession replaces the session. There must be no numbered entries.
func (p *pipeline) startSession(next *session) {
	p.session, p.firstSequence = next, next.firstSequence
}

// takeBatch marks the next entries as in flight, and appends them to batch with their headers.
// Their sequence numbers are consecutive.
func (p *pipeline) takeBatch(now time.Time, batch []outgoingEntry, maxCount, maxBytes int) []outgoingEntry {
	for !p.hasFailed && len(batch) < maxCount && maxBytes > 0 && !p.isWindowFull() {
		if p.sendIndex == len(p.numbered) && !p.numberNextEntry(now) {
			break
		}
		pending := p.numbered[p.sendIndex]
		if pending.hasResult() && !pending.isSequenceUsed {
			pending.content, pending.ifLastPosition = entry.Entry{Kind: entry.KindEvents}, nil
		}
		if p.isInCountry {
			pending.unresolveCondition()
		}
		batch = append(batch, outgoingEntry{p.session.addHeader(pending.content, p.firstSequence+uint64(p.sendIndex)), pending.ifLastPosition, pending.countryPosition, pending.isSum})
		if pending.restartsSession {
			batch[len(batch)-1].Continues = false
		}
		pending.restartTimeout(p.receiptTime)
		pending.isInFlight, pending.sendTime = true, now
		maxBytes -= pending.sizeBytes
		p.sendIndex++
		p.inFlightCount++
	}
	return batch
}

// numberNextEntry gives the first waiting entry the next sequence number, if the session allows it.
func (p *pipeline) numberNextEntry(now time.Time) bool {
	for len(p.waiting) > 0 {
		pending := p.waiting[0]
		if p.isInCountry && !pending.isProbe && pending.content.Kind != entry.KindEvents {
			p.abandon(pending, errPortHasNoShard)
		}
		if !pending.hasResult() && (!p.session.allows(pending) || p.needsResolution(pending)) {
			return false
		}
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		if pending.isProbe && !pending.hasResult() {
			pending.result = Result{Outcome: Saved}
		}
		pending.restartTimeout(p.receiptTime)
		// In a standing queue, sending entries that are about to expire would spend the shard's
		// capacity on unknown outcomes. A fresh entry is always sent, which renews the latency.
		if remaining := pending.deadline.Sub(now); remaining < 2*p.window.latency && remaining < now.Sub(pending.queueTime) {
			p.abandon(pending, errQueuedTooLong)
		}
		if !pending.hasResult() {
			p.numbered = append(p.numbered, pending)
			return true
		}
	}
	return false
}

// findInFlight returns the entry whose attempt with the given sequence number is in flight, or nil.
func (p *pipeline) findInFlight(sequence uint64) *pendingEntry {
	if index := sequence - p.firstSequence; index < uint64(len(p.numbered)) && p.numbered[index].isInFlight {
		return p.numbered[index]
	}
	return nil
}

// handleResult records the answer to the attempt with the given sequence number. It returns false
// if no such attempt is in flight.
func (p *pipeline) handleResult(now time.Time, sequence uint64, result Result) bool {
	pending := p.findInFlight(sequence)
	if pending == nil {
		return false
	}
	pending.isInFlight = false
	p.inFlightCount--
	failure := entry.AsError(result.Err)
	switch {
	case result.hasUsedSequence():
		if !pending.hasResult() {
			pending.result = result
		}
		p.lastFailure, p.receiptTime = nil, now
		p.window.observeSaved(now.Sub(pending.sendTime), pending.deadline.Sub(pending.queueTime), p.inFlightCount)
	case pending.hasResult() && failure.Code == entry.CodeSequenceConflict:
		// A filler lost the number, usually to the entry that it stands for. If it lost to another
		// session, the next entry fails too.
	default:
		pending.failure, p.hasFailed = failure, true
		pending.isAmbiguous = pending.isAmbiguous || result.Outcome == Unknown
		pending.hasDelayedCopy = pending.hasDelayedCopy || result.Outcome == Unknown
		if retry.IsRetriable(failure.Code) {
			p.lastFailure = failure
		} else if failure.Code == entry.CodeSequenceConflict {
			p.streamLossTime = now
		}
		return true
	}
	pending.isSequenceUsed = true
	p.dropUsedSequences()
	return true
}

func (p *pipeline) dropUsedSequences() {
	count := len(p.numbered)
	p.numbered = dropWhile(p.numbered, func(e *pendingEntry) bool { return e.isSequenceUsed && !e.isInFlight })
	count -= len(p.numbered)
	p.firstSequence += uint64(count)
	p.sendIndex = max(p.sendIndex-count, 0)
}

// handleDisconnect ends every attempt in flight with an unknown outcome.
func (p *pipeline) handleDisconnect(cause *entry.Error) {
	for _, pending := range p.numbered {
		if pending.isInFlight {
			pending.isInFlight, pending.isAmbiguous, pending.hasDelayedCopy, pending.failure = false, true, true, cause
			p.hasFailed, p.lastFailure = true, cause
		}
	}
	p.inFlightCount, p.isStalled = 0, false
	p.dropUsedSequences()
}

// getFirstFailure returns the failure on which recoverFromFailure would act, or nil.
func (p *pipeline) getFirstFailure() *entry.Error {
	if len(p.numbered) == 0 {
		return nil
	}
	return p.numbered[0].failure
}

// replaceFirstFailure records the result of a further attempt with the first numbered entry. The
// failures of its successors, which may have followed from the replaced one, no longer count.
func (p *pipeline) replaceFirstFailure(now time.Time, result Result) {
	for _, pending := range p.numbered {
		pending.failure = nil
	}
	p.numbered[0].isInFlight, p.numbered[0].sendTime = true, now.Add(-p.window.latency)
	p.inFlightCount++
	p.handleResult(now, p.firstSequence, result)
}

// recoverFromFailure acts on the failure of the first numbered entry, the only one that the shard
// judged with all its predecessors in place, and rewinds to resend. It returns that failure if
// it is transient, so that the sender backs off.
func (p *pipeline) recoverFromFailure() *entry.Error {
	unsavedCount := p.sendIndex
	p.hasFailed, p.sendIndex = false, 0
	p.window.restart()
	if p.getFirstFailure() == nil {
		return nil
	}
	first := p.numbered[0]
	failure, class := first.failure, classifyRefusal(first.failure.Code)
	switch {
	case class == refusalSequenceTaken || class == refusalGrantEnded:
		p.endSession(failure)
	case class != refusalTransient && !first.hasResult():
		first.result = newFailedResult(failure, first.isAmbiguous && class == refusalInvalidNow)
	default:
		if failure.Code == entry.CodeOverloaded {
			p.window.halve(unsavedCount)
			p.markRequiredFillers()
		}
		p.releaseTrailingSequences()
		return failure
	}
	p.releaseTrailingSequences()
	return nil
}

// markRequiredFillers sets restartsSession for the leading fillers, if an entry that is exempt from the reserve waits
// behind them. That entry may fit neither the window nor the session. Other fillers must fail with their predecessor.
func (p *pipeline) markRequiredFillers() {
	if !p.numbered[0].hasResult() || !slices.ContainsFunc(p.undelivered, func(e *pendingEntry) bool { return !e.hasResult() && e.content.Kind.IsExemptFromReserve() }) {
		return
	}
	for index := 0; index < len(p.numbered) && p.numbered[index].hasResult(); index++ {
		p.numbered[index].restartsSession = !p.numbered[index].isSequenceUsed
	}
}

// endSession returns the numbered entries to the waiting queue, to be signed again. The first of
// them can never be saved, so neither can the others, which continue its session.
// The exception is a delayed copy of an entry whose refusal isReversedByRotation.
func (p *pipeline) endSession(cause *entry.Error) {
	mayBeSaved := isReversedByRotation(cause.Code)
	for _, pending := range p.numbered {
		if mayBeSaved && pending.hasDelayedCopy && !pending.hasResult() {
			pending.result = newFailedResult(cause, true)
		}
		pending.isAmbiguous, pending.hasDelayedCopy, pending.failure = false, false, nil
	}
	p.waiting = slices.Concat(p.numbered, p.waiting)
	p.session, p.numbered = nil, nil
}

// releaseTrailingSequences frees the last numbers for reuse if their entries were refused and have
// no copy in flight, so that they need no filler.
func (p *pipeline) releaseTrailingSequences() {
	for last := len(p.numbered) - 1; last >= 0 && p.numbered[last].hasResult() &&
		!p.numbered[last].isAmbiguous && !p.numbered[last].isSequenceUsed; last-- {
		p.numbered[last], p.numbered = nil, p.numbered[:last]
	}
}

// abandon decides the outcome of an entry whose caller waits no longer.
func (p *pipeline) abandon(pending *pendingEntry, cause *entry.Error) {
	if pending.hasResult() {
		return
	}
	isExpired := cause.Code == entry.CodeTimeout
	if isExpired && p.lastFailure != nil {
		cause = p.lastFailure
	}
	if (isExpired || cause == errQueuedTooLong) && p.streamLossTime.After(pending.queueTime) && cause.Code != entry.CodeNoQuorum {
		cause = errStreamTaken
	}
	pending.result = newFailedResult(cause, pending.isAmbiguous || pending.isInFlight)
}

// abandonExpired abandons the leading entries whose deadlines have passed. It returns the deadline
// of the first entry without a result, or the zero time.
func (p *pipeline) abandonExpired(now time.Time, cause *entry.Error) time.Time {
	defer func() { p.waiting = dropWhile(p.waiting, (*pendingEntry).hasResult) }()
	for _, pending := range p.undelivered {
		if pending.restartTimeout(p.receiptTime); !pending.hasResult() && pending.deadline.After(now) {
			return pending.deadline
		}
		p.abandon(pending, cause)
	}
	return time.Time{}
}

// takeCompleted removes and returns the leading entries that have a result.
func (p *pipeline) takeCompleted() []*pendingEntry {
	count := 0
	for count < len(p.undelivered) && p.undelivered[count].hasResult() {
		count++
	}
	completed := p.undelivered[:count:count]
	p.undelivered = p.undelivered[count:]
	return completed
}

// dropWhile removes the leading elements that match, and clears them for the garbage collector.
func dropWhile(queue []*pendingEntry, isDropped func(*pendingEntry) bool) []*pendingEntry {
	for len(queue) > 0 && isDropped(queue[0]) {
		queue[0], queue = nil, queue[1:]
	}
	return queue
}
