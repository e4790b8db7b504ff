package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// A request to delete an object can take effect at any later time, when its successor may be lost and the
// replicas that knew the successor replaced. So the store holds a marker from before the first request until
// the object is gone, and no copy is given up for a marked object.
const deletionMarkerSuffix = ".deleting"

var errObjectIsMarked = fmt.Errorf("%w: it is marked for deletion", sealed.ErrInvalid)

// hasObject reads the store, because a listing may be old. name is relative to the shard's prefix.
func (l *recordLog) hasObject(ctx context.Context, name string) (bool, error) {
	_, err := l.store.options.Objects.ReadRange(ctx, l.getObjectPrefix()+name, 0, 1)
	switch {
	case err == nil || errors.Is(err, io.ErrUnexpectedEOF):
		return true, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	}
	return false, err
}

// checkUnmarked fails with errObjectIsMarked if a deletion of the object may be under way.
// A marker outlasts its object, so the caller must read the object afterwards.
func (l *recordLog) checkUnmarked(ctx context.Context, name sealed.Name) error {
	isMarked, err := l.hasObject(ctx, name.String()+deletionMarkerSuffix)
	if isMarked {
		err = errObjectIsMarked
	}
	if err != nil {
		return newObjectError(name, err)
	}
	return nil
}

func (l *recordLog) markForDeletion(ctx context.Context, name sealed.Name) error {
	marker := name.String() + deletionMarkerSuffix
	err := l.store.options.Objects.PutMarker(ctx, l.getObjectPrefix()+marker, []byte{'\n'})
	if err == nil {
		_, err = l.store.options.Objects.ReadRange(ctx, l.getObjectPrefix()+marker, 0, 1)
	}
	if errors.Is(err, fs.ErrNotExist) {
		// A peer removes the marker once it has deleted the object.
		if exists, readErr := l.hasObject(ctx, name.String()); !exists && readErr == nil {
			return nil
		}
	}
	if err != nil {
		return newObjectError(name, fmt.Errorf("mark it for deletion: %w", err))
	}
	return nil
}

// retainOnly deletes the listed predecessors of latest, which a majority has confirmed. The confirmations
// may be old, so it reads latest again before another copy is deleted or, with isEvicting, evicted.
// It returns false if latest must be replaced first.
func (l *recordLog) retainOnly(ctx context.Context, latest Object, listing objectListing, isEvicting bool) (isRetained bool, _ error) {
	var predecessors []sealed.Name
	for _, object := range listing.objects {
		if object.Compare(latest.Name) < 0 {
			if err := l.markForDeletion(ctx, object.Name); err != nil {
				return false, err
			}
			predecessors = append(predecessors, object.Name)
		}
	}
	err := l.checkUnmarked(ctx, latest.Name)
	if err == nil && (isEvicting || len(predecessors) > 0) {
		err = l.checkObjectBytes(ctx, latest)
	}
	switch {
	case errors.Is(err, errObjectIsMarked):
		_, err = l.setReference(Reference{Object: latest, IsVerified: true, SupersededGeneration: latest.Generation})
		return false, err
	case isObjectDamage(err):
		return false, l.invalidateObject(l.getSegment(latest.First))
	case err != nil:
		return false, err
	}
	bucket := l.store.options.Objects
	for _, name := range predecessors {
		if err == nil {
			err = bucket.Delete(ctx, l.getObjectPrefix()+name.String())
		}
	}
	markedNames := slices.Concat(predecessors, listing.markedNames)
	slices.SortFunc(markedNames, sealed.Name.Compare)
	for _, name := range slices.Compact(markedNames) {
		if err == nil {
			err = l.removeObsoleteMarker(ctx, name)
		}
	}
	if err := errors.Join(err, bucket.AbortUploads(ctx, l.getObjectPrefix()+latest.GetSegmentPrefix())); err != nil {
		return false, fmt.Errorf("%w: delete the predecessors of %s: %w", ErrObjectStore, latest.Name, err)
	}
	return true, nil
}

// removeObsoleteMarker removes the marker of name if its object is gone.
func (l *recordLog) removeObsoleteMarker(ctx context.Context, name sealed.Name) error {
	if exists, err := l.hasObject(ctx, name.String()); exists || err != nil {
		return err
	}
	return l.store.options.Objects.Delete(ctx, l.getObjectPrefix()+name.String()+deletionMarkerSuffix)
}
