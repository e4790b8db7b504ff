package viewservice

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// maxRowsResponseBytes is the limit of a protobuf message. A row grows with its key's history, and the caller needs
// all of it at one position. Parts would bound neither side's memory, and a busy row would change between them.
const maxRowsResponseBytes = math.MaxInt32

// serviceClient sends GetRows through a client with maxRowsResponseBytes.
type serviceClient struct {
	apiconnect.ViewServiceClient
	rows apiconnect.ViewServiceClient
}

func newServiceClient(httpClient *http.Client, baseURL string, maxRowsBytes int) apiconnect.ViewServiceClient {
	return serviceClient{
		transport.NewViewClient(httpClient, baseURL),
		apiconnect.NewViewServiceClient(httpClient, baseURL, transport.ClientOptions, connect.WithReadMaxBytes(cmp.Or(maxRowsBytes, maxRowsResponseBytes))),
	}
}

func (c serviceClient) GetRows(ctx context.Context, request *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
	return c.rows.GetRows(ctx, request)
}
