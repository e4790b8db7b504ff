// Package snapshotstore keeps view snapshots on a replica and serves them. It
// retains the latest ones of each view version, within limits on their number and
// size, and stubs their erased rows.
//
// A shard's directory holds manifests/HASH and chunks/HASH in the snapshot
// package's versioned encodings, and erased_through, the decimal position up to
// which every tombstone was applied to the chunks. All of it can be recomputed
// from the log, so damaged files are deleted, not repaired.
package snapshotstore

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
)

// Store holds the snapshots of a node's shards. It is safe for concurrent use.
type Store struct {
	directory string
	reads     *readservice.Service
	trees     *relay.ChunkTrees
	sentBytes atomic.Uint64
	// getFreeBytes returns the free space of directory's file system.
	getFreeBytes func() (int64, error)

	mutex  sync.Mutex
	shards map[entry.ShardName]*shardStore
}

// New returns a store under directory, for the shards that reads serves. getFreeBytes returns the
// free space of directory's file system.
func New(directory string, reads *readservice.Service, getFreeBytes func() (int64, error)) *Store {
	return &Store{
		directory: directory, reads: reads, getFreeBytes: getFreeBytes,
		trees: relay.NewChunkTrees(), shards: map[entry.ShardName]*shardStore{},
	}
}

// checkSpace refuses an upload of uploadBytes after which the snapshots would be larger than the
// free space. They thus take at most half of the space that the log leaves.
func (s *Store) checkSpace(uploadBytes int) error {
	freeBytes, err := s.getFreeBytes()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var storedBytes int64
	for _, shard := range s.shards {
		storedBytes += shard.storedBytes.Load()
	}
	if storedBytes+int64(uploadBytes) > freeBytes-int64(uploadBytes) {
		return entry.Errorf(entry.CodeLimitExceeded,
			"this node's snapshots have %d bytes, and with %d more would exceed its %d free bytes; grow its disk, or revoke unused attesters",
			storedBytes, uploadBytes, freeBytes)
	}
	return nil
}

// GetSentBytes returns the bytes of the chunks served so far.
func (s *Store) GetSentBytes() uint64 { return s.sentBytes.Load() }

// Compact deletes the shard's snapshots that are no longer retained, and stubs
// the rows that the tombstones in log have erased from the others.
func (s *Store) Compact(ctx context.Context, name entry.ShardName, log *storage.Shard) error {
	shard, err := s.openShard(name)
	if err != nil {
		return err
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	err = shard.applyRetention(log)
	if err == nil {
		err = shard.applyTombstones(ctx, log)
	}
	if errors.Is(err, storage.ErrNotStored) {
		// The replica skipped ahead to a checkpoint, so it cannot tell what was erased in between.
		return shard.removeManifests(func(*storedManifest) bool { return true })
	}
	return err
}

// RemoveShard deletes every snapshot of a shard.
func (s *Store) RemoveShard(name entry.ShardName) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shard := s.shards[name]; shard != nil {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		clear(shard.manifests)
		delete(s.shards, name)
	}
	return os.RemoveAll(s.getShardDirectory(name))
}

func (s *Store) getShardDirectory(name entry.ShardName) string {
	return filepath.Join(s.directory, url.PathEscape(string(name)))
}

func (s *Store) openShard(name entry.ShardName) (*shardStore, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shard := s.shards[name]; shard != nil {
		return shard, nil
	}
	shard, err := loadShardStore(s.getShardDirectory(name))
	if err != nil {
		return nil, err
	}
	s.shards[name] = shard
	return shard, nil
}
