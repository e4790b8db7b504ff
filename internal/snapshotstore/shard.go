package snapshotstore

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
)

const (
	manifestDirectoryName = "manifests"
	chunkDirectoryName    = "chunks"
	erasedThroughFileName = "erased_through"
)

// storedManifest is what the store knows about a manifest on its disk.
type storedManifest struct {
	*snapshot.Manifest
	chunkHashes map[entry.Hash]struct{}
	uploadedAt  time.Time
	// uploader is the key that first uploaded the manifest. It is zero after a restart.
	uploader entry.PublicKey
	// attesters holds, in log order, the unrevoked attesters up to shardStore.attestedThrough.
	attesters []attester

	// uploadErasures holds the tombstones after the checkpoint, while chunks arrive.
	uploadMutex    sync.Mutex
	uploadErasures erasureSet
}

func newStoredManifest(manifest *snapshot.Manifest, uploadedAt time.Time) *storedManifest {
	stored := &storedManifest{Manifest: manifest, uploadedAt: uploadedAt, chunkHashes: map[entry.Hash]struct{}{}}
	for _, reference := range manifest.Chunks {
		stored.chunkHashes[reference.Hash] = struct{}{}
	}
	return stored
}

// shardStore is one shard's directory. Files appear and change by rename, so downloads take no lock.
type shardStore struct {
	directory string
	// storedBytes is the size of the files at the last removal, plus that of the later uploads.
	storedBytes atomic.Int64

	// mutex is held for reading by chunk uploads, and for writing by every other change.
	mutex     sync.RWMutex
	manifests map[entry.Hash]*storedManifest
	// attestedThrough and erasedThrough are the positions up to which attest
	// entries and tombstones were applied.
	attestedThrough, erasedThrough uint64
}

// loadShardStore reads a shard's directory, and removes what a crash left unfinished in it.
func loadShardStore(directory string) (*shardStore, error) {
	shard := &shardStore{directory: directory, manifests: map[entry.Hash]*storedManifest{}}
	// Without a valid position, every tombstone after the oldest checkpoint is applied again.
	text, _ := os.ReadFile(filepath.Join(directory, erasedThroughFileName))
	if position, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		shard.erasedThrough = position
	}
	err := shard.removeFiles(manifestDirectoryName, func(hash entry.Hash) bool {
		data, readErr := os.ReadFile(shard.getManifestPath(hash))
		info, statErr := os.Stat(shard.getManifestPath(hash))
		manifest, decodeErr := snapshot.DecodeManifest(data)
		if errors.Join(readErr, statErr, decodeErr) != nil || snapshot.HashManifest(data) != hash {
			return true
		}
		shard.manifests[hash] = newStoredManifest(manifest, info.ModTime())
		return false
	})
	if err != nil {
		return nil, err
	}
	return shard, shard.removeUnreferencedChunks()
}

func (s *shardStore) getManifestPath(hash entry.Hash) string {
	return filepath.Join(s.directory, manifestDirectoryName, hash.String())
}

func (s *shardStore) getChunkPath(hash entry.Hash) string {
	return filepath.Join(s.directory, chunkDirectoryName, hash.String())
}

// removeFiles durably removes the files of a subdirectory that shouldRemove
// selects, and the temporary ones, whose names are not hashes.
func (s *shardStore) removeFiles(subdirectory string, shouldRemove func(entry.Hash) bool) error {
	directory := filepath.Join(s.directory, subdirectory)
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, file := range files {
		if hash, err := entry.ParseHash(file.Name()); err != nil || shouldRemove(hash) {
			if err := os.Remove(filepath.Join(directory, file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return fileutil.SyncDirectory(directory)
}

// listChunkHashes returns the chunks that any stored manifest lists.
func (s *shardStore) listChunkHashes() map[entry.Hash]struct{} {
	hashes := map[entry.Hash]struct{}{}
	for _, manifest := range s.manifests {
		maps.Copy(hashes, manifest.chunkHashes)
	}
	return hashes
}

func (s *shardStore) removeUnreferencedChunks() error {
	referenced := s.listChunkHashes()
	defer s.measureStoredBytes()
	return s.removeFiles(chunkDirectoryName, func(hash entry.Hash) bool {
		_, found := referenced[hash]
		return !found
	})
}

// measureStoredBytes sets storedBytes to the size of the files that can be examined.
func (s *shardStore) measureStoredBytes() {
	var totalBytes int64
	for _, subdirectory := range []string{manifestDirectoryName, chunkDirectoryName} {
		files, _ := os.ReadDir(filepath.Join(s.directory, subdirectory)) // It does not exist before the first upload.
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
	}
	s.storedBytes.Store(totalBytes)
}

// getOldestCheckpoint returns the lowest checkpoint of a stored manifest, or else fallback.
func (s *shardStore) getOldestCheckpoint(fallback uint64) uint64 {
	for _, manifest := range s.manifests {
		fallback = min(fallback, manifest.Checkpoint)
	}
	return fallback
}

// putManifest stores a manifest, whose encoding is data, and returns the chunks that it lacks.
func (s *shardStore) putManifest(log *storage.Shard, manifest *snapshot.Manifest, data []byte, uploader entry.PublicKey) ([]entry.Hash, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.applyRetention(log); err != nil {
		return nil, err
	}
	hash := snapshot.HashManifest(data)
	if s.manifests[hash] == nil {
		err := errors.Join(fileutil.CreateDirectory(filepath.Join(s.directory, manifestDirectoryName)), fileutil.CreateDirectory(filepath.Join(s.directory, chunkDirectoryName)))
		if err == nil {
			err = fileutil.WriteFile(s.getManifestPath(hash), data, 0o600)
		}
		if err != nil {
			return nil, err
		}
		s.manifests[hash] = newStoredManifest(manifest, time.Now())
		s.manifests[hash].uploader = uploader
		s.storedBytes.Add(int64(len(data)))
		// Another attester may have attested it before it reached this replica.
		s.attestedThrough = min(s.attestedThrough, manifest.Checkpoint)
	}
	var missing []entry.Hash
	for _, reference := range manifest.Chunks {
		if _, err := os.Stat(s.getChunkPath(reference.Hash)); err != nil {
			missing = append(missing, reference.Hash)
		}
	}
	if len(missing) == 0 {
		s.manifests[hash].uploadErasures = erasureSet{}
	}
	return missing, nil
}

// putChunk stores a chunk of a stored manifest. Its erased rows never reach the disk.
func (s *shardStore) putChunk(log *storage.Shard, manifestHash entry.Hash, data []byte) error {
	chunk, err := snapshot.DecodeChunk(data)
	if err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "chunk of %d bytes does not decode: %v", len(data), err)
	}
	if chunk.StubCount > 0 {
		return entry.Errorf(entry.CodeInvalidArgument, "chunk %s has %d row stubs; an upload must have none", chunk.Hash, chunk.StubCount)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	manifest := s.manifests[manifestHash]
	if manifest == nil {
		return entry.Errorf(entry.CodeNotFound, "manifest %s is not stored; call PutManifest first", manifestHash)
	}
	if _, found := manifest.chunkHashes[chunk.Hash]; !found {
		return entry.Errorf(entry.CodeInvalidArgument, "manifest %s does not list chunk %s", manifestHash, chunk.Hash)
	}
	if data, err = manifest.stubUpload(log, data); err != nil {
		return err
	}
	path := s.getChunkPath(chunk.Hash)
	if _, err := os.Stat(path); err != nil {
		s.storedBytes.Add(int64(len(data)))
	}
	return fileutil.WriteFile(path, data, 0o600)
}
