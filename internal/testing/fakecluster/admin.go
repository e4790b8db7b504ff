package fakecluster

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

type adminService struct {
	apiconnect.UnimplementedAdminServiceHandler
	*Node
}

// Compact confirms every request, since a fake node has no files.
func (s *adminService) Compact(_ context.Context, request *connect.Request[api.CompactRequest]) (*connect.Response[api.CompactResponse], error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.compactRequests = append(s.compactRequests, request.Msg)
	return connect.NewResponse(&api.CompactResponse{CompactedPosition: request.Msg.MinPosition}), nil
}

// StoreRecords answers as a node without an object store does.
func (*adminService) StoreRecords(context.Context, *connect.Request[api.StoreRecordsRequest]) (*connect.Response[api.StoreRecordsResponse], error) {
	return connect.NewResponse(&api.StoreRecordsResponse{}), nil
}

// ListCompactRequests returns the Compact calls that the node has received.
func (n *Node) ListCompactRequests() []*api.CompactRequest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.compactRequests
}
