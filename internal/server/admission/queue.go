package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// A source is interactive while it has at most interactiveEntryCount entries pending. Smaller entries may fill
	// minInteractiveBytes, and larger ones only maxInteractiveBytes, except for a single one.
	interactiveEntryCount = 8
	minInteractiveBytes   = 16 << 10
	maxInteractiveBytes   = 64 << 10
	// maxGrantInteractiveBytes in flight make the further sources of a grant share its turn with its backlogs.
	maxGrantInteractiveBytes = 128 << 10
	// interactiveWindowFactor is the multiple of the window at which interactive sources wait too.
	interactiveWindowFactor = 8
	// largeBatchBytes is the size from which a batch's own messages, sync and head cost little beside its entries.
	largeBatchBytes = 512 << 10
	// maxBatchCount batches from backlogs fill the window.
	maxBatchCount = 4
	// minTurnBytes and maxTurnBytes bound a grant's turn. Each turn costs a request and
	// a response with a proof, as much as several entries do, so turns are as long as maxRoundTime allows.
	minTurnBytes = 4 << 10
	maxTurnBytes = 64 << 10
)

// Charge is an entry's part of a Queue. The caller sets the exported fields.
type Charge struct {
	// Bytes is at least the result of ComputeCost.
	Bytes      int64
	EventCount int
	Grant      uint64
	// IsUrgent lets the entry of an interactive source pass all others, whatever the window.
	IsUrgent bool

	// account and usage are set while the entry is in flight.
	account *sourceAccount
	usage   *grantAccount
	isBulk  bool
}

// Item is an entry in a Queue.
type Item interface{ GetCharge() *Charge }

type sourceAccount struct {
	// pendingBytes counts the entries that wait or are in flight.
	pendingBytes int64
	// servedBytes is the Queue.fairBytes up to which the source has had its share.
	servedBytes int64
}

// Source is a sequence of entries that keep their order, such as a connection. The zero value is ready.
type Source[T Item] struct {
	sourceAccount
	waiting []T
	// grant is that of the entry with which the source was last scheduled.
	grant uint64
	// isScheduled is set while the source is in a list of its Queue.
	isScheduled bool
}

// flow is the backlogged sources of one grant.
type flow[T Item] struct {
	grantAccount
	sources []*Source[T]
	// servedBytes is the Queue.fairBytes at which the flow's next turn is due.
	servedBytes int64
}

// Queue holds the entries that wait for one replica's window. Urgent entries go first, then those of interactive
// sources, and then the backlogs, by start-time fair queueing between grants. It is not safe for concurrent use.
type Queue[T Item] struct {
	window              window
	urgent, interactive []*Source[T]
	// backlogged lists the flows with sources, the next to be served first.
	backlogged []*flow[T]
	flows      map[uint64]*flow[T]
	// bulkBytes is the part of inFlightBytes that came from backlogs.
	waitingBytes, inFlightBytes, bulkBytes int64
	// pendingSourceCount counts the sources with pendingBytes.
	pendingSourceCount int
	// fairBytes is the servedBytes of the latest turn: what a flow would have received with a backlog at all times.
	fairBytes int64
	// turnBytes is what the first backlogged flow has received in its turn.
	turnBytes int64
	// admittedAt is the time of the last Admit, and interactiveWaitedAt that of the last at which interactive sources had to wait.
	admittedAt, interactiveWaitedAt time.Time
	applyLag                        applyLag
	usage                           usageInterval
}

// NewQueue returns the queue of one of node's shards.
func NewQueue[T Item](node *Node) *Queue[T] {
	return &Queue[T]{window: window{node: node, reservedBytes: minReservedBytes, slowStartBytes: initialWindowBytes}, flows: map[uint64]*flow[T]{}}
}

// Enqueue adds items, which it keeps, behind the waiting entries of source.
func (q *Queue[T]) Enqueue(source *Source[T], items []T) {
	q.addWaitingBytes(source, items, 1)
	if len(source.waiting) == 0 {
		source.waiting = items
	} else {
		source.waiting = append(source.waiting, items...)
	}
	if !source.isScheduled {
		q.scheduleSource(source, false)
	}
}

