package relay

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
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
		testutil.RunBubble(t, func(t *testing.T) {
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

// startErasingShard returns a relayed shard, and a function that publishes a tombstone to it and returns its position.
func startErasingShard(t *testing.T, readCachedChunk ChunkReader) (shard *RelayedShard, publishTombstone func() uint64) {
	cluster := fakecluster.Start(t, 1)
	log := cluster.Log
	log.Admin.AppendEvent("plain", "k", "erased")
	position := log.Admin.EraseKey("k")
	shard = New(cluster.NewClient(log.Admin.Signers[0]), nil, Options{}).AddShard(fakecluster.Shard, readCachedChunk)
	return shard, func() uint64 {
		page := &api.Page{FirstPosition: position, RecordCount: 1, Records: log.EncodePage(position, position)}
		shard.PublishPages(permissiveState{}, []subscriber.RelayedPage{{Page: page}}, log.GetBatch(position, position).GetRecords())
		return position
	}
}

func TestCachedChunkMustReflectEveryPublishedTombstone(t *testing.T) {
	var requiredPosition uint64
	shard, publishTombstone := startErasingShard(t, func(_ entry.Hash, tombstonePosition uint64) []byte {
		requiredPosition = tombstonePosition
		return []byte("chunk")
	})
	position := publishTombstone()
	go shard.relay.staleness.Run(t.Context())
	testutil.WaitUntil(t, "the relay is confirmed", func() bool { return shard.readers.staleness.CheckServing() == nil })
	if testutil.Must(shard.getChunk(t.Context(), &api.GetChunkRequest{}, entry.Hash{}, entry.Hash{})); requiredPosition != position {
		t.Errorf("the disk had to reflect position %d, expected %d", requiredPosition, position)
	}
}

func TestChunkIsNotKeptIfATombstoneArrivesDuringItsFetch(t *testing.T) {
	chunk := snapshot.NewChunk([]snapshot.Row{{FirstPosition: 2, LastPosition: 2, Key: []byte("k"), State: []byte("erased")}})
	parent := &RelayedShard{chunks: newRecentChunks(recentChunkBytes)}
	parent.chunks.chunks.Add(chunk.Hash, &api.GetChunkResponse{Chunk: chunk.Encode()})
	shard, publishTombstone := startErasingShard(t, nil)
	download := &Download{relayed: shard, isAssigned: true, stripes: [][]*chunkSource{{{service: localChunkService{shard: parent}, timeout: relayChunkTimeout}}}}
	testutil.Must(download.FetchChunk(t.Context(), chunk.Hash, func([]byte) error {
		publishTombstone()
		return nil
	}))
	if shard.chunks.getChunk(chunk.Hash) != nil {
		t.Error("the relay keeps a chunk from before the tombstone")
	}
}
