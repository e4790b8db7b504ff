package snapshotstore

import (
	"bytes"
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// demandLifetime is how long a starting view's call counts.
const demandLifetime = 2 * time.Second

// maxAnnouncedChunkCount covers what one upload stores between several calls of a view.
const maxAnnouncedChunkCount = 64

// A replica waits for a chunk that another may have announced, for less than a view waits for that replica.
const (
	awaitedChunkTimeout      = 1500 * time.Millisecond
	awaitedChunkPollInterval = 20 * time.Millisecond
)

// demand is the lowest checkpoint of which starting views await a snapshot. A stored manifest of the
// same view version holds it, so callers cannot make the store grow.
type demand struct {
	checkpoint uint64
	renewedAt  time.Time
}

func (d demand) isActive() bool { return time.Since(d.renewedAt) < demandLifetime }

// addDemand returns the progress of the uploads and snapshots after the base.
func (s *shardStore) addDemand(baseHash entry.Hash, checkpoint uint64) (*api.AwaitSnapshotResponse, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	base := s.manifests[baseHash]
	if base == nil {
		return nil, entry.Errorf(entry.CodeNotFound, "this replica has no manifest %s; use another replica", baseHash)
	} else if checkpoint <= base.Checkpoint {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "min_checkpoint is %d; expected a position after the base's checkpoint %d", checkpoint, base.Checkpoint)
	}
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	if !base.demand.isActive() || checkpoint <= base.demand.checkpoint {
		base.demand = demand{checkpoint, time.Now()}
	}
	response := &api.AwaitSnapshotResponse{}
	for _, other := range s.manifests {
		if other.isSuccessorOf(base) {
			response.ChunkCount += uint64(len(other.chunkPages))
			if other.Checkpoint == checkpoint {
				response.StoredChunks = append(response.StoredChunks, other.latestChunks...)
			}
		}
	}
	return response, nil
}

// announceChunk lists a chunk that upload has stored in the next results of addDemand. It requires s.mutex for reading.
func (s *shardStore) announceChunk(upload *storedManifest, chunk *snapshot.Chunk) {
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	stored := &api.StoredChunk{Page: upload.chunkPages[chunk.Hash], RowCount: uint32(len(chunk.Rows)), Hash: bytes.Clone(chunk.Hash[:])}
	upload.latestChunks = append(upload.latestChunks[max(0, len(upload.latestChunks)+1-maxAnnouncedChunkCount):], stored)
}

// findAwaitedCheckpoint returns the lowest active demand for the view version of header, which may be a payload part, or 0. It requires both mutexes.
func (s *shardStore) findAwaitedCheckpoint(header *snapshot.Manifest) (checkpoint uint64) {
	for _, other := range s.manifests {
		if (other.ViewName == header.ViewName || snapshot.GetPayloadPartName(other.ViewName) == header.ViewName) &&
			other.ViewVersion == header.ViewVersion && other.demand.isActive() &&
			(checkpoint == 0 || other.demand.checkpoint < checkpoint) {
			checkpoint = other.demand.checkpoint
		}
	}
	return checkpoint
}

// readAwaitedChunk is ReadErasedChunk that first waits for a missing chunk, while views wait for a snapshot.
func (s *Store) readAwaitedChunk(ctx context.Context, served *readservice.ServedShard, hash entry.Hash) ([]byte, error) {
	shard, err := s.openShard(served.GetName())
	if err != nil {
		return nil, err
	}
	shard.waitForChunk(ctx, hash)
	return s.ReadErasedChunk(ctx, served.GetName(), served.GetStore(), hash)
}

func (s *shardStore) waitForChunk(ctx context.Context, hash entry.Hash) {
	ctx, cancel := context.WithTimeout(ctx, awaitedChunkTimeout)
	defer cancel()
	// The read that follows reports a chunk that is still missing.
	_ = wait.PollUntil(ctx, awaitedChunkPollInterval, func() bool { return s.hasChunk(hash) || !s.hasActiveDemand() })
}

func (s *shardStore) hasActiveDemand() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	for _, manifest := range s.manifests {
		if manifest.demand.isActive() {
			return true
		}
	}
	return false
}
