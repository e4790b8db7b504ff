package view

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// maxConcurrentRebuilds bounds the key histories, or batches of them, that a shard fetches at a time.
const maxConcurrentRebuilds = 8

// applyTombstone stages the removal of every row that the tombstone matches, or starts its rebuild.
func (t *table) applyTombstone(ctx context.Context, position uint64, tombstone *entry.Entry) {
	var row snapshot.Row
	targetsByKey := map[entry.KeyHash][]entry.Target{}
	for _, target := range tombstone.Tombstone.Targets {
		if target.Position == 0 || tombstone.Tombstone.ErasesKey(target) && t.store.GetRow(target.KeyHash, &row) && row.LastPosition <= target.Position {
			t.store.StageDeletion(target.KeyHash)
			t.endRebuild(target.KeyHash)
		} else {
			targetsByKey[target.KeyHash] = append(targetsByKey[target.KeyHash], target)
		}
	}
	for keyHash, targets := range targetsByKey {
		if !t.store.GetRow(keyHash, &row) {
			continue
		}
		part := &entry.Entry{Grant: tombstone.Grant, Tombstone: &entry.Tombstone{Targets: targets, HasLinks: tombstone.Tombstone.HasLinks}}
		rebuild := &rowRebuild{table: t, position: position, tombstone: part, lastPosition: row.LastPosition, expected: row, erased: new(rowErasures)}
		matches := t.builder.addTombstone(&rebuild.expected, position, part)
		if matches == nil {
			continue
		}
		if !row.IsStub() && t.rebuilds.rows[keyHash] == nil && isStateFinal(part, matches, t.stubs.isOmitted) {
			t.store.StageRow(&rebuild.expected, 0)
			continue
		}
		if !row.IsStub() && slices.ContainsFunc(matches, part.Tombstone.ErasesKey) {
			// The old state would give later events a wrong deadline. A stub gets a lower bound instead.
			rowstore.ConvertToStub(&rebuild.expected)
		}
		rebuild.erased.addTombstone(position, part, matches)
		t.stubs.forgetKey(keyHash)
		t.startRebuild(ctx, rebuild)
	}
	t.builder.clearBuffers()
}

// isStateFinal reports whether matches of tombstone change nothing in a state that has omitted the bodies for which isOmitted holds.
func isStateFinal(tombstone *entry.Entry, matches []entry.Target, isOmitted func(eventAddress) bool) bool {
	return !tombstone.Tombstone.HasLinks && !slices.ContainsFunc(matches, func(target entry.Target) bool {
		return target.IsBounded() || !isOmitted(eventAddress{target.KeyHash, target.Position, target.Index})
	})
}

