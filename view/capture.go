package view

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// pendingSnapshot is a capture at a checkpoint.
type pendingSnapshot struct {
	manifest  snapshot.Manifest
	capture   *rowstore.Capture
	chainHash entry.Hash

	mutex       sync.Mutex // guards recentPages
	recentPages []recentPage
}

// recentPageCount is the number of pages by which the upload to one replica can trail that to
// another and still share its encodings.
const recentPageCount = 4

type recentPage struct {
	number       uint32
	getEncodings func() ([]encodedChunk, error)
}

type encodedChunk struct {
	hash entry.Hash
	data []byte
}

// captureSnapshot captures the table, which is exact and has just applied the checkpoint record.
func (s *shardView) captureSnapshot(record *client.Record) *pendingSnapshot {
	s.table.commitRows()
	return &pendingSnapshot{capture: s.table.store.StartCapture(), chainHash: record.ChainHash, manifest: snapshot.Manifest{
		ShardID: s.id, Checkpoint: record.Position, VerifierStateHash: record.Entry.Checkpoint.StateHash,
		ViewName: s.table.definition.Name, ViewVersion: s.table.definition.Version, EventCount: s.table.eventCount,
	}}
}

// completeManifest sets the manifest's chunks.
func (p *pendingSnapshot) completeManifest(ctx context.Context, hasher *pageHasher) error {
	if err := hasher.acquireLock(ctx); err != nil {
		return err
	}
	defer hasher.releaseLock()
	summaries, err := hasher.hashPages(ctx, p.capture)
	if err != nil {
		return err
	}
	p.manifest.Chunks = nil
	for _, summary := range summaries {
		p.manifest.Chunks = append(p.manifest.Chunks, summary.chunks...)
	}
	return nil
}

// encodeChunks is a viewsource.ChunkEncoder. It reads only the pages of the given chunks.
func (p *pendingSnapshot) encodeChunks(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] {
	var pages []uint32
	for _, reference := range p.manifest.Chunks {
		if hashes[reference.Hash] {
			pages = append(pages, reference.Page)
		}
	}
	return func(yield func([]byte, error) bool) {
		for _, page := range slices.Compact(slices.Clone(pages)) {
			chunks, err := p.encodePage(page)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, chunk := range chunks {
				if hashes[chunk.hash] && !yield(chunk.data, nil) {
					return
				}
			}
		}
	}
}

// encodePage returns a page's chunks, which must not be modified. It is safe for concurrent use.
func (p *pendingSnapshot) encodePage(number uint32) ([]encodedChunk, error) {
	p.mutex.Lock()
	index := slices.IndexFunc(p.recentPages, func(page recentPage) bool { return page.number == number })
	if index < 0 {
		if len(p.recentPages) == recentPageCount {
			p.recentPages = slices.Delete(p.recentPages, 0, 1)
		}
		index = len(p.recentPages)
		p.recentPages = append(p.recentPages, recentPage{number, sync.OnceValues(func() (encodings []encodedChunk, err error) {
			chunks, err := buildChunks(p.capture, number)
			for _, chunk := range chunks {
				encodings = append(encodings, encodedChunk{chunk.Hash, chunk.Encode()})
			}
			return encodings, err
		})})
	}
	page := p.recentPages[index]
	p.mutex.Unlock()
	return page.getEncodings()
}
