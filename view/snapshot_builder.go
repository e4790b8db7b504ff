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
	stageChunk(ctx context.Context, part snapshotPart, reference snapshot.ChunkReference, chunk *snapshot.Chunk) error
	// yieldProcessor is called after each small piece of work.
	yieldProcessor(ctx context.Context)
}

// chunkUploader takes the chunks of one snapshot.
type chunkUploader interface {
	// isAwaited reports whether starting views wait for the state part now.
	isAwaited() bool
	// newSink returns the sink of one worker.
	newSink() chunkSink
}

// chunkDiscarder is the chunkUploader of a snapshot of which only the manifest is needed.
type chunkDiscarder struct{}

func (chunkDiscarder) isAwaited() bool { return true }

func (d chunkDiscarder) newSink() chunkSink { return d }

func (chunkDiscarder) stageChunk(ctx context.Context, _ snapshotPart, _ snapshot.ChunkReference, _ *snapshot.Chunk) error {
	return ctx.Err()
}

func (chunkDiscarder) yieldProcessor(context.Context) {}

// pageChunks has the chunks of a page in each part, or nil for a part that is not staged yet.
type pageChunks [partCount][]snapshot.ChunkReference

// pageWorker computes one page at a time. chunks and err are the result for page.
type pageWorker struct {
	// processors has an element for each worker that reads or hashes.
	processors chan struct{}
	reader     partReader
	sink       chunkSink
	page       rowstore.PageVersion
	chunks     pageChunks
	err        error
}

// computePage stages the page's chunks of part. Unless views wait, the payloads follow the states at once, so that the page can be released.
func (w *pageWorker) computePage(ctx context.Context, pending *pendingSnapshot, part snapshotPart, uploader chunkUploader) error {
	w.reader.Yield = func() { w.sink.yieldProcessor(ctx) }
	w.processors <- struct{}{}
	rows, err := pending.readPage(&w.reader, w.page.Number)
	<-w.processors
	if err != nil {
		return err
	}
	if part == payloadPart {
		if err := pending.completePayloadRows(ctx, rows, &w.reader.payloadSplitter); err != nil {
			return err
		}
		return w.stageRows(ctx, payloadPart, w.reader.payloadRows)
	}
	if err := w.stageRows(ctx, statePart, rows); err != nil || len(w.reader.payloadRows) != 0 && (w.reader.missingCount != 0 || uploader.isAwaited()) {
		return err
	}
	// The state part does not depend on the payloads, and their own pass repeats a failed page.
	if err := w.stageRows(ctx, payloadPart, w.reader.payloadRows); errors.Is(err, errPreempted) {
		return err
	}
	return nil
}

func (w *pageWorker) stageRows(ctx context.Context, part snapshotPart, rows []snapshot.Row) error {
	references := []snapshot.ChunkReference{}
	for _, chunkRows := range snapshot.SplitRows(rows) {
		w.processors <- struct{}{}
		chunk := snapshot.NewChunk(chunkRows)
		<-w.processors
		reference := snapshot.ChunkReference{Page: w.page.Number, RowCount: uint32(len(chunkRows)), Hash: chunk.Hash}
		if err := w.sink.stageChunk(ctx, part, reference, chunk); err != nil {
			return err
		}
		references = append(references, reference)
	}
	w.chunks[part] = references
	return nil
}

// snapshotBuilder computes the manifests of successive captures of one store. The zero value is ready.
type snapshotBuilder struct {
	// chunks holds the staged chunks of the last capture's pages.
	chunks map[rowstore.PageVersion]pageChunks
}

// listUnstagedPages returns the pages that part still needs. In their random order, each of two
// attesters finds half of the chunks uploaded by the other.
func (b *snapshotBuilder) listUnstagedPages(pending *pendingSnapshot, part snapshotPart) (unstaged []rowstore.PageVersion) {
	pages := pending.capture.Pages
	for _, index := range rand.Perm(len(pages)) {
		if b.chunks[pages[index]][part] == nil {
			unstaged = append(unstaged, pages[index])
		}
	}
	return unstaged
}

// completeManifest sets the chunks of the manifest of part. It passes those of each changed page to uploader. After an
// error, another call continues where it stopped.
func (b *snapshotBuilder) completeManifest(ctx context.Context, pending *pendingSnapshot, part snapshotPart, uploader chunkUploader) error {
	pages, previous := pending.capture.Pages, b.chunks
	b.chunks = make(map[rowstore.PageVersion]pageChunks, len(pages))
	for _, page := range pages {
		b.chunks[page] = previous[page]
	}
	if err := b.computePages(ctx, pending, part, uploader); err != nil {
		return err
	}
	manifest := pending.getManifest(part)
	manifest.Chunks = nil
	for _, page := range pages {
		manifest.Chunks = append(manifest.Chunks, b.chunks[page][part]...)
	}
	return nil
}

func (b *snapshotBuilder) computePages(ctx context.Context, pending *pendingSnapshot, part snapshotPart, uploader chunkUploader) (err error) {
	var idleWorkers []*pageWorker
	var finishedPages []uint32
	pages := b.listUnstagedPages(pending, part)
	// The tail keeps half of the processors.
	results, processors := make(chan *pageWorker), make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	for runningCount := 0; runningCount > 0 || err == nil && len(pages) > 0; {
		if err == nil && len(pages) > 0 && (runningCount == 0 || runningCount < awaitedWorkerCount && uploader.isAwaited()) {
			if len(idleWorkers) == 0 {
				idleWorkers = append(idleWorkers, &pageWorker{processors: processors, sink: uploader.newSink()})
			}
			worker := idleWorkers[len(idleWorkers)-1]
			worker.page, worker.chunks, pages, idleWorkers = pages[0], b.chunks[pages[0]], pages[1:], idleWorkers[:len(idleWorkers)-1]
			runningCount++
			go func() {
				worker.err = worker.computePage(ctx, pending, part, uploader)
				results <- worker
			}()
			continue
		}
		worker := <-results
		runningCount, idleWorkers = runningCount-1, append(idleWorkers, worker)
		b.chunks[worker.page], err = worker.chunks, errors.Join(err, worker.err)
		if worker.chunks[payloadPart] == nil {
			continue
		}
		if finishedPages = append(finishedPages, worker.page.Number); pending.capture.GetPreimageBytes() > maxKeptPreimageBytes {
			for _, number := range finishedPages {
				pending.capture.ReleasePage(number)
			}
			finishedPages = nil
		}
	}
	return err
}
