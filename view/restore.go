package view

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// maxConcurrentChunks is the number of chunks that a restore fetches, checks and loads at a time.
const maxConcurrentChunks = 24

// maxPageRowCount is the number of rows that a page's range of the log can create.
const maxPageRowCount = eventsPerPage + entry.MaxEvents

// noSnapshotError reports that a view waits for attesters.
type noSnapshotError struct {
	definition *Definition
	options    *Options
}

func (e *noSnapshotError) Error() string {
	return fmt.Sprintf("the shard has more than %d entries and no usable snapshot of view %s version %d; run %d attesters of this version and then 'chainlog checkpoint', or raise the maximum replay length",
		e.options.MaxReplayLength, e.definition.Name, e.definition.Version, e.options.MinAttestationCount)
}

// chooseOffer returns the latest sufficiently attested offer that is not among
// failed, and whose attesters have fewer than maxOfferCount there, or nil. It reports why it passes over the latest ones.
func (s *shardView) chooseOffer(ctx context.Context, failed []*snapshotOffer) (*snapshotOffer, error) {
	minCount := s.view.options.MinAttestationCount
	failureCounts := map[string]int{}
	for _, offer := range failed {
		failureCounts[offer.formatGrants()]++
	}
	chosen, err := s.catalog.findOffer(ctx, func(offer *snapshotOffer) bool {
		return !slices.Contains(failed, offer) && s.catalog.checkOffer(offer, minCount) == nil && failureCounts[offer.formatGrants()] < maxOfferCount
	})
	for index, offer := range s.catalog.offers {
		if offer == chosen || index == maxOfferCount {
			break
		}
		if err := s.catalog.checkOffer(offer, minCount); err != nil {
			s.reportRefusal(offer, err)
		}
	}
	return chosen, err
}

// hasAttesterGrant reports whether the view attests, under a grant that counts.
func (s *shardView) hasAttesterGrant(ctx context.Context) (bool, error) {
	if !s.view.options.Attest {
		return false, nil
	}
	grants, err := s.source.ListOwnGrants(ctx)
	return slices.ContainsFunc(grants, isLeafAttester), err
}

func getStreamOptions(manifest *snapshot.Manifest) viewsource.StreamOptions {
	return viewsource.StreamOptions{Checkpoint: manifest.Checkpoint, StateHash: manifest.VerifierStateHash}
}

// restoreSnapshot loads the snapshot of offer, of which the table has stored the chunks preloaded.
func (s *shardView) restoreSnapshot(ctx context.Context, offer *snapshotOffer, stream *earlyStream, preloaded map[snapshot.ChunkReference]bool) (*snapshot.Manifest, error) {
	manifest, err := s.source.GetManifest(ctx, offer.ManifestHash)
	if err != nil {
		return nil, fmt.Errorf("fetch manifest: %w", err)
	}
	definition := &s.view.definition
	if manifest.ShardID != s.id || manifest.Checkpoint != offer.Checkpoint || manifest.ViewName != definition.Name || manifest.ViewVersion != definition.Version {
		return nil, s.refuseSnapshot(offer, fmt.Errorf("its manifest is of view %q version %d at position %d of shard ID %s",
			manifest.ViewName, manifest.ViewVersion, manifest.Checkpoint, manifest.ShardID))
	}
	s.updateProgress(func(progress *Progress) {
		progress.Phase, progress.Reason, progress.RestoredFrom, progress.ChunkCount = PhaseRestoring, "", manifest.Checkpoint, len(manifest.Chunks)
	})
	if err := checkPageSizes(manifest); err != nil {
		return nil, s.refuseSnapshot(offer, err)
	}
	stream.openAhead(ctx, getStreamOptions(manifest), manifest.GetRowCount())
	if err := s.table.indexStoredRows(); err != nil {
		return nil, err
	}
	s.updateProgress(func(progress *Progress) { progress.LoadedChunkCount = len(preloaded) })
	remaining := manifest.GetHeader()
	remaining.Chunks = slices.DeleteFunc(slices.Clone(manifest.Chunks), func(reference snapshot.ChunkReference) bool { return preloaded[reference] })
	if err := s.loadChunks(ctx, offer, remaining); err != nil {
		return nil, err
	}
	var expiredThrough int64
	if definition.hasExpiry() {
		records, err := s.source.GetRecords(ctx, []uint64{manifest.Checkpoint})
		if err != nil {
			return nil, fmt.Errorf("fetch the checkpoint at position %d: %w", manifest.Checkpoint, err)
		}
		expiredThrough = records[0].Timestamp
	}
	s.table.commitLoad(manifest, expiredThrough)
	return manifest, nil
}

