package readservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func (h readHandler) GetPositions(_ context.Context, request *connect.Request[api.GetPositionsRequest]) (*connect.Response[api.GetPositionsResponse], error) {
	return connect.NewResponse(h.backend.ReportPositions(request.Msg)), nil
}