func (q *Queue[T]) addWaitingBytes(source *Source[T], items []T, sign int64) {
	for _, item := range items {
		q.addPendingBytes(&source.sourceAccount, sign*item.GetCharge().Bytes)
		q.waitingBytes += sign * item.GetCharge().Bytes
	}
}

func (q *Queue[T]) addPendingBytes(account *sourceAccount, byteCount int64) {
	if account.pendingBytes == 0 {
		q.pendingSourceCount++
	}
	if account.pendingBytes += byteCount; account.pendingBytes == 0 {
		q.pendingSourceCount--
	}
}

func (q *Queue[T]) getFlow(grant uint64) *flow[T] {
	found := q.flows[grant]
	if found == nil {
		found = &flow[T]{}
		q.flows[grant] = found
	}
	return found
}

// computeInteractiveBytes returns how much an interactive source may have pending, in entries of entryBytes.
func computeInteractiveBytes(entryBytes int64) int64 {
	return max(min(interactiveEntryCount*entryBytes, maxInteractiveBytes), minInteractiveBytes, entryBytes)
}

func (q *Queue[T]) isInteractive(source *Source[T]) bool {
	first := source.waiting[0].GetCharge()
	maxBytes := computeInteractiveBytes(first.Bytes)
	// In an overload by interactive sources, some would keep their whole rate, at a request for each entry, and starve the
	// rest. Otherwise shares do not apply: this replica's backlogs may get little because of a queue that another replica causes.
	isWithinShare := len(q.backlogged) == 0 || q.admittedAt.Sub(q.interactiveWaitedAt) > restartTime || source.servedBytes-q.fairBytes < min(maxBytes, q.computeRoundShare())
	return source.pendingBytes <= maxBytes && (first.IsUrgent || isWithinShare && q.getFlow(first.Grant).interactiveBytes < maxGrantInteractiveBytes)
}

// scheduleSource adds source, which is in no list, to the one for its first waiting entry. A backlog
// ends only when it is empty; otherwise each upload would pass its last few entries as interactive, again and again.
func (q *Queue[T]) scheduleSource(source *Source[T], isBacklog bool) {
	if source.isScheduled = len(source.waiting) > 0; !source.isScheduled {
		source.waiting = nil
		return
	}
	first := source.waiting[0].GetCharge()
	switch source.grant = first.Grant; {
	case isBacklog || !q.isInteractive(source):
		target := q.getFlow(first.Grant)
		if target.sources = append(target.sources, source); !target.isBacklogged {
			q.insertBacklog(target)
		}
	case first.IsUrgent:
		q.urgent = append(q.urgent, source)
	default:
		q.interactive = append(q.interactive, source)
	}
}

// Withdraw removes and returns the waiting entries of source.
func (q *Queue[T]) Withdraw(source *Source[T]) []T {
	items := source.waiting
	q.addWaitingBytes(source, items, -1)
	source.waiting = nil
	return items
}

// WithdrawAll removes and returns all waiting entries.
func (q *Queue[T]) WithdrawAll() (items []T) {
	sources := slices.Concat(q.urgent, q.interactive)
	for _, backlog := range q.backlogged {
		sources = append(sources, backlog.sources...)
	}
	for _, source := range sources {
		items = append(items, q.Withdraw(source)...)
	}
	return items
}

// CanAdmit reports whether the window has room for a waiting entry.
func (q *Queue[T]) CanAdmit() bool {
	return len(q.urgent) > 0 || q.canAdmitInteractive() || q.canAdmitBulk()
}

func (q *Queue[T]) canAdmitInteractive() bool {
	return len(q.interactive) > 0 && q.inFlightBytes-q.bulkBytes < q.window.getInteractiveLimit()
}

// canAdmitBulk waits for room for a third of the window. Otherwise each commit would admit a batch of at most its
// own size, and the fixed costs of ever smaller batches would be the delay that shrinks the window.
func (q *Queue[T]) canAdmitBulk() bool {
	return len(q.backlogged) > 0 && !q.IsWindowFull() &&
		(q.bulkBytes == 0 || q.countFreeBytes() >= min(q.window.getBatchedBytes()/3, largeBatchBytes, q.waitingBytes))
}

// IsWindowFull reports whether a backlog would wait.
func (q *Queue[T]) IsWindowFull() bool { return q.countFreeBytes() <= 0 }

