package relay

import (
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// recentChunks keeps the chunks that a relay has just fetched, each for at most feed.MaxPageAge.
type recentChunks struct {
	maxBytes int

	mutex     sync.Mutex
	chunks    *simplelru.LRU[entry.Hash, *api.GetChunkResponse]
	byteCount int
	// clearCount counts the calls of clear.
	clearCount uint64
}

func newRecentChunks(maxBytes int) *recentChunks {
	c := &recentChunks{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.chunks, _ = simplelru.NewLRU(math.MaxInt, func(_ entry.Hash, chunk *api.GetChunkResponse) { c.byteCount -= len(chunk.Chunk) })
	return c
}

func (c *recentChunks) getChunk(hash entry.Hash) *api.GetChunkResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, _ := c.chunks.Peek(hash)
	return chunk
}

func (c *recentChunks) getClearCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clearCount
}

// addChunk keeps a chunk whose fetch started at clearCount, unless a tombstone may have arrived since.
func (c *recentChunks) addChunk(hash entry.Hash, chunk *api.GetChunkResponse, clearCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clearCount != c.clearCount {
		return
	}
	c.chunks.Remove(hash)
	c.chunks.Add(hash, chunk)
	for c.byteCount += len(chunk.Chunk); c.byteCount > c.maxBytes; {
		c.chunks.RemoveOldest()
	}
	time.AfterFunc(feed.MaxPageAge, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.chunks.Remove(hash)
	})
}

func (c *recentChunks) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks.Purge()
	c.clearCount++
}

// chunkHandler is the part of the snapshot API that a relay serves.
type chunkHandler struct {
	apiconnect.UnimplementedSnapshotServiceHandler
	relay *Relay
}

// GetChunk serves a chunk from memory or the disk, or else fetches it on the caller's behalf.
func (h chunkHandler) GetChunk(ctx context.Context, request *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	shard, err := h.relay.findShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	hashes, err := transport.DecodeHashes("manifest_hash or chunk_hash", [][]byte{request.Msg.ManifestHash, request.Msg.ChunkHash})
	if err != nil {
		return nil, err
	}
	if err := shard.readers.authorizeCall(ctx, transport.GetPeer(ctx)); err != nil {
		return nil, err
	}
	if err := transport.ReserveResponse(ctx); err != nil {
		return nil, err
	}
	response, err := shard.getChunk(ctx, request.Msg, hashes[0], hashes[1])
	if err == nil {
		response, err = convertResponse(request.Msg, response)
	}
	if err != nil {
		return nil, err
	}
	h.relay.sentChunkBytes.Add(uint64(len(response.Chunk)))
	return connect.NewResponse(response), nil
}

func (s *RelayedShard) getChunk(ctx context.Context, request *api.GetChunkRequest, manifestHash, chunkHash entry.Hash) (*api.GetChunkResponse, error) {
	if chunk := s.chunks.getChunk(chunkHash); chunk != nil {
		return chunk, nil
	}
	// The disk of a stale relay may hold erased rows. The other copies come from a replica within seconds.
	if s.readCachedChunk != nil && s.readers.staleness.CheckServing() == nil && s.readers.getUnreachedPosition() == 0 {
		if chunk := s.readCachedChunk(chunkHash, s.tombstonePosition.Load()); chunk != nil {
			return NewChunkResponse(request, chunk), nil
		}
	}
	download := NewDownload(s.relay.client, s.name, manifestHash, s)
	if treeIndex := download.assignSources(ctx); treeIndex < request.TreeIndex {
		return nil, entry.Errorf(entry.CodeNotFound, "this relay lacks chunk %s, and fetches none for tree_index %d, which is above its own %d", chunkHash, request.TreeIndex, treeIndex)
	}
	fetched, err := download.fetchShared(ctx, chunkHash, func(data []byte) error {
		chunk, err := snapshot.DecodeChunk(data)
		if err == nil && chunk.Hash != chunkHash {
			return entry.Errorf(entry.CodeInvalidSnapshot, "a copy of chunk %s has hash %s", chunkHash, chunk.Hash)
		}
		return err
	})
	return fetched.response, err
}
