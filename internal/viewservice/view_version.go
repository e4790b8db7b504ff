package viewservice

import (
	"context"
	"strconv"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

// versionHeader is the response header with the view's custody.Version. Views before version 8 send none.
const versionHeader = "Chainlog-Custody-Version"

// requireVersion returns a call that fails if the view has another custody.Version, so that CallViews adds the next view.
// It is for responses without a view_version.
func requireVersion[Response any](call Call[Response]) Call[Response] {
	return func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[Response], error) {
		response, err := call(ctx, service, query)
		if err == nil && response.Header().Get(versionHeader) != strconv.Itoa(custody.Version) {
			return nil, entry.Errorf(entry.CodeUnsupportedVersion, "a view of shard %s does not serve custody version %d, which this program reads", query.Shard, custody.Version)
		}
		return response, err
	}
}
