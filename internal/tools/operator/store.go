package operator

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// TakeOverStore makes the running history of shard the owner of its objects, and that of the registry the
// owner of the object store. It returns the shard's epoch.
func (o *Operator) TakeOverStore(ctx context.Context, shard entry.ShardName) (epochNumber uint64, _ error) {
	state, err := o.Client.GetConfirmedRegistry(ctx, o.Country)
	if err != nil {
		return 0, err
	}
	request := &api.TakeOverStoreRequest{Shard: string(shard), RegistryEpoch: state.GetEpochNumber()}
	response, err := client.CallReplicas(ctx, o.Client, shard, func(ctx context.Context, endpoint client.Endpoint) (*api.TakeOverStoreResponse, error) {
		return transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).TakeOverStore, request)
	})
	return response.GetEpoch(), err
}
