package view

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	maxBatchRowCount = proof.MaxSelectorKeys / 2
	// maxBatchBytes bounds the histories that one batch buffers. That of a single row is not buffered.
	maxBatchBytes = 32 << 20
	// batchSplitFactor divides the size of a batch that has failed.
	batchSplitFactor = 8
	// smallBatchRowCount is the size up to which a batch is as cheap as a single row. After one failure, its rows are fetched singly.
	smallBatchRowCount = batchSplitFactor
	// rowsPerCommit bounds the work for which a worker delays the tail.
	rowsPerCommit = 64
)

var errBatchTooLarge = errors.New("the histories of a batch exceed maxBatchBytes")

// runRebuilds is one worker. It fetches and reduces concurrently with the tail, and borrows the
// table only to take a batch and to store its results.
func (t *table) runRebuilds(ctx context.Context) {
	var batch []*pendingRow
	for t.writer.borrowTable(ctx, func() { batch = t.takeBatch(len(batch)) }) && len(batch) != 0 {
		isReduced := t.reduceBatch(ctx, batch)
		for rows := range slices.Chunk(batch, rowsPerCommit) {
			t.writer.borrowTable(ctx, func() { t.commitSteps(rows, isReduced, len(batch)) })
		}
	}
}

// takeBatch returns the next rows of a worker whose last batch had previousSize, or none if the worker must end.
// Large batches may use a quarter of the cores, and further ones only if readers wait for them.
func (t *table) takeBatch(previousSize int) []*pendingRow {
	q := &t.rebuilds
	if previousSize > smallBatchRowCount {
		q.batchCount--
	}
	for _, keyHash := range t.hidden.takeRequested() {
		if pending := q.rows[keyHash]; pending != nil && !pending.isRequested {
			pending.isRequested, q.requested = true, append(q.requested, pending)
		}
	}
	batch := takeRows(nil, &q.requested, maxBatchRowCount)
	if len(batch) != 0 {
		// Otherwise a reader that asks for the rows in turn would cause one request for each row.
		batch = takeRows(batch, &q.waiting, smallBatchRowCount)
	} else if q.batchCount < max(runtime.GOMAXPROCS(0)/4, 1) {
		batch = takeRows(nil, &q.waiting, maxBatchRowCount)
	}
	switch {
	case len(batch) == 0:
		q.workerCount--
	case len(batch) > smallBatchRowCount:
		q.batchCount++
	default:
		// A single row is retried without a limit, and readers can request small batches for ever, so another worker must take the rest.
		t.startWorkers(len(q.waiting) + len(q.requested))
	}
	return batch
}

func (t *table) commitSteps(rows []*pendingRow, isReduced map[*pendingRow]bool, batchSize int) {
	for _, pending := range rows {
		switch {
		case pending.ctx.Err() != nil:
		case isReduced[pending]:
			t.finishStep(pending)
		default:
			pending.maxBatchSize = max(batchSize/batchSplitFactor, 1)
			t.enqueueRebuilds(pending)
		}
	}
	t.builder.clearBuffers()
	t.changeRows(t.servedPosition, t.commitStaged)
}

// takeRows extends the batch rows from queue, to at most limit rows. It also removes from queue the rows that are
// obsolete or were taken from the other queue.
func takeRows(rows []*pendingRow, queue *[]*pendingRow, limit int) []*pendingRow {
	for _, pending := range rows {
		limit = min(limit, pending.maxBatchSize)
	}
	for ; len(*queue) != 0; (*queue)[0], *queue = nil, (*queue)[1:] {
		if pending := (*queue)[0]; pending.isWaiting && pending.ctx.Err() == nil {
			if limit = min(limit, pending.maxBatchSize); len(rows) >= limit {
				break
			}
			rows, pending.isWaiting = append(rows, pending), false
		}
	}
	return rows
}

