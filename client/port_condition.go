package client

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// ResolveCondition converts a condition on key in a port, and in the country's shard that took the port's earlier
// events, into one on the port alone. For any other shard it returns lastPosition. It fails with
// entry.CodeConditionFailed if it finds that lastPosition is not the sum of the key's last positions in both.
// The port checks the rest; its refusal lacks the difference between lastPosition and the result.
//
// Give a Writer and an Outbox the original condition, which they or the replica resolve.
func (c *Client) ResolveCondition(ctx context.Context, shard entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	predecessor, err := c.findPredecessor(ctx, shard)
	if err != nil {
		return 0, err
	}
	if predecessor == "" {
		return lastPosition, nil
	}
	resolution := c.fetchResolutions(ctx, shard, predecessor, []*api.ResolveConditionRequest{{Shard: string(shard), Key: key, IfLastPosition: lastPosition}})[0]
	return resolution.lastPosition, resolution.err
}

// fetchResolutions returns the result of each of requests, which must not be empty. A replica gets the others only after
// it has answered one, because concurrent requests without an open connection would each dial their own.
func (c *Client) fetchResolutions(ctx context.Context, shard, predecessor entry.ShardName, requests []*api.ResolveConditionRequest) []conditionResolution {
	responses := make([]atomic.Pointer[api.ResolveConditionResponse], len(requests))
	_, err := CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
		service := apiconnect.NewConditionServiceClient(endpoint.HTTPClient, endpoint.URL, transport.ClientOptions)
		var group errgroup.Group
		isConnected := false
		for index, request := range requests {
			if responses[index].Load() != nil {
				continue
			}
			group.Go(func() error {
				response, err := service.ResolveCondition(ctx, connect.NewRequest(request))
				if err == nil && response.Msg.GetSupportsSum() {
					responses[index].CompareAndSwap(nil, response.Msg)
				} else if err == nil || connect.CodeOf(err) == connect.CodeUnimplemented {
					err = entry.Errorf(entry.CodeUnsupportedVersion, "node %s does not resolve a sum of positions; upgrade it", endpoint.Node.Name)
				}
				return err
			})
			if isConnected = isConnected || group.Wait() == nil; !isConnected {
				break
			}
		}
		return struct{}{}, group.Wait()
	})
	if failure := entry.AsError(err); failure != nil {
		err = entry.Errorf(failure.Code, "check the condition in shards %s and %s: %s", shard, predecessor, failure.Message)
	}
	resolutions := make([]conditionResolution, len(requests))
	for index := range resolutions {
		switch response := responses[index].Load(); {
		case response == nil:
			resolutions[index].err = err
		case response.GetError() != nil:
			resolutions[index].err = transport.DecodeError(response.GetError())
		default:
			resolutions[index].lastPosition = response.GetIfLastPosition()
		}
	}
	return resolutions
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

// acceptsSums reports whether the cached registry shows that every replica of shard resolves a port's condition itself.
func (c *cluster) acceptsSums(shard entry.ShardName) bool {
	country := c.countries[shard.GetCountry()]
	if country == nil {
		return false
	}
	snapshot := country.current.Load()
	return snapshot != nil && snapshot.state.GetFeatureLevel() >= entry.FeatureLevelCustodyControls
}
