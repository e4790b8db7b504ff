package viewservice

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Source is the custody.Source of views in other processes.
type Source struct {
	Client *Client
	// Addresses lists at least one view for each shard.
	Addresses map[entry.ShardName][]string
	// History is that of each Query.
	History *HistoryCheck
}

func (s Source) addAddresses(query custody.Query) Query {
	return Query{Addresses: s.Addresses[query.Shard], Shard: query.Shard, MinPosition: query.MinPosition, History: s.History}
}

// ReadRows implements custody.Source.
func (s Source) ReadRows(ctx context.Context, query *custody.Query, keys []string, listsChildren, hasAllFacts bool) (custody.StoredRows, error) {
	result := custody.StoredRows{Shard: query.Shard, HasLastEvents: true}
	for len(keys) > 0 {
		var requested [][]byte
		for byteCount := 0; len(requested) < min(len(keys), maxRowKeyCount) && byteCount < maxRowKeyBytes; {
			key := keys[len(requested)]
			requested, byteCount = append(requested, []byte(key)), byteCount+len(key)
		}
		isPinned := query.IsPinned
		response, err := CallViews(ctx, s.Client, s.addAddresses(*query), func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetRowsResponse], error) {
			response, err := service.GetRows(ctx, connect.NewRequest(&api.GetRowsRequest{Query: query, Keys: requested, ListsChildren: listsChildren, ExactPosition: isPinned, AllFacts: hasAllFacts}))
			if err == nil && response.Msg.ViewVersion != custody.Version {
				return nil, entry.Errorf(entry.CodeUnsupportedVersion, "a view of shard %s serves custody version %d; this program reads version %d", query.Shard, response.Msg.ViewVersion, custody.Version)
			}
			return response, err
		})
		if err != nil {
			return result, err
		}
		if response.KeyCount == 0 || response.KeyCount > uint32(len(requested)) {
			return result, entry.Errorf(entry.CodeMalformedFrame, "a view of shard %s answered for %d of %d keys", query.Shard, response.KeyCount, len(requested))
		}
		for _, row := range response.Rows {
			result.Rows = append(result.Rows, custody.StoredRow{Key: string(row.Key), State: row.State, IsExpired: row.Expired, ChildKeys: row.ChildKeys})
		}
		keys, result.HasLastEvents = keys[response.KeyCount:], result.HasLastEvents && response.HasLastEvents
		query.PinPosition(response.Position)
		query.PinPosition(response.LatestPosition)
	}
	return result, nil
}

// ListIndexedKeys implements custody.Source.
func (s Source) ListIndexedKeys(ctx context.Context, query *custody.Query, afterPosition uint64) (custody.IndexedKeys, error) {
	// A hedged call can outlast CallViews, so it must not read query.
	latestPosition := query.LatestPosition
	response, err := CallViews(ctx, s.Client, s.addAddresses(*query), requireVersion(func(ctx context.Context, service apiconnect.ViewServiceClient, viewQuery *api.ViewQuery) (*connect.Response[api.ListIndexedKeysResponse], error) {
		// The request's min_position bounds the listed rows, so a separate one waits for the later position.
		if latestPosition > viewQuery.MinPosition {
			latestQuery := &api.ViewQuery{Shard: viewQuery.Shard, MinPosition: latestPosition, WaitMs: viewQuery.WaitMs}
			if _, err := service.GetRows(ctx, connect.NewRequest(&api.GetRowsRequest{Query: latestQuery})); err != nil {
				return nil, err
			}
		}
		return service.ListIndexedKeys(ctx, connect.NewRequest(&api.ListIndexedKeysRequest{Query: viewQuery, AfterPosition: afterPosition}))
	}))
	if err != nil {
		return custody.IndexedKeys{}, err
	}
	if response.NextPosition != 0 && response.NextPosition <= afterPosition {
		return custody.IndexedKeys{}, entry.Errorf(entry.CodeMalformedFrame, "a view of shard %s returned next_position %d for after_position %d", query.Shard, response.NextPosition, afterPosition)
	}
	query.PinPosition(response.Position)
	return custody.IndexedKeys{
		Position: response.Position, Keys: convertKeys(response.Keys), CandidateKeys: convertKeys(response.CandidateKeys),
		NextPosition: response.NextPosition, MayHaveExpiredRows: response.MayHaveExpiredRows,
	}, nil
}

// ListExpiredCandidates implements custody.Source. It asks only views that Addresses lists for every shard.
func (s Source) ListExpiredCandidates(ctx context.Context, minPositions view.Positions, party string) (custody.ExpiredCandidates, error) {
	response, shards, err := callJoiningViews(ctx, s, minPositions, func(ctx context.Context, service apiconnect.ViewServiceClient, queries []*api.ViewQuery) (*connect.Response[api.ListExpiredCandidatesResponse], error) {
		return service.ListExpiredCandidates(ctx, connect.NewRequest(&api.ListExpiredCandidatesRequest{Queries: queries, Party: party}))
	})
	if err != nil || len(response.GetPositions()) != len(shards) {
		return custody.ExpiredCandidates{}, err
	}
	return custody.ExpiredCandidates{Positions: zipPositions(shards, response.Positions), Keys: convertKeys(response.Keys)}, nil
}

// ListKeys implements custody.Source. Its pages have no HolderTimes.
func (s Source) ListKeys(ctx context.Context, query custody.Query, request custody.PageRequest) (custody.Holdings, error) {
	response, err := CallViews(ctx, s.Client, s.addAddresses(query), requireVersion(func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
		return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{
			Query: query, Party: request.Party, Limit: uint32(min(request.MaxCount, MaxHoldingsLimit)), Page: []byte(request.AfterKey), ListsCandidates: request.ListsCandidates, ListsRawKeys: true,
		}))
	}))
	return custody.Holdings{Position: response.GetPosition(), Keys: convertKeys(slices.Concat(response.GetRawKeys(), response.GetCandidateKeys())), IsTruncated: response.GetTruncated()}, err
}

func convertKeys(encoded [][]byte) (keys []string) {
	for _, key := range encoded {
		keys = append(keys, string(key))
	}
	return keys
}
