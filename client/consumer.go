package client

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// A relay's subscribers may run ahead of its Next by relayQueueLength batches, within maxQueuedBatchBytes or one batch.
const (
	relayQueueLength    = 16
	maxQueuedBatchBytes = 16 << 20
)

// ConsumerOptions configures a Consumer. The zero value reads from the genesis.
type ConsumerOptions struct {
	// From is the first position to return. Without Start, verification begins at the latest
	// checkpoint before it.
	From uint64
	// After resumes a read, in place of From and Start. If the shard's chain lacks it, NewConsumer or
	// Next fails with entry.CodeChainMismatch before any record is returned.
	After Cursor
	// Start is the verified state after which to continue, such as Checkpoint.Verifier. The
	// Consumer modifies it in each call of Next.
	Start *verifier.Verifier
	// Node is the name of the only replica to read from. By default the Consumer prefers followers,
	// uses stripes and relays as they advise, and changes source when one fails, stalls, lags or sends
	// data that does not verify.
	Node string
	// Relays are addresses of relays to try before the replicas.
	Relays []string
	// HeadFile is where the latest head is kept between runs, so that a fork or rollback during a
	// restart is detected. Evidence of one is written to the same directory.
	HeadFile string
	// KnownHead is a verified head of the shard, such as a result of GetHead. The Consumer returns no
	// record of a history that contradicts it.
	KnownHead proof.Head
	// MinSourcePosition skips each replica or relay that has not reached it, and so may still serve
	// content that a tombstone up to that position erases.
	MinSourcePosition uint64
	// OnAlarm is called, possibly from several goroutines, for each alarm after it is logged.
	OnAlarm func(Alarm)
}

// Alarm reports data that failed verification.
type Alarm struct {
	Shard entry.ShardName
	// Source names the node or relay that sent the data. It is empty if a majority signed the data.
	Source string
	// Err has entry.CodeRejectedEntry for an invalid entry under a signed head, and another
	// integrity code for data that was discarded.
	Err *entry.Error
}

// Batch is a run of consecutive verified records. It stays valid until Recycle, if that is called.
type Batch struct {
	Records []Record
	// Head is a majority-signed head that covers the records.
	Head proof.Head

	// candidate also has the records before ConsumerOptions.From. It is nil in all but the last part of a batch.
	candidate *batch.Candidate
	// pages are set if the Consumer feeds a relay.
	pages []subscriber.RelayedPage
	// buffers hold records that nothing uses after Recycle.
	buffers []*code.Buffer
	// queuedBytes is the batch's part of maxQueuedBatchBytes.
	queuedBytes int64
	// isDeferred reports that the relay receives the batch after its verdicts.
	isDeferred bool
}

// Recycle lets a later batch reuse the memory of b, its Records and their Entry structs, none of
// which may be used again. The keys, payloads and Data stay valid. Calling it is optional, and
// halves a Consumer's allocation.
func (b *Batch) Recycle() {
	if b.candidate != nil {
		b.candidate.Recycle()
	}
	for _, buffer := range b.buffers {
		buffer.Release()
	}
	*b = Batch{}
}

func (b *Batch) hasOnlyKinds(kinds ...entry.Kind) bool {
	for index := range b.Records {
		if !slices.Contains(kinds, b.Records[index].Entry.Kind) {
			return false
		}
	}
	return true
}

// Consumer returns a shard's entries in order. It verifies hashes, signatures and authority, and
// returns nothing that a majority-signed head does not cover.
//
// Receiving, stateless verification and the caller's Next run concurrently. Only one goroutine at
// a time may call Next; the other methods are safe for concurrent use.
type Consumer struct {
	client  *Client
	shard   entry.ShardName
	shardID entry.Hash
	options ConsumerOptions

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// batches holds records that match a head and await their verdicts.
	batches    chan *Batch
	batchBytes *semaphore.Weighted
	// remainder is the batch of which Next has returned only a part, or nil.
	remainder *Batch
	// deferredCount is the number of deferred batches that the relay has yet to receive.
	deferredCount atomic.Int64
	heads         headTracker
	conflictOnce  sync.Once
	// start is the last record of the state with which the Consumer started.
	start Cursor
	// abandonedRoot is that of the last head that checkAbandonedHead has ignored.
	abandonedRoot atomic.Pointer[entry.Hash]
	// registryCheckTime is when detectLostShard last reached a conclusion. The monitor goroutine owns it.
	registryCheckTime time.Time
	subscriber        *subscriber.Subscriber
	// relay is nil unless the Consumer feeds one.
	relay  subscriber.Relay
	tuning subscriber.Tuning
	// lastTimestamp is that of the last record that matched a head.
	lastTimestamp atomic.Int64

	verifierMutex sync.Mutex
	verifier      *verifier.Verifier
}

