package snapshotstore

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ReadChunk makes a Store a Source that has applied no tombstone since its last compaction.
func (s *Store) ReadChunk(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error) {
	return s.readFile(ctx, name, hash, (*shardStore).readChunk)
}
