package view

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// A bounded target without links erases its key at the bound. It removes a row that has not changed since. Otherwise:
//
//  1. From the tombstone on, the row's key, state and salt are those of the events after the bound alone: its remainder.
//  2. The tombstone changes no permanent field but LastPosition and HistoryHash. In particular the deadline stays, so
//     a rebuild reduces the whole row beside the remainder, up to the tombstone.
//  3. Until its rebuild ends, the row is a stub, so that a checkpoint waits for the deadline that later events give it.
//
// Every view therefore removes the row at the same checkpoint, however long its rebuild takes.

// rowErasures has the tombstones that match one row.
type rowErasures struct {
	erasureindex.History
	keyErasures []keyErasure
}

// keyErasure is a bounded target without links.
type keyErasure struct{ bound, tombstonePosition uint64 }

func (e *rowErasures) addTombstone(position uint64, tombstone *entry.Entry, matches []entry.Target) {
	e.AddTombstone(position, tombstone, matches...)
	if index := slices.IndexFunc(matches, tombstone.Tombstone.ErasesKey); index >= 0 {
		e.keyErasures = append(e.keyErasures, keyErasure{matches[index].Position, position})
	}
}

func (e *rowErasures) coversEvent(address eventAddress) bool {
	return e.FindTombstone(address.position, address.index, address.keyHash) != 0
}

// rowRemainder is the reduction of a row's events after the bound of a keyErasure.
type rowRemainder struct {
	keyErasure
	row     snapshot.Row
	builder rowBuilder
}

// addEvent precedes the same call of wholeBuilder for wholeRow.
func (m *rowRemainder) addEvent(wholeRow *snapshot.Row, wholeBuilder *rowBuilder, record *client.Record, index int, hasBody bool) {
	if record.Position > m.bound {
		m.row.Expiry, m.builder.findErasure = wholeRow.Expiry, wholeBuilder.findErasure
		m.builder.addEvent(&m.row, record, index, hasBody)
	}
}

// startRemainders begins a pass. A rebuild that continues another has no tombstone in its part of the history.
func (r *rowRebuild) startRemainders() {
	if r.remainders = nil; r.base == nil {
		for _, erasure := range r.erased.keyErasures {
			r.remainders = append(r.remainders, &rowRemainder{keyErasure: erasure, builder: rowBuilder{definition: r.table.definition}})
		}
	}
}

// applyRemainder replaces the content of r.row if the tombstone at position erases its key.
func (r *rowRebuild) applyRemainder(position uint64) {
	index := slices.IndexFunc(r.remainders, func(remainder *rowRemainder) bool { return remainder.tombstonePosition == position })
	if index < 0 {
		return
	}
	applied := r.remainders[index]
	r.remainders = slices.Delete(r.remainders, index, index+1)
	copyContent(&r.row, &applied.row)
	for _, remainder := range r.remainders {
		if remainder.bound < applied.bound {
			copyContent(&remainder.row, &applied.row)
		}
	}
	if r.wholeHistory != nil && r.row.LastPosition <= applied.bound {
		// A view that never had the part before the restart has removed the row. This deadline has passed, and has no pin.
		r.row = snapshot.Row{KeyHash: r.row.KeyHash, Expiry: 2}
	}
}

func copyContent(to, from *snapshot.Row) {
	to.Salt, to.SkippedCount, to.Key, to.State = from.Salt, from.SkippedCount, from.Key, bytes.Clone(from.State)
}
