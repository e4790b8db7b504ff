package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// outboxRetention is how long an outbox recognizes an input after its last use.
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

// outboxRun is one run of append with an outbox.
type outboxRun struct {
	outbox    *client.Outbox
	logClient *client.Client
	report    *appendReport
	ids       outboxIDMatcher
	backlog   *outboxBacklog
	// hasEarlierQueue reports that an earlier run has left entries, which no upload of this one has tried.
	hasEarlierQueue bool
	// hasLostEntries reports that detectLostEntries has found an entry of the input that a restore lost.
	hasLostEntries bool
	// isOnline reports that the cluster answered at the start.
	isOnline bool
	hasInput bool
	// isNew has the IDs that have joined the queue just before the running upload.
	isNew map[string]bool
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
func appendThroughOutbox(ctx context.Context, logClient *client.Client, options appendOptions, inputs iter.Seq[inputEntry], report *appendReport) (err error) {
	run, directory := outboxRun{logClient: logClient, report: report}, options.outboxDirectory
	if err := run.checkShard(ctx, directory); err != nil {
		return err
	}
	if run.outbox, err = client.OpenOutbox(directory, report.shard); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.outbox.Close()) }()
	run.outbox.ReceiptDirectory, run.outbox.RoutesToCountry = report.receiptDirectory, true
	run.outbox.MayRefuse = func(id []byte) bool { return run.isNew[string(id)] || options.refusesUnauthorized }
	run.ids = outboxIDMatcher{outbox: run.outbox, candidates: []outboxIDs{{}}}
	queuedCount, err := run.outbox.CountQueued()
	if err := cmp.Or(err, run.ids.loadRefused()); err != nil {
		return err
	}
	if run.backlog, err = loadBacklog(report.app, &run.ids); err != nil {
		return err
	}
	run.hasEarlierQueue = queuedCount > 0
	startTime := time.Now().Round(0) // A monotonic clock stops while the device sleeps.
	for batch := range batchInputs(ctx, inputs, run.getRetryDelay) {
		if err := run.appendBatch(ctx, batch); err != nil {
			return err
		}
		if run.renewInput(); report.isInputUnfinished {
			break
		}
	}
	if run.hasEarlierQueue && run.hasLostEntries && ctx.Err() == nil {
		if err := run.appendBatch(ctx, nil); err != nil {
			return err
		}
	}
	run.renewInput()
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
	case !run.hasInput:
		err = run.uploadQueue(ctx)
	}
	// This follows the input, which thereby counts as used. The results stand, also if the disk is too full for it.
	if pruneErr := run.outbox.PruneUnused(outboxRetention + max(time.Since(startTime), 0)); pruneErr != nil {
		report.app.printNotice("warning: old receipts were not removed: %v", pruneErr)
	}
	return err
}

// renewInput keeps the start of a long-lived input from being pruned before its end.
func (r *outboxRun) renewInput() {
	if err := r.outbox.RenewUsed(); err != nil {
		r.report.app.printNotice("warning: the input's last use was not recorded: %v", err)
	}
}

// checkShard returns an error if no shard takes the events. Before an outbox is created, it waits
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
	_, err := r.logClient.ResolveWriteShard(ctx, r.report.shard)
	if code := entry.GetCode(err); code == entry.CodeUnknownShard || code == entry.CodeUnknownCountry {
		return err
	}
	if r.isOnline = err == nil; isNew {
		r.uploadErr, r.uploadTime = err, time.Now()
	}
	return nil
}

// batchInputs groups the inputs that arrive without a pause, until they or ctx end. After
// getMaxDelay without an input, it yields an empty batch.
func batchInputs(ctx context.Context, inputs iter.Seq[inputEntry], getMaxDelay func() time.Duration) iter.Seq[[]inputEntry] {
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
			if batch, hasEnded := receiveBatch(ctx, arrivals, getMaxDelay()); hasEnded || !yield(batch) {
				return
			}
		}
	}
}