// rebuildExpiringStubs replaces each of changedStubs that a checkpoint with the given timestamp may
// remove by the row that a replay of the log would have. Definition.GetRetention needs its state.
func (t *table) rebuildExpiringStubs(ctx context.Context, timestamp int64) error {
	defer t.tailFailure.Store(nil)
	var rebuilds []*rowRebuild
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRebuilds)
	for keyHash := range t.changedStubs {
		var row snapshot.Row
		if !t.store.GetRow(keyHash, &row) || !row.IsStub() {
			delete(t.changedStubs, keyHash)
		} else if t.definition.isPastDeadline(&row, timestamp) && !t.definition.hasPin(&row) {
			rebuild := t.newRowRebuild(row, &t.stubs)
			rebuild.onUnavailable = func(err error) { t.tailFailure.Store(entry.AsError(err)) }
			rebuilds = append(rebuilds, rebuild)
			group.Go(func() error { return rebuild.fetchAndReduce(ctx) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, rebuild := range rebuilds {
		t.store.StageRow(&rebuild.row, 0)
		t.endRebuild(rebuild.row.KeyHash)
		rebuild.trackLaterStubs()
	}
	return nil
}

// newRowRebuild returns the rebuild of row as of the table's position.
func (t *table) newRowRebuild(row snapshot.Row, stubs *stubTracker) *rowRebuild {
	row.Key, row.State = nil, nil
	return &rowRebuild{table: t, stubs: stubs, position: t.position, lastPosition: row.LastPosition, expected: row, erased: new(rowErasures)}
}

// rowRebuild computes a row again from its key's history, without the erased
// events. The history comes from a replica and is checked against the row's
// history hash, so the replica can neither alter it nor hide a tombstone.
type rowRebuild struct {
	table *table
	// stubs is the table's tracker, or an empty one for a rebuild in the background.
	stubs *stubTracker
	// base, if not nil, is the result for the start of the history, which this rebuild continues.
	base *rowRebuild
	// position and tombstone, with only the row's targets, are those being applied, or else the table's position and nil.
	position  uint64
	tombstone *entry.Entry
	// lastPosition is the row's LastPosition before the tombstone.
	lastPosition uint64
	// expected has the row's permanent fields after the tombstone.
	expected snapshot.Row
	// erased holds the targets of the history's tombstones that are known so far.
	erased *rowErasures
	// onUnavailable, if not nil, receives the error of each read of the history that gets no answer. The source retries it.
	onUnavailable func(error)

	row snapshot.Row
	// wholeHistory is nil unless row has restarted. It has the permanent fields of a row that has not.
	wholeHistory *snapshot.Row
	// remainders has one element for each of erased.keyErasures that row has not reached.
	remainders []*rowRemainder
	// laterStubs maps the stubs that the history's tombstones do not explain to the positions that they cite.
	laterStubs map[eventAddress]uint64
}

func (r *rowRebuild) trackLaterStubs() {
	for address, tombstonePosition := range r.laterStubs {
		r.stubs.addEvent(address, tombstonePosition)
	}
}

// getFirstPosition returns the first position of the history that r needs.
func (r *rowRebuild) getFirstPosition() uint64 {
	if r.base != nil {
		return r.base.getVerifiedRow().LastPosition + 1
	}
	return r.expected.FirstPosition
}

func (r *rowRebuild) fetchAndReduce(ctx context.Context) error {
	return r.table.source.ReadHistory(ctx, r.expected.KeyHash, r.getFirstPosition(), r.lastPosition, func(history viewsource.History) error {
		return r.reduceAndVerify(ctx, history)
	})
}

func (r *rowRebuild) reduceAndVerify(ctx context.Context, history viewsource.History) error {
	// A tombstone follows its targets. If one changes the state
	// of the first pass, a second pass applies it from the start, so history need not be buffered.
	for range 2 {
		isComplete, err := r.reduceHistory(ctx, history)
		if err != nil {
			return err
		}
		if isComplete {
			return r.checkLaterStubs(ctx)
		}
	}
	return r.newMismatchError()
}

// reduceHistory computes r.row, and reports whether its state omits all erased events.
func (r *rowRebuild) reduceHistory(ctx context.Context, history viewsource.History) (isComplete bool, err error) {
	builder := rowBuilder{definition: r.table.definition}
	r.row = snapshot.Row{KeyHash: r.expected.KeyHash, FirstPosition: r.expected.FirstPosition}
	if r.wholeHistory = nil; r.base != nil {
		if r.row = r.base.row; r.base.wholeHistory != nil {
			copied := *r.base.wholeHistory
			r.wholeHistory = &copied
		}
	}
	r.laterStubs = map[eventAddress]uint64{}
	r.startRemainders()
	var found []matchedTombstone
	for record, err := range history {
		if err == nil && slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool { return r.isRowEvent(&event) }) {
			err = r.restartExpiredRow(ctx, record)
		}
		if err != nil {
			if r.onUnavailable != nil && !entry.GetCode(err).IsIntegrityFailure() {
				r.onUnavailable(err)
			}
			return false, err
		}
		if record.Entry.Kind != entry.KindTombstone {
			r.reduceEvents(&builder, record)
		} else if matches := r.addTombstone(&builder, record.Position, record.Entry); matches != nil && !r.erased.HasTombstone(record.Position) {
			header := &entry.Entry{Grant: record.Entry.Grant, Tombstone: &entry.Tombstone{HasLinks: record.Entry.Tombstone.HasLinks}}
			found = append(found, matchedTombstone{record.Position, header, matches})
		}
	}
	if r.tombstone != nil {
		r.addTombstone(&builder, r.position, r.tombstone)
	}
	if r.getVerifiedRow().HistoryHash != r.expected.HistoryHash {
		return false, r.newMismatchError()
	}
	isComplete = !slices.ContainsFunc(found, func(matched matchedTombstone) bool {
		// A tombstone without links can precede one with links, whose links then do not count.
		return r.erased.HasLinks() || !isStateFinal(matched.header, matched.matches, r.isOmitted)
	})
	for _, matched := range found {
		r.erased.addTombstone(matched.position, matched.header, matched.matches)
	}
	maps.DeleteFunc(r.laterStubs, func(address eventAddress, _ uint64) bool { return r.erased.coversEvent(address) })
	return isComplete, nil
}

// matchedTombstone is a tombstone of a history, with the targets that match the row.
type matchedTombstone struct {
	position uint64
	header   *entry.Entry
	matches  []entry.Target
}

// isOmitted reports whether the current pass reduces an event without its body.
func (r *rowRebuild) isOmitted(address eventAddress) bool {
	return r.laterStubs[address] != 0 || r.erased.coversEvent(address) || r.stubs.isOmitted(address)
}

func (r *rowRebuild) isRowEvent(event *entry.Event) bool {
	return event.KeyHash == r.row.KeyHash && !r.table.definition.ignoresEvent(event)
}

// findErasure is the Event.FindErasure of the row. A view that has no earlier row of the key must get the same result.
func (r *rowRebuild) findErasure(position uint64, index int) entry.Erasure {
	if position < r.row.FirstPosition {
		return entry.Erasure{}
	}
	return r.erased.FindErasure(position, index, r.row.KeyHash)
}

func (r *rowRebuild) addTombstone(builder *rowBuilder, position uint64, tombstone *entry.Entry) []entry.Target {
	r.applyRemainder(position)
	if r.wholeHistory != nil {
		builder.addTombstone(&r.row, position, tombstone)
	}
	return builder.addTombstone(r.getVerifiedRow(), position, tombstone)
}

func (r *rowRebuild) reduceEvents(builder *rowBuilder, record *client.Record) {
	if r.erased.HasLinks() {
		builder.findErasure = r.findErasure
	}
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if !r.isRowEvent(event) {
			continue
		}
		address := eventAddress{event.KeyHash, record.Position, index}
		if event.ErasedBy != 0 {
			r.laterStubs[address] = event.ErasedBy
		}
		if r.wholeHistory != nil {
			builder.addEvent(r.wholeHistory, record, index, false)
		}
		if r.row.FirstPosition == 0 {
			r.row = snapshot.Row{KeyHash: event.KeyHash, FirstPosition: record.Position}
		}
		hasBody := !r.isOmitted(address)
		for _, remainder := range r.remainders {
			remainder.addEvent(&r.row, builder, record, index, hasBody)
		}
		builder.addEvent(&r.row, record, index, hasBody)
	}
}

// checkLaterStubs fails unless a tombstone after the one being applied covers each of r.laterStubs.
func (r *rowRebuild) checkLaterStubs(ctx context.Context) error {
	for address, position := range r.laterStubs {
		tombstone, err := r.table.getCitedTombstone(ctx, position, r.position)
		if err != nil {
			return err
		}
		if !tombstone.Covers(position, address.position, address.index, address.keyHash) {
			return entry.Errorf(entry.CodeInvalidStub, "the stub at position %d, index %d cites position %d, which does not erase it", address.position, address.index, position)
		}
	}
	return nil
}

// getCitedTombstone returns the tombstone at a position that a stub cites, or one
// without targets if that position is not after minPosition or is known to be rejected.
func (t *table) getCitedTombstone(ctx context.Context, position, minPosition uint64) (*entry.Tombstone, error) {
	if _, isRejected := t.rejectedTombstones.Load(position); isRejected || position <= minPosition {
		return &entry.Tombstone{}, nil
	}
	return t.source.GetTombstone(ctx, position)
}

func (r *rowRebuild) newMismatchError() error {
	return entry.Errorf(entry.CodeChainMismatch, "the key history from position %d to %d does not match the row's history hash", r.expected.FirstPosition, r.lastPosition)
}
