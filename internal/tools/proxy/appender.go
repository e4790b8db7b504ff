package proxy

import (
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// maxIdempotencyKeyBytes leaves room in an outbox ID for the key's length and a hash.
const maxIdempotencyKeyBytes = 200

// Appender appends to any shard under one key. It is safe for concurrent use.
type Appender struct {
	client    *client.Client
	directory string
	retention time.Duration
	ctx       context.Context
	cancel    context.CancelFunc
	uploads   sync.WaitGroup

	mutex     sync.Mutex
	writers   map[entry.ShardName]*client.Writer
	uploaders map[entry.ShardName]*uploader
}

// OpenAppender resumes the uploads of the outboxes in directory. They remember an idempotency key for retention.
func OpenAppender(logClient *client.Client, directory string, retention time.Duration) (*Appender, error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	a := &Appender{client: logClient, directory: directory, retention: retention, writers: map[entry.ShardName]*client.Writer{}, uploaders: map[entry.ShardName]*uploader{}}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	for _, file := range files {
		name, isOutbox := strings.CutSuffix(file.Name(), ".outbox")
		if shard := entry.ShardName(strings.ReplaceAll(name, ".", "/")); isOutbox && !client.IsOutboxUninitialized(directory, shard) {
			if _, err := a.getUploader(shard); err != nil {
				a.Close()
				return nil, err
			}
		}
	}
	return a, nil
}

// Close ends all appends. Those with an idempotency key stay queued.
func (a *Appender) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cancel()
	for _, writer := range a.writers {
		writer.Close()
	}
	a.uploads.Wait()
}

// Content is what a request asks to append.
type Content struct {
	Events []entry.Event
	// RequestKeys, if not nil, has the key of each event as the request spelled it.
	RequestKeys [][]byte
	// IfLastPosition, if not nil, is the condition of client.Writer.AppendIf.
	IfLastPosition *uint64
}

// AppendEvents saves content as one entry. Calls with the same idempotencyKey, unless that is empty,
// append once and get the same receipt.
func (a *Appender) AppendEvents(ctx context.Context, shard entry.ShardName, idempotencyKey string, content Content) client.Result {
	if len(idempotencyKey) > maxIdempotencyKeyBytes {
		return newRefusal(entry.Errorf(entry.CodeInvalidArgument, "the idempotency key has %d bytes, and the limit is %d", len(idempotencyKey), maxIdempotencyKeyBytes))
	}
	// One invalid entry would make Enqueue fail for all requests of its batch.
	if err := (&entry.Entry{Kind: entry.KindEvents, Events: content.Events}).ValidateFields(); err != nil {
		return newRefusal(err)
	}
	if shard == entry.GetRegistryName(shard.GetCountry()) {
		return newRefusal(entry.Errorf(entry.CodeInvalidArgument, "%s is a registry, and takes no events", shard))
	}
	if err := a.checkShard(ctx, shard); err != nil {
		if code := entry.GetCode(err); idempotencyKey == "" || code == entry.CodeUnknownShard || code == entry.CodeUnknownCountry {
			return newRefusal(err)
		}
		return a.getUnsentResult(shard, newRequest(idempotencyKey, content), err)
	}
	if idempotencyKey == "" {
		receipt, err := content.appendTo(ctx, a.getWriter(shard))
		return client.Result{Outcome: client.GetOutcome(err), Receipt: receipt, Err: err}
	}
	target, err := a.getUploader(shard)
	if err != nil {
		return a.getUnsentResult(shard, newRequest(idempotencyKey, content), err)
	}
	pending := newRequest(idempotencyKey, content)
	// Enqueue would refuse it with its whole batch, unless an earlier release has queued or saved it.
	if err := epcis.CheckEvents(content.Events...); err != nil && target.isUnqueued(pending) {
		return newRefusal(err)
	}
	return target.appendOnce(ctx, pending)
}

// checkShard fails unless shard is registered, or is a port of a country that has a shard.
func (a *Appender) checkShard(ctx context.Context, shard entry.ShardName) error {
	registry, err := a.client.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil {
		return err
	}
	if _, hasCountryShard := registry.GetShard(entry.ShardName(shard.GetCountry())); !hasCountryShard {
		_, err = a.client.ResolveWriteShard(ctx, shard)
	}
	return err
}

// getUnsentResult returns the result of a request that cause kept from the shard's uploader.
func (a *Appender) getUnsentResult(shard entry.ShardName, pending *request, cause error) client.Result {
	a.mutex.Lock()
	target := a.uploaders[shard]
	a.mutex.Unlock()
	if target == nil {
		return newUnqueuedRefusal(cause)
	}
	target.adoptEarlierID(pending)
	return target.getUnansweredResult(pending, cause)
}

func (c Content) appendTo(ctx context.Context, writer *client.Writer) (client.Receipt, error) {
	if c.IfLastPosition == nil {
		return writer.Append(ctx, c.Events...)
	}
	return writer.AppendIf(ctx, *c.IfLastPosition, c.Events...)
}

func (a *Appender) getWriter(shard entry.ShardName) *client.Writer {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writers[shard] == nil {
		a.writers[shard] = a.client.NewWriter(shard, client.WriterOptions{})
	}
	return a.writers[shard]
}

func (a *Appender) getUploader(shard entry.ShardName) (*uploader, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.uploaders[shard] == nil && a.ctx.Err() == nil {
		outbox, err := client.OpenOutbox(a.directory, shard)
		if err != nil {
			return nil, err
		}
		outbox.IsUnordered = true // The requests are independent.
		outbox.RoutesToCountry = true
		outbox.DropsRefusedPayloads = true
		created := &uploader{client: a.client, shard: shard, outbox: outbox, retention: a.retention, requests: make(chan *request, maxBatchRequests)}
		a.uploaders[shard] = created
		a.uploads.Go(func() { created.runUploads(a.ctx) })
	}
	return a.uploaders[shard], a.ctx.Err()
}

func newRefusal(cause error) client.Result { return client.Result{Outcome: client.Refused, Err: cause} }

func newUnqueuedRefusal(cause error) client.Result {
	return newRefusal(entry.Errorf(entry.CodeUnavailable, "the entry was not queued: %v; repeat the request", cause))
}

// newUnknownResult is for a request of which this or an earlier attempt may be saved.
func newUnknownResult(cause error) client.Result {
	return client.Result{Outcome: client.Unknown, Err: entry.Errorf(entry.CodeOutcomeUnknown, "%v; repeat the request with the same idempotency key", cause)}
}
