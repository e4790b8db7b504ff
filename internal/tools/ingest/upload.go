package ingest

import (
	"bytes"
	"context"
	"math"
	"os"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// uploadRetryInterval is how long append only queues after a failed upload.
	uploadRetryInterval = time.Minute
	// shardCheckTimeout bounds how long the lookup of its shard delays the queuing in an existing outbox.
	shardCheckTimeout = time.Second
)

// checkShard returns an error if no shard takes the events. Before an outbox is created, it waits
// for the cluster as long as an upload would, so that a slow answer leaves no outbox for a mistyped
// shard. Any other failure then counts as the first upload's, so an offline device waits only once.
func (r *Run) checkShard(ctx context.Context) error {
	_, statErr := os.Stat(client.GetOutboxPath(r.options.OutboxDirectory, r.options.Shard))
	isNew := statErr != nil
	if !isNew {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, shardCheckTimeout)
		defer cancel()
	}
	_, err := r.logClient.ResolveWriteShard(ctx, r.options.Shard)
	if code := entry.GetCode(err); code == entry.CodeUnknownShard || code == entry.CodeUnknownCountry {
		return err
	}
	if isNew {
		r.uploadErr, r.uploadTime = err, time.Now()
	}
	return nil
}

// enqueueEntries stores the input's record first, since a later run needs it to find the entries.
func (r *Run) enqueueEntries(entries []client.OutboxEntry) error {
	if r.matcher.isChanged {
		if err := r.matcher.inputs.storeRecord(r.matcher.input); err != nil {
			return err
		}
		r.matcher.isChanged = false
	}
	return r.outbox.Enqueue(entries...)
}

// appendEntries queues and uploads entries, and returns their results.
func (r *Run) appendEntries(ctx context.Context, entries []client.OutboxEntry) ([]client.Result, error) {
	// Enqueue skips saved entries, so a repeated input first learns which of them the shard has lost.
	if r.mayUpload() && slices.ContainsFunc(entries, r.wasSaved) {
		r.uploadErr, r.uploadTime = r.outbox.CheckReceipts(ctx, r.logClient), time.Now()
	}
	if r.enqueueEntries(entries) != nil {
		// On a full disk, only an upload makes room.
		r.uploadEntries(ctx, nil)
		if err := r.enqueueEntries(entries); err != nil {
			return nil, err
		}
	}
	r.markReplacedEntries()
	results := r.uploadEntries(ctx, entries)
	r.hasEarlierQueue = false
	var unconfirmed []client.OutboxEntry
	for index := range results {
		if results[index].Outcome == "" {
			stored, err := r.outbox.GetResult(entries[index].ID)
			if err != nil {
				return nil, err
			}
			if results[index] = r.convertStoredResult(stored.Result); results[index].Outcome == client.Unknown && stored.Events == nil {
				unconfirmed = append(unconfirmed, entries[index])
			}
		}
	}
	return results, r.outbox.KeepRepeats(unconfirmed...)
}

// wasSaved relies on an entry having no events once it was saved, even if its receipt is unconfirmed or lost.
func (r *Run) wasSaved(queued client.OutboxEntry) bool {
	stored, err := r.outbox.GetResult(queued.ID)
	return err == nil && stored.Events == nil
}

func (r *Run) confirmReceipts(ctx context.Context) {
	if !r.outbox.AreReceiptsConfirmed() && r.mayUpload() {
		r.uploadErr, r.uploadTime = r.outbox.CheckReceipts(ctx, r.logClient), time.Now()
	}
}

// getOrderGroup implements client.Outbox.GetOrderGroup. An input's lines keep their order, as do the lines with an ID that earlier runs have sent.
func (r *Run) getOrderGroup(id []byte) string {
	if r.owners == nil {
		r.owners = r.matcher.inputs.mapAdoptedInputs()
	}
	input, _, isValid := parseID(id)
	if owner, isAdopted := r.owners[input]; isAdopted {
		input = owner
	}
	if bytes.HasPrefix(id, namedLines.encodePrefix()) {
		input, isValid = namedLines, !r.isNew[string(id)] || r.isRetried[string(id)]
	}
	if !isValid {
		return ""
	}
	return string(input.encodePrefix())
}

