package fakecluster

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// CheckReadPermission implements apiconnect.ReadServiceHandler.
func (s *readService) CheckReadPermission(ctx context.Context, request *connect.Request[api.CheckReadPermissionRequest]) (*connect.Response[api.CheckReadPermissionResponse], error) {
	served, err := s.openPrefix(ctx, request.Msg.Shard, request.Msg.MinPosition)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.CheckReadPermissionResponse{}), served.authorize(transport.Peer{PublicKey: entry.PublicKey(request.Msg.PublicKey)})
}
