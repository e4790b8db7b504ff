package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// localChunkService calls a RelayedShard in place of a remote one.
type localChunkService struct {
	apiconnect.SnapshotServiceClient
	shard *RelayedShard
}

func (s localChunkService) GetChunk(ctx context.Context, request *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	var response *api.GetChunkResponse
	result := make(chan error, 1)
	go func() {
		var err error
		response, err = s.shard.getChunk(ctx, request.Msg, [32]byte(request.Msg.ManifestHash), [32]byte(request.Msg.ChunkHash))
		result <- err
	}()
	select {
	case err := <-result:
		return connect.NewResponse(response), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestViewsInTheTreesOfTwoReplicasDoNotWaitForEachOther(t *testing.T) {
	chunk := snapshot.NewChunk([]snapshot.Row{{FirstPosition: 2, LastPosition: 2, Key: []byte("k"), State: []byte("state")}})
	for callerIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			var shards []*RelayedShard
			var sources []*chunkSource
			for index := range 3 {
				shards = append(shards, &RelayedShard{relay: &Relay{}, chunks: newRecentChunks(recentChunkBytes)})
				sources = append(sources, &chunkSource{service: localChunkService{shard: shards[index]}, timeout: relayChunkTimeout})
			}
			shards[2].chunks.chunks.Add(chunk.Hash, &api.GetChunkResponse{Chunk: chunk.Encode()})
			for index, shard := range shards[:2] {
				shard.downloads = []*Download{{relayed: shard, isAssigned: true, treeIndex: uint32(index), stripes: [][]*chunkSource{{sources[1-index], sources[2]}}}}
			}
			startTime := time.Now()
			testutil.Must(shards[callerIndex].downloads[0].FetchChunk(t.Context(), chunk.Hash, func([]byte) error { return nil }))
			if elapsed := time.Since(startTime); elapsed != 0 {
				t.Errorf("view %d waited %s for a chunk, expected no wait", callerIndex, elapsed)
			}
		})
	}
}
