package viewsource

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// maxReplicaLag is the number of chunks by which a replica can trail the majority. It misses
// further ones, and copies them from its peers.
const maxReplicaLag = 16

// clusterUpload implements Upload.
type clusterUpload struct {
	shard     entry.ShardName
	header    []byte
	endpoints []client.Endpoint
	// slots bounds the chunks in flight to each of endpoints.
	slots []*semaphore.Weighted
	// awaitedCheckpoints has the latest answer of each of endpoints.
	awaitedCheckpoints []atomic.Uint64
}

// OpenUpload implements Source.
func (c *Cluster) OpenUpload(ctx context.Context, header *snapshot.Manifest) (Upload, error) {
	endpoints, err := c.Client.ListEndpoints(ctx, c.Shard)
	upload := &clusterUpload{shard: c.Shard, header: header.GetHeader().Encode(), endpoints: endpoints, awaitedCheckpoints: make([]atomic.Uint64, len(endpoints))}
	for range endpoints {
		upload.slots = append(upload.slots, semaphore.NewWeighted(maxReplicaLag))
	}
	return upload, err
}

// GetAwaitedCheckpoint implements Upload.
func (u *clusterUpload) GetAwaitedCheckpoint() (lowest uint64) {
	for index := range u.awaitedCheckpoints {
		if checkpoint := u.awaitedCheckpoints[index].Load(); checkpoint != 0 && (lowest == 0 || checkpoint < lowest) {
			lowest = checkpoint
		}
	}
	return lowest
}

// chunkBuffers hold chunks until the slowest replica has answered.
var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// deltaCache shares a chunk's delta among the replicas that have the same base.
type deltaCache struct {
	data   []byte
	mutex  sync.Mutex
	deltas map[uint64]snapshot.Delta
}

func (c *deltaCache) getDelta(baseCheckpoint uint64) (delta snapshot.Delta, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delta, exists := c.deltas[baseCheckpoint]
	if !exists {
		if delta, err = snapshot.NewDelta(c.data, baseCheckpoint); err == nil {
			c.deltas[baseCheckpoint] = delta
		}
	}
	return delta, err
}

// StageChunk implements Upload.
func (u *clusterUpload) StageChunk(ctx context.Context, reference snapshot.ChunkReference, data []byte, bytesPerSecond int64) (sentBytes int, _ error) {
	buffer := chunkBuffers.Get().(*[]byte)
	*buffer = append((*buffer)[:0], data...)
	deltas := &deltaCache{data: *buffer, deltas: map[uint64]snapshot.Delta{}}
	byteCounts := make([]atomic.Int64, len(u.endpoints))
	waitForAll, err := uploadToMajority(u.endpoints, func(index int) error {
		if !u.slots[index].TryAcquire(1) {
			return fmt.Errorf("%d earlier chunks are unanswered", maxReplicaLag)
		}
		defer u.slots[index].Release(1)
		byteCount, err := u.stageOnReplica(ctx, index, reference, deltas, bytesPerSecond)
		byteCounts[index].Store(int64(byteCount))
		return err
	})
	go func() {
		waitForAll()
		chunkBuffers.Put(buffer)
	}()
	for index := range byteCounts {
		sentBytes = max(sentBytes, int(byteCounts[index].Load()))
	}
	return sentBytes, err
}

// stageOnReplica sends only the rows that have changed since the replica's previous snapshot, if it has the others.
func (u *clusterUpload) stageOnReplica(ctx context.Context, index int, reference snapshot.ChunkReference, deltas *deltaCache, bytesPerSecond int64) (sentBytes int, _ error) {
	ctx, httpClient, cancel := withUploadTimeout(ctx, paceClient(u.endpoints[index].HTTPClient, bytesPerSecond))
	defer cancel()
	service := transport.NewSnapshotClient(httpClient, u.endpoints[index].URL)
	response, err := service.StageChunk(ctx, connect.NewRequest(&api.StageChunkRequest{
		Shard: string(u.shard), Header: u.header, ChunkHash: reference.Hash[:], Page: reference.Page,
	}))
	if err != nil {
		u.awaitedCheckpoints[index].Store(0)
		return 0, err
	}
	if u.awaitedCheckpoints[index].Store(response.Msg.GetAwaitedCheckpoint()); !response.Msg.GetIsMissing() {
		return 0, nil
	}
	for baseCheckpoint := response.Msg.GetBaseCheckpoint(); ; baseCheckpoint = 0 {
		delta, err := deltas.getDelta(baseCheckpoint)
		if err != nil {
			return sentBytes, err
		}
		sentBytes += delta.GetSize()
		_, err = service.PutChunk(ctx, connect.NewRequest(&api.PutChunkRequest{
			Shard: string(u.shard), ManifestHash: response.Msg.GetUploadId(),
			Chunk: delta.ChangedRows, UnchangedKeyHashes: delta.UnchangedKeyHashes, ChunkHash: reference.Hash[:],
		}))
		if entry.GetCode(err) != entry.CodeNotFound || len(delta.UnchangedKeyHashes) == 0 {
			return sentBytes, err
		}
	}
}

// uploadToMajority calls upload concurrently with each index of endpoints, and returns once a
// majority has succeeded or all have ended. waitForAll waits for the remaining calls.
func uploadToMajority(endpoints []client.Endpoint, upload func(index int) error) (waitForAll func(), failures error) {
	var group sync.WaitGroup
	results := make(chan error, len(endpoints))
	for index, endpoint := range endpoints {
		group.Go(func() {
			err := upload(index)
			if err != nil {
				err = fmt.Errorf("upload to node %s: %w", endpoint.Node.Name, err)
			}
			results <- err
		})
	}
	storedCount := 0
	for range endpoints {
		if err := <-results; err != nil {
			failures = errors.Join(failures, err)
		} else if storedCount++; storedCount > len(endpoints)/2 {
			return group.Wait, nil
		}
	}
	return group.Wait, failures
}
