package viewsource

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// slowReplica lacks every chunk, and receives bytesPerSecond of a request in each second.
type slowReplica struct {
	apiconnect.UnimplementedSnapshotServiceHandler
	bytesPerSecond int64
}

func (slowReplica) StageChunk(context.Context, *connect.Request[api.StageChunkRequest]) (*connect.Response[api.StageChunkResponse], error) {
	return connect.NewResponse(&api.StageChunkResponse{IsMissing: true}), nil
}

func (slowReplica) PutChunk(context.Context, *connect.Request[api.PutChunkRequest]) (*connect.Response[api.PutChunkResponse], error) {
	return connect.NewResponse(&api.PutChunkResponse{}), nil
}

func (r slowReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	var body bytes.Buffer
	for err := error(nil); err == nil; _, err = io.CopyN(&body, request.Body, r.bytesPerSecond) {
		if !wait.Sleep(request.Context(), time.Second) {
			return nil, request.Context().Err()
		}
	}
	received, recorder := request.Clone(request.Context()), httptest.NewRecorder()
	received.Body = io.NopCloser(&body)
	_, handler := apiconnect.NewSnapshotServiceHandler(r)
	handler.ServeHTTP(recorder, received)
	return recorder.Result(), nil
}

func TestChunkUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		chunk := make([]byte, 1<<20)
		uploadChunk := func(transferTime time.Duration) error {
			replica := slowReplica{bytesPerSecond: int64(float64(len(chunk)) / transferTime.Seconds())}
			upload := &clusterUpload{
				shard:              "nl/rtm",
				endpoints:          []client.Endpoint{{HTTPClient: &http.Client{Transport: replica}, URL: "https://replica.invalid"}},
				awaitedCheckpoints: make([]atomic.Uint64, 1),
			}
			_, err := upload.stageOnReplica(t.Context(), 0, snapshot.ChunkReference{}, &deltaCache{data: chunk, deltas: map[uint64]snapshot.Delta{}}, 0)
			return err
		}
		testutil.RequireNoError(t, uploadChunk(requestTimeout/2))
		testutil.RequireNoError(t, uploadChunk(2*requestTimeout))
		// At this transferTime the replica receives 0 bytes in a second.
		startTime := time.Now()
		if err := uploadChunk(2 << 20 * time.Second); err == nil || time.Since(startTime) != requestTimeout {
			t.Errorf("a stalled upload returned %v after %s, expected an error after %s", err, time.Since(startTime), requestTimeout)
		}
	})
}
