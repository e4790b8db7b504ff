package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
)

// ListPins implements apiconnect.PeerServiceHandler.
func (s *peerService) ListPins(ctx context.Context, request *connect.Request[api.ListPinsRequest]) (*connect.Response[api.ListPinsResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.GetShard())
	if err != nil {
		return nil, err
	}
	pins, err := hosted.ListPins(ctx, request.Msg)
	return newResponse(&api.ListPinsResponse{Pins: pins}, err)
}

func (n *Node) findRunner(name entry.ShardName) *shard.Runner {
	if hosted := n.shards.Load().byName[name]; hosted != nil {
		return hosted.Runner
	}
	return nil
}
