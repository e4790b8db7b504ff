package view

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	// maxTailBytes bounds the events that all pending rows buffer, and so the work that ends a
	// rebuild while the table applies nothing else.
	maxTailBytes = 1 << 20
	// tailEventOverheadBytes estimates the memory of a buffered event without its key and payload.
	tailEventOverheadBytes = 256
)

// pendingRow is a row whose state still includes erased events. The table keeps applying new events
// to it, which maintains its permanent fields, but hides it from readers until it is rebuilt.
type pendingRow struct {
	// expected has the permanent fields that the fetched history must give, and tail the later records.
	expected  snapshot.Row
	tail      []client.Record
	tailBytes int
	// movePosition is that of the latest event that continued the row past its deadline. Only a step can restart the row there.
	movePosition uint64
	// step is the next fetch.
	step *rowRebuild
	// isWaiting reports that no worker has taken step. It may join a batch of up to maxBatchSize rows.
	isWaiting    bool
	maxBatchSize int
	// isRequested reports that a reader has waited for the row.
	isRequested bool
	// ctx ends when the rebuild is obsolete.
	ctx    context.Context
	cancel context.CancelFunc
}

// rebuildQueue holds a table's background rebuilds. The table's current writer owns it.
type rebuildQueue struct {
	rows map[entry.KeyHash]*pendingRow
	// requested has the rows that readers wait for, and precedes waiting. A row can be in both.
	waiting, requested []*pendingRow
	// citing maps a position that the table has not reached to the rows whose histories cite it as a
	// tombstone. If it is accepted, it restarts or removes them.
	citing      map[uint64][]*pendingRow
	tailBytes   int
	workerCount int
	workers     sync.WaitGroup
	// batchCount is the number of workers that have over smallBatchRowCount rows.
	batchCount int
	// ctx ends the workers. It is nil before the first rebuild.
	ctx    context.Context
	cancel context.CancelFunc
}

// startRebuild hides a row and rebuilds it in the background.
func (t *table) startRebuild(ctx context.Context, step *rowRebuild) {
	q := &t.rebuilds
	if q.ctx == nil {
		q.ctx, q.cancel = context.WithCancel(ctx)
		q.rows, q.citing = map[entry.KeyHash]*pendingRow{}, map[uint64][]*pendingRow{}
	}
	step.expected.NeedsRebuild = true
	t.store.StageRow(&step.expected, 0)
	step.expected.Key, step.expected.State = nil, nil
	step.stubs = &stubTracker{}
	keyHash := step.expected.KeyHash
	previous := q.rows[keyHash]
	if previous != nil {
		q.stopRow(previous)
	} else if t.hidden.hideRow(keyHash); step.expected.IsStub() {
		t.hiddenStubs.hideRow(keyHash)
	}
	pending := &pendingRow{expected: step.expected, step: step, maxBatchSize: maxBatchRowCount, isRequested: previous != nil && previous.isRequested}
	pending.ctx, pending.cancel = context.WithCancel(q.ctx)
	q.rows[keyHash] = pending
	t.enqueueRebuilds(pending)
}

func (t *table) enqueueRebuilds(rows ...*pendingRow) {
	q := &t.rebuilds
	for _, pending := range rows {
		if pending.isWaiting = true; pending.isRequested {
			q.requested = append(q.requested, pending)
		} else {
			q.waiting = append(q.waiting, pending)
		}
	}
	t.startWorkers(len(rows))
}

func (t *table) startWorkers(maxCount int) {
	q := &t.rebuilds
	for range min(maxCount, maxConcurrentRebuilds-q.workerCount) {
		q.workerCount++
		ctx := q.ctx
		q.workers.Go(func() { t.runRebuilds(ctx) })
	}
}

func (q *rebuildQueue) stopRow(pending *pendingRow) {
	pending.cancel()
	q.dropTail(pending)
}

func (q *rebuildQueue) dropTail(pending *pendingRow) {
	q.tailBytes -= pending.tailBytes
	pending.tail, pending.tailBytes = nil, 0
}

// endRebuild ends the rebuild of keyHash, if there is one. The next commit must replace or remove
// the row, and shows it to readers again.
func (t *table) endRebuild(keyHash entry.KeyHash) {
	if pending := t.rebuilds.rows[keyHash]; pending != nil {
		t.rebuilds.stopRow(pending)
		delete(t.rebuilds.rows, keyHash)
		t.hidden.markRebuilt(keyHash)
		if t.hiddenStubs.hasRow(keyHash) {
			t.hiddenStubs.markRebuilt(keyHash)
		}
	}
}

// stopRebuilds ends every rebuild. The next commit must remove all rows.
func (t *table) stopRebuilds() {
	if q := &t.rebuilds; q.ctx != nil {
		q.cancel()
		q.workers.Wait()
		for keyHash := range q.rows {
			t.endRebuild(keyHash)
		}
		q.ctx, q.waiting, q.requested, q.citing, q.workerCount, q.batchCount = nil, nil, nil, nil, 0, 0
	}
}

