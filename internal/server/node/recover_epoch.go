package node

import (
	"context"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

func acceptsLoss(request replica.RecoveryRequest) bool {
	return request.AcceptsLossAfterHeads || request.AcceptLossAfter != nil || len(request.LostNodes) > 0
}

// checkStoreAccess fails if request starts a history that may change the object store, although no epoch tells it from the owner's.
func (n *Node) checkStoreAccess(statuses nodeStatuses, request replica.RecoveryRequest) error {
	if request.Epoch != nil || !acceptsLoss(request) {
		return nil
	}
	var names []string
	if n.hasWritableStore() {
		names = append(names, n.config.Name)
	}
	for _, status := range statuses {
		if status.GetHasWritableObjectStore() {
			names = append(names, status.NodeName)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "at feature level 1 a recovery records no epoch, so nodes %s would change the object store as its owner, also in a rehearsal; "+
		"add access=read-only to their object_store, restart them and run recover again. Unless this is a rehearsal, remove that parameter afterwards", strings.Join(slices.Sorted(slices.Values(names)), ","))
}

func (n *Node) hasWritableStore() bool {
	return n.objects != nil && !objectstore.IsReadOnly(n.config.ObjectStore)
}

// planEpoch returns the epoch that records a recovery of hosted, or nil if the operator's request accepts no
// loss or the country's readers may not know epochs.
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
	level := version.GetFeatureLevel()
	if n.objects != nil {
		ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
		defer cancel()
		// The store may have recorded an epoch or a feature level after the backup.
		owner, err := storage.ReadShardOwner(ctx, n.objects, version.State, hosted.GetName())
		if err != nil {
			n.logger.Warn("the recovery cannot read the owner of the object store", "shard", hosted.GetName(), "error", err)
		}
		knownNumber, level = max(knownNumber, owner.Epoch), max(level, owner.FeatureLevel)
	}
	if knownNumber == 0 && level < entry.KindEpoch.GetFeatureLevel() {
		return nil
	}
	return &replica.Epoch{Number: min(knownNumber, entry.MaxEpochNumber) + 1, LostNodes: slices.Compact(slices.Sorted(slices.Values(request.LostNodes)))}
}
