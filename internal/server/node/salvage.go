package node

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// salvageShards empties each replica whose store is beyond repair, once a peer holds all that it has
// applied or a recovery has accepted the loss. applyVersion opens them again.
func (f *registryFollower) salvageShards(ctx context.Context) error {
	f.isSalvageDeferred = false
	for _, hosted := range f.listShards() {
		switch {
		case hosted.HasAcceptedLoss():
			f.logger.Warn("a recovery gives up the records from a damaged one on", "shard", hosted.GetName())
		case !hosted.NeedsSalvage():
			continue
		case !hosted.HasPeerMajority(), !f.hasCopyOnPeer(ctx, hosted):
			f.isSalvageDeferred = true
			continue
		default:
			f.logger.Warn("storage is beyond repair; the replica will rejoin from its peers", "shard", hosted.GetName())
		}
		f.updateShards(nil, []*hostedShard{hosted})
		f.isIncomplete = true
		if err := errors.Join(f.stopShard(hosted), hosted.Salvage()); err != nil {
			return err
		}
	}
	return nil
}

// hasCopyOnPeer reports whether another node holds an intact history with the chain hash that the replica has applied.
func (n *Node) hasCopyOnPeer(ctx context.Context, hosted *hostedShard) bool {
	applied := hosted.GetApplied()
	intactPeers := slices.DeleteFunc(hosted.ListLivePeers(), func(peer entry.Node) bool {
		status := findShardStatus(n.fetchStatus(ctx, peer), hosted.GetName())
		return status == nil || !hasIntactHistory(status)
	})
	matchCount, _ := n.countMatchingReplicas(ctx, hosted.GetName(), applied, intactPeers)
	return matchCount > 0
}

// readSalvagedPage serves a peer's repair from the records that a salvage has set aside. They may be
// of another history, but a repair checks them against its own chain hashes.
func (s *peerService) readSalvagedPage(ctx context.Context, request *api.FetchRecordsRequest) (page []byte, _ error) {
	hosted, err := s.findReplica(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	salvaged := hosted.GetStore().GetSalvagedLog()
	if salvaged == nil {
		return nil, storage.ErrNotStored
	}
	err = s.reads.RunBulk(ctx, func() (int, error) {
		var err error
		page, _, err = salvaged.ReadPage(ctx, request.FromPosition, request.ToPosition, 0)
		return len(page), err
	})
	return page, err
}
