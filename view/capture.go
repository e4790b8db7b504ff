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
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// pendingSnapshot is a capture at a checkpoint.
type pendingSnapshot struct {
	shard *shardView
	// manifest is that of the state part.
	manifest, payloadManifest snapshot.Manifest
	isPublished               [partCount]bool
	// removedKeys is nil unless an attester publishes that part.
	removedKeys *pendingRemovedKeys
	// untilNextRequest ends at the next checkpoint that views may wait for. A payload part that follows its state part yields to it.
	untilNextRequest context.Context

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
	pending := &pendingSnapshot{shard: s, capture: s.table.store.StartCapture(), chainHash: record.ChainHash, rebuilds: rebuilds, expiredThrough: s.table.expiredThrough, manifest: snapshot.Manifest{
		ShardID: s.id, Checkpoint: record.Position, VerifierStateHash: record.Entry.Checkpoint.StateHash,
		ViewName: s.table.definition.Name, ViewVersion: s.table.definition.Version, EventCount: s.table.eventCount,
	}}
	pending.payloadManifest = pending.manifest
	pending.payloadManifest.ViewName = snapshot.GetPayloadPartName(pending.manifest.ViewName)
	return pending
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

// partReader reads both parts of captured pages. The zero value is ready for one goroutine.
type partReader struct {
	rowstore.PageReader
	payloadSplitter
}

// readPage returns one page of the state part, and leaves that of the payload part in reader. Both are valid until its next use.
func (p *pendingSnapshot) readPage(reader *partReader, number uint32) ([]snapshot.Row, error) {
	rows, err := reader.ReadPage(p.capture, number)
	if len(p.rebuilds) != 0 {
		rows = p.replacePendingRows(rows)
	}
	reader.splitRows(p.shard.table.definition, rows, reader.Yield)
	return rows, err
}

func (p *pendingSnapshot) replacePendingRows(rows []snapshot.Row) []snapshot.Row {
	kept := rows[:0]
	for _, row := range rows {
		if rebuild := p.rebuilds[row.KeyHash]; rebuild == nil {
			kept = append(kept, row)
		} else if !rebuild.isExpired(p.expiredThrough) {
			kept = append(kept, rebuild.row)
		}
	}
	return kept
}

func (p *pendingSnapshot) newChunkEncoder(ctx context.Context, part snapshotPart) viewsource.ChunkEncoder {
	return func(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] { return p.encodeChunks(ctx, part, hashes) }
}

// encodeChunks reads only the pages of the given chunks, in slices of time.
func (p *pendingSnapshot) encodeChunks(ctx context.Context, part snapshotPart, hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		pacer, references := workPacer{resumedAt: time.Now()}, p.getManifest(part).Chunks
		var reader partReader
		reader.Yield = func() { pacer.yieldProcessor(ctx) }
		// chunkRows is nil until the current page is read, and firstIndex is that of its first chunk.
		var chunkRows [][]snapshot.Row
		firstIndex := 0
		for index, reference := range references {
			if reference.Page != references[firstIndex].Page {
				chunkRows, firstIndex = nil, index
			}
			if !hashes[reference.Hash] {
				continue
			}
			if chunkRows == nil {
				rows, err := p.readPage(&reader, reference.Page)
				if err == nil && part == payloadPart {
					err = p.completePayloadRows(ctx, rows, &reader.payloadSplitter)
					rows = reader.payloadRows
				}
				if err != nil {
					yield(nil, err)
					return
				}
				chunkRows = snapshot.SplitRows(rows)
			}
			if !yield(snapshot.NewChunk(chunkRows[index-firstIndex]).Encode(), nil) {
				return
			}
		}
	}
}
