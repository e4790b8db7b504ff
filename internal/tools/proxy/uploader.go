package proxy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

const (
	// maxBatchRequests is how many concurrent requests share one upload and its syncs.
	maxBatchRequests = 1024
	// resumeInterval is the time between two uploads of entries that no request waits for.
	resumeInterval = time.Second
	pruneInterval  = 24 * time.Hour
)

// uploader appends the requests with an idempotency key through one shard's outbox.
type uploader struct {
	client    *client.Client
	shard     entry.ShardName
	outbox    *client.Outbox
	retention time.Duration
	requests  chan *request

	mutex sync.Mutex // guards the fields below, and is held while request.isAbandoned is checked
	// storingBatch is the batch in Enqueue, after which stored is closed.
	storingBatch []*request
	stored       chan struct{}
}

// request has an ID that is the encoded idempotency key, followed by the SHA-256 of the content.
type request struct {
	client.OutboxEntry
	// earlierID is the ID of Content.getEarlierContent.
	earlierID []byte
	result    chan client.Result
	// isAbandoned keeps a request that has its answer from being queued.
	isAbandoned atomic.Bool
}

func computeRequestID(idempotencyKey string, content Content) []byte {
	hash := sha256.New()
	for _, event := range content.Events {
		hash.Write(codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, event.Type), event.Key), event.Payload))
	}
	if content.IfLastPosition != nil {
		hash.Write(binary.BigEndian.AppendUint64(nil, *content.IfLastPosition))
	}
	return hash.Sum(codec.AppendBytes(nil, idempotencyKey))
}

func newRequest(idempotencyKey string, content Content) *request {
	return &request{
		OutboxEntry: client.OutboxEntry{ID: computeRequestID(idempotencyKey, content), Events: content.Events, IfLastPosition: content.IfLastPosition},
		earlierID:   computeRequestID(idempotencyKey, content.getEarlierContent()),
		result:      make(chan client.Result, 1),
	}
}

func (u *uploader) appendOnce(ctx context.Context, pending *request) client.Result {
	u.adoptEarlierID(pending)
	u.outbox.ProbeDeferredReceipt(ctx, u.client, pending.ID)
	// A queued condition that cannot be resolved now would delay all later requests.
	if pending.IfLastPosition != nil && len(pending.Events) > 0 && u.isUnqueued(pending) {
		// The country's shard judges the condition of a port that is not open.
		writeShard, err := u.client.ResolveWriteShard(ctx, u.shard)
		if err == nil && writeShard == u.shard {
			_, err = u.client.ResolveCondition(ctx, u.shard, pending.Events[0].Key, *pending.IfLastPosition)
		}
		if code := entry.GetCode(err); retry.IsRetriable(code) || code == entry.CodeUnsupportedVersion {
			return u.getUnansweredResult(pending, err)
		}
	}
	select {
	case u.requests <- pending:
	case <-ctx.Done():
	}
	select {
	case result := <-pending.result:
		return result
	case <-ctx.Done():
	}
	pending.isAbandoned.Store(true)
	return u.getUnansweredResult(pending, ctx.Err())
}

// isUnqueued reports whether no attempt of pending is queued or saved, so that Enqueue would take it.
func (u *uploader) isUnqueued(pending *request) bool {
	stored, err := u.outbox.GetResult(pending.ID)
	return entry.GetCode(err) == entry.CodeNotFound || stored.Outcome == client.Refused
}

// getUnansweredResult returns the result of a request that cause has ended. It is unknown only if
// this or an earlier attempt is queued or saved.
func (u *uploader) getUnansweredResult(pending *request, cause error) client.Result {
	u.mutex.Lock()
	batch, isStored := u.storingBatch, u.stored
	u.mutex.Unlock()
	if slices.ContainsFunc(batch, func(other *request) bool { return bytes.Equal(other.ID, pending.ID) }) {
		<-isStored
	}
	if u.isUnqueued(pending) {
		return newUnqueuedRefusal(cause)
	}
	return u.keepUnconfirmedRequest(pending, cause)
}

