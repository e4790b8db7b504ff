package archive

import (
	"bytes"
	"context"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// NewMemoryBucket returns an empty store without latency.
func NewMemoryBucket() objectstore.Bucket {
	return &memoryBucket{memoryStore: &memoryStore{objects: map[string][]byte{}, uploads: map[string]bool{}}}
}

// SetFullChunkBytes replaces fullChunkBytes for the uploads.
func (g *UploaderGroup) SetFullChunkBytes(byteCount int) {
	for _, uploader := range g.uploaders {
		uploader.fullChunkBytes = byteCount
	}
}

// RunMaintenance does what each Uploader.Run does in one step, other than the upload of new records.
func (g *UploaderGroup) RunMaintenance(ctx context.Context) error {
	return g.runOnEach(func(u *Uploader) error { return u.maintainIfDue(ctx) })
}

// DecompressChunk returns the page of a chunk, or nil for another object.
func DecompressChunk(content []byte) []byte {
	index := bytes.Index(content, []byte("\x28\xb5\x2f\xfd"))
	if !bytes.HasPrefix(content, []byte(chunkMagic)) {
		return nil
	}
	return testutil.Must(getDecoder().DecodeAll(content[index:], nil))
}
