package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// delayedChunkService answers every request after delay.
type delayedChunkService struct {
	apiconnect.SnapshotServiceClient
	delay       time.Duration
	answerCount atomic.Int32
}

func (s *delayedChunkService) GetChunk(ctx context.Context, _ *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	if !wait.Sleep(ctx, s.delay) {
		return nil, ctx.Err()
	}
	s.answerCount.Add(1)
	return connect.NewResponse(&api.GetChunkResponse{Chunk: []byte("chunk")}), nil
}

func TestDownloadLeavesAllUnreachableRelaysAfterOneTimeout(t *testing.T) {
	const chunkCount, slowDelay = 8, relayChunkTimeout / 2
	for name, test := range map[string]struct {
		// stripes has a letter for each relay: unreachable, working, or slow to get its chunks.
		stripes              []string
		expectedTime         time.Duration
		expectedReplicaCount int32
	}{
		"a fallback works":       {[]string{"uuw", "uuw"}, pingInterval + pingTimeout, 0},
		"another stripe works":   {[]string{"uuu", "uw"}, pingInterval + pingTimeout, 0},
		"no relay works":         {[]string{"uuu", "uuu"}, pingInterval + pingTimeout, chunkCount},
		"the relays wait longer": {[]string{"su", "su"}, slowDelay, 0},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				cluster, replica := fakecluster.StartInVirtualTime(t, 1), &delayedChunkService{}
				download := &Download{isAssigned: true}
				for _, letters := range test.stripes {
					var sources []*chunkSource
					for _, letter := range letters {
						node := cluster.StartUnregisteredNode("relay")
						source := newRelaySource(nil, node.Target)
						defer source.httpClient.CloseIdleConnections()
						switch sources = append(sources, source); letter {
						case 'u':
							node.LimitLink(1)
						case 'w':
							source.service = &delayedChunkService{}
						case 's':
							source.service = &delayedChunkService{delay: slowDelay}
						}
					}
					download.stripes = append(download.stripes, append(sources, &chunkSource{service: replica, timeout: chosenReplicaTimeout}))
				}
				startTime := time.Now()
				var fetches sync.WaitGroup
				for index := range byte(chunkCount) {
					fetches.Go(func() {
						if _, err := download.FetchChunk(t.Context(), entry.Hash{index}, func([]byte) error { return nil }); err != nil {
							t.Errorf("chunk %d: %v", index, err)
						}
					})
				}
				fetches.Wait()
				if elapsed := time.Since(startTime); elapsed != test.expectedTime || replica.answerCount.Load() != test.expectedReplicaCount {
					t.Errorf("the download took %s and %d chunks from the replica, expected %s and %d", elapsed, replica.answerCount.Load(), test.expectedTime, test.expectedReplicaCount)
				}
				// A dial of net/http outlasts its request.
				time.Sleep(time.Minute)
			})
		})
	}
}
