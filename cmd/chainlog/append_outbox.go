package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"os"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// outboxRetention is how long an outbox recognizes an input that it has finished.
	outboxRetention = 30 * day
	// An outbox batch costs a few syncs, and bounds the memory that append uses.
	maxOutboxBatchEntries = 8192
	maxOutboxBatchBytes   = 16 << 20
	// outboxReadAheadEntries spares the reader of the input a goroutine switch for each entry.
	outboxReadAheadEntries = 64
	// outboxBatchDelay is how long a batch waits for more input.
	outboxBatchDelay = 5 * time.Millisecond
	// uploadRetryInterval is how long append only queues after a failed upload.
	uploadRetryInterval = time.Minute
	// shardCheckTimeout bounds how long the lookup of its shard delays the queuing in an existing outbox.
	shardCheckTimeout = time.Second
)

// outboxIDs names the entries of an input. An ID depends on the entry and on all before it, so a
// second run recognizes the input, also if it has grown, while equal lines stay distinct.
type outboxIDs struct {
	count       uint64
	firstHash   [sha256.Size]byte
	runningHash [sha256.Size]byte
}

func (ids *outboxIDs) computeNextID(input inputEntry) []byte {
	hash := sha256.New()
	hash.Write(ids.runningHash[:])
	if input.sourceEvents != nil {
		input.events = input.sourceEvents
	}
	for _, event := range input.events {
		for _, field := range [][]byte{[]byte(event.Type), event.Key, event.Payload} {
			hash.Write(binary.AppendUvarint(nil, uint64(len(field))))
			hash.Write(field)
		}
	}
	if input.ifLastPosition != nil {
		hash.Write(binary.BigEndian.AppendUint64(nil, *input.ifLastPosition))
	}
	hash.Sum(ids.runningHash[:0])
	if ids.count++; ids.count == 1 {
		ids.firstHash = ids.runningHash
	}
	// The prefix keeps the IDs of one input adjacent and ascending, which is cheapest to store.
	return append(binary.BigEndian.AppendUint64(ids.firstHash[:4:4], ids.count), ids.runningHash[:16]...)
}

// outboxRun is one run of append with an outbox.
type outboxRun struct {
	outbox    *client.Outbox
	logClient *client.Client
	report    *appendReport
	ids       outboxIDs
	// uploadErr is the failure of the last upload, which ended at uploadTime.
	uploadErr  error
	uploadTime time.Time
	// repeatedCount is the number of entries that an earlier run had saved.
	repeatedCount int
	// missingReceiptCount of those have no file in the receipt directory.
	missingReceiptCount int
}

// appendThroughOutbox queues inputs durably, and uploads them after whatever earlier runs queued.
// It stops at an invalid line, so that a run with the corrected input continues there.
func appendThroughOutbox(ctx context.Context, logClient *client.Client, directory string, inputs iter.Seq[inputEntry], report *appendReport) (err error) {
	run := outboxRun{logClient: logClient, report: report}
	if err := run.checkShard(ctx, directory); err != nil {
		return err
	}
	if run.outbox, err = client.OpenOutbox(directory, report.shard); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.outbox.Close()) }()
	run.outbox.ReceiptDirectory = report.receiptDirectory
	if err := run.outbox.Prune(time.Now().Add(-outboxRetention)); err != nil {
		return err
	}
	for batch := range batchInputs(ctx, inputs) {
		if err := run.appendBatch(ctx, batch); err != nil {
			return err
		}
		if report.isInputUnfinished {
			break
		}
	}
	if run.repeatedCount > 0 {
		report.app.printNotice("%d entries were saved by an earlier run with this outbox, and have their original receipts", run.repeatedCount)
	}
	if run.missingReceiptCount > 0 {
		report.app.printNotice("warning: that run wrote no file to %s for %d of them; 'chainlog prove' makes their proofs", report.receiptDirectory, run.missingReceiptCount)
	}
	switch {
	case ctx.Err() != nil:
		report.isInputUnfinished = true
		return markReported(entry.Errorf(entry.CodeCanceled, "interrupted; run the command again to continue"), exitUnknown)
	case run.ids.count == 0:
		return run.uploadQueue(ctx)
	}
	return nil
}

// checkShard returns an error if the cluster has no such shard. Before an outbox is created, it waits
// for the cluster as long as an upload would, so that a slow answer leaves no outbox for a mistyped
// shard. Any other failure then counts as the first upload's, so an offline device waits only once.
func (r *outboxRun) checkShard(ctx context.Context, directory string) error {
	_, statErr := os.Stat(client.GetOutboxPath(directory, r.report.shard))
	isNew := statErr != nil
	if !isNew {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, shardCheckTimeout)
		defer cancel()
	}
	_, err := r.logClient.GetShardID(ctx, r.report.shard)
	if code := entry.GetCode(err); code == entry.CodeUnknownShard || code == entry.CodeUnknownCountry {
		return err
	}
	if isNew {
		r.uploadErr, r.uploadTime = err, time.Now()
	}
	return nil
}

// batchInputs groups the inputs that arrive without a pause, until they or ctx end.
func batchInputs(ctx context.Context, inputs iter.Seq[inputEntry]) iter.Seq[[]inputEntry] {
	return func(yield func([]inputEntry) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		arrivals := make(chan inputEntry, outboxReadAheadEntries)
		// This goroutine can block on its input for ever, so nothing waits for it.
		go func() {
			defer close(arrivals)
			for input := range inputs {
				select {
				case arrivals <- input:
				case <-ctx.Done():
					return
				}
			}
		}()
		for {
			if batch := receiveBatch(ctx, arrivals); len(batch) == 0 || !yield(batch) {
				return
			}
		}
	}
}

