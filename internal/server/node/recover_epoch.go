package node

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

func acceptsLoss(request replica.RecoveryRequest) bool {
	return request.AcceptsLossAfterHeads || request.AcceptLossAfter != nil || len(request.LostNodes) > 0
}

func (n *Node) hasWritableStore() bool {
	return n.objects != nil && !objectstore.IsReadOnly(n.config.ObjectStore)
}

// planEpoch returns the epoch that records a recovery of hosted, or nil if the operator's request accepts no loss.
func (n *Node) planEpoch(ctx context.Context, hosted *hostedShard, statuses nodeStatuses, request replica.RecoveryRequest) *replica.Epoch {
	version := n.registry.GetVersion()
	// The epoch is also the registry's entry.FenceReplicaSets.
	definition, _ := version.GetShard(hosted.GetName())
	needsFence := definition.Name.IsRegistry() && len(definition.ListOpenSets()) > 1
	if !needsFence && !acceptsLoss(request) {
		return nil
	}
	knownNumber := hosted.GetEpochNumber()
	for _, status := range statuses {
		knownNumber = max(knownNumber, findShardStatus(status, hosted.GetName()).GetEpoch())
	}
	if hosted.GetName().IsRegistry() {
		knownNumber = max(knownNumber, version.GetEpochNumber())
	}
	if n.objects != nil {
		ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
		defer cancel()
		// The store may have recorded an epoch after the backup.
		owner, err := storage.ReadShardOwner(ctx, n.objects, version.State, hosted.GetName())
		if err != nil {
			n.logger.Warn("the recovery cannot read the owner of the object store", "shard", hosted.GetName(), "error", err)
		}
		knownNumber = max(knownNumber, owner.Epoch)
	}
	return &replica.Epoch{Number: min(knownNumber, entry.MaxEpochNumber) + 1, LostNodes: slices.Compact(slices.Sorted(slices.Values(request.LostNodes)))}
}