// NewConsumer starts reading shard in the background. ctx bounds only this call; Close stops it.
func (c *Client) NewConsumer(ctx context.Context, shard entry.ShardName, options ConsumerOptions) (*Consumer, error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	if options.Node != "" && !slices.ContainsFunc(route.listReplicas(), func(replica node) bool { return replica.Name == options.Node }) {
		return nil, entry.Errorf(entry.CodeNotFound, "node %q is not a replica of shard %s; 'chainlog status' lists the replicas", options.Node, shard)
	}
	if options.After != (Cursor{}) {
		if options.From != 0 || options.Start != nil || options.After.Position == 0 {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "After (%s) needs a position, and excludes From and Start", options.After)
		}
		// This spares the wait for a position that a restored shard has not reached. Next checks the record itself.
		if err := c.CheckCursor(ctx, shard, options.After); entry.GetCode(err) == entry.CodeChainMismatch {
			return nil, err
		}
		options.From = options.After.Position
	}
	state, err := c.getStartState(ctx, route, options)
	if err != nil {
		return nil, err
	}
	relay, queueLength := subscriber.GetRelay(ctx), 1
	if relay != nil {
		queueLength = relayQueueLength
	}
	consumer := &Consumer{
		client: c, shard: shard, shardID: route.shardID, options: options, relay: relay, tuning: subscriber.GetTuning(ctx), batchBytes: semaphore.NewWeighted(maxQueuedBatchBytes),
		heads: headTracker{receivedSize: state.GetPosition()}, batches: make(chan *Batch, queueLength), verifier: state,
		start: Cursor{state.GetPosition(), state.GetChainHash()},
	}
	if err := consumer.heads.loadHead(ctx, c.cluster, options.HeadFile, route); err != nil {
		return nil, err
	}
	consumer.heads.addKnownHead(options.KnownHead)
	consumer.ctx, consumer.cancel = context.WithCancelCause(c.ctx)
	pages := &pageVerifier{Consumer: consumer, chain: state.GetChain(), stubs: c.newStubChecker(shard)}
	consumer.subscriber = subscriber.Start(consumer.ctx, consumer.newSubscriberOptions(state.GetPosition()))
	consumer.goroutines.Go(pages.verifyUntilStopped)
	consumer.goroutines.Go(consumer.monitorHeads)
	return consumer, nil
}

func (c *Client) getStartState(ctx context.Context, route route, options ConsumerOptions) (*verifier.Verifier, error) {
	if start := options.Start; start != nil {
		if start.GetShardID() != route.shardID || (options.From != 0 && options.From <= start.GetPosition()) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "Start (position %d of shard %s) must belong to shard %s and precede From (%d)",
				start.GetPosition(), start.GetShardID(), route.shardID, options.From)
		}
		return start, nil
	}
	if options.From <= entry.GenesisPosition+1 {
		return verifier.New(route.shardID), nil
	}
	head, err := CallReplicas(ctx, c, route.shard, func(ctx context.Context, endpoint Endpoint) (proof.Head, error) {
		head, _, err := c.fetchHead(ctx, endpoint, route.shard, entry.GenesisPosition, false)
		return head, err
	})
	if err != nil {
		return nil, err
	}
	return c.restoreVerifier(ctx, route.shard, min(options.From-1, head.Size))
}

// Next waits for the next records. If ctx ends first, Next may be called again; a deadline reports
// the last source's failure, if any. Every other error is permanent: the Consumer is closed, the
// key may not read the shard, or signed heads conflict (see ConflictError).
func (c *Consumer) Next(ctx context.Context) (*Batch, error) {
	for {
		if c.remainder == nil {
			select {
			case c.remainder = <-c.batches:
				c.batchBytes.Release(c.remainder.queuedBytes)
			case <-c.ctx.Done():
			case <-ctx.Done():
				return nil, explainContextError(ctx, c.shard, c.subscriber.GetLastFailure())
			}
		}
		if c.ctx.Err() != nil {
			return nil, context.Cause(c.ctx)
		}
		batch := c.applyBatch(c.remainder)
		if after := c.options.After; len(batch.Records) > 0 && batch.Records[0].Position == after.Position {
			if batch.Records[0].ChainHash != after.ChainHash {
				c.cancel(newCursorError(c.shard, after))
				continue
			}
			batch.Records = batch.Records[1:]
		}
		if len(batch.Records) > 0 {
			return batch, nil
		}
	}
}

