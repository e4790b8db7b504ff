package relay

import (
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// recentChunks keeps the chunks that a relay has just fetched, each for at most maxPageAge.
type recentChunks struct {
	maxBytes int

	mutex     sync.Mutex
	chunks    *simplelru.LRU[entry.Hash, []byte]
	byteCount int
}

func newRecentChunks(maxBytes int) *recentChunks {
	c := &recentChunks{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.chunks, _ = simplelru.NewLRU(math.MaxInt, func(_ entry.Hash, chunk []byte) { c.byteCount -= len(chunk) })
	return c
}

func (c *recentChunks) getChunk(hash entry.Hash) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, _ := c.chunks.Peek(hash)
	return chunk
}

func (c *recentChunks) addChunk(hash entry.Hash, chunk []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks.Remove(hash)
	c.chunks.Add(hash, chunk)
	for c.byteCount += len(chunk); c.byteCount > c.maxBytes; {
		c.chunks.RemoveOldest()
	}
	time.AfterFunc(maxPageAge, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.chunks.Remove(hash)
	})
}

func (c *recentChunks) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks.Purge()
}

// chunkHandler is the part of the snapshot API that a relay serves.
type chunkHandler struct {
	apiconnect.UnimplementedSnapshotServiceHandler
	relay *Relay
}

// GetChunk serves a chunk from the disk or memory, or else fetches it on the caller's behalf.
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
	chunk, err := shard.getChunk(ctx, hashes[0], hashes[1])
	h.relay.sentChunkBytes.Add(uint64(len(chunk)))
	return connect.NewResponse(&api.GetChunkResponse{Chunk: chunk}), err
}

func (s *Shard) getChunk(ctx context.Context, manifestHash, chunkHash entry.Hash) ([]byte, error) {
	if s.readCachedChunk != nil {
		if chunk := s.readCachedChunk(chunkHash); chunk != nil {
			return chunk, nil
		}
	}
	if chunk := s.chunks.getChunk(chunkHash); chunk != nil {
		return chunk, nil
	}
	return NewDownload(s.relay.client, s.name, manifestHash, s).FetchChunk(ctx, chunkHash, func(data []byte) error {
		chunk, err := snapshot.DecodeChunk(data)
		if err == nil && chunk.Hash != chunkHash {
			return entry.Errorf(entry.CodeInvalidSnapshot, "a copy of chunk %s has hash %s", chunkHash, chunk.Hash)
		}
		return err
	})
}
