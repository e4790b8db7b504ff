package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// partBytes is the most that one request uploads. S3's 10,000 parts then hold any segment.
	partBytes = 32 << 20
	// partTimeout bounds the time without progress of an upload.
	partTimeout = 2 * time.Minute
)

// s3Bucket is a Bucket under a prefix of an S3 bucket.
type s3Bucket struct {
	client         minio.Core
	bucket, prefix string
	// isDeletionPermanent is the operator's statement, for a server whose S3 API cannot show it.
	isDeletionPermanent bool
}

// progressReader resets a timer to timeout at each read.
type progressReader struct {
	io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	return r.Reader.Read(buffer)
}

// partReader is a progressReader that can seek, which the client requires to retry a request.
type partReader struct {
	progressReader
	io.Seeker
}

func (b *s3Bucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(partTimeout, cancel)
	defer timer.Stop()
	return runPipe(write, func(content io.Reader) error { return b.putMultipart(ctx, name, content, timer) })
}

func (b *s3Bucket) PutMarker(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true})
	return err
}

func (b *s3Bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == "NoSuchKey":
		return nil, fs.ErrNotExist
	case code == "InvalidRange":
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, newTransferError(err)
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < length {
		return nil, io.ErrUnexpectedEOF
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(progressReader{body, timer, requestTimeout}, data); err != nil {
		return nil, newTransferError(err)
	}
	return data, nil
}

// newTransferError does not wrap cause, so that a broken connection does not pass for a short object.
func newTransferError(cause error) error { return errors.New(cause.Error()) }

func (b *s3Bucket) List(ctx context.Context, prefix string) (objects []Object, err error) {
	err = b.visitObjects(ctx, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}, func(listed minio.ObjectInfo) error {
		// Some servers list directories too.
		if !strings.HasSuffix(listed.Key, "/") {
			objects = append(objects, Object{Name: strings.TrimPrefix(listed.Key, b.prefix), Size: listed.Size})
		}
		return nil
	})
	return objects, err
}

func (b *s3Bucket) visitObjects(ctx context.Context, options minio.ListObjectsOptions, visit func(minio.ObjectInfo) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	for listed := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if listed.Err != nil {
			return listed.Err
		}
		timer.Reset(requestTimeout)
		if err := visit(listed); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// If the bucket has ever had versioning, a deletion without the version's ID only hides the object.
	info, err := b.client.StatObject(ctx, b.bucket, b.prefix+name, minio.StatObjectOptions{})
	if err != nil {
		return ignoreCode(err, "NoSuchKey")
	}
	return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{VersionID: info.VersionID})
}

func (b *s3Bucket) CheckDeletion(ctx context.Context) error {
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	versioning, err := b.client.GetBucketVersioning(requestCtx, b.bucket)
	if versioning.Enabled() {
		return fmt.Errorf("bucket %s keeps the versions of deleted objects, and so erased content; suspend its versioning", b.bucket)
	}
	// Google Cloud Storage has soft delete by default, which its S3 API does not report.
	isUnverifiable := minio.ToErrorResponse(err).Code == "NotImplemented" || strings.HasSuffix(b.client.EndpointURL().Hostname(), ".googleapis.com")
	if isUnverifiable && !b.isDeletionPermanent {
		return fmt.Errorf("the server does not report whether bucket %s keeps deleted objects; disable its soft delete, and then add deletion=permanent to the store's URL", b.bucket)
	}
	if !versioning.Suspended() {
		return omitElementName(ignoreCode(err, "NotImplemented"))
	}
	return b.visitObjects(ctx, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true, WithVersions: true}, func(listed minio.ObjectInfo) error {
		// A marker has at most one byte.
		if !listed.IsLatest && listed.Size > 1 {
			return fmt.Errorf("bucket %s keeps version %s of the deleted object %s, which may hold erased content; delete its noncurrent versions", b.bucket, listed.VersionID, listed.Key)
		}
		return nil
	})
}

func ignoreCode(err error, code string) error {
	if minio.ToErrorResponse(err).Code == code {
		return nil
	}
	return err
}
