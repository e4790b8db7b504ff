package node

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// The object store is all that the nodes of a recovered history share with former ones that still run. Those refuse
// clients, but do not exit: they may only be behind, and `store take-over` on them reverses a mistaken handover.
const (
	ownerPollInterval = 2 * time.Second
	// initialOwnerTimeout bounds the delay of a start by a store that does not respond.
	initialOwnerTimeout = time.Second
)

// mayBeSuperseded is false for a rehearsal, which is independent of the running country's epochs.
func (n *Node) mayBeSuperseded() bool {
	return n.objects != nil && !objectstore.IsReadOnly(n.config.ObjectStore)
}

// readOwnerEpoch passes the epoch that owns the objects of a shard to setEpoch, unless its record is missing or unreadable.
func (n *Node) readOwnerEpoch(ctx context.Context, name entry.ShardName, setEpoch func(uint64)) {
	if !n.mayBeSuperseded() {
		return
	}
	if owner, err := storage.ReadShardOwner(ctx, n.objects, n.registry.GetVersion().State, name); err == nil && owner.ShardID != (entry.Hash{}) {
		setEpoch(owner.Epoch)
	}
}

// startOwnerPolling maintains shard.Environment.RegistryOwnerEpoch. checkStoreOwnership reads each data shard's own epoch.
func (n *Node) startOwnerPolling(ctx context.Context) error {
	readRegistryOwner := func(ctx context.Context) {
		n.readOwnerEpoch(ctx, n.registry.GetVersion().GetName(), n.env.RegistryOwnerEpoch.Store)
	}
	n.startTask(func(ctx context.Context) error {
		n.runStoreWatch(ctx)
		return nil
	})
	n.startTask(n.runFormerStoreChecks)
	ctx, cancel := context.WithTimeout(ctx, initialOwnerTimeout)
	defer cancel()
	n.startTask(func(ctx context.Context) error {
		readRegistryOwner(ctx) // A read of a mounted directory ignores deadlines.
		cancel()
		for n.mayBeSuperseded() && wait.Sleep(ctx, ownerPollInterval) {
			readRegistryOwner(ctx)
		}
		return nil
	})
	<-ctx.Done()
	return nil
}

func (h *hostedShard) listSupersessionProblems() []*api.Problem {
	err := h.CheckSupersession()
	if err == nil {
		return nil
	}
	return []*api.Problem{{
		Code: "history_superseded", Message: entry.AsError(err).Message,
		Remedy: "stop this node and save its disk, unless it can reach the recovered nodes; if that handover was a mistake, stop the other cluster and run `chainlog store take-over` on this one",
	}}
}
