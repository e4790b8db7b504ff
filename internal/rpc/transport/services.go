package transport

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

// NewReadClient returns the ReadService at baseURL, with ClientOptions.
func NewReadClient(httpClient *http.Client, baseURL string) apiconnect.ReadServiceClient {
	return apiconnect.NewReadServiceClient(httpClient, baseURL, ClientOptions)
}

// NewAppendClient returns the AppendService at baseURL, with ClientOptions.
func NewAppendClient(httpClient *http.Client, baseURL string) apiconnect.AppendServiceClient {
	return apiconnect.NewAppendServiceClient(httpClient, baseURL, ClientOptions)
}

// NewAdminClient returns the AdminService at baseURL, with ClientOptions.
func NewAdminClient(httpClient *http.Client, baseURL string) apiconnect.AdminServiceClient {
	return apiconnect.NewAdminServiceClient(httpClient, baseURL, ClientOptions)
}

// NewSnapshotClient returns the SnapshotService at baseURL, with ClientOptions.
func NewSnapshotClient(httpClient *http.Client, baseURL string) apiconnect.SnapshotServiceClient {
	return apiconnect.NewSnapshotServiceClient(httpClient, baseURL, ClientOptions)
}

// NewViewClient returns the ViewService at baseURL, with ClientOptions.
func NewViewClient(httpClient *http.Client, baseURL string) apiconnect.ViewServiceClient {
	return apiconnect.NewViewServiceClient(httpClient, baseURL, ClientOptions)
}

// NewPeerClient returns the PeerService at baseURL, with ClientOptions.
func NewPeerClient(httpClient *http.Client, baseURL string) apiconnect.PeerServiceClient {
	return apiconnect.NewPeerServiceClient(httpClient, baseURL, ClientOptions)
}

// Call passes request to method, which belongs to one of these clients, and returns the response's message.
func Call[Request, Response any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// CallWithTimeout is Call under WithResponseTimeout, for a response that a slow link may take longer to deliver.
func CallWithTimeout[Request, Response any](ctx context.Context, timeout time.Duration, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	callContext, cancel := WithResponseTimeout(ctx, timeout)
	defer cancel(nil)
	response, err := Call(callContext, method, request)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return nil, connect.NewError(connect.CodeDeadlineExceeded, context.Cause(callContext))
	}
	return response, err
}
