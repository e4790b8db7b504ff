package view

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// chunkPreload loads the chunks of an awaited snapshot into an empty table while the attesters upload the rest. Nothing
// vouches for them yet, so neither the Definition nor a reader gets a row unless the attested manifest lists them all.
// Without startPreload it is empty, as is a nil one.
type chunkPreload struct {
	checkpoint uint64
	// queue, isQueued and pageRowCounts belong to the shard's goroutine.
	queue         chan snapshot.ChunkReference
	isQueued      map[entry.Hash]bool
	pageRowCounts map[uint32]uint64

	// mutex guards loaded until the preload has stopped.
	mutex sync.Mutex
	// loaded has each chunk whose rows have reached the table, with false if only some have.
	loaded map[snapshot.ChunkReference]bool
}

// startPreload starts the workers for the successor of base at checkpoint. Their first error ends them.
func (p *chunkPreload) startPreload(ctx context.Context, s *shardView, base *snapshotOffer, baseChunkCount int, checkpoint uint64) (stopPreload func()) {
	if p == nil {
		return func() {}
	}
	// The queue's capacity bounds the memory that a faulty attester or replica can fill.
	p.checkpoint, p.queue = checkpoint, make(chan snapshot.ChunkReference, baseChunkCount)
	p.isQueued, p.pageRowCounts, p.loaded = map[entry.Hash]bool{}, map[uint32]uint64{}, map[snapshot.ChunkReference]bool{}
	// The new manifest has no hash yet, so the views meet in the relay trees of the base.
	download, cited := s.source.OpenDownload(base.ManifestHash), &citedTombstones{table: &s.table, checkpoint: checkpoint}
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	for range maxConcurrentChunks / 2 {
		group.Go(func() error {
			for reference := range p.queue {
				if err := p.loadChunk(ctx, s, download, reference, cited); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		close(p.queue)
		err := group.Wait()
		s.logger.Debug("preload ended", "chunk_count", len(p.loaded), "error", err)
	}
}

// addChunks queues those of references that are new and within the limits.
func (p *chunkPreload) addChunks(references []snapshot.ChunkReference) {
	for _, reference := range references {
		if p == nil || p.isQueued[reference.Hash] || len(p.isQueued) == cap(p.queue) {
			continue
		}
		p.isQueued[reference.Hash] = true
		if p.pageRowCounts[reference.Page] += uint64(reference.RowCount); p.pageRowCounts[reference.Page] <= maxPageRowCount {
			p.queue <- reference
		}
	}
}

func (p *chunkPreload) loadChunk(ctx context.Context, s *shardView, download viewsource.Download, reference snapshot.ChunkReference, cited *citedTombstones) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	chunk, err := s.fetchChunk(ctx, download, reference, cited)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(chunk.Rows, func(row snapshot.Row) bool { return len(row.Key) > entry.MaxKeyBytes || len(row.State) > MaxStateSize }) {
		return fmt.Errorf("chunk %s has a key above %d bytes or a state above %d", reference.Hash, entry.MaxKeyBytes, MaxStateSize)
	}
	err = s.table.storeLoadedRows(chunk.Rows, slices.Repeat([]uint32{reference.Page}, len(chunk.Rows)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loaded[reference] = err == nil
	return err
}

// isPartOf reports whether the snapshot of offer, which may be nil, has all loaded chunks.
func (p *chunkPreload) isPartOf(ctx context.Context, source viewsource.Source, offer *snapshotOffer) bool {
	if len(p.loaded) == 0 {
		return true
	} else if offer == nil || offer.Checkpoint != p.checkpoint {
		return false
	}
	manifest, err := source.GetManifest(ctx, offer.ManifestHash)
	if err != nil {
		return false
	}
	listed := map[snapshot.ChunkReference]bool{}
	for _, reference := range manifest.Chunks {
		if p.loaded[reference] {
			listed[reference] = true
		}
	}
	return len(listed) == len(p.loaded)
}

// indexStoredRows completes loadRows for all rows of the table, which only storeLoadedRows has received.
func (t *table) indexStoredRows() error {
	capture := t.store.StartCapture()
	defer capture.Close()
	var reader rowstore.PageReader
	for _, page := range capture.Pages {
		rows, err := reader.ReadPage(capture, page.Number)
		if err != nil {
			return err
		}
		t.indexLoadedRows(rows)
	}
	return nil
}
