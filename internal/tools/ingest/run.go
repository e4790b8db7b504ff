package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// OutboxRetention is how long an outbox recognizes an entry after its last use.
const OutboxRetention = 30 * 24 * time.Hour

// Options configure a Run.
type Options struct {
	Shard           entry.ShardName
	OutboxDirectory string
	// ReceiptDirectory is client.Outbox.ReceiptDirectory.
	ReceiptDirectory string
	// Source is what the entries are read from. The outbox recognizes an *os.File that is a regular file.
	Source     io.Reader
	Assumption Assumption
	// RefusesUnauthorized takes the entries of earlier runs that no grant allows out of the queue.
	RefusesUnauthorized bool
	// SkipsLostEntries uploads queued entries that follow ones which a restore has lost.
	SkipsLostEntries bool
}

// Reporter receives what a Run has to tell its user.
type Reporter interface {
	// PrintResult gets the result of each Entry, in order.
	PrintResult(number int, result client.Result)
	// PrintQueuedResult gets the results of a run without input.
	PrintQueuedResult(result client.Result)
	// AddFailure counts a failure that has no line in the output.
	AddFailure(result client.Result)
	PrintNotice(format string, arguments ...any)
	FlushOutput() error
	// NormalizeKeys converts the keys of events in place, and counts the changes.
	NormalizeKeys(events []entry.Event)
}

// StopReason says why a Run did not read all of its input. It is 0 if it did.
type StopReason uint8

// The results name the entry at which the input stopped.
const (
	StoppedAtInvalidEntry StopReason = iota + 1
	StoppedAtAmbiguousEntry
	StoppedByContext
)

// Run is one run of append with an outbox.
type Run struct {
	// StopReason is set by AppendInput.
	StopReason StopReason

	options   Options
	outbox    *client.Outbox
	logClient *client.Client
	report    Reporter
	matcher   matcher
	// hasEarlierQueue reports that an earlier run has left entries, which no upload of this one has tried.
	hasEarlierQueue bool
	hasInput        bool
	// isNew has the IDs that have joined the queue just before the running upload.
	isNew map[string]bool
	// isRetried has those of isNew that have an ID from the input, and were refused or lost.
	isRetried map[string]bool
	// owners caches inputTable.mapAdoptedInputs during an upload.
	owners map[inputID]inputID
	// uploadErr is the failure of the last upload, which ended at uploadTime.
	uploadErr  error
	uploadTime time.Time
	// repeatedCount is the number of entries that an earlier run had saved.
	repeatedCount int
	// missingReceiptCount of those have no file in the receipt directory.
	missingReceiptCount int
}

// OpenRun opens the outbox. The caller must call Close.
func OpenRun(ctx context.Context, logClient *client.Client, options Options, report Reporter) (*Run, error) {
	run := &Run{options: options, logClient: logClient, report: report, isNew: map[string]bool{}, isRetried: map[string]bool{}}
	source, err := inspectSource(options.Source)
	if err := cmp.Or(err, run.checkShard(ctx)); err != nil {
		return nil, err
	}
	if run.outbox, err = client.OpenOutbox(options.OutboxDirectory, options.Shard); err != nil {
		return nil, err
	}
	run.outbox.ReceiptDirectory, run.outbox.RoutesToCountry = options.ReceiptDirectory, true
	run.outbox.KeepsKeyOrder, run.outbox.DropsRefusedPayloads, run.outbox.GetOrderGroup = true, true, run.getOrderGroup
	run.outbox.MayRefuse = func(id []byte) bool { return run.isNew[string(id)] || options.RefusesUnauthorized }
	queuedCount, countErr := run.outbox.CountQueued()
	inputs, err := loadInputs(run.outbox)
	if err := cmp.Or(countErr, err); err != nil {
		return nil, errors.Join(err, run.outbox.Close())
	}
	run.matcher = matcher{outbox: run.outbox, inputs: inputs, source: source, assumption: options.Assumption, isTaken: map[uint64]bool{}, seed: maphash.MakeSeed()}
	run.matcher.omissions.ids = map[inputID][][]byte{}
	if run.hasEarlierQueue = queuedCount > 0; run.hasEarlierQueue && inputs.latest.RunNumber == 0 {
		// On a full disk, only the upload makes room.
		if err := inputs.migrateQueue(); err != nil {
			report.PrintNotice("warning: a later run will not detect a corrected copy of the queued input: %v", err)
		}
	}
	return run, nil
}

