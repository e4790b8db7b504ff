package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// EraseThrough returns once no tail object or upload of the shard's history holds a body that a tombstone up to position covers.
// It also replaces damaged objects, and updates Status.UnknownNames.
func (u *Uploader) EraseThrough(ctx context.Context, position uint64) error {
	return u.eraseThrough(ctx, position, true)
}

func (u *Uploader) eraseThrough(ctx context.Context, position uint64, abortsUploads bool) error {
	// To any but the owner, an unknown object may be live data.
	err := u.config.CheckOwnership(ctx)
	if err == nil {
		err = u.config.Bucket.CheckDeletion(ctx)
	}
	if err == nil && abortsUploads {
		err = u.abortUploads(ctx)
	}
	if err != nil {
		return err
	}
	for range maxErasureAttempts {
		err = u.runRound(ctx, func(r *round) error { return r.eraseChunks(ctx, position) })
		if !errors.Is(err, objectstore.ErrUploadAborted) && !errors.Is(err, errChunkIsDamaged) && !errors.Is(err, errListingIsStale) {
			break
		}
	}
	return err
}

func (u *Uploader) abortUploads(ctx context.Context) error {
	names, err := u.config.Bucket.ListUploads(ctx, u.config.getNamePrefix())
	for _, name := range names {
		if err == nil && u.config.hasShardName(name) {
			err = u.config.Bucket.AbortUploads(ctx, name)
		}
	}
	return err
}

var errListingIsStale = errors.New("the object store has chunks that another replica uploaded during the erasure")

func (r *round) eraseChunks(ctx context.Context, position uint64) error {
	// A chunk beyond the replica's records is of another history only if the replica has caught up since the listing.
	if len(r.foreign)+len(r.foreignStarts) > 0 {
		if _, err := r.config.ConfirmPosition(ctx); err != nil {
			return err
		}
	}
	for _, start := range r.foreignStarts {
		if chainHash, _ := r.config.Store.GetChainHash(start.Position); chainHash == start.chainHash {
			return errListingIsStale
		}
		// It holds no record, and would make a restore search for its history.
		if err := r.config.Bucket.Delete(ctx, start.Name); err != nil {
			return err
		}
	}
	unknownNames := r.listUnknownNames()
	if len(unknownNames) < len(r.unknownNames)+len(r.foreign) {
		return errListingIsStale
	}
	r.updateStatus(func(status *Status) { status.UnknownNames = unknownNames })
	var end uint64
	for _, listed := range slices.Concat(r.chunks, r.damaged) {
		end = max(end, listed.last)
	}
	r.verifyStarts(ctx)
	_, err := r.verifyChunks(ctx, r.chunks)
	if err == nil {
		err = r.advanceStart(ctx)
	}
	if err == nil {
		err = r.appendThrough(ctx, end) // It fills the gaps.
	}
	if outdated, isFound := r.findOutdatedChunk(position); err == nil && isFound {
		if _, err = r.waitForHead(ctx, position); err == nil {
			err = r.rewriteFrom(ctx, outdated.first)
		}
	}
	if err == nil {
		err = r.deleteObsoleteObjects(ctx)
	}
	if _, isFound := r.findOutdatedChunk(position); err == nil && (isFound || len(r.damaged) > 0) {
		return errListingIsStale
	}
	return err
}
