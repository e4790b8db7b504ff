package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// partBytes is the largest object that one request uploads. S3's 10,000 parts then hold any segment.
	partBytes = 32 << 20
	// partTimeout bounds the time without progress of an upload.
	partTimeout = 2 * time.Minute
)

// s3Bucket is a Bucket under a prefix of an S3 bucket.
type s3Bucket struct {
	client         minio.Core
	bucket, prefix string
}

func openS3(address *url.URL) (Bucket, error) {
	query := address.Query()
	// The region is never guessed, because records must stay in their country.
	region, endpointText := query.Get("region"), query.Get("endpoint")
	query.Del("region")
	query.Del("endpoint")
	endpoint, err := url.Parse(cmp.Or(endpointText, "https://s3."+region+".amazonaws.com"))
	if err != nil || address.Host == "" || len(query) > 0 || region+endpointText == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, fmt.Errorf("%q is not s3://BUCKET/PREFIX with region=REGION, endpoint=https://HOST or both", address)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = MaxConcurrentRequestCount, MaxConcurrentRequestCount
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(region, "us-east-1"), MaxRetries: 3, Transport: transport,
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{*client, address.Host, strings.TrimPrefix(strings.TrimSuffix(address.Path, "/")+"/", "/")}, nil
}

// progressReader postpones a timer at each read.
type progressReader struct {
	io.Reader
	timer *time.Timer
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(partTimeout)
	return r.Reader.Read(buffer)
}

func (b *s3Bucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(partTimeout, cancel)
	defer timer.Stop()
	return runPipe(write, func(content io.Reader) error {
		content = progressReader{content, timer}
		firstPart, err := io.ReadAll(io.LimitReader(content, partBytes))
		if err != nil {
			return err
		}
		if len(firstPart) == partBytes {
			return b.putMultipart(ctx, name, io.MultiReader(bytes.NewReader(firstPart), content))
		}
		return b.putObject(ctx, name, bytes.NewReader(firstPart), int64(len(firstPart)))
	})
}

// putObject uses a multipart upload if size is -1.
func (b *s3Bucket) putObject(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, content, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true})
	return err
}

func (b *s3Bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
	if _, err := io.ReadFull(body, data); err != nil {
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
			objects = append(objects, Object{strings.TrimPrefix(listed.Key, b.prefix), listed.Size})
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
	// If the bucket had versioning at the upload, a deletion without the version's ID only hides the object.
	info, err := b.client.StatObject(ctx, b.bucket, b.prefix+name, minio.StatObjectOptions{})
	if err != nil {
		return ignoreCode(err, "NoSuchKey")
	}
	if info.VersionID == "null" {
		info.VersionID = ""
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
	if !versioning.Suspended() {
		return ignoreCode(err, "NotImplemented")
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
