package node

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// grantPageBytes is the soft limit of a ListLiveGrants response.
const grantPageBytes = 2 << 20

// resumeTimeout bounds ListLiveGrantsRequest.WaitUntilResumed.
const resumeTimeout = time.Minute

// ListLiveGrants implements apiconnect.AdminServiceHandler.
func (s *adminService) ListLiveGrants(ctx context.Context, request *connect.Request[api.ListLiveGrantsRequest]) (*connect.Response[api.ListLiveGrantsResponse], error) {
	hosted, err := s.authorizeRecovery(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if request.Msg.WaitUntilResumed {
		ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
		defer cancel()
		if !hosted.WaitUntilServing(ctx) {
			return nil, entry.Errorf(entry.CodeNotReady, "the replica of %s has not applied its log within %s", hosted.GetName(), resumeTimeout)
		}
	}
	grants, position, err := hosted.ListPrefixGrants(ctx, request.Msg.PrefixPosition)
	if err != nil {
		return nil, err
	}
	response, byteCount := &api.ListLiveGrantsResponse{Position: position}, 0
	for i := 0; i < len(grants) && byteCount < grantPageBytes; i++ {
		if grants[i].Position >= request.Msg.FromPosition {
			encoded := grants[i].AppendEncoding(nil)
			response.Grants, byteCount = append(response.Grants, encoded), byteCount+len(encoded)
		}
	}
	return newResponse(response, nil)
}