// Close closes the outbox. hasSucceeded says that the command will exit with 0, so that its caller has no reason for a retry.
func (r *Run) Close(hasSucceeded bool) error {
	if hasSucceeded {
		if err := r.matcher.inputs.recordSuccess(r.matcher.input != nil); err != nil {
			r.report.PrintNotice("warning: the end of this run was not recorded, so any of its lines will be ambiguous in a later input: %v", err)
		}
	} else if input := r.matcher.input; input != nil && input.IsReadToEnd {
		_ = r.matcher.inputs.storeRecord(input) // Otherwise a later run takes the input for an interrupted one, and asks more often.
	}
	return r.outbox.Close()
}

// AppendInput queues inputs durably, and uploads them after whatever earlier runs queued.
// It stops at an invalid or ambiguous entry, so that another run can continue there.
func (r *Run) AppendInput(ctx context.Context, inputs iter.Seq[Entry]) (err error) {
	startTime := time.Now().Round(0) // A monotonic clock stops while the device sleeps.
	if r.options.SkipsLostEntries {
		r.confirmReceipts(ctx)
		if err := r.outbox.SkipLostEntries(); err != nil {
			return err
		}
	}
	batchDelay := outboxBatchDelay
	if r.matcher.source.Path != "" {
		batchDelay = math.MaxInt64 // A regular file has no pauses.
	}
	for batch, isLast := range batchInputs(ctx, inputs, batchDelay, r.getRetryDelay) {
		r.matcher.isInputComplete = isLast
		if err := r.appendBatch(ctx, batch); err != nil {
			return err
		}
		if r.renewInput(); r.StopReason != 0 {
			break
		}
	}
	r.renewInput()
	if r.repeatedCount > 0 {
		r.report.PrintNotice("%d entries were saved by an earlier run with this outbox, and have their original receipts", r.repeatedCount)
	}
	if r.missingReceiptCount > 0 {
		r.report.PrintNotice("warning: that run wrote no file to %s for %d of them; 'chainlog prove' makes their proofs", r.options.ReceiptDirectory, r.missingReceiptCount)
	}
	switch {
	case ctx.Err() != nil:
		r.StopReason = StoppedByContext
		return entry.Errorf(entry.CodeCanceled, "interrupted; %s to continue", r.getRetryAdvice())
	case r.matcher.awaitedStopID != nil:
		return newMissedStopError()
	case !r.hasInput:
		err = r.uploadQueue(ctx)
	case r.matcher.input != nil && r.StopReason == 0:
		if !r.matcher.isInputComplete {
			// The input has ended after a pause.
			r.matcher.isInputComplete = true
			r.markReplacedEntries()
		}
		r.matcher.finishInput()
	}
	// This follows the input, which thereby counts as used. The results stand, also if the disk is too full for it.
	if pruneErr := r.outbox.PruneUnused(OutboxRetention + max(time.Since(startTime), 0)); pruneErr != nil {
		r.report.PrintNotice("warning: old receipts were not removed: %v", pruneErr)
	}
	return err
}

// renewInput keeps the start of a long-lived input from being pruned before its end.
func (r *Run) renewInput() {
	if err := r.outbox.RenewUsed(); err != nil {
		r.report.PrintNotice("warning: the input's last use was not recorded: %v", err)
	}
}

// validateEntry checks input as it will be stored. Normalization can take a key or the entry past its limit.
func validateEntry(input Entry) error {
	events := slices.Clone(input.Events)
	for index := range events {
		events[index].Key = epcis.NormalizeKey(events[index].Key)
	}
	return cmp.Or(input.Err, (&entry.Entry{Kind: entry.KindEvents, Events: events}).ValidateFields())
}