// checkPageSizes fails if a page has more rows than its range of the log can create.
func checkPageSizes(manifest *snapshot.Manifest) error {
	rowCounts := map[uint32]uint64{}
	for _, reference := range manifest.Chunks {
		rowCounts[reference.Page] += uint64(reference.RowCount)
		if rowCounts[reference.Page] > maxPageRowCount || uint64(reference.Page) > manifest.EventCount/eventsPerPage {
			return fmt.Errorf("%d events cannot put %d rows into page %d", manifest.EventCount, rowCounts[reference.Page], reference.Page)
		}
	}
	return nil
}

// loadChunks starts the chunks in the manifest's order, so that all views need each at about the same time.
func (s *shardView) loadChunks(ctx context.Context, offer *snapshotOffer, manifest *snapshot.Manifest) error {
	download := s.source.OpenDownload(offer.ManifestHash)
	cited := &citedTombstones{table: &s.table, checkpoint: manifest.Checkpoint}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChunks)
	for _, reference := range manifest.Chunks {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			chunk, err := s.fetchChunk(ctx, download, reference, cited)
			if err != nil {
				return err
			}
			defer s.updateProgress(func(progress *Progress) { progress.LoadedChunkCount++ })
			return s.table.loadRows(chunk.Rows, slices.Repeat([]uint32{reference.Page}, len(chunk.Rows)))
		})
	}
	err := group.Wait()
	if errors.Is(err, rowstore.ErrDuplicateRow) {
		return s.refuseSnapshot(offer, err)
	}
	return err
}

// fetchChunk returns the first valid copy of a chunk: from the cache, a relay or a replica.
func (s *shardView) fetchChunk(ctx context.Context, download viewsource.Download, reference snapshot.ChunkReference, cited *citedTombstones) (*snapshot.Chunk, error) {
	var chunk *snapshot.Chunk
	check := func(data []byte) (err error) {
		chunk, err = s.decodeChunk(ctx, data, reference, cited)
		return err
	}
	if data := s.cache.readChunk(reference.Hash); data != nil && check(data) == nil {
		s.cache.reuseChunk(reference.Hash, data)
		s.updateProgress(func(progress *Progress) { progress.CachedChunkCount++ })
		return chunk, nil
	}
	data, err := s.downloadChunk(ctx, download, reference, check)
	if err != nil {
		return nil, err
	}
	s.cache.writeChunk(reference.Hash, data)
	return chunk, nil
}

// downloadChunk returns the first copy of a chunk that check accepts, and raises an alarm for each false one.
func (s *shardView) downloadChunk(ctx context.Context, download viewsource.Download, reference snapshot.ChunkReference, check func([]byte) error) ([]byte, error) {
	data, err := download.FetchChunk(ctx, reference.Hash, func(data []byte) error {
		err := check(data)
		if entry.GetCode(err).IsIntegrityFailure() {
			s.raiseAlarm(entry.AsError(err))
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fetch chunk of page %d: %w", reference.Page, err)
	}
	return data, nil
}

// decodeChunk checks a chunk against its reference, and each stub against the tombstone that it cites.
func (s *shardView) decodeChunk(ctx context.Context, data []byte, reference snapshot.ChunkReference, cited *citedTombstones) (*snapshot.Chunk, error) {
	chunk, err := snapshot.DecodeChunk(data)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidSnapshot, "a copy of chunk %s: %v", reference.Hash, err)
	}
	if chunk.Hash != reference.Hash || len(chunk.Rows) != int(reference.RowCount) {
		return nil, entry.Errorf(entry.CodeInvalidSnapshot, "a copy of chunk %s, of %d rows, has hash %s and %d rows", reference.Hash, reference.RowCount, chunk.Hash, len(chunk.Rows))
	}
	return chunk, cited.checkStubs(ctx, chunk)
}
