package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// EraseThrough returns once no tail object or upload of the shard's history holds a body that a tombstone up to position covers.
// It also replaces damaged objects, stores the records up to position, and updates Status.UnknownNames.
func (u *Uploader) EraseThrough(ctx context.Context, position uint64) error {
	if err := u.eraseThrough(ctx, position, true); err != nil {
		return err
	}
	return u.StoreThrough(ctx, position)
}

// RepairThrough is StoreThrough that first reads every tail object, and replaces the damaged ones.
func (u *Uploader) RepairThrough(ctx context.Context, position uint64) error {
	if err := u.eraseThrough(ctx, position, false); err != nil {
		return err
	}
	return u.StoreThrough(ctx, position)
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
		err = u.runRound(ctx, u.maintenanceSlot, func(r *round) error { return r.eraseChunks(ctx, position) })
		if !errors.Is(err, objectstore.ErrUploadAborted) && !errors.Is(err, errChunkIsDamaged) && !errors.Is(err, errChunkRemains) {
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

func (r *round) eraseChunks(ctx context.Context, position uint64) error {
	for _, start := range r.foreignStarts {
		// It holds no record, and would make a restore search for its history.
		if err := r.config.Bucket.Delete(ctx, start.Name); err != nil {
			return err
		}
	}
	r.updateStatus(func(status *Status) {
		status.UnknownNames = slices.Concat(r.unknownNames, r.selectUnreadableNames(status.UnknownNames))
	})
	var end uint64
	for _, listed := range slices.Concat(r.chunks, r.damaged) {
		end = max(end, listed.last)
	}
	err := r.unreadableErr
	if err == nil {
		err = r.verifyStarts(ctx)
	}
	if err == nil {
		_, err = r.verifyChunks(ctx, r.chunks)
	}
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
	// A damaged chunk leaves no gap if earlier ones have its records, but only later ones replace it.
	for _, listed := range r.damaged {
		if _, isObsolete := r.findSuccessors(listed); err == nil && !isObsolete {
			err = r.rewriteRange(ctx, listed.first, listed.last)
		}
	}
	if err == nil {
		err = r.deleteObsoleteObjects(ctx)
	}
	if _, isFound := r.findOutdatedChunk(position); isFound || len(r.damaged) > 0 {
		return cmp.Or(err, errChunkRemains)
	}
	return err
}

var errChunkRemains = errors.New("a chunk in the object store is outdated or damaged, and has no complete successor yet")

func (r *round) selectUnreadableNames(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(r.unreadableNames, name) })
}
