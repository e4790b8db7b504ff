package view

import (
	"context"
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
)

// getHashWorkerCount returns the number of goroutines that hash the pages of one capture. It
// leaves cores for the tail and the garbage collector, since goroutines have no priorities.
func getHashWorkerCount() int { return min(max(runtime.GOMAXPROCS(0)/4, 1), 4) }

// Digest summarizes the keys and states of one shard. Views of one Definition
// have equal digests at equal positions.
type Digest struct {
	Position    uint64
	StateDigest entry.Hash
	// RowCount is the number of keys that have an event that is not erased.
	RowCount int
}

// ComputeDigest returns a shard's digest as of at least minPosition. It waits and
// is refused like Get. It pauses neither reads nor the tail, and hashes only the
// pages that have changed since the previous digest.
func (v *View) ComputeDigest(ctx context.Context, shardName entry.ShardName, minPosition uint64) (Digest, error) {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return Digest{}, err
	}
	waitContext, cancel := v.withReadTimeout(ctx)
	defer cancel()
	for {
		if err := shard.waitForPosition(waitContext, minPosition); err != nil {
			return Digest{}, err
		}
		if rebuilt := shard.table.hidden.findAny(); rebuilt != nil {
			if err := shard.waitForRebuild(waitContext, rebuilt, minPosition); err != nil {
				return Digest{}, err
			}
		}
		digest, err := shard.computeDigest(ctx, minPosition)
		if !errors.Is(err, rowstore.ErrCaptureClosed) {
			return digest, err
		}
	}
}

// computeDigest returns ErrCaptureClosed if the shard stops serving before it is done.
func (s *shardView) computeDigest(ctx context.Context, minPosition uint64) (Digest, error) {
	// Queueing before the capture keeps concurrent callers from each holding one.
	if err := s.pageHasher.acquireLock(ctx); err != nil {
		return Digest{}, err
	}
	defer s.pageHasher.releaseLock()
	removalCount := s.table.hidden.removalCount.Load()
	capture := s.table.store.StartCapture()
	defer capture.Close()
	if !isReached(capture.Position, minPosition) || s.table.hidden.findAny() != nil || s.table.hidden.removalCount.Load() != removalCount {
		return Digest{}, rowstore.ErrCaptureClosed
	}
	summaries, err := s.pageHasher.hashPages(ctx, s.table.definition, capture)
	if err != nil {
		return Digest{}, err
	}
	hasher := snapshot.NewStateHasher()
	for _, summary := range summaries {
		hasher.AddDigest(summary.stateDigest, summary.rowCount)
	}
	digest := Digest{Position: capture.Position}
	digest.StateDigest, digest.RowCount = hasher.GetDigest()
	return digest, nil
}

// pageSummary holds the hashes of one version of a page.
type pageSummary struct {
	stateDigest entry.Hash
	rowCount    int
}

// pageHasher caches the summaries of the last capture.
type pageHasher struct {
	// lock is a mutex whose wait a context can end. It guards summaries.
	lock      *semaphore.Weighted
	summaries map[rowstore.PageVersion]*pageSummary
}

func (h *pageHasher) acquireLock(ctx context.Context) error {
	if h.lock.Acquire(ctx, 1) != nil {
		return newHashingTimeout(ctx)
	}
	return nil
}

func (h *pageHasher) releaseLock() { h.lock.Release(1) }

func newHashingTimeout(ctx context.Context) error {
	return entry.Errorf(entry.CodeTimeout, "hashing the view's rows did not finish (%v); a retry continues where it stopped", ctx.Err())
}

// hashPages returns the summary of each of capture.Pages. The caller holds the lock.
func (h *pageHasher) hashPages(ctx context.Context, definition *Definition, capture *rowstore.Capture) ([]*pageSummary, error) {
	summaries := make([]*pageSummary, len(capture.Pages))
	var group errgroup.Group
	group.SetLimit(getHashWorkerCount())
	for index, page := range capture.Pages {
		if summaries[index] = h.summaries[page]; summaries[index] != nil {
			continue
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return newHashingTimeout(ctx)
			}
			chunks, err := buildChunks(definition, capture, page.Number)
			if err == nil {
				summaries[index] = newPageSummary(chunks)
			}
			return err
		})
	}
	err := group.Wait()
	h.summaries = make(map[rowstore.PageVersion]*pageSummary, len(summaries))
	for index, summary := range summaries {
		h.summaries[capture.Pages[index]] = summary
	}
	return summaries, err
}

func buildChunks(definition *Definition, capture *rowstore.Capture, page uint32) ([]*snapshot.Chunk, error) {
	rows, err := capture.ReadPage(page)
	new(payloadSplitter).splitRows(definition, rows, nil)
	var chunks []*snapshot.Chunk
	for _, part := range snapshot.SplitRows(rows) {
		chunks = append(chunks, snapshot.NewChunk(part))
	}
	return chunks, err
}

func newPageSummary(chunks []*snapshot.Chunk) *pageSummary {
	summary, hasher := &pageSummary{}, snapshot.NewStateHasher()
	for _, chunk := range chunks {
		hasher.AddChunk(chunk)
	}
	summary.stateDigest, summary.rowCount = hasher.GetDigest()
	return summary
}