func receiveBatch(ctx context.Context, arrivals <-chan inputEntry, maxDelay time.Duration) (batch []inputEntry, hasEnded bool) {
	pause := time.NewTimer(maxDelay) // Only the first input may take longer than outboxBatchDelay.
	defer pause.Stop()
	for sizeBytes := 0; len(batch) < maxOutboxBatchEntries && sizeBytes < maxOutboxBatchBytes; pause.Reset(outboxBatchDelay) {
		select {
		case input, isOpen := <-arrivals:
			if !isOpen {
				return batch, len(batch) == 0
			}
			batch = append(batch, input)
			for _, event := range input.events {
				sizeBytes += len(event.Payload)
			}
		case <-pause.C:
			return batch, false
		case <-ctx.Done():
			return nil, true
		}
	}
	return batch, false
}

func (r *outboxRun) appendBatch(ctx context.Context, batch []inputEntry) error {
	var entries []client.OutboxEntry
	var numbers []int
	r.isNew = map[string]bool{}
	flushEntries := func() error {
		results, err := r.appendEntries(ctx, entries)
		for index, result := range results {
			r.report.printResult(numbers[index], result)
		}
		entries, numbers = nil, nil
		clear(r.isNew)
		return err
	}
	stopInput := func(number int, cause error) error {
		if err := flushEntries(); err != nil {
			return err
		}
		r.report.printResult(number, client.Result{Outcome: client.Refused, Err: cause})
		r.report.isInputUnfinished = true
		return r.report.app.flushOutput()
	}
	for _, input := range batch {
		// Normalization can take a key or the entry past its limit.
		normalized := slices.Clone(input.events)
		new(keyNormalizer).normalizeKeys(normalized)
		if invalidErr := cmp.Or(input.err, (&entry.Entry{Kind: entry.KindEvents, Events: normalized}).ValidateFields()); invalidErr != nil {
			return stopInput(input.number, invalidErr)
		}
		match, err := r.ids.findMatch(input)
		needsUpload := err == nil && !match.isKnown && r.hasEarlierQueue && r.isOnline
		if needsUpload && match.hasRecord {
			r.confirmReceipts(ctx)
			needsUpload = !r.hasLostEntries && !r.detectLostEntries(match.id)
		}
		if needsUpload {
			// The entry may correct a queued one, whose refusal only an upload shows.
			for err == nil && r.hasEarlierQueue {
				err = flushEntries()
			}
			if err == nil {
				match, err = r.ids.findMatch(input)
			}
		}
		if err == nil && match.err != nil {
			err = flushEntries()
			r.report.printResult(input.number, client.Result{Outcome: client.Unknown, Err: newQueuedError(match.err)})
		}
		if err == nil {
			err = r.backlog.observeMatch(match)
		}
		if err != nil {
			return err
		}
		queued := client.OutboxEntry{ID: match.id, Digest: match.digest, Events: input.events, IfLastPosition: input.ifLastPosition}
		queued.Fingerprint = computeFingerprints(queued)
		if err := r.backlog.checkEntry(match, queued.Fingerprint); err != nil {
			// The exit code of the queued lines would say that an upload finishes the input.
			return cmp.Or(stopInput(input.number, err), markReported(fmt.Errorf("%w\nThe input from %s %d on was not queued", err, r.report.unit, max(input.number, 1)), exitUsage))
		}
		if r.ids.candidates, r.hasInput = match.candidates, true; match.err == nil {
			entries = append(entries, queued)
			numbers, r.isNew[string(match.id)] = append(numbers, input.number), !match.isKnown
			// The ID covers the keys as the input spells them.
			r.report.keys.normalizeKeys(input.events)
		}
	}
	return cmp.Or(flushEntries(), r.report.app.flushOutput())
}

