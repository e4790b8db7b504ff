package node

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// planEpoch returns the epoch that records a recovery of hosted, or nil if the operator's request accepts no
// loss or the country's readers may not know epochs.
func (n *Node) planEpoch(hosted *hostedShard, statuses nodeStatuses, request replica.RecoveryRequest) *replica.Epoch {
	if !request.AcceptsLossAfterHeads && request.AcceptLossAfter == nil && len(request.LostNodes) == 0 {
		return nil
	}
	version, knownNumber := n.registry.GetVersion(), hosted.GetEpochNumber()
	for _, status := range statuses {
		knownNumber = max(knownNumber, findShardStatus(status, hosted.GetName()).GetEpoch())
	}
	if hosted.GetName().IsRegistry() {
		knownNumber = max(knownNumber, version.GetEpochNumber())
	}
	if knownNumber == 0 && version.GetFeatureLevel() < entry.KindEpoch.GetFeatureLevel() {
		return nil
	}
	// The clock orders this epoch after those of which no reachable node has a record.
	number := max(knownNumber+1, uint64(max(time.Now().UnixMilli(), 0)))
	return &replica.Epoch{Number: number, LostNodes: slices.Compact(slices.Sorted(slices.Values(request.LostNodes)))}
}
