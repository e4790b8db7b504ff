package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// formerReplicaTimeout bounds the wait for the status of a node that may keep abandoned records.
const formerReplicaTimeout = 5 * time.Second

// mayHaveFormerReplica reports whether a registered node that shard has left keeps its replica, or does not answer.
func (c *Client) mayHaveFormerReplica(ctx context.Context, state *registry.State, shard entry.ShardName) bool {
	definition, _ := state.GetShard(shard)
	return slices.ContainsFunc(state.ListNodes(), func(node entry.Node) bool {
		if !definition.HadReplicaOn(node.Number) || definition.HasReplicaOn(node.Number) {
			return false
		}
		status, err := c.fetchShardStatus(ctx, node, shard)
		return err != nil || slices.ContainsFunc(status.Shards, func(listed *api.ShardStatus) bool { return listed.Shard == string(shard) })
	})
}

// findQuarantine reports whether a registered node that has or had a replica of shard reports a quarantine, and whether one does not answer.
func (c *Client) findQuarantine(ctx context.Context, state *registry.State, shard entry.ShardName) (isReported, hasUnreachableNode bool) {
	definition, _ := state.GetShard(shard)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range state.ListNodes() {
		if !definition.HasReplicaOn(node.Number) && !definition.HadReplicaOn(node.Number) {
			continue
		}
		requests.Go(func() {
			status, err := c.fetchShardStatus(ctx, node, shard)
			mutex.Lock()
			defer mutex.Unlock()
			hasUnreachableNode = hasUnreachableNode || err != nil
			isReported = isReported || slices.ContainsFunc(status.GetProblems(), func(problem *api.Problem) bool { return problem.Code == transport.ProblemRecordsQuarantined })
		})
	}
	requests.Wait()
	return isReported, hasUnreachableNode
}

func (c *Client) fetchShardStatus(ctx context.Context, node entry.Node, shard entry.ShardName) (*api.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, formerReplicaTimeout)
	defer cancel()
	endpoint, err := c.GetEndpoint(ctx, shard.GetCountry(), node.Name)
	if err != nil {
		return nil, err
	}
	return transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).GetStatus, &api.GetStatusRequest{Shards: []string{string(shard)}})
}
