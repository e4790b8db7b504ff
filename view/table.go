package view

import (
	"bytes"
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// eventsPerPage is the length of a page's range of the log. A row belongs to the
// page of its first event. Snapshots depend on the value.
const eventsPerPage = 8192

// table applies the records of one shard to its rows and index. One goroutine
// writes to it.
type table struct {
	definition *Definition
	source     viewsource.Source
	store      *rowstore.Store
	builder    rowBuilder
	// onCommit is called after each commit with the served position.
	onCommit func(servedPosition uint64)

	// indexMutex makes the index, the store and servedPosition change together.
	// Reads of single rows do not take it, so a long ReadAt does not delay them.
	indexMutex sync.RWMutex
	index      Index
	// servedPosition is the position that the committed rows reflect, or 0 if they may not be served.
	servedPosition uint64

	// position and eventCount include the staged changes.
	position, eventCount uint64
	// isServing is false while the view is starting.
	isServing bool
	stubs     stubTracker
	row       snapshot.Row
	// rejectedTombstones are the rejected entries that stubs have cited. A reset keeps them.
	rejectedTombstones []uint64
}

// resetRows returns the table to position 0.
func (t *table) resetRows() {
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	t.store.Clear()
	t.builder.clearBuffers()
	t.servedPosition, t.position, t.eventCount, t.isServing, t.stubs = 0, 0, 0, false, stubTracker{}
	if t.definition.NewIndex != nil {
		t.index = t.definition.NewIndex()
	}
}

// isExact reports whether the rows are what the log up to position defines: no
// stub so far cites a later tombstone.
func (t *table) isExact() bool { return t.stubs.isEmpty() }

// applyRecord stages the next record, and commits if enough is staged. After an
// error the table must be reset.
func (t *table) applyRecord(ctx context.Context, record *client.Record) error {
	switch {
	case record.Rejected != nil:
	case record.Entry.Kind == entry.KindEvents:
		t.applyEvents(record)
	case record.Entry.Kind == entry.KindTombstone:
		// Rebuilding a row waits for the network, so publish what is complete first.
		t.commitRows()
		if err := t.applyTombstone(ctx, record.Position, record.Entry.Tombstone); err != nil {
			return err
		}
		t.stubs.resolveTombstone(record.Position)
	case record.Entry.Kind == entry.KindCheckpoint && len(t.definition.Expiry) != 0:
		t.commitRows()
		t.position = record.Position
		t.removeExpired(record.Timestamp)
	}
	if t.stubs.isCited(record.Position) {
		t.rejectedTombstones = append(t.rejectedTombstones, record.Position)
		return &invalidTombstoneError{position: record.Position}
	}
	t.position = record.Position
	if t.store.IsStagingFull() {
		t.commitRows()
	}
	return nil
}

// prefetchRows prefetches the rows of the first events of records, and returns the number of records that it covered.
func (t *table) prefetchRows(records []client.Record) (recordCount int) {
	keyHashes := make([]entry.KeyHash, 0, rowstore.MaxPrefetchCount)
	for ; recordCount < len(records) && len(keyHashes) < cap(keyHashes); recordCount++ {
		events := records[recordCount].Entry.Events
		for index := range min(len(events), cap(keyHashes)-len(keyHashes)) {
			keyHashes = append(keyHashes, events[index].KeyHash)
		}
	}
	if len(keyHashes) > 1 {
		t.store.Prefetch(keyHashes)
	}
	return recordCount
}

func (t *table) applyEvents(record *client.Record) {
	page, row := uint32(t.eventCount/eventsPerPage), &t.row
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if !t.store.GetRow(event.KeyHash, row) {
			*row = snapshot.Row{KeyHash: event.KeyHash, FirstPosition: record.Position}
		}
		if event.ErasedBy != 0 {
			t.stubs.addEvent(eventAddress{event.KeyHash, record.Position, index}, event.ErasedBy)
		}
		// A stubbed row has no state to continue from. Its tombstone removes or rebuilds it.
		t.builder.addEvent(row, record, index, event.ErasedBy == 0 && !row.IsStub())
		t.store.StageRow(row, page)
	}
	t.eventCount += uint64(len(record.Entry.Events))
}

// loadChunk adds the rows of a snapshot's chunk, whose stubs the caller has checked.
func (t *table) loadChunk(page uint32, chunk *snapshot.Chunk) {
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		if row.IsStub() {
			t.stubs.addTombstone(row.ErasedBy)
		}
		t.store.StageRow(row, page)
		if t.store.IsStagingFull() {
			t.commitRows()
		}
	}
}

// commitRows publishes the staged changes.
func (t *table) commitRows() {
	t.publishChanges(func(position uint64) {
		if t.index != nil {
			t.store.VisitStaged(t.notifyIndex)
		}
		t.store.Commit(position)
	})
}

func (t *table) removeExpired(timestamp int64) {
	var absent snapshot.Row
	t.publishChanges(func(position uint64) {
		t.store.RemoveExpired(position, convertToUnixSeconds(timestamp), func(row *snapshot.Row) {
			if t.index != nil {
				t.notifyIndex(row, &absent)
			}
		})
	})
}

// publishChanges calls change, which moves the store and the index to the given served position.
func (t *table) publishChanges(change func(servedPosition uint64)) {
	var position uint64
	if t.isServing && t.isExact() {
		position = t.position
	}
	t.indexMutex.Lock()
	change(position)
	t.servedPosition = position
	t.indexMutex.Unlock()
	t.onCommit(position)
}

func (t *table) notifyIndex(oldRow, newRow *snapshot.Row) {
	if bytes.Equal(oldRow.State, newRow.State) {
		return
	}
	present := newRow
	if len(newRow.State) == 0 {
		present = oldRow
	}
	t.index.OnChange(Change{Key: present.Key, KeyHash: present.KeyHash, OldState: oldRow.State, NewState: newRow.State})
}
