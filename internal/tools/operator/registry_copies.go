package operator

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// IsShardUnknownToAllNodes reports whether logClient's copy of the registry lacks shard, and every node answers
// that its own copy is no longer. It needs no leader of the registry. False means only that this was not shown.
func IsShardUnknownToAllNodes(ctx context.Context, logClient *client.Client, shard entry.ShardName) bool {
	country := shard.GetCountry()
	// The state is read second, so it covers at least log.
	log, err := logClient.GetRegistryLog(ctx, country)
	if err != nil {
		return false
	}
	state, err := logClient.GetCachedRegistry(ctx, country)
	if err != nil {
		return false
	}
	if _, isRegistered := state.GetShard(shard); isRegistered {
		return false
	}
	cluster := fetchNodeStates(ctx, logClient, state, state.ListNodes(), string(state.GetName()))
	for _, report := range cluster.reports {
		if max(report.RegistryPosition, findShardReport(report, state.GetName()).GetPosition()) > log.Head.Size {
			return false
		}
	}
	return len(cluster.errs) == 0
}
