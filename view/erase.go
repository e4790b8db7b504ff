package view

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// maxConcurrentRebuilds bounds the key histories, or batches of them, that a shard fetches at a time.
const maxConcurrentRebuilds = 8

// applyTombstone stages the removal of every row that the tombstone matches, or starts its rebuild.
func (t *table) applyTombstone(ctx context.Context, position uint64, tombstone *entry.Tombstone) {
	eventTargets := map[entry.KeyHash][]entry.Target{}
	for _, target := range tombstone.Targets {
		if target.Position == 0 {
			t.store.StageDeletion(target.KeyHash)
			t.endRebuild(target.KeyHash)
		} else {
			eventTargets[target.KeyHash] = append(eventTargets[target.KeyHash], target)
		}
	}
	for keyHash, targets := range eventTargets {
		var row snapshot.Row
		if !t.store.GetRow(keyHash, &row) {
			continue
		}
		rebuild := &rowRebuild{table: t, position: position, targets: targets, expected: row}
		matches := t.builder.addTombstone(&rebuild.expected, position, targets)
		if matches == nil {
			continue
		}
		if !row.IsStub() && t.rebuilds.rows[keyHash] == nil && !slices.ContainsFunc(matches, func(address eventAddress) bool { return !t.stubs.isOmitted(address) }) {
			t.store.StageRow(&rebuild.expected, 0)
			continue
		}
		rebuild.lastPosition, rebuild.erased = row.LastPosition, map[eventAddress]bool{}
		rebuild.addErased(matches)
		t.stubs.forgetKey(keyHash)
		t.startRebuild(ctx, rebuild)
	}
	t.builder.clearBuffers()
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
	return &rowRebuild{table: t, stubs: stubs, position: t.position, lastPosition: row.LastPosition, expected: row, erased: map[eventAddress]bool{}}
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
	// position and targets are those of the tombstone being applied, or else the table's position and nil.
	position uint64
	targets  []entry.Target
	// lastPosition is the row's LastPosition before the tombstone.
	lastPosition uint64
	// expected has the row's permanent fields after the tombstone.
	expected snapshot.Row
	// erased holds the targets of the history's tombstones that are known so far.
	erased map[eventAddress]bool
	// onUnavailable, if not nil, receives the error of each read of the history that gets no answer. The source retries it.
	onUnavailable func(error)

	row snapshot.Row
	// wholeHistory is nil unless row has restarted. It has the permanent fields of a row that has not.
	wholeHistory *snapshot.Row
	// laterStubs maps the stubs that the history's tombstones do not explain to the positions that they cite.
	laterStubs map[eventAddress]uint64
}

func (r *rowRebuild) addErased(addresses []eventAddress) {
	for _, address := range addresses {
		r.erased[address] = true
	}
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
	// A tombstone follows its targets. If the replica sent a body that one of
	// them erases, a second pass omits it, so history need not be buffered.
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
	var found []eventAddress
	for record, err := range history {
		if err == nil && slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool { return event.KeyHash == r.row.KeyHash }) {
			err = r.restartExpiredRow(ctx, record)
		}
		if err != nil {
			if r.onUnavailable != nil && !entry.GetCode(err).IsIntegrityFailure() {
				r.onUnavailable(err)
			}
			return false, err
		}
		if record.Entry.Kind == entry.KindTombstone {
			found = append(found, r.addTombstone(&builder, record.Position, record.Entry.Tombstone.Targets)...)
		} else {
			r.reduceEvents(&builder, record)
		}
	}
	r.addTombstone(&builder, r.position, r.targets)
	if r.getVerifiedRow().HistoryHash != r.expected.HistoryHash {
		return false, r.newMismatchError()
	}
	isComplete = true
	for _, address := range found {
		_, isStub := r.laterStubs[address]
		isComplete = isComplete && (isStub || r.erased[address] || r.stubs.isOmitted(address))
	}
	r.addErased(found)
	for address := range r.erased {
		delete(r.laterStubs, address)
	}
	return isComplete, nil
}

func (r *rowRebuild) addTombstone(builder *rowBuilder, position uint64, targets []entry.Target) []eventAddress {
	if r.wholeHistory != nil {
		builder.addTombstone(&r.row, position, targets)
	}
	return builder.addTombstone(r.getVerifiedRow(), position, targets)
}

func (r *rowRebuild) reduceEvents(builder *rowBuilder, record *client.Record) {
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if event.KeyHash != r.row.KeyHash {
			continue
		}
		address := eventAddress{event.KeyHash, record.Position, index}
		if event.ErasedBy != 0 {
			r.laterStubs[address] = event.ErasedBy
		}
		if r.wholeHistory != nil {
			builder.addEvent(r.wholeHistory, record, index, false)
		}
		builder.addEvent(&r.row, record, index, event.ErasedBy == 0 && !r.erased[address] && !r.stubs.isOmitted(address))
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
