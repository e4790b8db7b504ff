package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// ResolveCondition converts a condition on key in a port, and in the country's shard that took the port's earlier
// events, into one on the port alone. For any other shard it returns lastPosition. It fails with
// entry.CodeConditionFailed if it finds that lastPosition is not that of the latest event in both, or is ambiguous.
//
// A Writer and an Outbox call it themselves, so give them the original condition.
func (c *Client) ResolveCondition(ctx context.Context, shard entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	predecessor, err := c.findPredecessor(ctx, shard)
	if err != nil {
		return 0, err
	}
	if predecessor == "" {
		return lastPosition, nil
	}
	response, err := CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*connect.Response[api.ResolveConditionResponse], error) {
		service := apiconnect.NewConditionServiceClient(endpoint.HTTPClient, endpoint.URL, transport.ClientOptions)
		response, err := service.ResolveCondition(ctx, connect.NewRequest(&api.ResolveConditionRequest{Shard: string(shard), Key: key, IfLastPosition: lastPosition}))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			err = entry.Errorf(entry.CodeUnsupportedVersion, "node %s does not serve ConditionService; upgrade it", endpoint.Node.Name)
		}
		return response, err
	})
	if failure := entry.AsError(err); failure != nil {
		return 0, entry.Errorf(failure.Code, "check the condition in shards %s and %s: %s", shard, predecessor, failure.Message)
	}
	if failure := response.Msg.GetError(); failure != nil {
		return 0, transport.DecodeError(failure)
	}
	return response.Msg.GetIfLastPosition(), nil
}

// findPredecessor returns the country's shard that took the earlier events of shard, or an empty name.
func (c *Client) findPredecessor(ctx context.Context, shard entry.ShardName) (entry.ShardName, error) {
	route, err := c.cluster.resolveForAppends(ctx, shard)
	if err != nil {
		return "", err
	}
	if predecessor, found := route.state.FindPredecessor(shard); found {
		return predecessor, nil
	}
	c.cluster.getShard(shard).hasNoPredecessor.Store(true)
	return "", nil
}
