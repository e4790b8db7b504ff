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

// hasCopyOnPeer reports whether another node holds an intact history through the replica's position.
func (n *Node) hasCopyOnPeer(ctx context.Context, hosted *hostedShard) bool {
	position := hosted.GetApplied().Position
	return slices.ContainsFunc(hosted.ListLivePeers(), func(peer entry.Node) bool {
		return slices.ContainsFunc(n.fetchStatus(ctx, peer).GetShards(), func(status *api.ShardStatus) bool {
			return status.Shard == string(hosted.GetName()) && hasIntactHistory(status) && status.Position >= position
		})
	})
}

// readSalvagedPage serves a peer's repair from the records that a salvage has set aside. They may be
// of another history, but a repair checks them against its own chain hashes.
func (s *peerService) readSalvagedPage(ctx context.Context, request *api.FetchRecordsRequest) (page []byte, _ error) {
	hosted, err := s.findReplica(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	if request.FromPosition == 0 || request.FromPosition > request.ToPosition {
		return nil, storage.ErrNotStored
	}
	err = s.reads.RunBulk(ctx, func() (int, error) {
		err := hosted.GetStore().ReadSalvagedRecords(func(salvaged *storage.ShardStore) (err error) {
			page, _, err = storage.Copy{Records: salvaged}.ReadPage(ctx, request.FromPosition, request.ToPosition, 0)
			return err
		})
		return len(page), err
	})
	return page, err
}
