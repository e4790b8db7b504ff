// Package storage keeps the committed records of a node's shards: checksummed
// segment files, Merkle tree nodes, checkpoint states and rebuildable indexes. It
// hides erased content from readers at once, and removes it by compaction.
//
// The node's write-ahead log makes a record durable. Storage follows it in
// batches: Sync sets the point to which a shard returns after a crash.
// docs/reference/storage.md describes the files.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

const (
	// DefaultMaintenanceBytesPerSecond is the default of Options.MaintenanceBytesPerSecond.
	DefaultMaintenanceBytesPerSecond = 256 << 20
	maintenanceBurstBytes            = 4 << 20

	shardsDirectory = "shards"
	indexDirectory  = "index"
	lockName        = "lock"
)

// Options configures a Store. The zero value has the defaults.
type Options struct {
	// Logger receives warnings. The default is slog.Default.
	Logger *slog.Logger
	// MaintenanceBytesPerSecond limits the reads and writes of compaction, scrub,
	// repair and backfill, summed over all shards.
	MaintenanceBytesPerSecond int
	// Admission, if not nil, slows that work further while appends queue.
	Admission   *admission.Node
	EraseMethod EraseMethod
	// GetFreeBytes returns the free space of the disk. The default is unlimited. An optional rewrite leaves ReserveBytes of it.
	GetFreeBytes func() (int64, error)
	ReserveBytes int64
	// Files replaces the local directory for everything but the indexes.
	Files FileStore
	// Objects, if set, takes sealed segments from each shard's Archiver, which then evicts the oldest
	// while those of all shards exceed LocalHistoryBytes.
	Objects           objectstore.Bucket
	LocalHistoryBytes int64
	// ErasureDeadline is the time within which erasure must reach the objects. With 0, each compaction has them rewritten.
	ErasureDeadline time.Duration
	// EvictsRestored makes a backfill from a backup leave each sealed segment in Objects.
	EvictsRestored bool

	// Tests set these. All replicas of a shard need the same SegmentHeight.
	FileSystem    vfs.FS
	SegmentHeight uint8
	GetTime       func() time.Time
	DrawNonce     func() uint64
}

// Store is the storage of one node. It is safe for concurrent use.
type Store struct {
	options            Options
	files              *failingFileStore
	indexes            *index.Database
	lock               io.Closer
	maintenanceLimiter *rate.Limiter
	objectCache        objectCache
	// mayOffload is set by the first ShardStore.Offload.
	mayOffload atomic.Bool
	// rewriteBytes is the space that the rewrites in progress have claimed.
	rewriteBytes atomic.Int64
	// directWriter is shared, so that at most one write of records precedes the write-ahead log's in the device's queue.
	directWriter fileutil.DirectWriter

	mutex  sync.Mutex
	shards map[entry.ShardName]*ShardStore // a nil value reserves a name while it is opened or removed
}

func (o Options) addDefaults(directory string) Options {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.MaintenanceBytesPerSecond = cmp.Or(o.MaintenanceBytesPerSecond, DefaultMaintenanceBytesPerSecond)
	o.SegmentHeight = cmp.Or(o.SegmentHeight, defaultSegmentHeight)
	if o.FileSystem == nil {
		o.FileSystem = vfs.Default
	}
	if o.GetTime == nil {
		o.GetTime = time.Now
	}
	if o.DrawNonce == nil {
		o.DrawNonce = rand.Uint64
	}
	if o.Files == nil {
		o.Files = localFileStore{o.FileSystem, directory}
	}
	return o
}