// convertStoredResult returns what this run may report about an entry that its upload did not finish.
func (r *Run) convertStoredResult(result client.Result) client.Result {
	switch {
	case result.Outcome == client.Unknown && r.uploadErr != nil:
		result.Err = r.newQueuedError(r.uploadErr)
	case result.Outcome == client.Saved && !r.outbox.AreReceiptsConfirmed():
		return client.Result{Outcome: client.Unknown, Err: entry.Errorf(entry.CodeOutcomeUnknown,
			"an earlier run got position %d, which the shard has not confirmed now; the repeat is not queued, so %s (%v)", result.Receipt.Position, r.getRetryAdvice(), r.uploadErr)}
	case result.Outcome == client.Saved:
		if r.repeatedCount++; r.options.ReceiptDirectory != "" {
			if _, err := os.Stat(client.GetReceiptPath(r.options.ReceiptDirectory, result.Receipt)); err != nil {
				r.missingReceiptCount++
			}
		}
	}
	return result
}

// mayUpload allows another attempt at once while the queue waits for lost entries, which the next batch may have.
func (r *Run) mayUpload() bool {
	return r.uploadErr == nil || entry.GetCode(r.uploadErr) == entry.CodeUnsafeChange || r.getRetryDelay() <= 0
}

// getRetryDelay returns the time until the queue is uploaded without further input.
func (r *Run) getRetryDelay() time.Duration {
	if r.hasEarlierQueue {
		return shardCheckTimeout
	}
	if r.uploadErr == nil {
		return math.MaxInt64
	}
	return uploadRetryInterval - time.Since(r.uploadTime)
}

// uploadEntries uploads the queue, unless that failed recently. It returns a result for each of
// entries, which is zero if this upload did not finish the entry.
func (r *Run) uploadEntries(ctx context.Context, entries []client.OutboxEntry) []client.Result {
	results := make([]client.Result, len(entries))
	if !r.mayUpload() {
		return results
	}
	indexes := make(map[string]int, len(entries))
	for index, queued := range entries {
		indexes[string(queued.ID)] = index
	}
	r.owners = nil
	r.uploadErr = r.outbox.Upload(ctx, r.logClient, func(result client.OutboxResult) {
		if index, isInBatch := indexes[string(result.ID)]; isInBatch {
			results[index] = result.Result
		} else if result.Err != nil {
			r.report.PrintNotice("an entry with key %q, queued earlier, was refused: %v", result.Events[0].Key, result.Err)
			r.report.AddFailure(result.Result)
		}
	})
	if entry.GetCode(r.uploadErr) == entry.CodeCorruptData {
		r.report.AddFailure(client.Result{Outcome: client.Unknown, Err: r.uploadErr})
	}
	r.uploadTime = time.Now()
	return results
}

// uploadQueue handles a run without input, whose results are those of the entries queued earlier.
func (r *Run) uploadQueue(ctx context.Context) error {
	if r.uploadErr != nil {
		return r.newQueuedError(r.uploadErr)
	}
	err := r.outbox.Upload(ctx, r.logClient, func(result client.OutboxResult) {
		r.report.PrintQueuedResult(result.Result)
	})
	if err != nil {
		return r.newQueuedError(err)
	}
	count, err := r.outbox.CountQueued()
	if count > 0 {
		return r.newQueuedError(entry.Errorf(entry.CodeUnavailable, "the shard cannot prove the receipts of %d repeated entries now, or a restore has lost them or earlier lines, which need a repeat or --skip-lost", count))
	}
	return err
}

func (r *Run) getRetryAdvice() string {
	switch {
	case r.matcher.input == nil:
	case r.options.Assumption == AssumeNew:
		return "run the command again (with --assume-repeat in place of --assume-new)"
	case r.matcher.source.Path == "":
		return "run the command again (with --assume-repeat)"
	}
	return "run the command again"
}

func (r *Run) newQueuedError(cause error) error {
	advice := "to upload it"
	switch entry.GetCode(cause) {
	case entry.CodeCorruptData:
		return entry.Errorf(entry.CodeOutcomeUnknown, "%v", cause)
	case entry.CodeTypeNotAllowed:
		advice = "with a new grant, or with --refuse-unauthorized"
	case entry.CodeUnsafeChange:
		advice = "with the input that has the lost lines, or with --skip-lost"
	}
	return entry.Errorf(entry.CodeOutcomeUnknown, "queued in the outbox; %s %s (%v)", r.getRetryAdvice(), advice, cause)
}
