package view

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

const (
	cacheLockName      = "lock"
	rowReferenceSuffix = ".rows"
)

// chunkCache keeps the chunks of one shard's restored snapshot, each in a file
// named by its hash. A nil *chunkCache keeps nothing.
//
// Files are verified when read, so they are not synced. A chunk that a tombstone
// touches is deleted rather than stubbed: its page has changed, so no later
// snapshot lists it. Every start deletes the chunks that its snapshot does not
// list and then sees all later tombstones, which covers the time it was away.
type chunkCache struct {
	directory string
	// erasures holds the tombstones that are not yet applied. It belongs to the shard's goroutine.
	erasures snapshot.Erasures
	// addedPosition is that of the last added tombstone. The files reflect those up to removedPosition.
	addedPosition   uint64
	removedPosition atomic.Uint64

	mutex sync.Mutex
	// filters has an element for each verified file.
	filters map[entry.Hash]snapshot.KeyFilter
	// reusedHashes names the files from before this start, which tombstones of any age may match.
	// They are not relayed until the view has reached the head.
	reusedHashes map[entry.Hash]bool
}

// openCaches locks the view's part of the CacheDirectory and gives each shard its cache.
func (v *View) openCaches() error {
	root := v.getChunkDirectory()
	if err := fileutil.CreateDirectory(root); err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "create cache directory: %v", err)
	}
	lock, err := fileutil.Lock(filepath.Join(root, cacheLockName))
	if err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "%v; give each running view its own cache directory", err)
	}
	retained := map[string]bool{cacheLockName: true}
	err = v.retainForeignReferences(retained)
	for _, shard := range v.shards.Load().byName {
		retained[shard.id.String()], retained[shard.getSavedStateName()], retained[shard.getRowReferenceName()] = true, true, true
		retained[shard.getRemovedKeysName()] = v.definition.TracksRemovedKeys
		err = errors.Join(err, shard.openCache())
	}
	// No tombstone would reach the rows and chunks of a shard that the view no longer follows.
	if err = errors.Join(err, removeOtherShards(root, retained)); err != nil {
		lock.Close()
		return fmt.Errorf("prepare cache directory: %w", err)
	}
	if err := rowfile.RemoveOrphans(v.options.SharedMemoryDirectory); err != nil {
		v.options.Logger.Error("the rows of a deleted cache directory remain in shared memory; delete them", "error", err)
	}
	v.unlockCache = lock.Close
	return nil
}

// retainForeignReferences reports the rows that a view of another user has left in shared memory. It moves
// their references to names that no shard overwrites, so that each start reports them until they are gone.
func (v *View) retainForeignReferences(retainedNames map[string]bool) error {
	files, err := os.ReadDir(v.getChunkDirectory())
	for _, file := range files {
		if filepath.Ext(file.Name()) != rowReferenceSuffix {
			continue
		}
		path := filepath.Join(v.getChunkDirectory(), file.Name())
		if directory, isFound := (rowfile.Location{ReferencePath: path}).FindForeignDirectory(); isFound {
			name := "foreign-" + filepath.Base(directory) + rowReferenceSuffix
			retainedPath := filepath.Join(v.getChunkDirectory(), name)
			v.options.Logger.Error("no tombstone reaches the rows that another user's view has left in shared memory; delete the directory and its reference",
				"directory", directory, "reference", retainedPath)
			retainedNames[name], err = true, errors.Join(err, os.Rename(path, retainedPath))
		}
	}
	return err
}

func (v *View) getChunkDirectory() string { return v.options.getChunkDirectory(v.definition.Name) }

func (o *Options) getChunkDirectory(viewName string) string {
	return filepath.Join(o.CacheDirectory, viewName+".chunks-v1")
}

// openCache creates no file, so a full disk keeps no shard from starting.
func (s *shardView) openCache() error {
	if err := s.openSavedState(); err != nil {
		return err
	}
	s.cache = &chunkCache{directory: filepath.Join(s.view.getChunkDirectory(), s.id.String()), filters: map[entry.Hash]snapshot.KeyFilter{}}
	return nil
}

// removeOtherShards is removeOtherFiles, after it has deleted the rows in shared memory to which those files refer.
func removeOtherShards(directory string, retainedNames map[string]bool) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if !retainedNames[file.Name()] && filepath.Ext(file.Name()) == rowReferenceSuffix {
			err = errors.Join(err, rowfile.Location{ReferencePath: filepath.Join(directory, file.Name())}.Remove())
		}
	}
	if err != nil {
		return err
	}
	return removeOtherFiles(directory, retainedNames)
}

