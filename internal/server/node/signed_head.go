package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// FetchHead implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchHead(ctx context.Context, request *connect.Request[api.FetchHeadRequest]) (*connect.Response[api.FetchHeadResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if entry.GetCode(err) == entry.CodeUnavailable && hosted == nil {
		// The caller would take this error for a failed connection, and wait for a head that this node does not have.
		return newResponse(&api.FetchHeadResponse{}, nil)
	} else if err != nil {
		return nil, err
	}
	_, note := hosted.GetHead()
	return newResponse(&api.FetchHeadResponse{Head: note, HasNeverJoined: hosted.HasNeverJoined()}, nil)
}
