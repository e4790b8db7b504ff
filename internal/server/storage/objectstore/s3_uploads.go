package objectstore

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// uploadMarkerPrefix precedes the name of an object in that of an empty one, which exists while a multipart upload
// may have parts. MinIO lists multipart uploads only by their whole key, so nothing else would find them.
const uploadMarkerPrefix = "uploads/"

// markingReader calls putMarker before its first read.
type markingReader struct {
	io.Reader
	putMarker func() error
	isMarked  bool
}

func (r *markingReader) Read(buffer []byte) (int, error) {
	if !r.isMarked {
		if err := r.putMarker(); err != nil {
			return 0, newTransferError(err)
		}
		r.isMarked = true
	}
	return r.Reader.Read(buffer)
}

// putMultipart writes the marker when the client first reads content, which is after it has created the upload.
// AbortUploads could delete an earlier marker without finding its upload.
func (b *s3Bucket) putMultipart(ctx context.Context, name string, content, progress io.Reader) error {
	marker := uploadMarkerPrefix + name
	putMarker := func() error { return b.putObject(ctx, marker, strings.NewReader(""), 0, nil) }
	if err := b.putObject(ctx, name, &markingReader{Reader: content, putMarker: putMarker}, -1, progress); err != nil {
		return err
	}
	_ = b.Delete(ctx, marker) // AbortUploads removes what is left.
	return nil
}

func (b *s3Bucket) listMultipartUploads(ctx context.Context, prefix string) (uploads []minio.ObjectMultipartInfo, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); err == nil && page.IsTruncated; {
		page, err = b.client.ListMultipartUploads(ctx, b.bucket, b.prefix+prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", 0)
		uploads = append(uploads, page.Uploads...)
	}
	return uploads, ignoreCode(err, "NoSuchUpload")
}

func (b *s3Bucket) ListUploads(ctx context.Context, prefix string) (names []string, _ error) {
	markers, err := b.List(ctx, uploadMarkerPrefix+prefix)
	if err != nil {
		return nil, err
	}
	for _, marker := range markers {
		names = append(names, strings.TrimPrefix(marker.Name, uploadMarkerPrefix))
	}
	// An upload of an earlier release has no marker.
	uploads, err := b.listMultipartUploads(ctx, prefix)
	for _, upload := range uploads {
		names = append(names, strings.TrimPrefix(upload.Key, b.prefix))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (b *s3Bucket) AbortUploads(ctx context.Context, prefix string) error {
	names, err := b.ListUploads(ctx, prefix)
	for i := 0; i < len(names) && err == nil; i++ {
		err = b.abortUpload(ctx, names[i])
	}
	return err
}

func (b *s3Bucket) abortUpload(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	uploads, err := b.listMultipartUploads(ctx, name)
	for i := 0; i < len(uploads) && err == nil; i++ {
		err = ignoreCode(b.client.AbortMultipartUpload(ctx, b.bucket, uploads[i].Key, uploads[i].UploadID), "NoSuchUpload")
	}
	if err != nil {
		return err
	}
	return b.Delete(ctx, uploadMarkerPrefix+name)
}
