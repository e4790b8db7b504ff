package snapshotstore

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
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
	// uploaderGrant first uploaded the manifest. It is unknownGrant after a restart.
	uploaderGrant uint64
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
	usage     usage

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
	defer shard.measureUsage()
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
	return s.removeFiles(chunkDirectoryName, func(hash entry.Hash) bool {
		_, found := referenced[hash]
		return !found
	})
}

// getOldestCheckpoint returns the lowest checkpoint of a stored manifest, or else fallback.
func (s *shardStore) getOldestCheckpoint(fallback uint64) uint64 {
	for _, manifest := range s.manifests {
		fallback = min(fallback, manifest.Checkpoint)
	}
	return fallback
}

// checkManifest fails unless manifest describes a checkpoint in log.
func checkManifest(name entry.ShardName, log *storage.Shard, manifest *snapshot.Manifest) error {
	checkpoint, err := log.FindCheckpoint(manifest.Checkpoint)
	if err == nil && (checkpoint == 0 || checkpoint != manifest.Checkpoint || manifest.ShardID != log.GetShardID()) {
		return entry.Errorf(entry.CodeInvalidArgument, "manifest names position %d of shard ID %s, which is not a checkpoint of shard %s",
			manifest.Checkpoint, manifest.ShardID, name)
	}
	return err
}

// putManifest stores a manifest, whose encoding is data, and returns the chunks that it lacks.
func (s *shardStore) putManifest(manifest *snapshot.Manifest, data []byte, uploaderGrant uint64) ([]entry.Hash, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
		s.manifests[hash].uploaderGrant = uploaderGrant
		s.usage.addFile(s.manifests[hash].getOwner(), len(data))
		// Another attester may have attested it before it reached this replica.
		s.attestedThrough = min(s.attestedThrough, manifest.Checkpoint)
	}
	return s.listMissingChunks(s.manifests[hash]), nil
}

// listMissingChunks also releases the upload state of a complete snapshot, so it needs the write lock.
func (s *shardStore) listMissingChunks(manifest *storedManifest) (missing []entry.Hash) {
	for _, reference := range manifest.Chunks {
		if _, err := os.Stat(s.getChunkPath(reference.Hash)); err != nil {
			missing = append(missing, reference.Hash)
		}
	}
	if len(missing) == 0 {
		manifest.uploadErasures = erasureSet{}
	}
	return missing
}

// putChunk stores a chunk of a stored manifest, whose encoding is data. Its erased rows never reach the disk.
func (s *shardStore) putChunk(log *storage.Shard, manifestHash entry.Hash, chunk *snapshot.Chunk, data []byte) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	manifest := s.manifests[manifestHash]
	if manifest == nil {
		return entry.Errorf(entry.CodeNotFound, "manifest %s is not stored; call PutManifest first", manifestHash)
	}
	if _, found := manifest.chunkHashes[chunk.Hash]; !found {
		return entry.Errorf(entry.CodeInvalidArgument, "manifest %s does not list chunk %s", manifestHash, chunk.Hash)
	}
	data, err := manifest.stubUpload(log, data)
	if err != nil {
		return err
	}
	path := s.getChunkPath(chunk.Hash)
	if _, err := os.Stat(path); err != nil {
		s.usage.addFile(manifest.getOwner(), len(data))
	}
	return fileutil.WriteFile(path, data, 0o600)
}