// appendEntries queues and uploads entries, and returns their results.
func (r *outboxRun) appendEntries(ctx context.Context, entries []client.OutboxEntry) ([]client.Result, error) {
	isRepeated := false
	if r.hasEarlierQueue && len(entries) > 0 {
		_, err := r.outbox.GetResult(entries[len(entries)-1].ID)
		isRepeated = err == nil
	}
	// Enqueue skips saved entries, so a repeated input first learns which of them the shard has lost.
	// With isRepeated, lost entries can follow a batch that has only refused ones.
	if !r.outbox.AreReceiptsConfirmed() && r.mayUpload() && (isRepeated || slices.ContainsFunc(entries, r.wasSaved)) {
		r.confirmReceipts(ctx)
	}
	if r.outbox.Enqueue(entries...) != nil {
		// On a full disk, only an upload makes room.
		r.uploadEntries(ctx, nil, false)
		if err := r.outbox.Enqueue(entries...); err != nil {
			return nil, err
		}
	}
	// The lost entries of later batches precede the earlier queue.
	isRequeuedOnly := isRepeated && r.detectLostEntries(entries[len(entries)-1].ID)
	results := r.uploadEntries(ctx, entries, isRequeuedOnly)
	if r.hasEarlierQueue && !isRequeuedOnly {
		r.hasEarlierQueue = false
		if err := r.ids.loadRefused(); err != nil {
			return nil, err
		}
	}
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

// wasSaved relies on an entry having no events once it was saved, even if its receipt is unconfirmed or lost.
func (r *outboxRun) wasSaved(queued client.OutboxEntry) bool {
	stored, err := r.outbox.GetResult(queued.ID)
	return err == nil && stored.Events == nil
}

func (r *outboxRun) confirmReceipts(ctx context.Context) {
	if !r.outbox.AreReceiptsConfirmed() && r.mayUpload() {
		r.uploadErr, r.uploadTime = r.outbox.CheckReceipts(ctx, r.logClient), time.Now()
	}
}

// detectLostEntries reports whether the input's entry with id, or a later one, is lost and not queued again.
func (r *outboxRun) detectLostEntries(id []byte) bool {
	firstHash := parseOffset(id).firstHash
	// Enqueue and Upload report an outbox that cannot be read.
	isLost, _ := r.outbox.HasLostEntries(firstHash[:], id)
	r.hasLostEntries = r.hasLostEntries || isLost
	return isLost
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

func (r *outboxRun) mayUpload() bool { return r.uploadErr == nil || r.getRetryDelay() <= 0 }

// getRetryDelay returns the time until the queue is uploaded without further input.
func (r *outboxRun) getRetryDelay() time.Duration {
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
func (r *outboxRun) uploadEntries(ctx context.Context, entries []client.OutboxEntry, isRequeuedOnly bool) []client.Result {
	results := make([]client.Result, len(entries))
	if !r.mayUpload() {
		return results
	}
	indexes := make(map[string]int, len(entries))
	for index, queued := range entries {
		indexes[string(queued.ID)] = index
	}
	uploadQueue := r.outbox.Upload
	if isRequeuedOnly {
		uploadQueue = r.outbox.UploadRequeued
	}
	r.uploadErr = uploadQueue(ctx, r.logClient, func(result client.OutboxResult) {
		if index, isInBatch := indexes[string(result.ID)]; isInBatch {
			results[index] = result.Result
		} else if result.Err != nil {
			r.report.app.printNotice("an entry with key %q, queued earlier, was refused: %v", result.Events[0].Key, result.Err)
			r.report.tally.add(result.Result)
		}
	})
	if entry.GetCode(r.uploadErr) == entry.CodeCorruptData {
		r.report.tally.add(client.Result{Outcome: client.Unknown, Err: r.uploadErr})
	}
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
	switch entry.GetCode(cause) {
	case entry.CodeCorruptData:
		return entry.Errorf(entry.CodeOutcomeUnknown, "%v", cause)
	case entry.CodeTypeNotAllowed:
		return entry.Errorf(entry.CodeOutcomeUnknown, "queued in the outbox; run the command again with a new grant, or with --refuse-unauthorized (%s)", describeError(cause))
	}
	return entry.Errorf(entry.CodeOutcomeUnknown, "queued in the outbox; run the command again to upload it (%s)", describeError(cause))
}
