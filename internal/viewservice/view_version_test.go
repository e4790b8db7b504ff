package viewservice

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// versionedService answers GetRows as a view of the custody version.
type versionedService struct {
	apiconnect.ViewServiceClient
	version uint32
}

func (s versionedService) GetRows(context.Context, *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
	return connect.NewResponse(&api.GetRowsResponse{ViewVersion: s.version, KeyCount: 1}), nil
}

func TestReadRowsSkipsAViewOfAnotherCustodyVersion(t *testing.T) {
	const shard = "nl/rtm"
	views := &Client{Timeout: time.Minute}
	views.services.Store(viewShard{"earlier", shard}, versionedService{version: custody.Version - 1})
	views.services.Store(viewShard{"current", shard}, versionedService{version: custody.Version})
	readRows := func(addresses ...string) error {
		_, err := Source{Client: views, Addresses: map[entry.ShardName][]string{shard: addresses}}.ReadRows(t.Context(), &custody.Query{Shard: shard}, []string{"box"}, false, false)
		return err
	}
	testutil.RequireNoError(t, readRows("earlier", "current"))
	testutil.RequireCode(t, readRows("earlier"), entry.CodeUnsupportedVersion)
}
