package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// foundingFloorInterval separates the attempts to learn an unknown founding floor.
const foundingFloorInterval = 100 * time.Millisecond

// foundingListingTimeout bounds how long an unresponsive object store delays a node's first start.
const foundingListingTimeout = 5 * time.Second

// isNewShard reports whether this node can have lost no record of a shard, so that it may found it.
// A replica that hasRecords founds nothing, and so does not wait for the object store.
func (n *Node) isNewShard(definition registry.ShardDefinition, hasRecords bool) bool {
	identity := n.env.Log.GetIdentity()
	// The shards of the genesis precede any confirmation, so they need this claim from a majority.
	hasFloor := identity.HasConfirmedFoundingFloor() || identity.HasFoundingFloor() && definition.CreatedAt == entry.GenesisPosition
	isNew := hasFloor && definition.CreatedAt > identity.FoundingFloor && len(definition.ReplicaSets) == 1
	return isNew && (hasRecords || definition.CreatedAt != entry.GenesisPosition || !n.hasStoredObjects(definition))
}

// hasStoredObjects reports whether an object store shows that a shard has been founded. A first start needs no store, so a failure counts as false.
func (n *Node) hasStoredObjects(definition registry.ShardDefinition) bool {
	if n.objects == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), foundingListingTimeout)
	defer cancel()
	scope := storage.FormatShardScope(definition.Name, definition.ID)
	var isFound atomic.Bool
	var group sync.WaitGroup
	for _, store := range objectstore.ListStores(n.objects) {
		for _, directory := range []string{storage.TailsDirectory, storage.ShardsDirectory} {
			group.Go(func() {
				if objects, _ := store.List(ctx, directory+"/"+scope+"/"); len(objects) > 0 {
					isFound.Store(true)
					cancel()
				}
			})
		}
	}
	group.Wait()
	return isFound.Load()
}

// recordFormerShards raises the founding floor over the shards that have left this node. It would
// otherwise take them for new after the loss of its copy of the registry.
func (n *Node) recordFormerShards(state *registry.State) {
	identity := n.env.Log.GetIdentity()
	for _, definition := range state.ListShards() {
		if identity.HasFoundingFloor() && definition.HadReplicaOn(n.env.Self) {
			n.env.Log.RaiseFoundingFloor(identity.DiskEpoch, definition.CreatedAt)
		}
	}
}

// runFoundingFloorUpdates sets an unknown founding floor to a size of the registry that a majority has confirmed since the loss or reboot.
func (n *Node) runFoundingFloorUpdates(ctx context.Context) {
	for turn := 0; ctx.Err() == nil; turn++ {
		if identity := n.env.Log.GetIdentity(); !identity.HasConfirmedFoundingFloor() {
			n.env.Log.ConfirmFoundingFloor(identity.DiskEpoch, n.fetchConfirmedRegistrySize(ctx, turn))
		}
		wait.Sleep(ctx, foundingFloorInterval)
	}
}

// fetchConfirmedRegistrySize asks the replica of the registry that turn selects. It returns 0 if that confirms no head.
func (n *Node) fetchConfirmedRegistrySize(ctx context.Context, turn int) uint64 {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	version := n.registry.GetVersion()
	replicas := version.ListReplicaNodes(version.GetName())
	target := getTarget(replicas[turn%len(replicas)])
	client := transport.NewReadClient(n.credentials.getHTTPClient(target, false), target.GetURL())
	response, err := transport.Call(ctx, client.GetHead, &api.GetHeadRequest{Shard: string(version.GetName()), Confirm: true})
	if err != nil || !response.Confirmed {
		return 0
	}
	head, err := proof.ParseHead(response.Head)
	if err != nil {
		return 0
	}
	return max(head.Size, version.Size)
}
