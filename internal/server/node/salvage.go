package node

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// salvageShards empties each replica whose store is beyond repair, once a peer holds all that it has
// applied. applyVersion opens them again.
func (f *registryFollower) salvageShards(ctx context.Context) error {
	f.isSalvageDeferred = false
	for _, hosted := range f.listShards() {
		if !hosted.NeedsSalvage() {
			continue
		}
		if !f.hasCopyOnPeer(ctx, hosted) {
			f.isSalvageDeferred = true
			continue
		}
		f.logger.Warn("storage is beyond repair; the replica will rejoin from its peers", "shard", hosted.GetName())
		f.updateShards(nil, []*hostedShard{hosted})
		f.isIncomplete = true
		if err := errors.Join(f.stopShard(hosted), hosted.Salvage()); err != nil {
			return err
		}
	}
	return nil
}

// hasCopyOnPeer reports whether another node holds an intact history through the replica's position.
func (n *Node) hasCopyOnPeer(ctx context.Context, hosted *hostedShard) bool {
	position := hosted.GetApplied().Position
	return slices.ContainsFunc(hosted.ListLivePeers(), func(peer entry.Node) bool {
		return slices.ContainsFunc(n.fetchStatus(ctx, peer).GetShards(), func(status *api.ShardStatus) bool {
			return status.Shard == string(hosted.GetName()) && hasIntactHistory(status) && status.Position >= position
		})
	})
}