// ReadRecords yields the records of successive calls of Next, and ends with its first error.
// Leaving the loop early discards the rest of the current batch.
func (c *Consumer) ReadRecords(ctx context.Context) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for {
			batch, err := c.Next(ctx)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range batch.Records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// applyBatch returns the next part of batch, usually all of it, with its verdicts and without the records before options.From.
func (c *Consumer) applyBatch(batch *Batch) *Batch {
	c.verifierMutex.Lock()
	batch.Records = batch.candidate.VerifyPart(c.verifier).GetRecords()
	c.verifierMutex.Unlock()
	for i := range batch.Records {
		record := &batch.Records[i]
		if record.Rejected == nil {
			continue
		}
		if record.Entry.Kind == entry.KindTombstone {
			c.client.cluster.getShard(c.shard).rejectedTombstones.Store(record.Position, true)
		}
		c.raiseAlarm("", entry.Errorf(entry.CodeRejectedEntry, "a majority of the replicas signed the invalid entry at position %d: %v", record.Position, record.Rejected))
	}
	if batch.candidate.HasRemainingRecords() {
		return &Batch{Records: c.skipRecords(batch.Records), Head: batch.Head}
	}
	if c.remainder = nil; batch.isDeferred {
		c.relay.PublishPages(c, batch.pages, batch.candidate.GetRecords())
		c.deferredCount.Add(-1)
	}
	batch.Records = c.skipRecords(batch.Records)
	return batch
}

// relayBatch passes a verified batch to the relay, or defers that to applyBatch.
func (c *Consumer) relayBatch(batch *Batch) {
	if c.relay == nil {
		return
	}
	batch.isDeferred = c.deferredCount.Load() > 0 || !batch.hasOnlyKinds(entry.KindEvents, entry.KindTombstone, entry.KindAttest)
	if batch.isDeferred {
		c.deferredCount.Add(1)
	} else {
		c.relay.PublishPages(c, batch.pages, batch.Records)
	}
}

// skipRecords removes the records before options.From.
func (c *Consumer) skipRecords(records []Record) []Record {
	if first := records[0].Position; first < c.options.From {
		return records[min(c.options.From-first, uint64(len(records))):]
	}
	return records
}

// InspectVerifier calls inspect with the state after the last record that Next has returned.
// inspect delays Next, and must neither modify nor keep the state.
func (c *Consumer) InspectVerifier(inspect func(*verifier.Verifier)) {
	c.verifierMutex.Lock()
	defer c.verifierMutex.Unlock()
	inspect(c.verifier)
}

// CanRead reports whether key has the read permission after the last record that Next has returned.
// It judges expiry by the later of that record's time and the local clock.
func (c *Consumer) CanRead(key entry.PublicKey) bool { return c.CanReadAt(key, time.Now().UnixMicro()) }

// CanReadAt is CanRead with timestamp, in Unix microseconds, in place of the local clock.
func (c *Consumer) CanReadAt(key entry.PublicKey, timestamp int64) bool {
	c.verifierMutex.Lock()
	defer c.verifierMutex.Unlock()
	return c.verifier.HasPermission(key, entry.PermissionRead, timestamp)
}

// GetSource returns the name of the node, or the address of the relay, that the Consumer reads
// from. It is empty while there is no connection.
func (c *Consumer) GetSource() string { return c.subscriber.GetSource() }

// GetLastFailure returns the most telling error of a source since the last verified page, or nil. The Consumer retries it.
func (c *Consumer) GetLastFailure() *entry.Error { return c.subscriber.GetLastFailure() }

// GetProgressCount returns a number that grows while new records arrive, before Next can return them.
// After a timeout of Next, it tells a slow link from a stalled one.
func (c *Consumer) GetProgressCount() uint64 { return c.subscriber.GetProgressCount() }

// IsBehind reports whether the Consumer trails the shard: from when a record that it knows of has stayed
// unverified for 500 ms, until it needs at most 100 ms. A caller that is slow to call Next delays verification.
func (c *Consumer) IsBehind() bool { return c.subscriber.IsBehind() }

// Close stops the Consumer and saves its latest head.
func (c *Consumer) Close() {
	c.cancel(entry.Errorf(entry.CodeClosed, "the consumer of shard %s is closed", c.shard))
	c.goroutines.Wait()
	c.subscriber.Wait()
	c.saveHead()
}

func (c *Consumer) raiseAlarm(source string, err *entry.Error) {
	c.client.cluster.logger.Error("verification failed", "shard", c.shard, "source", source, "code", err.Code, "error", err.Message)
	if c.options.OnAlarm != nil {
		c.options.OnAlarm(Alarm{Shard: c.shard, Source: source, Err: err})
	}
}
