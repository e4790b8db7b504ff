// Package snapshotstore keeps view snapshots on a replica and serves them. It
// retains the latest ones of each view version, within limits on their number and
// size, stubs their erased rows, and copies those that only its peers have.
//
// A shard's directory holds manifests/HASH and chunks/HASH in the snapshot
// package's versioned encodings, composites/HASH for each chunk whose rows
// are in the files of others, and erasure_point.json, the position up to
// which every tombstone was applied to the chunks. All of it can be recomputed
// from the log, so damaged files are deleted, not repaired.
package snapshotstore

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// Store holds the snapshots of a node's shards. It is safe for concurrent use.
type Store struct {
	directory string
	reads     *readservice.Service
	trees     *relay.ChunkTrees
	sentBytes atomic.Uint64
	host      Host

	mutex  sync.Mutex
	shards map[entry.ShardName]*shardStore
}

// Host is what a Store needs from its node.
type Host struct {
	// GetFreeBytes returns the free space of the store's file system.
	GetFreeBytes func() (int64, error)
	// ListAttestGrants returns the grants of a shard that key holds with the attest permission.
	ListAttestGrants func(name entry.ShardName, key entry.PublicKey) []uint64
	// GetGrant returns the current state of a shard's grant, or the zero value if it is pruned.
	GetGrant func(name entry.ShardName, position uint64) entry.GrantState
}

// Log is what a Store reads of a storage.ShardStore. Reads of evicted positions fail while the object store is down.
type Log interface {
	GetShardID() entry.Hash
	GetPosition() uint64
	GetChainHash(position uint64) (entry.Hash, error)
	GetRecord(position uint64) (entry.Record, error)
	FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error)
	FindCheckpoint(maxPosition uint64) (uint64, error)
}

// New returns a store under directory, for the shards that reads serves.
func New(directory string, reads *readservice.Service, host Host) *Store {
	return &Store{
		directory: directory, reads: reads, host: host,
		trees: relay.NewChunkTrees(), shards: map[entry.ShardName]*shardStore{},
	}
}

// GetSentBytes returns the bytes of the chunks served so far.
func (s *Store) GetSentBytes() uint64 { return s.sentBytes.Load() }

// ReadManifest returns a stored manifest. The caller verifies it.
func (s *Store) ReadManifest(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error) {
	return s.readFile(ctx, name, hash, func(shard *shardStore, hash entry.Hash) ([]byte, error) {
		return os.ReadFile(shard.getManifestPath(hash))
	})
}

// ReadErasedChunk returns a stored chunk, with a stub for each row that a tombstone in log matches. The caller verifies it.
func (s *Store) ReadErasedChunk(ctx context.Context, name entry.ShardName, log Log, hash entry.Hash) ([]byte, error) {
	return s.readFile(ctx, name, hash, func(shard *shardStore, hash entry.Hash) ([]byte, error) { return shard.readErasedChunk(log, hash) })
}

func (s *Store) readFile(ctx context.Context, name entry.ShardName, hash entry.Hash, read func(*shardStore, entry.Hash) ([]byte, error)) ([]byte, error) {
	shard, err := s.openShard(name)
	if err != nil {
		return nil, err
	}
	var data []byte
	err = s.reads.RunBulk(ctx, func() (_ int, err error) {
		data, err = read(shard, hash)
		return len(data), err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, entry.Errorf(entry.CodeNotFound, "this replica of shard %s has nothing under hash %s; use another replica", name, hash)
	}
	return data, err
}

// Compact deletes the shard's snapshots that are no longer retained, and stubs
// the rows that the tombstones in log have erased from the others.
func (s *Store) Compact(ctx context.Context, name entry.ShardName, log Log) error {
	shard, err := s.openShard(name)
	if err != nil {
		return err
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// An unreadable attestation must not stop erasure.
	retentionErr := shard.applyRetention(log)
	err = shard.applyTombstones(ctx, name, log)
	if errors.Is(retentionErr, storage.ErrNotStored) || errors.Is(err, storage.ErrNotStored) || errors.Is(err, errUnreadableTombstones) {
		// The replica skipped ahead to a checkpoint, or its object store is down, so it cannot tell what was erased.
		defer shard.measureUsage()
		return errors.Join(shard.removeUnreadableMetadata(), shard.removeManifests(func(*storedManifest) bool { return true }))
	}
	return errors.Join(retentionErr, err)
}

// RemoveShard deletes every snapshot of a shard.
func (s *Store) RemoveShard(name entry.ShardName) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shard := s.shards[name]; shard != nil {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		clear(shard.manifests)
		shard.unreadableMetadata, shard.initialFiles = nil, nil
		delete(s.shards, name)
	}
	if err := errors.Join(os.RemoveAll(s.getShardDirectory(name)), fileutil.SyncDirectory(s.directory)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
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
	shard.getGrant = func(position uint64) entry.GrantState { return s.host.GetGrant(name, position) }
	s.shards[name] = shard
	return shard, nil
}
