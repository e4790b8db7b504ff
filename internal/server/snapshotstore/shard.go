package snapshotstore

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	manifestDirectoryName  = "manifests"
	chunkDirectoryName     = "chunks"
	compositeDirectoryName = "composites"
	erasurePointFileName   = "erasure_point.json"
)

// storedManifest is what the store knows about a manifest on its disk.
type storedManifest struct {
	*snapshot.Manifest
	// chunkPages maps the hash of each chunk to its page.
	chunkPages map[entry.Hash]uint32
	uploadedAt time.Time
	// isStaged marks an upload whose manifest has no chunks yet, and no file.
	isStaged bool
	// uploaderGrant first uploaded the manifest. It is unknownGrant after a restart.
	uploaderGrant uint64
	// attesters holds, in log order, the unrevoked attesters up to shardStore.attestedThrough.
	attesters []snapshot.Attester
	demand    demand
	// latestChunks are the last ones that this upload has stored.
	latestChunks []*api.StoredChunk

	// uploadErasures holds the tombstones after the checkpoint, while chunks arrive.
	uploadMutex    sync.Mutex
	uploadErasures erasureSet
}

func newStoredManifest(manifest *snapshot.Manifest, uploadedAt time.Time) *storedManifest {
	stored := &storedManifest{Manifest: manifest, uploadedAt: uploadedAt, chunkPages: map[entry.Hash]uint32{}}
	for _, reference := range manifest.Chunks {
		stored.chunkPages[reference.Hash] = reference.Page
	}
	return stored
}

// shardStore is one shard's directory. Files appear and change by rename, so downloads take no lock.
type shardStore struct {
	directory string
	usage     usage
	// composites maps the hash of each chunk that is stored in layers to its compositeChunk.
	composites sync.Map
	// unreadableChunks has the hash of each file whose last read failed. It counts as missing, but stays until it is replaced.
	unreadableChunks sync.Map
	// chunkMutexes serialize the uploads of one chunk, which can choose different layers.
	chunkMutexes [16]sync.Mutex

	// stagingMutex guards each manifest's chunkPages, uploadedAt, demand and latestChunks while mutex is held for reading.
	stagingMutex sync.Mutex
	// mutex is held for reading by chunk uploads, and for writing by every other change.
	mutex     sync.RWMutex
	manifests map[entry.Hash]*storedManifest
	// attestedThrough is the position up to which attest entries were applied.
	attestedThrough uint64
	holders         snapshot.GrantHolders
	// getGrant is Host.GetGrant for this shard.
	getGrant func(position uint64) entry.GrantState
	erased   erasurePoint
	// pending starts at erased, and needs no mutex.
	pending atomic.Pointer[pendingErasures]
	// unreadableMetadata maps the path of each manifest or composite that no read has returned yet to the function that loads it.
	unreadableMetadata map[string]func() error
	// initialFiles has the chunks and composites of the start. They stay while unreadableMetadata may refer to them; then it is nil.
	initialFiles map[entry.Hash]bool
	// filterChecksums holds the checksum of the key hashes of each chunk that was verified.
	filterChecksums map[entry.Hash]uint32
}

// loadShardStore reads a shard's directory, and removes what a crash left unfinished in it.
func loadShardStore(directory string) (*shardStore, error) {
	shard := &shardStore{directory: directory, holders: snapshot.GrantHolders{}, manifests: map[entry.Hash]*storedManifest{}, filterChecksums: map[entry.Hash]uint32{}}
	// Without a valid point, every tombstone is applied again.
	point, _ := readErasurePoint(filepath.Join(directory, erasurePointFileName))
	shard.setErasurePoint(point)
	if err := shard.loadMetadata(); err != nil {
		return nil, err
	}
	shard.measureUsage()
	return shard, nil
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

// listChunkHashes returns the chunks that any stored manifest lists, and their layers.
func (s *shardStore) listChunkHashes() map[entry.Hash]struct{} {
	hashes := map[entry.Hash]struct{}{}
	for _, manifest := range s.manifests {
		s.addFileHashes(hashes, manifest)
	}
	return hashes
}

func (s *shardStore) removeUnreferencedChunks() error {
	referenced := s.listChunkHashes()
	listed := map[entry.Hash]uint32{}
	for _, manifest := range s.manifests {
		maps.Copy(listed, manifest.chunkPages)
	}
	err := s.removeFiles(chunkDirectoryName, func(hash entry.Hash) bool {
		_, found := referenced[hash]
		if !found {
			delete(s.filterChecksums, hash)
		}
		return !found && !s.initialFiles[hash]
	})
	if err != nil {
		return err
	}
	return s.removeFiles(compositeDirectoryName, func(hash entry.Hash) bool {
		_, found := listed[hash]
		if found = found || s.initialFiles[hash]; !found {
			s.composites.Delete(hash)
		}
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
func checkManifest(name entry.ShardName, log Log, manifest *snapshot.Manifest) error {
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
		err := s.createDirectories()
		if err == nil {
			err = fileutil.WriteFile(s.getManifestPath(hash), data, 0o600)
		}
		if err != nil {
			return nil, err
		}
		s.manifests[hash] = newStoredManifest(manifest, time.Now())
		s.manifests[hash].uploaderGrant = uploaderGrant
		s.usage.addFile(s.getOwner(s.manifests[hash]), len(data))
		// Another attester may have attested it before it reached this replica.
		s.attestedThrough = min(s.attestedThrough, manifest.Checkpoint)
	}
	// A missing chunk may still be in flight under the upload's ID.
	missing, staged := s.listMissingChunks(s.manifests[hash]), s.manifests[computeUploadID(manifest, uploaderGrant)]
	return missing, s.removeManifests(func(other *storedManifest) bool { return other == staged && len(missing) == 0 })
}

func (s *shardStore) createDirectories() error {
	for _, subdirectory := range []string{manifestDirectoryName, chunkDirectoryName, compositeDirectoryName} {
		if err := fileutil.CreateDirectory(filepath.Join(s.directory, subdirectory)); err != nil {
			return err
		}
	}
	return s.writeErasurePoint(s.erased)
}

// listMissingChunks also releases the upload state of a complete snapshot, so it needs the write lock.
func (s *shardStore) listMissingChunks(manifest *storedManifest) (missing []entry.Hash) {
	for _, reference := range manifest.Chunks {
		if !s.hasChunk(reference.Hash) {
			missing = append(missing, reference.Hash)
		}
	}
	if len(missing) == 0 {
		manifest.uploadErasures = erasureSet{}
	}
	return missing
}
