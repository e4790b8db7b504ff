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
func mayHaveFormerReplica(ctx context.Context, c *Client, state *registry.State, shard entry.ShardName) bool {
	definition, _ := state.GetShard(shard)
	return slices.ContainsFunc(state.ListNodes(), func(node entry.Node) bool {
		if !definition.HadReplicaOn(node.Number) || definition.HasReplicaOn(node.Number) {
			return false
		}
		status, err := fetchShardStatus(ctx, c, node, shard)
		return err != nil || slices.ContainsFunc(status.Shards, func(listed *api.ShardStatus) bool { return listed.Shard == string(shard) })
	})
}

// findQuarantine reports whether a registered node that has or had a replica of shard reports a quarantine, and whether one does not answer.
func findQuarantine(ctx context.Context, c *Client, state *registry.State, shard entry.ShardName) (isReported, hasUnreachableNode bool) {
	definition, _ := state.GetShard(shard)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range state.ListNodes() {
		if !definition.HasReplicaOn(node.Number) && !definition.HadReplicaOn(node.Number) {
			continue
		}
		requests.Go(func() {
			status, err := fetchShardStatus(ctx, c, node, shard)
			mutex.Lock()
			defer mutex.Unlock()
			hasUnreachableNode = hasUnreachableNode || err != nil
			isReported = isReported || slices.ContainsFunc(status.GetProblems(), func(problem *api.Problem) bool { return problem.Code == transport.ProblemRecordsQuarantined })
		})
	}
	requests.Wait()
	return isReported, hasUnreachableNode
}

func fetchShardStatus(ctx context.Context, c *Client, node entry.Node, shard entry.ShardName) (*api.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, formerReplicaTimeout)
	defer cancel()
	endpoint, err := c.GetEndpoint(ctx, shard.GetCountry(), node.Name)
	if err != nil {
		return nil, err
	}
	return transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).GetStatus, &api.GetStatusRequest{Shards: []string{string(shard)}})
}

// addAbandonedKeys adds those of keys that have no event to plan, if a recovery of its shard has given up the
// records of a node that is still registered. That node may be down, so nothing shows which keys it has.
func addAbandonedKeys(ctx context.Context, c *Client, plan *ErasurePlan, keys []string, hasAllTargets bool) error {
	unmatchedKeys := ListUnmatchedKeys(keys, []ErasurePlan{*plan})
	if len(unmatchedKeys) == 0 {
		return nil
	}
	state, err := c.GetCachedRegistry(ctx, plan.Shard.GetCountry())
	if err != nil {
		return err
	}
	isRegistered := func(number uint16) bool {
		_, isFound := state.GetNode(number)
		return isFound
	}
	hasEpoch := false
	for record, err := range c.FindRecords(ctx, plan.Shard, Query{Kind: entry.KindEpoch, To: plan.Position}) {
		if err != nil {
			return err
		}
		hasEpoch = true
		plan.CoversAbandonedKeys = plan.CoversAbandonedKeys || slices.ContainsFunc(record.Entry.Epoch.LostNodes, isRegistered)
	}
	// A recovery at entry.FeatureLevelInitial has recorded no epoch.
	mayLackEpoch := state.MayHaveUnlistedSpellings(plan.Shard)
	if !plan.CoversAbandonedKeys && mayLackEpoch {
		plan.CoversAbandonedKeys = mayHaveFormerReplica(ctx, c, state, plan.Shard)
	}
	// An accepted loss can quarantine the records of a node that no epoch names. Without any sign of a recovery,
	// an unreachable replica does not count, or each outage would hide a mistyped key.
	if !plan.CoversAbandonedKeys && (hasEpoch || mayLackEpoch) {
		isReported, hasUnreachableNode := findQuarantine(ctx, c, state, plan.Shard)
		plan.CoversAbandonedKeys = isReported || hasEpoch && hasUnreachableNode
	}
	if !plan.CoversAbandonedKeys || hasAllTargets {
		return nil
	}
	shardID, err := c.GetShardID(ctx, plan.Shard)
	for _, key := range newSpellingList(unmatchedKeys, state.MayHaveUnlistedSpellings(plan.Shard)).listDistinct() {
		plan.Targets = append(plan.Targets, entry.Target{KeyHash: entry.HashKey(shardID, key)})
	}
	return err
}
