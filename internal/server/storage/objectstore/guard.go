package objectstore

import (
	"context"
	"io"
)

// GuardWrites returns a Bucket that calls check with the name or prefix before each change, and makes none if that fails.
func GuardWrites(bucket Bucket, check func(ctx context.Context, name string) error) Bucket {
	return guardedBucket{bucket, check}
}

// RefuseWrites returns a Bucket whose changes fail with ErrReadOnly.
func RefuseWrites(bucket Bucket) Bucket {
	return GuardWrites(bucket, func(context.Context, string) error { return ErrReadOnly })
}

type guardedBucket struct {
	Bucket
	check func(ctx context.Context, name string) error
}

func (b guardedBucket) runChange(ctx context.Context, name string, change func() error) error {
	if err := b.check(ctx, name); err != nil {
		return err
	}
	return change()
}

func (b guardedBucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	return b.runChange(ctx, name, func() error { return b.Bucket.Put(ctx, name, write) })
}

func (b guardedBucket) PutMarker(ctx context.Context, name string, content []byte) error {
	return b.runChange(ctx, name, func() error { return b.Bucket.PutMarker(ctx, name, content) })
}

func (b guardedBucket) Create(ctx context.Context, name string, content []byte) error {
	return b.runChange(ctx, name, func() error { return b.Bucket.Create(ctx, name, content) })
}

func (b guardedBucket) Delete(ctx context.Context, name string) error {
	return b.runChange(ctx, name, func() error { return b.Bucket.Delete(ctx, name) })
}

func (b guardedBucket) AbortUploads(ctx context.Context, prefix string) error {
	return b.runChange(ctx, prefix, func() error { return b.Bucket.AbortUploads(ctx, prefix) })
}
