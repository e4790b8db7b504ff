// Package derived keeps data that a replica can recompute from the log in the object store. An object's
// name includes the hash of its content, so replicas share it without coordination, and no upload can
// replace one by another. The objects hold no erasable content, and are never deleted.
package derived

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

const (
	// Prefix precedes the prefix of a shard's segments in the names of its derived objects.
	Prefix = "derived/"
	// maxRequestBytes is the most that one request transfers within the Bucket's timeout.
	maxRequestBytes = 4 << 20
)

var (
	// ErrStore is wrapped by every error of a Store.
	ErrStore = errors.New("object store")
	// ErrDamaged means that the country's store has answered, and the object is missing or wrong.
	ErrDamaged = errors.New("the object is missing or wrong")

	errNotConfigured = errors.New("object_store is not configured")
)

// Store is the derived objects of one shard. It is safe for concurrent use.
type Store struct {
	bucket          objectstore.Bucket
	country, prefix string
}

// NewStore returns the Store of the shard whose segments have shardPrefix. bucket may be nil.
func NewStore(bucket objectstore.Bucket, country, shardPrefix string) Store {
	return Store{bucket, country, Prefix + shardPrefix}
}

// IsConfigured reports whether the node has an object store.
func (s Store) IsConfigured() bool { return s.bucket != nil }

// WrapError returns nil if cause is nil, and otherwise an error about the named object that wraps ErrStore.
func (s Store) WrapError(name string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: object %s%s: %w", ErrStore, s.prefix, name, cause)
}

// ReadRange returns length bytes for which isValid is true, from either store.
func (s Store) ReadRange(ctx context.Context, name string, offset, length int64, isValid func([]byte) bool) ([]byte, error) {
	return objectstore.ReadAnyCopy(ctx, s.bucket, func(err error) bool { return errors.Is(err, ErrDamaged) }, func(ctx context.Context) ([]byte, error) {
		data, err := s.readUnchecked(ctx, name, offset, length)
		if err == nil && !isValid(data) {
			return nil, s.WrapError(name, ErrDamaged)
		}
		return data, err
	})
}

// ReadObject returns a listed object, if it has the hash in its name.
func (s Store) ReadObject(ctx context.Context, object objectstore.Object) ([]byte, error) {
	// The name ends with the SHA-256, or with its first half.
	expected := object.Name[strings.LastIndexAny(object.Name, "-/")+1:]
	return s.ReadRange(ctx, object.Name, 0, object.Size, func(data []byte) bool {
		return len(expected) >= sha256.Size && strings.HasPrefix(fmt.Sprintf("%x", sha256.Sum256(data)), expected)
	})
}

func (s Store) readUnchecked(ctx context.Context, name string, offset, length int64) (data []byte, _ error) {
	if !s.IsConfigured() {
		return nil, s.WrapError(name, errNotConfigured)
	}
	for end := offset + length; offset < end; offset += maxRequestBytes {
		part, err := s.bucket.ReadRange(ctx, s.prefix+name, offset, min(maxRequestBytes, end-offset))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
			// An empty mount point lacks every object.
			if err = objectstore.CheckCountry(ctx, s.bucket, s.country); err == nil {
				err = ErrDamaged
			}
		}
		if err != nil {
			return nil, s.WrapError(name, err)
		}
		data = append(data, part...)
	}
	return data, nil
}

// ListObjects returns the objects in directory, which ends with a slash. Their names include it.
func (s Store) ListObjects(ctx context.Context, directory string) ([]objectstore.Object, error) {
	if !s.IsConfigured() {
		return nil, s.WrapError(directory, errNotConfigured)
	}
	objects, err := s.bucket.List(ctx, s.prefix+directory)
	for i := range objects {
		objects[i].Name = strings.TrimPrefix(objects[i].Name, s.prefix)
	}
	return objects, s.WrapError(directory, err)
}

// EnsureObject returns once it has read content from the named object in each store. It uploads it only if necessary.
func (s Store) EnsureObject(ctx context.Context, name string, content []byte) error {
	err := s.compareObject(ctx, name, content)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if err := s.uploadObject(ctx, s.prefix+name, content); err != nil {
		return s.WrapError(name, err)
	}
	return s.compareObject(ctx, name, content)
}

func (s Store) compareObject(ctx context.Context, name string, expected []byte) error {
	return objectstore.CheckEachCopy(ctx, s.bucket, func(ctx context.Context) error {
		_, err := s.ReadRange(ctx, name, 0, int64(len(expected)), func(actual []byte) bool { return bytes.Equal(actual, expected) })
		return err
	})
}

func (s Store) uploadObject(ctx context.Context, fullName string, content []byte) error {
	if len(content) <= maxRequestBytes {
		return s.bucket.PutMarker(ctx, fullName, content)
	}
	err := s.bucket.Put(ctx, fullName, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
	switch {
	case errors.Is(err, objectstore.ErrUploadAborted):
		return nil // Another replica has completed the object.
	case err != nil:
		return err
	}
	return s.bucket.AbortUploads(ctx, fullName)
}
