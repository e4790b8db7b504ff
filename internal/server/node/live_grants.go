package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// grantPageBytes is the soft limit of a ListLiveGrants response.
const grantPageBytes = 2 << 20

// ListLiveGrants implements apiconnect.AdminServiceHandler.
func (s *adminService) ListLiveGrants(ctx context.Context, request *connect.Request[api.ListLiveGrantsRequest]) (*connect.Response[api.ListLiveGrantsResponse], error) {
	hosted, err := s.authorizeRecovery(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	grants, position := hosted.ListLiveGrants()
	response, byteCount := &api.ListLiveGrantsResponse{Position: position}, 0
	for i := 0; i < len(grants) && byteCount < grantPageBytes; i++ {
		if grants[i].Position >= request.Msg.FromPosition {
			encoded := grants[i].AppendEncoding(nil)
			response.Grants, byteCount = append(response.Grants, encoded), byteCount+len(encoded)
		}
	}
	return newResponse(response, nil)
}