func (r *Run) appendBatch(ctx context.Context, batch []Entry) error {
	var entries []client.OutboxEntry
	// results has a zero element for each of entries.
	var results []client.Result
	var stopErr error
	namedFingerprints := map[string][]byte{}
	for index, input := range batch {
		if stopErr = validateEntry(input); stopErr != nil {
			r.StopReason = StoppedAtInvalidEntry
			break
		}
		previousMatcher := r.matcher
		queued, result, err := r.identifyEntry(ctx, batch[index:], namedFingerprints)
		if _, isAmbiguous := errors.AsType[ambiguityError](err); isAmbiguous {
			r.StopReason, stopErr = StoppedAtAmbiguousEntry, err
			break
		} else if err != nil {
			return err
		}
		if input.CheckErr != nil && result.Outcome == "" && !r.isAccepted(ctx, queued) {
			// An invalid first entry must not be recorded as the start of an input.
			r.StopReason, stopErr, r.matcher = StoppedAtInvalidEntry, input.CheckErr, previousMatcher
			break
		}
		if r.hasInput, results = true, append(results, result); result.Outcome == "" {
			// The ID covers the keys as the input spells them.
			r.report.NormalizeKeys(queued.Events)
			entries = append(entries, queued)
		}
	}
	uploaded, err := r.appendEntries(ctx, entries)
	clear(r.isRetried)
	if clear(r.isNew); err != nil {
		return err
	}
	for index, result := range results {
		if result.Outcome == "" {
			result, uploaded = uploaded[0], uploaded[1:]
		}
		r.report.PrintResult(batch[index].Number, result)
	}
	if stopErr != nil {
		r.report.PrintResult(batch[len(results)].Number, client.Result{Outcome: client.Refused, Err: stopErr})
	}
	if err := r.report.FlushOutput(); err != nil || r.StopReason != StoppedAtAmbiguousEntry {
		return err
	}
	return stopErr
}

// isAccepted reports whether queued is in the queue or in the log, so that Enqueue skips it.
func (r *Run) isAccepted(ctx context.Context, queued client.OutboxEntry) bool {
	if r.wasSaved(queued) {
		r.confirmReceipts(ctx)
	}
	stored, err := r.outbox.GetResult(queued.ID)
	return err == nil && stored.Outcome != client.Refused
}

// identifyEntry returns the first of inputs with its outbox ID, and a result if it must not be queued.
// namedFingerprints has those of the batch's earlier entries with an ID.
func (r *Run) identifyEntry(ctx context.Context, inputs []Entry, namedFingerprints map[string][]byte) (queued client.OutboxEntry, result client.Result, err error) {
	input, mayBeStored := inputs[0], true
	queued = client.OutboxEntry{Events: input.Events, IfLastPosition: input.IfLastPosition, Fingerprint: computeFingerprints(input.Events, input.IfLastPosition)}
	if input.ID != "" {
		queued.ID = append(namedLines.encodePrefix(), input.ID...)
	} else if err = r.selectInput(ctx, inputs); err == nil {
		if queued.ID, mayBeStored, err = r.matcher.assignID(input, queued.Fingerprint); err == nil {
			err = r.matcher.recordID(queued.ID, mayBeStored)
		}
	}
	if err != nil {
		return queued, result, err
	}
	var stored client.OutboxResult
	if mayBeStored {
		if stored, err = r.outbox.GetResult(queued.ID); err != nil && entry.GetCode(err) != entry.CodeNotFound {
			return queued, client.Result{Outcome: client.Unknown, Err: r.newQueuedError(err)}, nil
		}
	}
	isAccepted := stored.Outcome == client.Saved || stored.Outcome == client.Unknown
	if input.ID != "" {
		earlier := namedFingerprints[input.ID]
		if isAccepted || stored.IsLost() {
			earlier = stored.Fingerprint
		}
		if earlier != nil && !bytes.Equal(earlier, queued.Fingerprint) {
			return queued, client.Result{Outcome: client.Refused, Err: entry.Errorf(entry.CodeAlreadyExists,
				"id %q belongs to a line with another key, type, payload or condition; send that line unchanged, or use a new id", input.ID)}, nil
		}
		namedFingerprints[input.ID] = queued.Fingerprint
	}
	r.isNew[string(queued.ID)] = !isAccepted
	if input.ID != "" && stored.Outcome == client.Refused {
		r.isRetried[string(queued.ID)] = true
	}
	return queued, result, nil
}

// selectInput calls matcher.selectInput for the run's first entry without an ID, which is inputs[0].
func (r *Run) selectInput(ctx context.Context, inputs []Entry) error {
	if r.matcher.input != nil {
		return nil
	}
	if invalidIndex := slices.IndexFunc(inputs, func(input Entry) bool { return input.Err != nil }); invalidIndex >= 0 {
		inputs = inputs[:invalidIndex]
	}
	unnamed := slices.DeleteFunc(slices.Clone(inputs), func(input Entry) bool { return input.ID != "" })
	return r.matcher.selectInput(unnamed, func() { r.confirmReceipts(ctx) })
}
