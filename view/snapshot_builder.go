package view

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
)

// maxKeptPreimageBytes is the size of a capture's saved rows from which it releases its finished pages.
// Below it, the snapshot survives a restart of the replicas, which lose their staged chunks.
const maxKeptPreimageBytes = 32 << 20

// chunkSink takes the chunks of one worker, and paces it.
type chunkSink interface {
	// stageChunk must not keep the chunk's rows.
	stageChunk(ctx context.Context, reference snapshot.ChunkReference, chunk *snapshot.Chunk) error
	// yieldProcessor is called after each small piece of work.
	yieldProcessor(ctx context.Context)
}

// chunkUploader takes the chunks of one snapshot.
type chunkUploader interface {
	// getWorkerCount returns the number of pages that may be in progress now.
	getWorkerCount() int
	// newSink returns the sink of one worker.
	newSink() chunkSink
}

// chunkDiscarder is the chunkUploader of a snapshot of which only the manifest is needed.
type chunkDiscarder struct{}

func (chunkDiscarder) getWorkerCount() int { return 1 }

func (d chunkDiscarder) newSink() chunkSink { return d }

func (chunkDiscarder) stageChunk(ctx context.Context, _ snapshot.ChunkReference, _ *snapshot.Chunk) error {
	return ctx.Err()
}

func (chunkDiscarder) yieldProcessor(context.Context) {}

// pageWorker computes one page at a time. references and err are the result for page.
type pageWorker struct {
	// processors has an element for each worker that reads or hashes.
	processors chan struct{}
	reader     rowstore.PageReader
	sink       chunkSink
	page       rowstore.PageVersion
	references []snapshot.ChunkReference
	err        error
}

func (w *pageWorker) computePage(ctx context.Context, pending *pendingSnapshot) (references []snapshot.ChunkReference, _ error) {
	w.reader.Yield = func() { w.sink.yieldProcessor(ctx) }
	w.processors <- struct{}{}
	rows, err := pending.readPage(&w.reader, w.page.Number)
	<-w.processors
	if err != nil {
		return nil, err
	}
	for _, part := range snapshot.SplitRows(rows) {
		w.processors <- struct{}{}
		chunk := snapshot.NewChunk(part)
		<-w.processors
		reference := snapshot.ChunkReference{Page: w.page.Number, RowCount: uint32(len(part)), Hash: chunk.Hash}
		if err := w.sink.stageChunk(ctx, reference, chunk); err != nil {
			return nil, err
		}
		references = append(references, reference)
	}
	return references, nil
}

// snapshotBuilder computes the manifests of successive captures of one store. The zero value is ready.
type snapshotBuilder struct {
	// references holds the chunks of the last capture's finished pages.
	references map[rowstore.PageVersion][]snapshot.ChunkReference
}

// completeManifest sets the manifest's chunks. It passes those of each changed page to uploader. After an
// error, another call continues where it stopped.
func (b *snapshotBuilder) completeManifest(ctx context.Context, pending *pendingSnapshot, uploader chunkUploader) error {
	pages, previous := pending.capture.Pages, b.references
	b.references = make(map[rowstore.PageVersion][]snapshot.ChunkReference, len(pages))
	var changedPages []rowstore.PageVersion
	// In a random order, each of two attesters finds half of the chunks uploaded by the other.
	for _, index := range rand.Perm(len(pages)) {
		page := pages[index]
		if b.references[page] = previous[page]; previous[page] == nil {
			changedPages = append(changedPages, page)
		}
	}
	if err := b.computePages(ctx, pending, changedPages, uploader); err != nil {
		return err
	}
	pending.manifest.Chunks = nil
	for _, page := range pages {
		pending.manifest.Chunks = append(pending.manifest.Chunks, b.references[page]...)
	}
	return nil
}

func (b *snapshotBuilder) computePages(ctx context.Context, pending *pendingSnapshot, pages []rowstore.PageVersion, uploader chunkUploader) (err error) {
	var idleWorkers []*pageWorker
	var finishedPages []uint32
	// The tail keeps half of the processors.
	results, processors := make(chan *pageWorker), make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	for runningCount := 0; runningCount > 0 || err == nil && len(pages) > 0; {
		if err == nil && len(pages) > 0 && runningCount < uploader.getWorkerCount() {
			if len(idleWorkers) == 0 {
				idleWorkers = append(idleWorkers, &pageWorker{processors: processors, sink: uploader.newSink()})
			}
			worker := idleWorkers[len(idleWorkers)-1]
			worker.page, pages, idleWorkers = pages[0], pages[1:], idleWorkers[:len(idleWorkers)-1]
			runningCount++
			go func() {
				worker.references, worker.err = worker.computePage(ctx, pending)
				results <- worker
			}()
			continue
		}
		worker := <-results
		runningCount, idleWorkers = runningCount-1, append(idleWorkers, worker)
		if worker.err != nil {
			err = errors.Join(err, worker.err)
			continue
		}
		b.references[worker.page] = worker.references
		if finishedPages = append(finishedPages, worker.page.Number); pending.capture.GetPreimageBytes() > maxKeptPreimageBytes {
			for _, number := range finishedPages {
				pending.capture.ReleasePage(number)
			}
			finishedPages = nil
		}
	}
	return err
}
