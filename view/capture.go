package view

import (
	"context"
	"iter"
	"time"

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
}

// captureSnapshot captures the table, which is exact and has just applied the checkpoint record.
func (s *shardView) captureSnapshot(record *client.Record) *pendingSnapshot {
	s.table.commitRows()
	return &pendingSnapshot{capture: s.table.store.StartCapture(), chainHash: record.ChainHash, manifest: snapshot.Manifest{
		ShardID: s.id, Checkpoint: record.Position, VerifierStateHash: record.Entry.Checkpoint.StateHash,
		ViewName: s.table.definition.Name, ViewVersion: s.table.definition.Version, EventCount: s.table.eventCount,
	}}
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
				rows, err := reader.ReadPage(p.capture, reference.Page)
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
