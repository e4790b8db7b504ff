package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// uploadMarkerPrefix precedes the name of an object in that of an empty one, which exists while a multipart upload
// may have parts. MinIO lists multipart uploads only by their whole key, so nothing else would find them.
const uploadMarkerPrefix = "uploads/"

// putMultipart uploads content of any size, because nothing can abort a single request. It resets timer at each progress.
func (b *s3Bucket) putMultipart(ctx context.Context, name string, content io.Reader, timer *time.Timer) error {
	key, marker := b.prefix+name, uploadMarkerPrefix+name
	uploadID, err := b.client.NewMultipartUpload(ctx, b.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	// AbortUploads could delete an earlier marker without finding its upload.
	if err = b.PutMarker(ctx, marker, nil); err == nil {
		err = b.completeUpload(ctx, key, uploadID, content, timer)
	}
	if err == nil || ignoreCode(b.client.AbortMultipartUpload(ctx, b.bucket, key, uploadID), "NoSuchUpload") == nil {
		_ = b.Delete(ctx, marker) // AbortUploads removes what is left.
	}
	if minio.ToErrorResponse(err).Code == "NoSuchUpload" {
		return ErrUploadAborted
	}
	return err
}

// completeUpload sends content as the parts of uploadID, and makes them an object.
func (b *s3Bucket) completeUpload(ctx context.Context, key, uploadID string, content io.Reader, timer *time.Timer) error {
	var parts []minio.CompletePart
	for {
		data, err := io.ReadAll(io.LimitReader(progressReader{content, timer, partTimeout}, partBytes))
		if err != nil {
			return err
		}
		if len(data) == 0 && len(parts) > 0 {
			_, err := b.client.CompleteMultipartUpload(ctx, b.bucket, key, uploadID, parts, minio.PutObjectOptions{})
			return err
		}
		reader, checksum := bytes.NewReader(data), md5.Sum(data)
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(checksum[:]), DisableContentSha256: true}
		part, err := b.client.PutObjectPart(ctx, b.bucket, key, uploadID, len(parts)+1, partReader{progressReader{reader, timer, partTimeout}, reader}, reader.Size(), options)
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: part.ETag})
	}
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