// countFreeBytes returns the room for backlogs. Interactive entries cannot take the reserved part of the window.
func (q *Queue[T]) countFreeBytes() int64 {
	limitBytes, reservedBytes := q.window.getLimits()
	return max(limitBytes-q.inFlightBytes, reservedBytes-q.bulkBytes)
}

// Batch is the entries of one admission.
type Batch[T Item] struct {
	Items []T
	// MaxBytes and MaxEvents are soft limits, which the caller sets.
	MaxBytes  int64
	MaxEvents int

	ByteCount  int64
	EventCount int
	Ticket     Ticket
	// PacingInterval must pass before the next batch. A window that is admitted at once is forwarded, proposed
	// and synced as one unit, and its transfer time would count as a queue.
	PacingInterval time.Duration
}

func (b *Batch[T]) isFull() bool { return b.ByteCount >= b.MaxBytes || b.EventCount >= b.MaxEvents }

// Admit replaces the content of batch by the next entries. Each is in flight until its Release.
func (q *Queue[T]) Admit(now time.Time, batch *Batch[T]) {
	q.advanceUsage(now)
	q.admittedAt = now
	batch.Items, batch.ByteCount, batch.EventCount, batch.PacingInterval = batch.Items[:0], 0, 0, 0
	if batch.Ticket = (Ticket{admittedAt: now, releasedBytes: q.window.releasedBytes, committedBytes: q.window.node.committedBytes.Load()}); !q.IsWindowFull() {
		batch.Ticket.probeNumber = q.window.probeNumber
	}
	for len(q.urgent) > 0 && !batch.isFull() {
		q.admitInteractive(popFront(&q.urgent), batch)
	}
	for q.canAdmitInteractive() && !batch.isFull() {
		q.admitInteractive(popFront(&q.interactive), batch)
	}
	if size := q.window.getSize(); q.canAdmitBulk() {
		// The window holds two to four batches, so that the stages of the log overlap.
		bulkLimit := max(size/maxBatchCount, min(q.window.getBatchedBytes()/2, largeBatchBytes), minTurnBytes)
		for end := batch.ByteCount + bulkLimit; len(q.backlogged) > 0 && !q.IsWindowFull() && !batch.isFull() && batch.ByteCount < end; {
			q.admitBulk(batch, min(max(q.computeRoundShare(), minTurnBytes), maxTurnBytes), min(end-batch.ByteCount, q.countFreeBytes()))
		}
	}
	if q.canAdmitBulk() && !batch.isFull() {
		batch.PacingInterval = min(q.window.baseDelay/maxBatchCount, TargetDelay)
	}
	isInteractiveWaiting := len(q.interactive) > 0 && !q.canAdmitInteractive()
	if isInteractiveWaiting {
		q.interactiveWaitedAt = now
	}
	if batch.PacingInterval > 0 || len(q.backlogged) > 0 && !q.canAdmitBulk() || isInteractiveWaiting {
		q.usage.recordBacklog(now)
		q.window.recordBacklog(now)
	}
	batch.Ticket.inFlightBytes, batch.Ticket.bulkBytes, batch.Ticket.batchBytes = q.inFlightBytes, q.bulkBytes, batch.ByteCount
}

func popFront[T any](list *[]*T) *T {
	first := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return first
}

func (q *Queue[T]) admitInteractive(source *Source[T], batch *Batch[T]) {
	if len(source.waiting) > 0 && q.isInteractive(source) {
		q.admitEntries(source, batch, maxInteractiveBytes, false)
	}
	q.scheduleSource(source, false)
}

// insertBacklog gives backlog, which is in no list, its turn after all flows that have received no more.
func (q *Queue[T]) insertBacklog(backlog *flow[T]) {
	backlog.isBacklogged, backlog.servedBytes = true, max(backlog.servedBytes, q.fairBytes)
	index := sort.Search(len(q.backlogged), func(index int) bool { return q.backlogged[index].servedBytes > backlog.servedBytes })
	q.backlogged = slices.Insert(q.backlogged, index, backlog)
}

