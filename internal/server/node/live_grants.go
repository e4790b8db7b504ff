package node

import (
	"context"
	"fmt"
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
		if err := hosted.WaitUntilResumed(ctx, request.Msg.ResumedPosition); err != nil {
			return nil, fmt.Errorf("after %s: %w", resumeTimeout, err)
		}
	}
	grants, position := hosted.ListLiveGrants()
	page, _ := encodeGrantPage(grants, request.Msg.FromPosition)
	return newResponse(&api.ListLiveGrantsResponse{Position: position, Grants: page}, nil)
}

// encodeGrantPage encodes the first of the ascending grants from fromPosition on.
func encodeGrantPage(grants []entry.GrantState, fromPosition uint64) (page [][]byte, hasMore bool) {
	byteCount := 0
	for i := range grants {
		if byteCount >= grantPageBytes {
			return page, true
		}
		if grants[i].Position >= fromPosition {
			encoded := grants[i].AppendEncoding(nil)
			page, byteCount = append(page, encoded), byteCount+len(encoded)
		}
	}
	return page, false
}