func removeOtherFiles(directory string, retainedNames map[string]bool) error {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if !retainedNames[file.Name()] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, file.Name())))
		}
	}
	return err
}

func (c *chunkCache) getPath(hash entry.Hash) string {
	return filepath.Join(c.directory, hash.String())
}

// readChunk returns the unverified file of a chunk, or nil.
func (c *chunkCache) readChunk(hash entry.Hash) []byte {
	if c == nil {
		return nil
	}
	data, err := os.ReadFile(c.getPath(hash))
	if err != nil {
		return nil
	}
	return data
}

// readVerifiedChunk is a relay.ChunkReader for the chunks that this process has verified.
func (c *chunkCache) readVerifiedChunk(hash entry.Hash, tombstonePosition uint64) []byte {
	if c == nil || tombstonePosition > c.removedPosition.Load() {
		return nil
	}
	c.mutex.Lock()
	_, isVerified := c.filters[hash]
	isReused := c.reusedHashes[hash]
	c.mutex.Unlock()
	if !isVerified || isReused {
		return nil
	}
	return c.readChunk(hash)
}

// writeChunk stores a verified chunk. If the disk refuses it, the chunk is not cached.
func (c *chunkCache) writeChunk(hash entry.Hash, data []byte) {
	if c != nil && fileutil.RetryInNewDirectory(c.getPath(hash), func() error { return os.WriteFile(c.getPath(hash), data, 0o600) }) == nil {
		c.registerChunk(hash, data)
	}
}

// reuseChunk is registerChunk for a file that readChunk has returned.
func (c *chunkCache) reuseChunk(hash entry.Hash, data []byte) {
	c.mutex.Lock()
	if c.reusedHashes == nil {
		c.reusedHashes = map[entry.Hash]bool{}
	}
	c.reusedHashes[hash] = true
	c.mutex.Unlock()
	c.registerChunk(hash, data)
}

// confirmReusedChunks is called once the view has reached the head.
func (c *chunkCache) confirmReusedChunks() {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reusedHashes = nil
	}
}

// registerChunk records that the file of hash holds the verified data.
func (c *chunkCache) registerChunk(hash entry.Hash, data []byte) {
	if filter, err := snapshot.ReadKeyFilter(bytes.NewReader(data)); err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.filters[hash] = filter
	}
}

// retainChunks deletes every file but the verified chunks of manifest, which may be nil.
func (c *chunkCache) retainChunks(manifest *snapshot.Manifest) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	filters, names := map[entry.Hash]snapshot.KeyFilter{}, map[string]bool{}
	if manifest != nil {
		c.removedPosition.Store(manifest.Checkpoint)
		for _, reference := range manifest.Chunks {
			if filter, isVerified := c.filters[reference.Hash]; isVerified {
				filters[reference.Hash], names[reference.Hash.String()] = filter, true
			}
		}
	}
	c.filters = filters
	if err := removeOtherFiles(c.directory, names); err != nil {
		return fmt.Errorf("delete old chunks, which may hold erased content, from the cache directory: %w", err)
	}
	return nil
}

// expectReplay is called before a stream opens, which may repeat tombstones.
func (c *chunkCache) expectReplay() {
	if c != nil {
		c.removedPosition.Store(0)
	}
}

func (c *chunkCache) addTombstone(position uint64, tombstone *entry.Tombstone) {
	if c != nil {
		c.erasures.AddTombstone(position, tombstone)
		c.addedPosition = position
	}
}

// removeErased deletes the chunks that the added tombstones may touch. After an
// error, the next call tries again.
func (c *chunkCache) removeErased() (err error) {
	if c == nil || c.erasures.IsEmpty() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for hash, filter := range c.filters {
		if !filter.MayMatch(&c.erasures) {
			continue
		}
		if err = unlinkFile(c.getPath(hash)); err != nil {
			return err
		}
		delete(c.filters, hash)
	}
	c.erasures = snapshot.Erasures{}
	c.removedPosition.Store(c.addedPosition)
	return nil
}

// unlinkFile removes path at once. The kernel frees a file's pages at its last close, which
// takes much longer and runs in the background.
func unlinkFile(path string) error {
	file, openErr := os.Open(path)
	err := os.RemoveAll(path)
	if openErr == nil {
		go file.Close()
	}
	return err
}
