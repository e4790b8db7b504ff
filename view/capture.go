package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
)

// pendingSnapshot is a capture at a checkpoint.
type pendingSnapshot struct {
	manifest  snapshot.Manifest
	capture   *rowstore.Capture
	chainHash entry.Hash
	// rebuilds replace the captured rows that were pending, whose states include erased events.
	rebuilds map[entry.KeyHash]*rowRebuild
	// expiredThrough is the table's at the checkpoint.
	expiredThrough int64
	// superseded ends when a later capture needs no rebuilds. It is nil without rebuilds.
	superseded context.Context
}

// captureSnapshot captures the table, which has just applied the checkpoint record, and in which no
// stub cites a later tombstone.
func (s *shardView) captureSnapshot(record *client.Record) *pendingSnapshot {
	s.table.restagePendingPins()
	s.table.commitRows()
	rebuilds := map[entry.KeyHash]*rowRebuild{}
	for keyHash := range s.table.rebuilds.rows {
		var row snapshot.Row
		s.table.store.GetRow(keyHash, &row)
		rebuilds[keyHash] = s.table.newRowRebuild(row, &stubTracker{})
	}
	return &pendingSnapshot{capture: s.table.store.StartCapture(), chainHash: record.ChainHash, rebuilds: rebuilds, expiredThrough: s.table.expiredThrough, manifest: snapshot.Manifest{
		ShardID: s.id, Checkpoint: record.Position, VerifierStateHash: record.Entry.Checkpoint.StateHash,
		ViewName: s.table.definition.Name, ViewVersion: s.table.definition.Version, EventCount: s.table.eventCount,
	}}
}

// errSnapshotObsolete reports that a snapshot with rebuilds was superseded, or that a tombstone after its checkpoint has erased one of their events.
var errSnapshotObsolete = errors.New("the snapshot became obsolete before its pending rows were rebuilt")

// errHistoryUnavailable ends a snapshot, because its capture would save every changed and erased row during an outage.
var errHistoryUnavailable = errors.New("the history of a pending row is unavailable")

// rebuildRows computes the pending rows as of the checkpoint. It must succeed before readPage is called.
func (p *pendingSnapshot) rebuildRows() error {
	if len(p.rebuilds) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(p.superseded)
	defer cancel(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRebuilds)
	for _, rebuild := range p.rebuilds {
		rebuild.onUnavailable = func(err error) { cancel(fmt.Errorf("%w: %w", errHistoryUnavailable, err)) }
		group.Go(func() error {
			if err := rebuild.fetchAndReduce(ctx); err != nil && p.superseded.Err() == nil {
				return cmp.Or(context.Cause(ctx), err)
			} else if err != nil || len(rebuild.laterStubs) != 0 {
				return errSnapshotObsolete
			}
			rebuild.row = rebuild.row.Clone()
			return nil
		})
	}
	return group.Wait()
}

// readPage returns the snapshot's rows of one page, which are valid until the next use of reader.
func (p *pendingSnapshot) readPage(reader *rowstore.PageReader, number uint32) ([]snapshot.Row, error) {
	rows, err := reader.ReadPage(p.capture, number)
	if len(p.rebuilds) == 0 {
		return rows, err
	}
	kept := rows[:0]
	for _, row := range rows {
		if rebuild := p.rebuilds[row.KeyHash]; rebuild == nil {
			kept = append(kept, row)
		} else if !rebuild.isExpired(p.expiredThrough) {
			kept = append(kept, rebuild.row)
		}
	}
	return kept, err
}

// encodeChunks is a viewsource.ChunkEncoder. It reads only the pages of the given chunks, in slices of time.
func (p *pendingSnapshot) encodeChunks(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		pacer := workPacer{resumedAt: time.Now()}
		reader := rowstore.PageReader{Yield: func() { pacer.yieldProcessor(context.Background()) }}
		// parts is nil until the current page is read, and firstIndex is that of its first chunk.
		var parts [][]snapshot.Row
		firstIndex := 0
		for index, reference := range p.manifest.Chunks {
			if reference.Page != p.manifest.Chunks[firstIndex].Page {
				parts, firstIndex = nil, index
			}
			if !hashes[reference.Hash] {
				continue
			}
			if parts == nil {
				rows, err := p.readPage(&reader, reference.Page)
				if err != nil {
					yield(nil, err)
					return
				}
				parts = snapshot.SplitRows(rows)
			}
			if !yield(snapshot.NewChunk(parts[index-firstIndex]).Encode(), nil) {
				return
			}
		}
	}
}