// reduceBatch runs the steps of rows, and returns those that have succeeded.
func (t *table) reduceBatch(ctx context.Context, rows []*pendingRow) (isReduced map[*pendingRow]bool) {
	if pending := rows[0]; len(rows) == 1 {
		var failure *entry.Error
		pending.step.onUnavailable = func(err error) {
			failure = entry.AsError(err)
			t.rebuildFailure.Store(failure)
		}
		defer func() { t.rebuildFailure.CompareAndSwap(failure, nil) }()
		// The source has retried already. An error that lasts, such as a revocation, also ends the stream.
		for backoff := viewsource.NewBackoff(); pending.ctx.Err() == nil && pending.step.fetchAndReduce(pending.ctx) != nil; {
			wait.Sleep(pending.ctx, backoff.GetNextDelay(nil))
		}
		return map[*pendingRow]bool{pending: pending.ctx.Err() == nil}
	}
	histories, keyHashes := make(bufferedHistories, len(rows)), make([]entry.KeyHash, len(rows))
	from, to := uint64(math.MaxUint64), uint64(0)
	for index, pending := range rows {
		history := &bufferedHistory{from: pending.step.getFirstPosition(), to: pending.step.lastPosition}
		keyHashes[index], from, to = pending.step.expected.KeyHash, min(from, history.from), max(to, history.to)
		histories[keyHashes[index]] = history
	}
	isReduced = make(map[*pendingRow]bool, len(rows))
	// The source raises the alarm for a false history. Any other error that lasts is logged once a row is fetched alone.
	_ = t.source.ReadHistories(ctx, keyHashes, from, to, func(records viewsource.History) (firstErr error) {
		if err := histories.addRecords(records); err != nil {
			return err
		}
		for index, pending := range rows {
			if pending.ctx.Err() == nil {
				err := pending.step.reduceAndVerify(pending.ctx, histories[keyHashes[index]].visitRecords)
				isReduced[pending], firstErr = err == nil, cmp.Or(firstErr, err)
			}
		}
		return firstErr
	})
	return isReduced
}

// bufferedHistory has the records of one key between two positions, inclusive.
type bufferedHistory struct {
	from, to uint64
	records  []*client.Record
}

func (h *bufferedHistory) visitRecords(yield func(*client.Record, error) bool) {
	for _, record := range h.records {
		if !yield(record, nil) {
			return
		}
	}
}

// coversPosition reports false for a nil history.
func (h *bufferedHistory) coversPosition(position uint64) bool {
	return h != nil && h.from <= position && position <= h.to
}

func (h *bufferedHistory) endsAt(position uint64) bool {
	return len(h.records) != 0 && h.records[len(h.records)-1].Position == position
}

type bufferedHistories map[entry.KeyHash]*bufferedHistory

// addRecords distributes records over the histories of their keys.
func (h bufferedHistories) addRecords(records viewsource.History) error {
	byteCount := 0
	for record, err := range records {
		if err != nil {
			return err
		}
		for index := range record.Entry.Events {
			event := &record.Entry.Events[index]
			byteCount += len(event.Key) + len(event.Payload) + tailEventOverheadBytes
			if history := h[event.KeyHash]; history.coversPosition(record.Position) && !history.endsAt(record.Position) {
				history.records = append(history.records, record)
			}
		}
		if record.Entry.Kind == entry.KindTombstone {
			h.addTombstone(record)
		}
		if byteCount > maxBatchBytes {
			return errBatchTooLarge
		}
	}
	return nil
}

// addTombstone gives each history a copy of record with only the targets of its key.
func (h bufferedHistories) addTombstone(record *client.Record) {
	for _, target := range record.Entry.Tombstone.Targets {
		history := h[target.KeyHash]
		if !history.coversPosition(record.Position) {
			continue
		}
		if !history.endsAt(record.Position) {
			history.records = append(history.records, &client.Record{Record: record.Record, Entry: &entry.Entry{Kind: entry.KindTombstone, Grant: record.Entry.Grant, Tombstone: &entry.Tombstone{HasLinks: record.Entry.Tombstone.HasLinks}}})
		}
		copied := history.records[len(history.records)-1].Entry.Tombstone
		copied.Targets = append(copied.Targets, target)
	}
}
