package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

// Defaults of WriterOptions.
const (
	DefaultMaxPendingEntries = 4096
	DefaultMaxPendingBytes   = 16 << 20
)

const (
	// stallTimeout is the period in which a Writer with pending entries checks its connection.
	stallTimeout = 100 * time.Millisecond
	// maxStallTimeout bounds that time on a shard whose receipts take longer than half of it.
	maxStallTimeout = 400 * time.Millisecond
	// The caller of an append sends an entry of at most maxInlineBytes itself, if the Writer has sent
	// nothing for minInlineInterval. A faster caller leaves it to the sender, which forms batches.
	maxInlineBytes    = 16 << 10
	minInlineInterval = 250 * time.Microsecond
	// eventOverheadBytes approximates the memory of an event beyond its type, key and payload.
	eventOverheadBytes = 160
)

// WriterOptions configures a Writer. A field that is not positive selects its default.
type WriterOptions struct {
	// Timeout bounds all attempts of one entry together. While it waits to be sent, it restarts with each receipt
	// of the Writer; the deadline of the append's context does not. The default is the Client's timeout.
	Timeout time.Duration
	// Grant is the position of the only grant to sign under. By default the Writer uses the key's
	// oldest live grant that allows the entry, and continues under the next one when that ends.
	Grant uint64
	// MaxPendingEntries and MaxPendingBytes bound the entries that have no result yet. At either
	// limit, appends block.
	MaxPendingEntries int
	MaxPendingBytes   int
	// KeepProofs sets Result.Proof for each saved entry.
	KeepProofs bool
	// Trace sets Result.Trace, which tells where an entry's time went. It is off because it costs the Writer and the
	// node 10 to 20 allocations each for an entry; set it on a few Writers. See journal/decisions/benchmark.md.
	Trace bool

	// isDirect keeps the Writer from using the country's shard.
	isDirect bool
}

// Writer appends entries to one shard over its own connection, in call order and at most once
// each. It uses any replica that it can reach, and retries until an entry's deadline. It is safe for concurrent use.
type Writer struct {
	client  *Client
	shard   entry.ShardName
	options WriterOptions
	// target is the shard for which entries are signed: shard, or its country's. Only the sender changes it, under the mutex.
	target atomic.Pointer[sharedShard]
	// timeoutError is the cause of an expired entry if no failure explains the delay.
	timeoutError *entry.Error

	ctx    context.Context
	cancel context.CancelCauseFunc
	// goroutines counts the receivers, and the sender until it has seen ctx end.
	goroutines sync.WaitGroup
	// sender belongs to the goroutine that set isSending.
	sender sender

	mutex     sync.Mutex // guards the fields below
	isSending bool
	isClosed  bool
	// sendTime is the time at which the latest batch was taken.
	sendTime       time.Time
	pipeline       pipeline
	connection     *appendConnection
	selector       replicaSelector
	typicalLatency latencyEstimate
	distance       distanceState
	// timer runs handleTimer while there are undelivered entries.
	timer *time.Timer
	// acceptedCount-deliveredCount entries of pendingBytes in total occupy the buffer.
	acceptedCount  uint64
	deliveredCount uint64
	pendingBytes   int
	isDelivering   bool
	// delivered, if not nil, is closed after the next callbacks have returned.
	delivered chan struct{}
}

// NewWriter returns a Writer for shard. It connects on first use; Close releases it.
//
// The events of a port go to its country's shard until the port is split from it, and then to the port's own.
// Each receipt names its shard. With WriterOptions.Grant, the Writer uses only the named shard.
func (c *Client) NewWriter(shard entry.ShardName, options WriterOptions) *Writer {
	options.Timeout = cmp.Or(max(options.Timeout, 0), c.cluster.timeout)
	options.MaxPendingEntries = cmp.Or(max(options.MaxPendingEntries, 0), DefaultMaxPendingEntries)
	options.MaxPendingBytes = cmp.Or(max(options.MaxPendingBytes, 0), DefaultMaxPendingBytes)
	w := &Writer{
		client: c, shard: shard, options: options,
		timeoutError: newTimeoutError(shard),
		pipeline:     pipeline{window: window{size: float64(options.MaxPendingEntries)}},
	}
	w.ctx, w.cancel = context.WithCancelCause(c.ctx)
	w.target.Store(c.cluster.getShard(shard))
	w.sender.Writer = w
	w.goroutines.Add(1)
	context.AfterFunc(w.ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isClosed = true
		w.startSender()
	})
	return w
}

