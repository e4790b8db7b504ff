package transport_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// acceptingService answers every request that reaches it. An append to shard "stalled" waits until it is cancelled.
type acceptingService struct {
	apiconnect.UnimplementedAppendServiceHandler
	isStalled chan struct{}
}

func (s acceptingService) Append(ctx context.Context, request *connect.Request[api.AppendRequest]) (*connect.Response[api.AppendResponse], error) {
	if request.Msg.Shard == "stalled" {
		s.isStalled <- struct{}{}
		<-ctx.Done()
	}
	return connect.NewResponse(&api.AppendResponse{}), nil
}

func (acceptingService) GetLeader(context.Context, *connect.Request[api.GetLeaderRequest]) (*connect.Response[api.GetLeaderResponse], error) {
	return connect.NewResponse(&api.GetLeaderResponse{}), nil
}

func startAcceptingServer(t *testing.T, service acceptingService) (httpClient *http.Client, url string) {
	_, handler := apiconnect.NewAppendServiceHandler(service, transport.HandlerOptions)
	target := transporttest.StartServer(t, entry.GenerateSigner(), handler, nil)
	return transporttest.NewHTTPClient(t, entry.GenerateSigner(), target), target.GetURL()
}

func newLargeAppend(shard string) *connect.Request[api.AppendRequest] {
	return connect.NewRequest(&api.AppendRequest{Shard: shard, Entries: [][]byte{make([]byte, 8<<20)}})
}

func TestRequestsThatWouldDecodeToManyTimesTheirSizeAreRefused(t *testing.T) {
	httpClient, url := startAcceptingServer(t, acceptingService{})
	for name, option := range map[string]connect.ClientOption{"binary": connect.WithClientOptions(), "JSON": connect.WithProtoJSON(), "gRPC": connect.WithGRPC()} {
		service := apiconnect.NewAppendServiceClient(httpClient, url, option)
		if _, err := service.Append(t.Context(), newLargeAppend("nl")); err != nil {
			t.Errorf("%s, one large entry: %v", name, err)
		}
		_, err := service.Append(t.Context(), connect.NewRequest(&api.AppendRequest{Entries: make([][]byte, 100_000)}))
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s, 100,000 empty entries: got error %v, expected invalid_argument", name, err)
		}
		_, err = service.GetLeader(t.Context(), connect.NewRequest(&api.GetLeaderRequest{Shard: strings.Repeat("x", 1<<20)}))
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("%s, a query of 1 MiB: got error %v, expected resource_exhausted", name, err)
		}
		_, err = apiconnect.NewAppendServiceClient(httpClient, url, option, connect.WithSendGzip()).Append(t.Context(), newLargeAppend("nl"))
		if connect.CodeOf(err) != connect.CodeUnimplemented {
			t.Errorf("%s, gzip: got error %v, expected unimplemented", name, err)
		}
	}
}

func TestUnfinishedLargeRequestsAreBoundedAndDelayNoSmallOne(t *testing.T) {
	const requestCount, requestBytes = 24, 15 << 20
	// Once the earlier requests have stalled for 2 s, the server closes their connection instead of refusing.
	const statusEvicted, gracePeriod = 0, 2 * time.Second
	startTime := time.Now()
	httpClient, url := startAcceptingServer(t, acceptingService{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	payload, statuses := make([]byte, requestBytes), make(chan int, requestCount)
	for range requestCount {
		body, bodyWriter := io.Pipe()
		context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+apiconnect.AppendServiceAppendProcedure, body)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Content-Type", "application/proto")
		go func() {
			if response, err := httpClient.Do(request); err == nil {
				statuses <- response.StatusCode
				response.Body.Close()
			} else {
				statuses <- statusEvicted
			}
		}()
		// The write fails if the server has refused the request.
		if _, err := bodyWriter.Write(payload); err == nil {
			continue
		}
		if status := <-statuses; status != http.StatusTooManyRequests && (status != statusEvicted || time.Since(startTime) < gracePeriod) {
			t.Fatalf("a request over the budget got status %d, expected %d", status, http.StatusTooManyRequests)
		}
		if _, err := apiconnect.NewAppendServiceClient(httpClient, url).Append(ctx, connect.NewRequest(&api.AppendRequest{})); err != nil {
			t.Fatalf("a small request failed: %v", err)
		}
		return
	}
	t.Fatalf("the server holds %d unfinished requests of %d bytes", requestCount, requestBytes)
}

func TestWaitingCallsExcludeNoLargeRequest(t *testing.T) {
	testutil.SkipIfShort(t)
	isStalled := make(chan struct{})
	httpClient, url := startAcceptingServer(t, acceptingService{isStalled: isStalled})
	service := apiconnect.NewAppendServiceClient(httpClient, url)
	for range 34 {
		failure := make(chan error, 1)
		go func() {
			_, err := service.Append(t.Context(), newLargeAppend("stalled"))
			failure <- err
		}()
		select {
		case <-isStalled:
		case err := <-failure:
			t.Fatal(err)
		}
	}
}
