// Package archive keeps what makes an object store a complete backup, beside the sealed segments that package
// storage uploads: majority-signed heads, the records after the last uploaded segment, and a checkpoint state.
// Its readers trust no byte of the store. docs/reference/object-store.md specifies the objects.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// maxReadBytes is what one request transfers within the timeout of package objectstore.
const maxReadBytes = 4 << 20

// Location is one shard's part of an object store.
type Location struct {
	Bucket  objectstore.Bucket
	Shard   entry.ShardName
	ShardID entry.Hash
}

func (l Location) getPrefix(directory string) string {
	return directory + "/" + storage.FormatShardScope(l.Shard, l.ShardID) + "/"
}

func (l Location) readObject(ctx context.Context, object objectstore.Object, maxBytes int64) (content []byte, _ error) {
	if object.Size > maxBytes {
		return nil, newInvalidError(object.Name, fmt.Errorf("it has %d bytes, the maximum is %d", object.Size, maxBytes))
	}
	for offset := int64(0); offset < object.Size; offset += maxReadBytes {
		part, err := l.Bucket.ReadRange(ctx, object.Name, offset, min(maxReadBytes, object.Size-offset))
		if err != nil {
			return nil, fmt.Errorf("read object %s: %w", object.Name, err)
		}
		content = append(content, part...)
	}
	return content, nil
}

func newInvalidError(objectName string, cause error) error {
	return fmt.Errorf("%s: %w: %w", objectName, sealed.ErrInvalid, cause)
}

// isDamage distinguishes a missing or wrong object from a store that does not answer.
func isDamage(err error) bool {
	return errors.Is(err, sealed.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF)
}
