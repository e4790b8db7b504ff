package transport

import (
	"net/http"

	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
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
