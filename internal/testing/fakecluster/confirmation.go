package fakecluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
)

// GetPositions implements apiconnect.ReadServiceHandler.
func (s *readService) GetPositions(_ context.Context, request *connect.Request[api.GetPositionsRequest]) (*connect.Response[api.GetPositionsResponse], error) {
	prefixes := request.Msg.GetShardIdPrefixes()
	response := &api.GetPositionsResponse{
		Nonce: request.Msg.GetNonce(), Positions: make([]uint64, len(prefixes)), ErasureDeadlineMs: uint64(staleness.DefaultErasureDeadline.Milliseconds()),
		Clock: time.Now().UnixMicro(),
	}
	s.cluster.mutex.Lock()
	logs := maps.Clone(s.cluster.logs)
	s.cluster.mutex.Unlock()
	for name, log := range logs {
		served, err := s.getPrefix(string(name))
		if index := slices.Index(prefixes, staleness.GetIDPrefix(log.ID)); err == nil && index >= 0 && !served.behavior.IsIsolated {
			response.Positions[index] = served.size
		}
	}
	response.RestrictionPositions = response.Positions
	return connect.NewResponse(response), nil
}
