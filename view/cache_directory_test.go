package view

import (
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

func TestDeletedChunkDirectoryIsRecreated(t *testing.T) {
	cache := &chunkCache{directory: filepath.Join(t.TempDir(), "deleted", "shard"), filters: map[entry.Hash]snapshot.KeyFilter{}}
	if cache.writeChunk(entry.Hash{1}, []byte("chunk")); string(cache.readChunk(entry.Hash{1})) != "chunk" {
		t.Error("the chunk was not saved")
	}
}
