package view

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ReadPendingRows is ReadAt for a query that can tell which rows an erasure may make relevant to it. A row that is being
// reduced again appears in the index and in the Reader as before the erasure, so it includes erased events.
//
// read must pass to [Reader.RequireRows] every row that its result may depend on. It is called again until none of those is pending.
// Or else the caller must read such a row again with [View.ReadRows].
func (v *View) ReadPendingRows(ctx context.Context, minPositions Positions, read func(*Reader) error) (Positions, error) {
	return v.ReadRows(ctx, minPositions, func(reader *Reader) error {
		for name := range minPositions {
			shard := reader.getShard(name)
			if reader.addDependency(shard, shard.table.hiddenStubs.findAny()) || reader.addDependency(shard, shard.table.sweep.done) {
				return nil
			}
		}
		reader.readsPendingRows = true
		return read(reader)
	})
}

// HasPendingRows reports whether any row of the shard is being reduced again.
func (r *Reader) HasPendingRows(shard entry.ShardName) bool {
	return r.getShard(shard).table.hidden.findAny() != nil
}

// IsPendingRow reports whether a row is being reduced again, and then gives it priority.
func (r *Reader) IsPendingRow(shard entry.ShardName, keyHash entry.KeyHash) bool {
	return r.getShard(shard).table.hidden.requestRow(keyHash) != nil
}

// RequireRows repeats the read after the rows of keyHashes that are being reduced again, and gives them priority.
func (r *Reader) RequireRows(shard entry.ShardName, keyHashes iter.Seq[entry.KeyHash]) {
	frozen := r.getShard(shard)
	for keyHash := range keyHashes {
		r.addDependency(frozen, frozen.table.hidden.requestRow(keyHash))
	}
}
