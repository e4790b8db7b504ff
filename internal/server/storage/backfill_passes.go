package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// findConfirmedPosition returns the end of the segments that a majority has evicted or verified, or 0
// if the backfill cannot leave them to a second pass. Its cost does not depend on the length of the history.
func (b *backfill) findConfirmedPosition(ctx context.Context) (uint64, error) {
	archiver, height, limit := b.shard.archiver.Load(), b.log.segmentHeight, b.shard.GetSyncedPosition()
	if archiver == nil || b.log.isArchivable() {
		return 0, nil
	}
	var evictedPositions []uint64
	for _, peer := range b.listArchivedCopies() {
		if _, position, err := peer.ListReferences(ctx, limit+1); err == nil && min(position, limit)>>height > 0 {
			evictedPositions = append(evictedPositions, min(position, limit)>>height<<height)
		}
	}
	majority := archiver.config.GetMajority()
	if slices.Sort(evictedPositions); len(evictedPositions) < majority {
		return 0, nil
	}
	var last Reference
	archives, _ := b.fetchArchives(ctx, evictedPositions[len(evictedPositions)-majority]-1<<height, limit, majority)
	for _, archive := range archives {
		for i := 0; i < len(archive.references) && archive.references[i].IsVerified; i++ {
			if archive.references[i].First > last.First {
				last = archive.references[i]
			}
		}
	}
	if last.First == 0 {
		return 0, nil
	}
	// This shows that the node has the peers' store.
	_, err := b.log.fetchDirectory(ctx, &last.Object)
	return b.log.getSegment(last.First).last, err
}

// openPrefix creates the prefix. That of a first pass starts after the confirmed objects. Once those
// reach the log, it starts again there, so that the join copies only what the store lacks.
func (b *backfill) openPrefix(ctx context.Context) error {
	s, hasBegun := b.shard, b.prefix != nil && b.prefix.getPosition() > 0
	if hasBegun && b.prefix.base == 0 {
		return nil
	}
	position, err := b.findConfirmedPosition(ctx)
	start := Start{ChainHash: s.id}
	switch {
	case err != nil:
		return err
	case hasBegun && position <= max(b.log.base, b.prefix.base), b.prefix != nil && position == 0:
		return nil
	case position > b.log.base:
		start, err = s.GetStart(position)
	case position > 0:
		if b.state, err = b.fetchVerifier(ctx, position); err == nil {
			chain := b.state.GetChain()
			start = Start{Position: position, ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}
		}
	}
	if err != nil {
		return err
	}
	return b.createPrefix(start)
}

// createPrefix replaces the prefix by an empty one after start.
func (b *backfill) createPrefix(start Start) error {
	s, empty := b.shard, newLogState(b.log.segmentHeight, start)
	empty.EvictedPosition = empty.Base
	return b.updateState(func(state shardState) (err error) {
		if b.prefix, err = openLog(s.store, s.directory, s.id, empty); err != nil {
			return err
		}
		state.Prefix = &empty
		return s.replaceLogs(state, b.log, b.prefix)
	})
}

// fetchVerifier returns the verifier at position, replayed from a peer's last checkpoint before it.
func (b *backfill) fetchVerifier(ctx context.Context, position uint64) (*verifier.Verifier, error) {
	failures := errors.New("no peer has sent a valid checkpoint state")
	for _, peer := range b.listArchivedCopies() {
		state := verifier.New(b.shard.id)
		encoded, err := peer.FetchCheckpoint(ctx, 1, position)
		if err == nil && len(encoded) > 0 {
			state, err = verifier.Restore(encoded)
		}
		if err == nil {
			err = b.newCopies().ReplayFromCheckpoint(ctx, state, position, func(verified batch.Verified) error {
				verified.Recycle()
				return nil
			})
		}
		if err == nil {
			return state, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// adoptEvictedSegments extends a prefix that is only objects by the segments that the log has evicted
// during the second pass, so that the join need not copy them.
func (b *backfill) adoptEvictedSegments(ctx context.Context) error {
	for l := b.prefix; !l.hasLocalRecords() && b.log.isEvicted(l.getPosition()+1); {
		start, evictedPosition := l.getPosition(), b.log.evictedPosition.Load()
		references, err := b.log.listReferences(start + 1)
		if references = references[:min(uint64(len(references)), (evictedPosition-start)>>l.segmentHeight)]; len(references) == 0 {
			return err
		}
		end := start + uint64(len(references))<<l.segmentHeight
		// The log's compactions have not marked the prefix's objects.
		var tombstones erasureSet
		if err := b.log.loadTombstones(&tombstones, start+1, end); err != nil {
			return err
		}
		if err := l.eraseBodies(ctx, &tombstones, end, new(CompactionStats)); err != nil {
			return err
		}
		for _, listed := range references {
			if listed.CheckedPosition < end {
				listed.CheckedPosition = 0
			}
			if _, err := l.setReference(listed); err != nil {
				return err
			}
		}
		if err := b.skipPrefixTo(end, references[len(references)-1].LastChainHash, l.objects.adoptedPosition.Load()); err != nil {
			return err
		}
		if err := l.pinEvictedRecords(ctx, start+1); err != nil {
			return err
		}
	}
	return nil
}