// Connect finds a live grant and opens the connection, so that the first append
// does not wait for them. Calling it is optional.
func (w *Writer) Connect(ctx context.Context) error {
	return w.appendAndWait(ctx, &pendingEntry{isProbe: true}).Err
}

// Append saves events atomically as one entry, and returns its receipt. If it fails,
// GetOutcome(err) is Refused or Unknown. It copies the events, and gives each a random salt
// and the canonical spelling of its key; see [epcis.NormalizeIdentifier].
func (w *Writer) Append(ctx context.Context, events ...entry.Event) (Receipt, error) {
	result := w.appendAndWait(ctx, newPendingEntry(entry.Entry{Kind: entry.KindEvents, Events: events}))
	return result.Receipt, result.Err
}

// AppendAsync is Append without the wait: it queues the entry and later passes its result to
// callback. Callbacks run one at a time, in call order. They delay further results while they run,
// and must not call Append, Flush or Close, or fill the buffer of this Writer.
//
// AppendAsync blocks while the buffer is full. It returns an error, and never calls callback, only
// if ctx ends or the Writer is closed before the entry is queued. After that, the deadline of ctx
// still applies, but its cancellation does not.
func (w *Writer) AppendAsync(ctx context.Context, events []entry.Event, callback func(Result)) error {
	return w.AppendEntryAsync(ctx, entry.Entry{Kind: entry.KindEvents, Events: events}, callback)
}

// AppendEntryAsync is AppendAsync for an entry of any kind. The Writer sets the header and the
// signature. The caller must not modify what content points to, other than its events.
func (w *Writer) AppendEntryAsync(ctx context.Context, content entry.Entry, callback func(Result)) error {
	pending := newPendingEntry(content)
	pending.callback = callback
	return w.enqueue(ctx, pending)
}