// Open opens or creates the store in directory, and locks it against other processes.
func Open(directory string, options Options) (*Store, error) {
	options = options.addDefaults(directory)
	if err := createDirectory(localFileStore{options.FileSystem, filepath.Dir(directory)}, filepath.Base(directory)); err != nil {
		return nil, err
	}
	lock, err := options.FileSystem.Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
	}
	s := &Store{
		options: options, files: &failingFileStore{FileStore: options.Files}, lock: lock, shards: map[entry.ShardName]*ShardStore{}, objectCache: newObjectCache(),
		maintenanceLimiter: rate.NewLimiter(rate.Limit(options.MaintenanceBytesPerSecond), maintenanceBurstBytes),
	}
	if err = createDirectory(s.files, shardsDirectory); err == nil {
		s.indexes, err = index.Open(options.FileSystem, filepath.Join(directory, indexDirectory), &s.files.monitor, options.Logger)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return s, nil
}

func getShardDirectory(name entry.ShardName) string {
	return shardsDirectory + "/" + strings.ReplaceAll(string(name), "/", ".")
}

// ListShards returns the sorted names of the shards that have files, open or not.
func (s *Store) ListShards() ([]entry.ShardName, error) { return listShards(s.files) }

func listShards(files FileStore) ([]entry.ShardName, error) {
	directories, err := files.List(shardsDirectory)
	var names []entry.ShardName
	for _, directory := range directories {
		if name := entry.ShardName(strings.ReplaceAll(directory, ".", "/")); name.IsValid() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// withReservedName calls operation while no other call can open or remove the
// shard, and registers the ShardStore that it returns, if any.
func (s *Store) withReservedName(name entry.ShardName, operation func() (*ShardStore, error)) (*ShardStore, error) {
	if !name.IsValid() {
		return nil, fmt.Errorf("shard name %q is not canonical", name)
	}
	s.mutex.Lock()
	_, isReserved := s.shards[name]
	isClosed := s.shards == nil
	if !isReserved && !isClosed {
		s.shards[name] = nil
	}
	s.mutex.Unlock()
	if isClosed {
		return nil, ErrClosed
	}
	if isReserved {
		return nil, fmt.Errorf("shard %s is open: close it first", name)
	}
	shard, err := operation()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.shards, name)
	if err != nil {
		return nil, fmt.Errorf("shard %s: %w", name, err)
	}
	if shard != nil && s.shards != nil {
		s.shards[name] = shard
	}
	return shard, nil
}

// OpenShard opens a shard as of its last Sync, or creates it empty. Its time does
// not grow with the history, unless it rebuilds damaged final rows from their frames. A *CorruptionError means that
// both state files are damaged, or that the frames do not give the last row: use SalvageShard.
func (s *Store) OpenShard(name entry.ShardName, shardID entry.Hash) (*ShardStore, error) {
	return s.withReservedName(name, func() (*ShardStore, error) { return openShard(s, name, shardID) })
}

// RemoveShard closes a shard, if it is open, and deletes its files.
func (s *Store) RemoveShard(name entry.ShardName) error {
	if err := s.closeShard(name); err != nil {
		return err
	}
	_, err := s.withReservedName(name, func() (*ShardStore, error) {
		directory := getShardDirectory(name)
		if exists, err := hasFile(s.files, directory); !exists {
			return nil, err
		}
		return nil, s.removeShardFiles(directory)
	})
	return err
}

// removeLogs deletes the logs in a shard's directory, other than those in keptIDs.
func (s *Store) removeLogs(shardDirectory string, keptIDs ...uint64) error {
	ids, err := listLogIDs(s.files, shardDirectory)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if slices.Contains(keptIDs, id) {
			continue
		}
		if err := s.indexes.RemoveIndex(id); err != nil {
			return err
		}
		if err := removeDurably(s.files, (&logState{ID: id}).getDirectory(shardDirectory)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) closeShard(name entry.ShardName) error {
	s.mutex.Lock()
	shard := s.shards[name]
	s.mutex.Unlock()
	if shard == nil {
		return nil
	}
	return shard.Close()
}

// Close closes every open shard and the store. It does not sync.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	shards := s.shards
	s.shards = nil
	s.mutex.Unlock()
	if shards == nil {
		return nil
	}
	for _, shard := range shards {
		if shard != nil {
			err = errors.Join(err, shard.Close())
		}
	}
	return errors.Join(err, s.indexes.Close(), s.lock.Close())
}
