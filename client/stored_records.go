package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// ErrStoreNotOwned is wrapped by the error of StoreRecords if the cluster only reads its object store.
var ErrStoreNotOwned = errors.New("store_not_owned")

// StoreRecords returns once each of the country's object stores holds shard up to position, or fails with the reason why
// one does not. It needs the permission of `compact`. It succeeds on a node without a store, or of an earlier release.
func (c *Client) StoreRecords(ctx context.Context, shard entry.ShardName, position uint64) error {
	request := &api.StoreRecordsRequest{Shard: string(shard), MinPosition: position}
	problem, err := CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*api.Problem, error) {
		response, err := transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).StoreRecords, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, nil
		}
		return response.GetProblem(), err
	})
	switch {
	case problem == nil:
		return err
	case problem.Code == ErrStoreNotOwned.Error():
		return fmt.Errorf("%w: %s", ErrStoreNotOwned, problem.Message)
	}
	return entry.Errorf(entry.CodeUnavailable, "%s", problem.Message)
}

// StoreTombstones is StoreRecords for the saved ones of results. Until it has succeeded, a restore from the object store may serve the erased events again.
func (c *Client) StoreTombstones(ctx context.Context, results []Result) error {
	positions := map[entry.ShardName]uint64{}
	for _, result := range results {
		if result.Outcome == Saved {
			positions[result.Receipt.Shard] = max(positions[result.Receipt.Shard], result.Receipt.Position)
		}
	}
	return errors.Join(MapShards(slices.Sorted(maps.Keys(positions)), func(shard entry.ShardName) error {
		if err := c.StoreRecords(ctx, shard, positions[shard]); err != nil {
			return fmt.Errorf("the tombstone at position %d of %s is saved, but the object store may lack it, so repeat the erasure after a restore from there: %w", positions[shard], shard, err)
		}
		return nil
	})...)
}