// Flush waits until the callbacks of all earlier appends have returned, or ctx ends.
func (w *Writer) Flush(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for targetCount := w.acceptedCount; w.deliveredCount < targetCount; {
		if err := w.waitForDelivery(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close reports the entries that are still pending as refused or unknown, waits for their
// callbacks and releases the connection. Call Flush first to let them finish.
func (w *Writer) Close() {
	w.cancel(entry.Errorf(entry.CodeClosed, "the writer for shard %s is closed", w.shard))
	w.goroutines.Wait()
	_ = w.Flush(context.Background()) // It fails only when its context ends.
}

// newPendingEntry copies content's events, with canonical keys and new salts. Invalid content is refused at once.
func newPendingEntry(content entry.Entry) *pendingEntry {
	checkErr := epcis.CheckEvents(content.Events...)
	content.Signatures, content.Events = nil, cloneWithCanonicalKeys(content.Events)
	err := cmp.Or(content.ValidateFields(), checkErr)
	if err == nil && (content.HasStubs() || !content.Kind.NeedsGrant()) {
		err = entry.Errorf(entry.CodeNotSubmittable, "a stub, a genesis or an entry that replicas derive cannot be appended")
	}
	if err != nil {
		return &pendingEntry{result: newFailedResult(entry.AsError(err), false)}
	}
	pending := &pendingEntry{content: content}
	if content.Kind != entry.KindEvents {
		pending.sizeBytes = len(content.Encode())
		return pending
	}
	for i := range pending.content.Events {
		event := &pending.content.Events[i]
		body := slices.Concat(event.Key, event.Payload)
		event.Key, event.Payload = body[:len(event.Key)], body[len(event.Key):]
		rand.Read(event.Salt[:])
		pending.sizeBytes += len(event.Type) + len(body) + eventOverheadBytes
	}
	return pending
}

func (w *Writer) appendAndWait(ctx context.Context, pending *pendingEntry) Result {
	done := make(chan struct{})
	pending.callback = func(Result) { close(done) }
	if err := w.enqueue(ctx, pending); err != nil {
		return newFailedResult(retry.ConvertError(err), false)
	}
	select {
	case <-done:
	case <-ctx.Done():
		w.mutex.Lock()
		w.pipeline.abandon(pending, getContextError(ctx))
		w.startSender()
		w.deliverAndUnlock()
	}
	return pending.result
}

func (w *Writer) enqueue(ctx context.Context, pending *pendingEntry) error {
	w.mutex.Lock()
	if err := w.waitForSpace(ctx); err != nil {
		w.mutex.Unlock()
		return err
	}
	now := time.Now()
	pending.queueTime, pending.deadline = now, now.Add(w.options.Timeout-pending.preparationTime)
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline {
		pending.maxDeadline = now.Add(math.MaxInt64)
	} else if pending.maxDeadline = deadline; deadline.Before(pending.deadline) {
		pending.deadline = deadline
	}
	if len(w.pipeline.undelivered) == 0 {
		w.armTimer(now, pending.deadline)
		// An entry with a short deadline ends before the timer checks the connection.
		w.checkConnection(now)
	}
	if w.options.Trace {
		pending.trace = &Trace{StartTime: now}
	}
	w.pipeline.push(pending)
	w.acceptedCount++
	w.pendingBytes += pending.sizeBytes
	if pending.hasResult() {
		w.deliverAndUnlock()
		return nil
	}
	// A goroutine for each entry of a slow Writer would cost as much as sending it.
	if pending.sizeBytes <= maxInlineBytes && len(w.pipeline.waiting) == 1 && now.Sub(w.sendTime) >= minInlineInterval && w.sender.trySendAndUnlock(now) {
		return nil
	}
	w.startSender()
	w.mutex.Unlock()
	return nil
}

// startSender runs the sender if it has work and is not running. The caller holds the mutex.
func (w *Writer) startSender() {
	if !w.isSending && (w.isClosed || w.pipeline.getNextAction() != actionWait) {
		w.isSending = true
		go w.sender.run()
	}
}

// waitForSpace returns once the buffer is below its limits. The caller holds the mutex.
func (w *Writer) waitForSpace(ctx context.Context) error {
	for {
		switch {
		case w.ctx.Err() != nil:
			return getContextError(w.ctx)
		case ctx.Err() != nil:
			return getContextError(ctx)
		case int(w.acceptedCount-w.deliveredCount) < w.options.MaxPendingEntries && w.pendingBytes < w.options.MaxPendingBytes:
			return nil
		}
		if err := w.waitForDelivery(ctx); err != nil {
			return err
		}
	}
}

// waitForDelivery releases the mutex until more callbacks have returned or ctx ends.
func (w *Writer) waitForDelivery(ctx context.Context) error {
	if w.delivered == nil {
		w.delivered = make(chan struct{})
	}
	delivered := w.delivered
	w.mutex.Unlock()
	defer w.mutex.Lock()
	select {
	case <-delivered:
		return nil
	case <-ctx.Done():
		return getContextError(ctx)
	}
}

// startDelivery runs the callbacks that are due on another goroutine. The caller holds the mutex.
func (w *Writer) startDelivery() {
	if undelivered := w.pipeline.undelivered; !w.isDelivering && len(undelivered) > 0 && undelivered[0].hasResult() {
		go func() {
			w.mutex.Lock()
			w.deliverAndUnlock()
		}()
	}
}

// deliverAndUnlock runs the callbacks that are due and releases the mutex. If another goroutine is
// running callbacks, that one also runs these, which keeps them in order.
func (w *Writer) deliverAndUnlock() {
	defer w.mutex.Unlock()
	for !w.isDelivering {
		completed := w.pipeline.takeCompleted()
		if len(completed) == 0 {
			break
		}
		w.isDelivering = true
		w.mutex.Unlock()
		freedBytes := 0
		for _, pending := range completed {
			pending.callback(pending.result)
			freedBytes += pending.sizeBytes
		}
		w.mutex.Lock()
		clear(completed)
		w.isDelivering = false
		w.deliveredCount += uint64(len(completed))
		w.pendingBytes -= freedBytes
		if w.delivered != nil {
			close(w.delivered)
			w.delivered = nil
		}
	}
	if len(w.pipeline.undelivered) == 0 && w.timer != nil {
		w.timer.Stop()
	}
}

func (w *Writer) armTimer(now, deadline time.Time) {
	delay := min(max(stallTimeout, min(2*w.pipeline.window.latency, maxStallTimeout)), deadline.Sub(now))
	if w.timer == nil {
		w.timer = time.AfterFunc(delay, w.handleTimer)
	} else {
		w.timer.Reset(delay)
	}
}

// handleTimer expires entries, and reacts to a replica that does not answer.
func (w *Writer) handleTimer() {
	w.mutex.Lock()
	now := time.Now()
	if deadline := w.pipeline.abandonExpired(now, w.timeoutError); !deadline.IsZero() {
		w.armTimer(now, deadline)
		w.checkConnection(now)
	} else if len(w.pipeline.undelivered) > 0 {
		// A slow callback may keep these entries undelivered, and enqueue arms the timer only for a first one.
		w.armTimer(now, now.Add(stallTimeout))
	}
	w.startSender()
	w.deliverAndUnlock()
}
