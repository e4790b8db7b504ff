package viewservice

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/view"
)

func (h handler) ListJoinedHoldings(ctx context.Context, request *connect.Request[api.ListJoinedHoldingsRequest]) (*connect.Response[api.ListJoinedHoldingsResponse], error) {
	limit, err := resolveLimit(request.Msg.Limit)
	if err != nil {
		return nil, err
	}
	pageRequest := newPageRequest(ctx, request.Msg.Party, request.Msg.AfterKey, limit)
	return serveJoinedQuery(ctx, h, request.Msg.Queries, func(ctx context.Context, minPositions view.Positions) (*api.ListJoinedHoldingsResponse, error) {
		page, err := custody.ListJoinedHoldings(ctx, h.view, minPositions, pageRequest)
		if errors.Is(err, custody.ErrIndexIncomplete) {
			return &api.ListJoinedHoldingsResponse{IsIncomplete: true}, nil
		}
		response, byteCount := &api.ListJoinedHoldingsResponse{Truncated: page.IsTruncated}, 0
		for _, key := range page.Keys {
			if byteCount += len(key); byteCount > maxHoldingsBytes {
				response.Truncated = true
				break
			}
			response.Keys = append(response.Keys, []byte(key))
		}
		for _, query := range request.Msg.Queries {
			shard := entry.ShardName(query.Shard)
			response.Positions, response.CombinedPositions = append(response.Positions, page.Positions[shard]), append(response.CombinedPositions, page.CombinedPositions[shard])
		}
		return response, err
	})
}

// ListJoinedHoldings implements custody.JoiningSource. Its pages have no HolderTimes.
func (s Source) ListJoinedHoldings(ctx context.Context, minPositions view.Positions, request custody.PageRequest) (custody.JoinedHoldings, error) {
	response, shards, err := callJoiningViews(ctx, s, minPositions, func(ctx context.Context, service apiconnect.ViewServiceClient, queries []*api.ViewQuery) (*connect.Response[api.ListJoinedHoldingsResponse], error) {
		return service.ListJoinedHoldings(ctx, connect.NewRequest(&api.ListJoinedHoldingsRequest{
			Queries: queries, Party: request.Party, Limit: uint32(min(request.MaxCount, MaxHoldingsLimit)), AfterKey: []byte(request.AfterKey),
		}))
	})
	if err != nil || len(response.GetPositions()) != len(shards) || len(response.CombinedPositions) != len(shards) {
		return custody.JoinedHoldings{}, err
	}
	return custody.JoinedHoldings{
		Holdings:  custody.Holdings{Keys: convertKeys(response.Keys), IsTruncated: response.Truncated},
		Positions: zipPositions(shards, response.Positions), CombinedPositions: zipPositions(shards, response.CombinedPositions),
	}, nil
}
