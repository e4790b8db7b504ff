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

// ListStores returns each store of bucket by itself, with the guards of bucket, which may be nil.
func ListStores(bucket Bucket) []Bucket {
	switch bucket := bucket.(type) {
	case guardedBucket:
		stores := ListStores(bucket.Bucket)
		for index, store := range stores {
			stores[index] = GuardWrites(store, bucket.check)
		}
		return stores
	case nil:
		return nil
	case *mirror:
		return slices.Clone(bucket.stores[:])
	}
	return []Bucket{bucket}
}

// RunOnEachStore calls run concurrently for each element of ListStores. Of two stores, an error names the setting of its own.
func RunOnEachStore(bucket Bucket, run func(index int, store Bucket) error) error {
	stores := ListStores(bucket)
	if len(stores) == 1 {
		return run(0, bucket)
	}
	failures := make([]error, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() { failures[index] = WrapStoreError(index, run(index, store)) })
	}
	calls.Wait()
	return errors.Join(failures...)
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

// SettingNames are the settings of a node for the elements of ListStores.
var SettingNames = [...]string{"object_store", "second_object_store"}

// WrapStoreError adds the setting of the store with index in ListStores to err, unless that is nil.
func WrapStoreError(index int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", SettingNames[index], err)
}

// Put calls write once both uploads can be aborted.
func (m *mirror) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	var secondErr error
	err := m.stores[0].Put(ctx, name, func(first io.Writer) error {
		secondErr = m.stores[1].Put(ctx, name, func(second io.Writer) error { return write(io.MultiWriter(first, second)) })
		return WrapStoreError(1, secondErr)
	})
	if errors.Is(secondErr, ErrUploadAborted) {
		return secondErr
	}
	return err
}

func (m *mirror) PutMarker(ctx context.Context, name string, content []byte) error {
	return RunOnEachStore(m, func(_ int, store Bucket) error { return store.PutMarker(ctx, name, content) })
}

// Create lets the first store decide between concurrent calls.
func (m *mirror) Create(ctx context.Context, name string, content []byte) (err error) {
	for index := 0; index < len(m.stores) && err == nil; index++ {
		err = WrapStoreError(index, m.stores[index].Create(ctx, name, content))
	}
	return err
}

func (m *mirror) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	read := func(index int) ([]byte, error) {
		data, err := m.stores[index].ReadRange(ctx, name, offset, length)
		return data, WrapStoreError(index, err)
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
		return objects, WrapStoreError(index, err)
	}
	var listings [2][]Object
	err := RunOnEachStore(m, func(index int, store Bucket) (err error) {
		listings[index], err = store.List(ctx, prefix)
		return err
	})
	// Either of two sizes may be the intact one, so the object is listed with each.
	union := map[Object]Object{}
	for _, object := range slices.Concat(listings[:]...) {
		_, isInBoth := union[object]
		union[object] = Object{Name: object.Name, Size: object.Size, LacksCopy: !isInBoth}
	}
	return slices.SortedFunc(maps.Values(union), func(a, b Object) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Size, a.Size)) }), err
}

func (m *mirror) Delete(ctx context.Context, name string) error {
	return RunOnEachStore(m, func(_ int, store Bucket) error { return store.Delete(ctx, name) })
}

func (m *mirror) ListUploads(ctx context.Context, prefix string) ([]string, error) {
	var names [2][]string
	err := RunOnEachStore(m, func(index int, store Bucket) (err error) {
		names[index], err = store.ListUploads(ctx, prefix)
		return err
	})
	return slices.Concat(names[:]...), err
}

func (m *mirror) AbortUploads(ctx context.Context, prefix string) error {
	return RunOnEachStore(m, func(_ int, store Bucket) error { return store.AbortUploads(ctx, prefix) })
}

func (m *mirror) CheckDeletion(ctx context.Context) error {
	return RunOnEachStore(m, func(_ int, store Bucket) error { return store.CheckDeletion(ctx) })
}
