package node

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// CompareChainHash implements apiconnect.AdminServiceHandler.
func (s *adminService) CompareChainHash(ctx context.Context, request *connect.Request[api.CompareChainHashRequest]) (*connect.Response[api.CompareChainHashResponse], error) {
	hosted, err := (*Node)(s).findShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	store, position := hosted.GetStore(), request.Msg.Position
	if first, last := store.GetFirstPosition(), hosted.GetApplied().Position; position < first || position > last {
		return nil, entry.Errorf(entry.CodeRangeUnavailable, "this replica of shard %s holds positions %d to %d, not %d", hosted.GetName(), first, last, position)
	}
	var chainHash entry.Hash
	err = s.reads.RunBulkFrom(ctx, store, position, func() (_ int, err error) {
		chainHash, err = store.GetChainHash(position)
		return 0, err
	})
	hosted.ReportError(err)
	return newResponse(&api.CompareChainHashResponse{IsEqual: bytes.Equal(chainHash[:], request.Msg.ChainHash)}, err)
}
