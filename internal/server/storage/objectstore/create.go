package objectstore

import (
	"bytes"
	"context"
	"io/fs"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7"
)

func (d directory) Create(ctx context.Context, name string, content []byte) error {
	// Unlike a rename, a link fails if its target exists.
	link := func(source, target string) error {
		if err := os.Link(source, target); err != nil {
			return err
		}
		return os.Remove(source)
	}
	_, err := runRequest(ctx, d.fileSlots, func() (any, error) { return nil, d.writeObjectFile(name, bytes.NewReader(content), link) })
	return err
}

func (b *s3Bucket) Create(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	if response := minio.ToErrorResponse(err); response.StatusCode == http.StatusPreconditionFailed || response.Code == "ConditionalRequestConflict" {
		return fs.ErrExist
	}
	return err
}