// keepUnconfirmedRequest returns the unknown result of a request that is queued, or that an earlier attempt has saved.
// The file has no events of the latter, so only a further repeat is certain to append it after a restore.
func (u *uploader) keepUnconfirmedRequest(pending *request, cause error) client.Result {
	logFailure("keep a repeated request", u.outbox.KeepRepeats(pending.OutboxEntry))
	if stored, err := u.outbox.GetResult(pending.ID); err == nil && stored.Events == nil {
		cause = fmt.Errorf("the repeat was not queued, and the earlier receipt is unconfirmed: %w", cause)
	}
	return newUnknownResult(cause)
}

// runUploads closes the outbox when ctx ends.
func (u *uploader) runUploads(ctx context.Context) {
	defer func() { logFailure("close an outbox", u.outbox.Close()) }()
	var nextPruneTime time.Time
	for ticks := time.Tick(resumeInterval); ctx.Err() == nil; {
		select {
		case first := <-u.requests:
			batch := []*request{first}
			for range len(u.requests) {
				batch = append(batch, <-u.requests)
			}
			// Only an upload shows that a restore has lost a saved request.
			for len(batch) > 0 {
				batch = u.uploadBatch(ctx, batch)
			}
		case now := <-ticks:
			if count, _ := u.outbox.CountQueued(); count > 0 {
				logFailure("upload queued entries", u.outbox.Upload(ctx, u.client, nil))
			}
			if now.After(nextPruneTime) {
				nextPruneTime = now.Add(pruneInterval)
				logFailure("prune an outbox", u.outbox.PruneUnused(u.retention))
			}
		case <-ctx.Done():
		}
	}
}

func logFailure(operation string, err error) {
	if err != nil {
		slog.Warn("a background operation failed", "operation", operation, "error", err)
	}
}

// refuseReusedKeys answers the requests whose idempotency key names other events, and returns the rest.
func (u *uploader) refuseReusedKeys(batch []*request) (accepted []*request) {
	batchIDs := map[string][]byte{}
	for _, pending := range batch {
		prefix := pending.ID[:len(pending.ID)-sha256.Size]
		id, err := u.outbox.FindID(prefix)
		if id == nil {
			id = batchIDs[string(prefix)]
		}
		switch {
		case err != nil:
			pending.result <- newUnknownResult(err)
		case id != nil && !bytes.Equal(id, pending.ID):
			pending.result <- newRefusal(entry.Errorf(entry.CodeAlreadyExists, "the idempotency key was used for other events or another condition; send those unchanged, or use a new key"))
		default:
			batchIDs[string(prefix)], accepted = pending.ID, append(accepted, pending)
		}
	}
	return accepted
}

// uploadBatch answers the requests of batch, except those that it returns: Enqueue has skipped them as saved, and they are lost.
func (u *uploader) uploadBatch(ctx context.Context, batch []*request) (lost []*request) {
	u.mutex.Lock()
	batch = slices.DeleteFunc(batch, func(pending *request) bool { return pending.isAbandoned.Load() })
	u.storingBatch, u.stored = batch, make(chan struct{})
	u.mutex.Unlock()
	batch = u.refuseReusedKeys(batch)
	entries := make([]client.OutboxEntry, len(batch))
	for index, pending := range batch {
		entries[index] = pending.OutboxEntry
	}
	enqueueErr := u.outbox.Enqueue(entries...)
	close(u.stored)
	u.mutex.Lock()
	u.storingBatch = nil
	u.mutex.Unlock()
	uploadErr := u.outbox.Upload(ctx, u.client, nil)
	for _, pending := range batch {
		stored, err := u.outbox.GetResult(pending.ID)
		switch {
		case enqueueErr != nil && stored.Outcome != client.Saved:
			stored.Result = u.getUnansweredResult(pending, enqueueErr)
		case stored.IsLost():
			lost = append(lost, pending)
			continue
		case err != nil || stored.Outcome == client.Unknown || !u.outbox.AreReceiptsConfirmed():
			stored.Result = u.keepUnconfirmedRequest(pending, cmp.Or(enqueueErr, uploadErr, err, stored.Err))
		}
		pending.result <- stored.Result
	}
	return lost
}
