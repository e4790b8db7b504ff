package viewservice

import (
	"context"
	"net/http"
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

func TestTimeoutEndsOnlyAStalledResponse(t *testing.T) {
	for name, expected := range map[string]entry.Code{"slow": "", "stalled": entry.CodeUnavailable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			views, unknownField := &Client{Timeout: 2 * time.Second}, []byte{0xf8, 0x07, 0}
			target := transporttest.StartServer(t, entry.GenerateSigner(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Content-Type", "application/proto")
				for endTime := time.Now().Add(views.Timeout + refusalTimeout + time.Second); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
					_, _ = writer.Write(unknownField)
					if _ = http.NewResponseController(writer).Flush(); expected != "" {
						<-request.Context().Done()
						panic(http.ErrAbortHandler)
					}
				}
			}), nil)
			storeService(views, target.Address, "", transport.NewViewClient(transport.NewHTTPClient(nil, target), target.GetURL()))
			_, err := CallViews(t.Context(), views, Query{Addresses: []string{target.Address}},
				func(ctx context.Context, service apiconnect.ViewServiceClient, _ *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
					return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{}))
				})
			testutil.RequireCode(t, err, expected)
		})
	}
}
