package snapshotstore

import (
	"encoding/binary"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	uploadIDTag = "chainlog/v1/snapshot/upload\x00"
	// maxStagedChunkCount is more than a manifest can list.
	maxStagedChunkCount = snapshot.MaxManifestSize / len(entry.Hash{})
)

// computeUploadID returns the key of a grant's staged upload in shardStore.manifests.
func computeUploadID(manifest *snapshot.Manifest, grant uint64) entry.Hash {
	return codec.HashTagged(uploadIDTag, binary.AppendUvarint(manifest.GetHeader().Encode(), grant))
}

// stageChunk adds a chunk to an upload, which limits, retention and erasure treat as an unattested snapshot.
func (s *shardStore) stageChunk(log *storage.ShardStore, header *snapshot.Manifest, grant uint64, chunkHash entry.Hash, page uint32) (*api.StageChunkResponse, error) {
	uploadID := computeUploadID(header, grant)
	// The write lock would wait for the disk writes of all other chunks.
	s.mutex.RLock()
	upload := s.manifests[uploadID]
	if upload != nil {
		defer s.mutex.RUnlock()
		return s.addStagedChunk(uploadID, upload, chunkHash, page)
	}
	s.mutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if upload = s.manifests[uploadID]; upload == nil {
		upload = newStoredManifest(header.GetHeader(), time.Now())
		upload.isStaged, upload.uploaderGrant = true, grant
		if err := s.startUpload(log, uploadID, upload); err != nil {
			return nil, err
		}
	}
	return s.addStagedChunk(uploadID, upload, chunkHash, page)
}

// addStagedChunk requires s.mutex for reading.
func (s *shardStore) addStagedChunk(uploadID entry.Hash, upload *storedManifest, chunkHash entry.Hash, page uint32) (*api.StageChunkResponse, error) {
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	if len(upload.chunkPages) == maxStagedChunkCount {
		return nil, entry.Errorf(entry.CodeLimitExceeded, "the upload has %d chunks, more than a manifest can list; let rows expire", maxStagedChunkCount)
	}
	upload.chunkPages[chunkHash], upload.uploadedAt = page, time.Now()
	response := &api.StageChunkResponse{UploadId: uploadID[:], IsMissing: !s.hasChunk(chunkHash), AwaitedCheckpoint: s.findAwaitedCheckpoint(upload.Manifest)}
	if base := s.findBase(upload); base != nil {
		response.BaseCheckpoint = base.Checkpoint
	}
	return response, nil
}

// startUpload adds upload in place of the earlier ones that its attester has abandoned.
func (s *shardStore) startUpload(log *storage.ShardStore, uploadID entry.Hash, upload *storedManifest) error {
	if err := s.createDirectories(); err != nil {
		return err
	}
	err := s.removeManifests(func(other *storedManifest) bool {
		return other.isStaged && other.uploaderGrant == upload.uploaderGrant && upload.isSuccessorOf(other)
	})
	if err != nil {
		return err
	}
	s.manifests[uploadID] = upload
	return s.applyRetention(log)
}
