package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const splitCheckInterval = 500 * time.Millisecond

// runSplitRepair repeats, while this node leads the country's shard, each split that a recovery of that shard has lost.
// Without it, the port's writers would append to both shards.
func (n *Node) runSplitRepair(ctx context.Context) error {
	for wait.Sleep(ctx, splitCheckInterval) {
		version := n.registry.GetVersion()
		var failures error
		if hosted := n.shards.Load().byName[entry.ShardName(version.GetCountry())]; hosted != nil && hosted.LeadsShard() {
			for _, port := range hosted.ListPortsWithoutSplit() {
				failures = errors.Join(failures, n.repeatSplit(ctx, version.State, port))
			}
		}
		n.health.recordProblem(n.logger, problemSplitMissing, failures)
	}
	return nil
}

// repeatSplit does nothing for a port that may be new. That submits its own split, once it has a majority.
func (n *Node) repeatSplit(ctx context.Context, state *registry.State, port registry.ShardDefinition) error {
	if !slices.ContainsFunc(state.ListReplicaNodes(port.Name), func(node entry.Node) bool {
		status := n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{Shards: []string{string(port.Name)}}, registryCopyTimeout)
		return findShardStatus(status, port.Name).GetPosition() > entry.GenesisPosition
	}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	logClient, err := n.getLogClient()
	if err == nil {
		err = logClient.SubmitNew(ctx, entry.ShardName(state.GetCountry()), port.PlannedSplit)[0].Err
	}
	if err != nil {
		return fmt.Errorf("shard %s lacks the split of the open port %s, and still takes its events: %w", state.GetCountry(), port.Name, err)
	}
	return nil
}