// admitBulk continues the first flow's turn of turnBytes, with at most maxBytes of its first source.
func (q *Queue[T]) admitBulk(batch *Batch[T], turnBytes, maxBytes int64) {
	current := q.backlogged[0]
	source := popFront(&current.sources)
	q.fairBytes = current.servedBytes
	q.turnBytes += q.admitEntries(source, batch, min(turnBytes-q.turnBytes, maxBytes), true)
	if q.scheduleSource(source, true); len(current.sources) > 0 && q.turnBytes < turnBytes {
		return
	}
	popFront(&q.backlogged)
	current.servedBytes, current.isBacklogged, q.turnBytes = current.servedBytes+q.turnBytes, false, 0
	if len(current.sources) > 0 {
		q.insertBacklog(current)
	} else if len(q.backlogged) == 0 {
		q.fairBytes = current.servedBytes
	}
}

// admitEntries moves the leading entries of source that have its grant to batch, until they reach maxBytes.
func (q *Queue[T]) admitEntries(source *Source[T], batch *Batch[T], maxBytes int64, isBulk bool) (byteCount int64) {
	usage, count := &q.getFlow(source.grant).grantAccount, 0
	for ; count < len(source.waiting) && byteCount < maxBytes; count++ {
		charge := source.waiting[count].GetCharge()
		if charge.Grant != source.grant {
			break
		}
		charge.account, charge.usage, charge.isBulk = &source.sourceAccount, usage, isBulk
		byteCount, batch.EventCount = byteCount+charge.Bytes, batch.EventCount+charge.EventCount
	}
	batch.Items, source.waiting = append(batch.Items, source.waiting[:count]...), source.waiting[count:]
	batch.ByteCount, q.waitingBytes = batch.ByteCount+byteCount, q.waitingBytes-byteCount
	q.addInFlightBytes(usage, byteCount, isBulk)
	if source.servedBytes = max(source.servedBytes, q.fairBytes) + byteCount; len(q.backlogged) == 0 {
		source.servedBytes = 0
	}
	return byteCount
}

func (q *Queue[T]) addInFlightBytes(usage *grantAccount, byteCount int64, isBulk bool) {
	q.inFlightBytes, usage.inFlightBytes = q.inFlightBytes+byteCount, usage.inFlightBytes+byteCount
	if isBulk {
		q.bulkBytes += byteCount
	} else {
		usage.interactiveBytes += byteCount
	}
}

// Release ends the flight of an entry that was submitted to the log.
func (q *Queue[T]) Release(charge *Charge) {
	q.endFlight(charge)
	q.window.releasedBytes += charge.Bytes
	charge.usage.submittedBytes += charge.Bytes
	charge.usage.submittedEventCount += charge.EventCount
	charge.usage.hasSubmittedBulk = charge.usage.hasSubmittedBulk || charge.isBulk
}

// Reject ends the flight of an entry that failed its checks, and removes it from the ticket of its batch. It does not
// count as the usage of its grant, which it may have forged.
func (q *Queue[T]) Reject(charge *Charge, ticket *Ticket) {
	q.endFlight(charge)
	ticket.batchBytes -= charge.Bytes
	if ticket.inFlightBytes -= charge.Bytes; charge.isBulk {
		ticket.bulkBytes -= charge.Bytes
	}
}

func (q *Queue[T]) endFlight(charge *Charge) {
	q.addInFlightBytes(charge.usage, -charge.Bytes, charge.isBulk)
	q.addPendingBytes(charge.account, -charge.Bytes)
}

// RecordSample takes the delay of the batch with ticket, whose last entry wasApplied or has failed. A failure counts
// only if it was slow, as after a timeout. It then shrinks the window, which bounds the copies that writers resend.
// It follows the Release and RecordCommit of all entries that were applied together.
func (q *Queue[T]) RecordSample(now time.Time, ticket Ticket, wasApplied bool) {
	if wasApplied {
		q.window.recordSample(now, ticket)
	} else if now.Sub(ticket.admittedAt) > minTimeoutDelay {
		q.window.rate, q.window.slowStartBytes = q.window.rate/2, 0
	}
}

// RecordCommit counts byteCount applied bytes of any replica's entries. timestamp is their log time.
func (q *Queue[T]) RecordCommit(now time.Time, byteCount, timestamp int64) {
	q.window.node.recordCommit(now, byteCount)
	if isDelayed := q.applyLag.recordApply(now, timestamp); now.Sub(q.admittedAt) > nodeInterval && q.inFlightBytes == 0 {
		q.window.node.recordDelay(now, isDelayed)
	}
	q.window.advancePeriod(now, timestamp)
}
