package viewservice

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/view"
)

func (h handler) ListExpiredCandidates(ctx context.Context, request *connect.Request[api.ListExpiredCandidatesRequest]) (*connect.Response[api.ListExpiredCandidatesResponse], error) {
	return serveJoinedQuery(ctx, h, request.Msg.Queries, func(waitContext context.Context, minPositions view.Positions) (*api.ListExpiredCandidatesResponse, error) {
		if err := transport.ReserveResponse(ctx); err != nil {
			return nil, err
		}
		candidates, err := custody.ListExpiredCandidates(waitContext, h.view, minPositions, request.Msg.Party)
		if errors.Is(err, custody.ErrIndexIncomplete) {
			return &api.ListExpiredCandidatesResponse{IsIncomplete: true}, nil
		} else if err != nil {
			return nil, err
		}
		return encodeExpiredCandidates(candidates, request.Msg.Queries), nil
	})
}

// encodeExpiredCandidates returns an empty response if candidates do not fit in one.
func encodeExpiredCandidates(candidates custody.ExpiredCandidates, queries []*api.ViewQuery) *api.ListExpiredCandidatesResponse {
	const fieldOverhead = 4
	response, byteCount := &api.ListExpiredCandidatesResponse{}, 0
	for _, key := range candidates.Keys {
		if response.Keys, byteCount = append(response.Keys, []byte(key)), byteCount+len(key)+fieldOverhead; byteCount > maxHoldingsBytes {
			return &api.ListExpiredCandidatesResponse{}
		}
	}
	for _, query := range queries[:len(candidates.Positions)] {
		response.Positions = append(response.Positions, candidates.Positions[entry.ShardName(query.Shard)])
	}
	return response
}
