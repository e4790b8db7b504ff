package viewservice

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/view"
)

// serveJoinedQuery is serveUnreserved for an answer that covers the distinct shards of queries.
func serveJoinedQuery[Response any](ctx context.Context, h handler, queries []*api.ViewQuery, read func(context.Context, view.Positions) (*Response, error)) (*connect.Response[Response], error) {
	heldShards, minPositions := h.view.ListShards(), view.Positions{}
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
	result, err := serveUnreserved(ctx, h, queries[0], func(waitContext context.Context, _ entry.ShardName) (*Response, error) {
		for shard, minPosition := range minPositions {
			if err := h.checkCurrent(queries[0], shard, minPosition); err != nil {
				return nil, err
			}
			if _, err := h.view.Get(waitContext, shard, nil, minPosition); err != nil {
				return nil, err
			}
		}
		if err := h.authorizeShards(ctx, minPositions); err != nil {
			return nil, err
		}
		response, err := read(waitContext, minPositions)
		if err != nil {
			return nil, err
		}
		return response, h.authorizeShards(ctx, minPositions)
	})
	for index := 1; index < len(queries) && err == nil; index++ {
		err = h.addHistoryHeaders(ctx, result.Header(), entry.ShardName(queries[index].Shard), index)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (h handler) authorizeShards(ctx context.Context, shards view.Positions) error {
	for shard := range shards {
		if err := h.authorizePeer(ctx, shard, transport.GetPeer(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// joinedResponse is a pointer to the response to a query of several shards.
type joinedResponse[Response any] interface {
	*Response
	GetIsIncomplete() bool
}

// callJoiningViews calls the views that s.Addresses lists for every shard of minPositions, until one has built its index. It returns
// the shards in the order of the queries. The response is nil if no view holds them all.
func callJoiningViews[Response any, Pointer joinedResponse[Response]](ctx context.Context, s Source, minPositions view.Positions,
	call func(context.Context, apiconnect.ViewServiceClient, []*api.ViewQuery) (*connect.Response[Response], error),
) (Pointer, []entry.ShardName, error) {
	shards := slices.Sorted(maps.Keys(minPositions))
	query := Query{Addresses: slices.Clone(s.Addresses[shards[0]]), Shard: shards[0], MinPosition: minPositions[shards[0]], History: s.History}
	var otherQueries []*api.ViewQuery
	for _, shard := range shards[1:] {
		query.Addresses = slices.DeleteFunc(query.Addresses, func(address string) bool { return !slices.Contains(s.Addresses[shard], address) })
		otherQueries = append(otherQueries, &api.ViewQuery{Shard: string(shard), MinPosition: minPositions[shard]})
	}
	for query.otherShards = shards[1:]; len(query.Addresses) != 0; {
		response, err := CallViews(ctx, s.Client, query, requireVersion(func(ctx context.Context, service apiconnect.ViewServiceClient, first *api.ViewQuery) (*connect.Response[Response], error) {
			return call(ctx, service, append([]*api.ViewQuery{first}, otherQueries...))
		}))
		if code := entry.GetCode(err); code == entry.CodeUnknownShard || code == entry.CodePermissionDenied || code == entry.CodeUnsupportedVersion {
			// Separate views may have the shards.
			break
		} else if !Pointer(response).GetIsIncomplete() {
			return response, shards, err
		}
	}
	return nil, shards, nil
}

func zipPositions(shards []entry.ShardName, positions []uint64) view.Positions {
	zipped := view.Positions{}
	for index, shard := range shards {
		zipped[shard] = positions[index]
	}
	return zipped
}
