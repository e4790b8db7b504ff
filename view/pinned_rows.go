package view

import (
	"cmp"
	"context"
	"math"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// A view that replays a compacted log may lack the payload that pinned a row, and so removes that row at its deadline. Other views converge
// with it at the tombstone: their rebuild removes the row, or restarts it at the first event after that deadline. That event has
// already moved the row to the page of a new one.

// getPinMask returns the bit of a row's Expiry that holds the result of IsPinned, or 0. The other bits
// are the deadline, which no erasure changes. A stub keeps both.
func (d *Definition) getPinMask() uint32 {
	if d.IsPinned == nil {
		return 0
	}
	return 1
}

// encodePin returns the Expiry of a row with state. It may round deadline up by one second.
func (d *Definition) encodePin(state []byte, deadline uint32) uint32 {
	mask := d.getPinMask()
	if deadline = (min(deadline, math.MaxUint32-mask) + mask) &^ mask; mask != 0 && len(state) != 0 && d.IsPinned(state) {
		return deadline | mask
	}
	return deadline
}

// isPastDeadline reports whether the checkpoint with the timestamp expiredThrough removes row unless it is pinned.
func (d *Definition) isPastDeadline(row *snapshot.Row, expiredThrough int64) bool {
	return row.Expiry != 0 && row.Expiry&^d.getPinMask() <= convertToUnixSeconds(expiredThrough)
}

func (d *Definition) hasPin(row *snapshot.Row) bool { return row.Expiry&d.getPinMask() != 0 }

// getContinuedRow reads the row that the next event of keyHash continues. If only its pin has kept
// the row, isMoved is set, and the next StageRow adds it to another page.
func (t *table) getContinuedRow(keyHash entry.KeyHash, row *snapshot.Row) (found, isMoved bool) {
	if found = t.store.GetRow(keyHash, row); !found || !t.definition.isPastDeadline(row, t.expiredThrough) {
		return found, false
	}
	t.store.StageDeletion(keyHash)
	if !t.definition.hasPin(row) {
		t.endRebuild(keyHash)
		return false, false
	}
	return true, true
}

// restartExpiredRow starts a new r.row at record if, without the erased events, a checkpoint before record removes the current one.
func (r *rowRebuild) restartExpiredRow(ctx context.Context, record *client.Record) error {
	// A row without a FirstPosition was removed by a bounded target, and reduceEvents starts the next.
	if r.table.definition.IsPinned == nil || r.row.FirstPosition == 0 || !r.isExpired(record.Timestamp) {
		return nil
	}
	timestamp, err := getLastCheckpointTime(ctx, r.table.source, r.row.FirstPosition, record.Position)
	if err != nil || !r.isExpired(timestamp) {
		return err
	}
	if r.wholeHistory == nil {
		// As a stub, it gets only the permanent fields of later events.
		stub := r.row
		stub.Key, stub.State, stub.ErasedBy = nil, nil, r.position
		r.wholeHistory = &stub
	}
	r.row = snapshot.Row{KeyHash: r.row.KeyHash, FirstPosition: record.Position}
	for _, remainder := range r.remainders {
		remainder.row = snapshot.Row{}
	}
	return nil
}

// getLastCheckpointTime returns the timestamp of the latest checkpoint from one position to another, or 0 if there is none.
// Replicas evict no checkpoint.
func getLastCheckpointTime(ctx context.Context, source viewsource.Source, from, to uint64) (int64, error) {
	checkpoints, err := source.FindPositions(ctx, entry.KindCheckpoint, from, to)
	if err != nil || len(checkpoints) == 0 {
		return 0, err
	}
	records, err := source.GetRecords(ctx, checkpoints[len(checkpoints)-1:])
	if err != nil {
		return 0, err
	}
	return records[0].Timestamp, nil
}

// getVerifiedRow returns the row whose HistoryHash covers all records that r has reduced.
func (r *rowRebuild) getVerifiedRow() *snapshot.Row { return cmp.Or(r.wholeHistory, &r.row) }

// isExpired reports whether the checkpoint with the timestamp expiredThrough would have removed the rebuilt row.
func (r *rowRebuild) isExpired(expiredThrough int64) bool {
	return !r.table.definition.hasPin(&r.row) && r.table.definition.isPastDeadline(&r.row, expiredThrough)
}

// restagePendingPins changes the page version of each pending row that is past its deadline. Its rebuild
// may remove it from this snapshot, so the page's chunks in the previous snapshot must not be reused.
func (t *table) restagePendingPins() {
	for keyHash := range t.rebuilds.rows {
		var row snapshot.Row
		if t.store.GetRow(keyHash, &row) && t.definition.isPastDeadline(&row, t.expiredThrough) {
			t.store.StageRow(&row, 0)
		}
	}
}
