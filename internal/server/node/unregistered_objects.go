package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// objectRecheckInterval follows a listing that failed or could not start, and each report of unregistered objects.
const objectRecheckInterval = 2 * time.Second

// runObjectListing reports the objects of shards that the registry lacks, which no replica lists. It deletes none,
// since they may be the last copy. Only the nodes with a replica of the registry list the whole store.
func (n *Node) runObjectListing(ctx context.Context) error {
	for delay := objectRecheckInterval; n.config.ObjectStore != "" && wait.Sleep(ctx, delay); {
		delay = objectRecheckInterval
		if hosted := n.findRegistryReplica(); hosted == nil || !hosted.IsReady() || n.registry.GetVersion().Size < hosted.GetApplied().Position {
			continue
		}
		if !n.ownsObjectStore(ctx) {
			continue // The replicas report store_not_owned.
		}
		prefixes, err := n.env.Store.ListArchivedShards(ctx)
		if err != nil {
			continue // The replicas report archive_failed.
		}
		for _, name := range slices.Sorted(maps.Keys(prefixes)) {
			n.reportUnregisteredObjects(ctx, name, prefixes[name])
		}
		delay = n.env.ErasureDeadline / compaction.CyclesPerDeadline
	}
	return nil
}

// reportUnregisteredObjects holds problemObjectUnknown until the registry lists name, prefix has no objects, the store has another owner, or ctx ends.
func (n *Node) reportUnregisteredObjects(ctx context.Context, name entry.ShardName, prefix string) {
	defer n.health.recordProblem(n.logger, problemObjectUnknown, nil)
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, objectRecheckInterval) {
		if _, isListed := n.registry.GetVersion().GetShard(name); isListed || !n.ownsObjectStore(ctx) {
			return
		}
		if hasObjects, err := n.env.Store.HasObjectsWithPrefix(ctx, prefix); err == nil && !hasObjects {
			return
		}
		n.health.recordProblem(n.logger, problemObjectUnknown, fmt.Errorf("the objects in %q are of shard %q, which the registry does not list", prefix, name))
	}
}

func (n *Node) ownsObjectStore(ctx context.Context) bool {
	return n.getRegistryClaimant().CheckOwnership(ctx, n.objects) == nil
}