// bufferEvents adds a record, which the table has applied, to the tails of its pending rows.
func (t *table) bufferEvents(record *client.Record) {
	q := &t.rebuilds
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		pending := q.rows[event.KeyHash]
		switch {
		case pending == nil || pending.ctx.Err() != nil || t.definition.ignoresEvent(event):
		case event.ErasedBy != 0:
			// The tombstone that the stub cites restarts or removes the row.
			q.stopRow(pending)
		case pending.expected.LastPosition == record.Position, len(pending.tail) != 0 && pending.tail[len(pending.tail)-1].Position == record.Position:
		case q.tailBytes < maxTailBytes && pending.movePosition != record.Position:
			copied, sizeBytes := copyKeyEvents(record, event.KeyHash)
			pending.tail, pending.tailBytes, q.tailBytes = append(pending.tail, copied), pending.tailBytes+sizeBytes, q.tailBytes+sizeBytes
		default:
			// A further step fetches these events.
			q.dropTail(pending)
			t.store.GetRow(event.KeyHash, &pending.expected)
			pending.expected.Key, pending.expected.State = nil, nil
		}
	}
}

// copyKeyEvents returns a copy of record in which the events of other keys are zero.
func copyKeyEvents(record *client.Record, keyHash entry.KeyHash) (_ client.Record, sizeBytes int) {
	events := make([]entry.Event, len(record.Entry.Events))
	for index, event := range record.Entry.Events {
		if event.KeyHash == keyHash {
			event.Type, event.Key, event.Payload = strings.Clone(event.Type), bytes.Clone(event.Key), bytes.Clone(event.Payload)
			events[index], sizeBytes = event, sizeBytes+len(event.Key)+len(event.Payload)
		}
	}
	return client.Record{
		Record: entry.Record{Position: record.Position, Timestamp: record.Timestamp}, Subject: record.Subject, Issuers: record.Issuers,
		Entry: &entry.Entry{Kind: entry.KindEvents, Grant: record.Entry.Grant, Events: events}, LacksHoldPermission: record.LacksHoldPermission,
	}, sizeBytes + (len(events)+1)*tailEventOverheadBytes
}

// resumeCitingRebuilds is called after the record at position. A row that is still waiting for it
// had a history with an invalid stub.
func (t *table) resumeCitingRebuilds(position uint64) {
	rows := slices.DeleteFunc(t.rebuilds.citing[position], func(pending *pendingRow) bool { return pending.ctx.Err() != nil })
	if delete(t.rebuilds.citing, position); len(rows) != 0 {
		t.rejectedTombstones.Store(position, true)
		t.enqueueRebuilds(rows...)
	}
}

// finishStep stages the row of a successful step, or arranges what it still needs.
func (t *table) finishStep(pending *pendingRow) {
	step := pending.step
	switch {
	case len(step.laterStubs) != 0:
		position := slices.Min(slices.Collect(maps.Values(step.laterStubs)))
		if t.rebuilds.citing[position] = append(t.rebuilds.citing[position], pending); position <= t.position {
			t.resumeCitingRebuilds(position)
		}
	case step.getVerifiedRow().HistoryHash != pending.expected.HistoryHash:
		step.base = nil
		pending.step = &rowRebuild{
			table: t, stubs: step.stubs, position: step.position, base: step,
			lastPosition: pending.expected.LastPosition, expected: pending.expected, erased: step.erased,
		}
		t.enqueueRebuilds(pending)
	default:
		builder := rowBuilder{definition: t.definition}
		for index := range pending.tail {
			step.reduceEvents(&builder, &pending.tail[index])
		}
		if step.isExpired(t.expiredThrough) {
			t.store.StageDeletion(step.row.KeyHash)
		} else {
			t.store.StageRow(&step.row, 0)
		}
		t.endRebuild(step.row.KeyHash)
	}
}

// waitForRebuilds commits, and returns once the only pending rows are those that await a later
// tombstone. The table applies nothing meanwhile.
func (t *table) waitForRebuilds() {
	t.commitRows()
	t.writer.lendTable(t.rebuilds.workers.Wait)
}

// waitForRebuild waits for a channel from hiddenRows, and is refused like waitForPosition.
func (s *shardView) waitForRebuild(ctx context.Context, rebuilt <-chan struct{}, minPosition uint64) error {
	select {
	case <-rebuilt:
		return nil
	case <-ctx.Done():
	}
	return s.newWaitError(ctx, minPosition, fmt.Sprintf("the read depends on a key that the view of shard %s is reducing again after an erasure, or removing after its expiry%s",
		s.name, formatCause(describeHistoryFailure(s.table.rebuildFailure.Load()))))
}

// newWaitError returns the error of a read whose ctx has ended while it waited for the given reason.
func (s *shardView) newWaitError(ctx context.Context, minPosition uint64, reason string) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return entry.Errorf(entry.CodeCanceled, "the read of shard %s at position %d was canceled", s.name, minPosition)
	}
	s.refusedReadCount.Add(1)
	return &RefusalError{Shard: s.name, MinPosition: minPosition, cause: entry.Errorf(entry.CodeNotReady, "%s; retry, or ask another view", reason)}
}
