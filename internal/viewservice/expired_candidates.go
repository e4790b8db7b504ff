package viewservice

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/view"
)

func (h handler) ListExpiredCandidates(ctx context.Context, request *connect.Request[api.ListExpiredCandidatesRequest]) (*connect.Response[api.ListExpiredCandidatesResponse], error) {
	queries, heldShards, minPositions := request.Msg.Queries, h.view.ListShards(), view.Positions{}
	for _, query := range queries {
		// A read would wait for a missing shard of a followed country.
		if !slices.Contains(heldShards, entry.ShardName(query.GetShard())) {
			return nil, entry.Errorf(entry.CodeUnknownShard, "the view does not hold shard %q", query.GetShard())
		}
		minPositions[entry.ShardName(query.GetShard())] = query.GetMinPosition()
	}
	if len(queries) < 2 || len(minPositions) != len(queries) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "queries has %d elements for %d shards; expected at least 2, each for another shard", len(queries), len(minPositions))
	}
	return serveQuery(ctx, h, queries[0], func(waitContext context.Context, _ entry.ShardName) (*api.ListExpiredCandidatesResponse, error) {
		for shard, minPosition := range minPositions {
			if _, err := h.view.Get(waitContext, shard, nil, minPosition); err != nil {
				return nil, err
			}
		}
		if err := h.authorizeShards(ctx, minPositions); err != nil {
			return nil, err
		}
		candidates, err := custody.ListExpiredCandidates(waitContext, h.view, minPositions, request.Msg.Party)
		if errors.Is(err, custody.ErrIndexIncomplete) {
			return &api.ListExpiredCandidatesResponse{IsIncomplete: true}, nil
		} else if err != nil {
			return nil, err
		}
		return encodeExpiredCandidates(candidates, queries), h.authorizeShards(ctx, minPositions)
	})
}

func (h handler) authorizeShards(ctx context.Context, shards view.Positions) error {
	for shard := range shards {
		if err := h.authorizePeer(ctx, shard, transport.GetPeer(ctx)); err != nil {
			return err
		}
	}
	return nil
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