func receiveBatch(ctx context.Context, arrivals <-chan inputEntry) (batch []inputEntry) {
	pause := time.NewTimer(math.MaxInt64) // Only the first input may take longer than outboxBatchDelay.
	defer pause.Stop()
	for sizeBytes := 0; len(batch) < maxOutboxBatchEntries && sizeBytes < maxOutboxBatchBytes; pause.Reset(outboxBatchDelay) {
		select {
		case input, isOpen := <-arrivals:
			if !isOpen {
				return batch
			}
			batch = append(batch, input)
			for _, event := range input.events {
				sizeBytes += len(event.Payload)
			}
		case <-pause.C:
			return batch
		case <-ctx.Done():
			return nil
		}
	}
	return batch
}

func (r *outboxRun) appendBatch(ctx context.Context, batch []inputEntry) error {
	var entries []client.OutboxEntry
	var invalidErr error
	for _, input := range batch {
		if invalidErr = cmp.Or(input.err, (&entry.Entry{Kind: entry.KindEvents, Events: input.events}).ValidateFields()); invalidErr != nil {
			break
		}
		entries = append(entries, client.OutboxEntry{ID: r.ids.computeNextID(input), Events: input.events, IfLastPosition: input.ifLastPosition})
		// The ID covers the keys as the input spells them.
		r.report.keys.normalizeKeys(input.events)
	}
	results, err := r.appendEntries(ctx, entries)
	if err != nil {
		return err
	}
	for index, result := range results {
		r.report.printResult(batch[index].number, result)
	}
	if invalidErr != nil {
		r.report.printResult(batch[len(entries)].number, client.Result{Outcome: client.Refused, Err: invalidErr})
		r.report.isInputUnfinished = true
	}
	return r.report.app.flushOutput()
}

// appendEntries queues and uploads entries, and returns their results.
func (r *outboxRun) appendEntries(ctx context.Context, entries []client.OutboxEntry) ([]client.Result, error) {
	// Enqueue skips saved entries, so a repeated input first learns which of them the shard has lost.
	if len(entries) > 0 && !r.outbox.AreReceiptsConfirmed() && r.mayUpload() {
		if first, err := r.outbox.GetResult(entries[0].ID); err == nil && first.Outcome == client.Saved {
			r.uploadErr, r.uploadTime = r.outbox.CheckReceipts(ctx, r.logClient), time.Now()
		}
	}
	if err := r.outbox.Enqueue(entries...); err != nil {
		return nil, err
	}
	results := r.uploadEntries(ctx, entries)
	for index := range results {
		if results[index].Outcome == "" {
			stored, err := r.outbox.GetResult(entries[index].ID)
			if err != nil {
				return nil, err
			}
			results[index] = r.convertStoredResult(stored.Result)
		}
	}
	return results, nil
}

// convertStoredResult returns what this run may report about an entry that its upload did not finish.
func (r *outboxRun) convertStoredResult(result client.Result) client.Result {
	switch {
	case result.Outcome == client.Unknown && r.uploadErr != nil:
		result.Err = newQueuedError(r.uploadErr)
	case result.Outcome == client.Saved && !r.outbox.AreReceiptsConfirmed():
		return client.Result{Outcome: client.Unknown, Err: entry.Errorf(entry.CodeOutcomeUnknown,
			"an earlier run got position %d, which the shard has not confirmed now; run the command again (%s)", result.Receipt.Position, describeError(r.uploadErr))}
	case result.Outcome == client.Saved:
		if r.repeatedCount++; r.report.receiptDirectory != "" {
			if _, err := os.Stat(client.GetReceiptPath(r.report.receiptDirectory, result.Receipt)); err != nil {
				r.missingReceiptCount++
			}
		}
	}
	return result
}

func (r *outboxRun) mayUpload() bool {
	return r.uploadErr == nil || time.Since(r.uploadTime) >= uploadRetryInterval
}

// uploadEntries uploads the queue, unless that failed recently. It returns a result for each of
// entries, which is zero if this upload did not finish the entry.
func (r *outboxRun) uploadEntries(ctx context.Context, entries []client.OutboxEntry) []client.Result {
	results := make([]client.Result, len(entries))
	if !r.mayUpload() {
		return results
	}
	indexes := make(map[string]int, len(entries))
	for index, queued := range entries {
		indexes[string(queued.ID)] = index
	}
	r.uploadErr = r.outbox.Upload(ctx, r.logClient, func(result client.OutboxResult) {
		if index, isInBatch := indexes[string(result.ID)]; isInBatch {
			results[index] = result.Result
		} else if result.Err != nil {
			r.report.app.printNotice("warning: an entry with key %q, queued earlier, was refused: %v", result.Events[0].Key, result.Err)
		}
	})
	r.uploadTime = time.Now()
	return results
}

// uploadQueue handles a run without input, whose results are those of the entries queued earlier.
func (r *outboxRun) uploadQueue(ctx context.Context) error {
	if r.uploadErr != nil {
		return newQueuedError(r.uploadErr)
	}
	err := r.outbox.Upload(ctx, r.logClient, func(result client.OutboxResult) {
		r.report.app.printResultLine(r.report.shard, result.Result, &r.report.tally)
	})
	if err != nil {
		return newQueuedError(err)
	}
	return nil
}

func newQueuedError(cause error) error {
	return entry.Errorf(entry.CodeOutcomeUnknown, "queued in the outbox; run the command again to upload it (%s)", describeError(cause))
}
