package derived

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// listMirrored returns all objects, or none without a second store.
func (s Store) listMirrored(ctx context.Context) ([]objectstore.Object, error) {
	if !objectstore.IsMirror(s.bucket) {
		return nil, nil
	}
	return s.ListObjects(ctx, "")
}

// ListSingleCopies returns the objects that one of two stores lacks.
func (s Store) ListSingleCopies(ctx context.Context) ([]objectstore.Object, error) {
	objects, err := s.listMirrored(ctx)
	return slices.DeleteFunc(objects, func(object objectstore.Object) bool { return !object.LacksCopy }), err
}

// RepairCopies makes both stores hold a listed object. It leaves one without an intact copy to the replica that rebuilds it.
func (s Store) RepairCopies(ctx context.Context, object objectstore.Object) error {
	content, err := s.ReadObject(ctx, object)
	switch {
	case errors.Is(err, ErrDamaged):
		return nil
	case err != nil:
		return err
	}
	return s.EnsureObject(ctx, object.Name, content)
}

// ScrubCopies is RepairCopies for every object of two stores.
func (s Store) ScrubCopies(ctx context.Context, throttle func(ctx context.Context, byteCount int) error) error {
	objects, err := s.listMirrored(ctx)
	for i := 0; i < len(objects) && err == nil; i++ {
		if err = throttle(ctx, int(objects[i].Size)); err == nil {
			err = s.RepairCopies(ctx, objects[i])
		}
	}
	return err
}
