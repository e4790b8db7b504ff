package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// mirror is a Bucket with a copy of each object in two stores. A change or a listing needs both, and a read either.
// It copies no object from one to the other, which could bring back one that an erasure has deleted. Instead, the
// object's uploader replaces it in both.
type mirror struct {
	stores [2]Bucket
	// preferredIndex is that of the store which answered the last read.
	preferredIndex atomic.Int32
}

// NewMirror returns a Bucket that keeps each object in first and in second.
func NewMirror(first, second Bucket) Bucket { return &mirror{stores: [2]Bucket{first, second}} }

// IsMirror reports whether bucket is, or guards, a result of NewMirror.
func IsMirror(bucket Bucket) bool {
	if guarded, isGuarded := bucket.(guardedBucket); isGuarded {
		return IsMirror(guarded.Bucket)
	}
	_, isMirror := bucket.(*mirror)
	return isMirror
}

// storeIndexKey selects the only store from which a mirror reads.
type storeIndexKey struct{}

// CheckEachCopy calls check for each store of bucket, with a context that limits its reads to that store, until one fails.
func CheckEachCopy(ctx context.Context, bucket Bucket, check func(context.Context) error) error {
	if !IsMirror(bucket) {
		return check(ctx)
	}
	if err := check(context.WithValue(ctx, storeIndexKey{}, 0)); err != nil {
		return err
	}
	return check(context.WithValue(ctx, storeIndexKey{}, 1))
}

// ReadAnyCopy calls read, which verifies what it reads. If its error satisfies isDamage, it repeats it with each store
// of bucket alone. The result satisfies isDamage only if every copy is damaged.
func ReadAnyCopy[Result any](ctx context.Context, bucket Bucket, isDamage func(error) bool, read func(context.Context) (Result, error)) (Result, error) {
	result, err := read(ctx)
	for index := 0; index < 2 && isDamage(err) && IsMirror(bucket) && ctx.Value(storeIndexKey{}) == nil; index++ {
		result, err = read(context.WithValue(ctx, storeIndexKey{}, index))
	}
	return result, err
}

func wrapStoreError(index int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", [...]string{"object_store", "second_object_store"}[index], err)
}

func (m *mirror) runOnBoth(run func(index int, store Bucket) error) error {
	var failures [2]error
	var calls sync.WaitGroup
	for index, store := range m.stores {
		calls.Go(func() { failures[index] = wrapStoreError(index, run(index, store)) })
	}
	calls.Wait()
	return errors.Join(failures[:]...)
}

// checkMarkers keeps uploads out of an empty mount point. CheckCountry sees the markers of both stores together.
func (m *mirror) checkMarkers(ctx context.Context) error {
	return m.runOnBoth(func(_ int, store Bucket) error {
		markers, err := store.List(ctx, countryPrefix)
		if err == nil && len(markers) == 0 {
			return fmt.Errorf("%w; check its address and that it is mounted, or create the other store's empty object under %s if it is new", ErrUnclaimed, countryPrefix)
		}
		return err
	})
}

// Put calls write once both uploads can be aborted.
func (m *mirror) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	if err := m.checkMarkers(ctx); err != nil {
		return err
	}
	var secondErr error
	err := m.stores[0].Put(ctx, name, func(first io.Writer) error {
		secondErr = m.stores[1].Put(ctx, name, func(second io.Writer) error { return write(io.MultiWriter(first, second)) })
		return wrapStoreError(1, secondErr)
	})
	if errors.Is(secondErr, ErrUploadAborted) {
		return secondErr
	}
	return err
}

func (m *mirror) PutMarker(ctx context.Context, name string, content []byte) error {
	if err := m.checkMarkers(ctx); err != nil {
		return err
	}
	return m.runOnBoth(func(_ int, store Bucket) error { return store.PutMarker(ctx, name, content) })
}

// Create lets the first store decide between concurrent calls.
func (m *mirror) Create(ctx context.Context, name string, content []byte) error {
	err := m.checkMarkers(ctx)
	for index := 0; index < len(m.stores) && err == nil; index++ {
		err = wrapStoreError(index, m.stores[index].Create(ctx, name, content))
	}
	return err
}

func (m *mirror) createWhereMissing(ctx context.Context, name string, content []byte) error {
	err := m.checkMarkers(ctx)
	for index := 0; index < len(m.stores) && err == nil; index++ {
		if createErr := m.stores[index].Create(ctx, name, content); !errors.Is(createErr, fs.ErrExist) {
			err = wrapStoreError(index, createErr)
		}
	}
	return err
}

func (m *mirror) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	read := func(index int) ([]byte, error) {
		data, err := m.stores[index].ReadRange(ctx, name, offset, length)
		return data, wrapStoreError(index, err)
	}
	if index, isSelected := ctx.Value(storeIndexKey{}).(int); isSelected {
		return read(index)
	}
	index := int(m.preferredIndex.Load())
	data, preferredErr := read(index)
	if preferredErr == nil {
		return data, nil
	}
	data, err := read(1 - index)
	if err == nil {
		m.preferredIndex.Store(int32(1 - index))
	} else if !errors.Is(preferredErr, fs.ErrNotExist) && !errors.Is(preferredErr, io.ErrUnexpectedEOF) {
		err = preferredErr // The store that did not answer may have the object.
	}
	return data, err
}

func (m *mirror) List(ctx context.Context, prefix string) ([]Object, error) {
	if index, isSelected := ctx.Value(storeIndexKey{}).(int); isSelected {
		objects, err := m.stores[index].List(ctx, prefix)
		return objects, wrapStoreError(index, err)
	}
	var listings [2][]Object
	err := m.runOnBoth(func(index int, store Bucket) (err error) {
		listings[index], err = store.List(ctx, prefix)
		return err
	})
	union := map[string]Object{}
	for _, object := range slices.Concat(listings[:]...) {
		other, isInBoth := union[object.Name]
		union[object.Name] = Object{Name: object.Name, Size: max(object.Size, other.Size), LacksCopy: !isInBoth || other.Size != object.Size}
	}
	return slices.SortedFunc(maps.Values(union), func(a, b Object) int { return cmp.Compare(a.Name, b.Name) }), err
}

func (m *mirror) Delete(ctx context.Context, name string) error {
	return m.runOnBoth(func(_ int, store Bucket) error { return store.Delete(ctx, name) })
}

func (m *mirror) ListUploads(ctx context.Context, prefix string) ([]string, error) {
	var names [2][]string
	err := m.runOnBoth(func(index int, store Bucket) (err error) {
		names[index], err = store.ListUploads(ctx, prefix)
		return err
	})
	return slices.Concat(names[:]...), err
}

func (m *mirror) AbortUploads(ctx context.Context, prefix string) error {
	return m.runOnBoth(func(_ int, store Bucket) error { return store.AbortUploads(ctx, prefix) })
}

// CheckDeletion also fails for a store that is not mounted, whose objects no deletion would reach.
func (m *mirror) CheckDeletion(ctx context.Context) error {
	if err := m.checkMarkers(ctx); err != nil {
		return err
	}
	return m.runOnBoth(func(_ int, store Bucket) error { return store.CheckDeletion(ctx) })
}
