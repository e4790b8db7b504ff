package view

import (
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// A view that replays a compacted log may lack the payload that pinned a row, and so removes that row at its deadline. Other views converge
// with it: after the deadline, the key's next event replaces the row, and the tombstone that unpins it removes it.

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

// getContinuedRow reads the row that the next event of keyHash continues. It removes one that only its pin has kept.
func (t *table) getContinuedRow(keyHash entry.KeyHash, row *snapshot.Row) (found bool) {
	if found = t.store.GetRow(keyHash, row); found && t.definition.isPastDeadline(row, t.expiredThrough) {
		t.store.StageDeletion(keyHash)
		t.endRebuild(keyHash)
		return false
	}
	return found
}

// isExpired reports whether the checkpoint with the timestamp expiredThrough would have removed the rebuilt row.
func (r *rowRebuild) isExpired(expiredThrough int64) bool {
	return r.row.Expiry&r.table.definition.getPinMask() == 0 && r.table.definition.isPastDeadline(&r.row, expiredThrough)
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
