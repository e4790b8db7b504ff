package viewservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

// The limits of one GetRows call. The shard applies no entry while the rows are read.
const (
	maxRowKeyCount   = 512
	maxRowKeyBytes   = 48 << 10
	maxRowStateBytes = 2 << 20
)

// maxIndexedKeyBytes is the size after which a response of ListIndexedKeys ends.
const maxIndexedKeyBytes = 1 << 20

func (h handler) GetRows(ctx context.Context, request *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
	return serveQuery(ctx, h, request.Msg.Query, func(ctx context.Context, shard entry.ShardName) (*api.GetRowsResponse, error) {
		var keys []string
		for _, key := range request.Msg.Keys[:min(len(request.Msg.Keys), maxRowKeyCount)] {
			keys = append(keys, string(key))
		}
		options := custody.ReadOptions{
			MinPosition: request.Msg.Query.MinPosition, IsExactPosition: request.Msg.ExactPosition, HasAllFacts: request.Msg.AllFacts, ListsChildren: request.Msg.ListsChildren,
		}
		stored, keyCount, position, err := custody.ReadStoredRows(ctx, h.view, shard, keys, options, maxRowStateBytes)
		if err != nil {
			return nil, err
		}
		latest, err := h.view.Get(ctx, shard, nil, position)
		response := &api.GetRowsResponse{Position: position, LatestPosition: latest.Position, ViewVersion: custody.Version, KeyCount: uint32(keyCount)}
		for _, row := range stored.Rows {
			response.Rows = append(response.Rows, &api.StoredRow{Key: []byte(row.Key), State: row.State, Expired: row.IsExpired, ChildKeys: row.ChildKeys})
		}
		return response, err
	})
}

// GetRows is custody.ReadStoredRows on a view. All rows are of one position, to which it pins query.
func (c *Client) GetRows(ctx context.Context, query *Query, keys []string, listsChildren, hasAllFacts bool) (custody.StoredRows, error) {
	result := custody.StoredRows{Shard: query.Shard}
	for len(keys) > 0 {
		var requested [][]byte
		for byteCount := 0; len(requested) < min(len(keys), maxRowKeyCount) && byteCount < maxRowKeyBytes; {
			key := keys[len(requested)]
			requested, byteCount = append(requested, []byte(key)), byteCount+len(key)
		}
		isPinned := query.IsPinned
		response, err := CallViews(ctx, c, *query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetRowsResponse], error) {
			return service.GetRows(ctx, connect.NewRequest(&api.GetRowsRequest{Query: query, Keys: requested, ListsChildren: listsChildren, ExactPosition: isPinned, AllFacts: hasAllFacts}))
		})
		if err != nil {
			return result, err
		}
		if response.ViewVersion != custody.Version {
			return result, entry.Errorf(entry.CodeUnsupportedVersion, "a view of shard %s serves custody version %d; this program reads version %d", query.Shard, response.ViewVersion, custody.Version)
		}
		if response.KeyCount == 0 || response.KeyCount > uint32(len(requested)) {
			return result, entry.Errorf(entry.CodeMalformedFrame, "a view of shard %s answered for %d of %d keys", query.Shard, response.KeyCount, len(requested))
		}
		for _, row := range response.Rows {
			result.Rows = append(result.Rows, custody.StoredRow{Key: string(row.Key), State: row.State, IsExpired: row.Expired, ChildKeys: row.ChildKeys})
		}
		keys = keys[response.KeyCount:]
		query.PinPosition(response.Position)
		query.PinPosition(response.LatestPosition)
	}
	return result, nil
}

func (h handler) ListIndexedKeys(ctx context.Context, request *connect.Request[api.ListIndexedKeysRequest]) (*connect.Response[api.ListIndexedKeysResponse], error) {
	return serveQuery(ctx, h, request.Msg.Query, func(ctx context.Context, shard entry.ShardName) (*api.ListIndexedKeysResponse, error) {
		page, err := custody.ListIndexedKeys(ctx, h.view, shard, request.Msg.AfterPosition, request.Msg.Query.MinPosition, maxIndexedKeyBytes)
		response := &api.ListIndexedKeysResponse{Position: page.Position, NextPosition: page.NextPosition, MayHaveExpiredRows: page.MayHaveExpiredRows}
		for _, key := range page.CandidateKeys {
			response.CandidateKeys = append(response.CandidateKeys, []byte(key))
		}
		for _, key := range page.Keys {
			response.Keys = append(response.Keys, []byte(key))
		}
		return response, err
	})
}

// ListIndexedKeys is custody.ListIndexedKeys on a view that has reached query.LatestPosition, which it raises to the view's.
func (c *Client) ListIndexedKeys(ctx context.Context, query *Query, afterPosition uint64) (*api.ListIndexedKeysResponse, error) {
	// A hedged call can outlast CallViews, so it must not read query.
	latestPosition := query.LatestPosition
	response, err := CallViews(ctx, c, *query, func(ctx context.Context, service apiconnect.ViewServiceClient, viewQuery *api.ViewQuery) (*connect.Response[api.ListIndexedKeysResponse], error) {
		// The request's min_position bounds the listed rows, so a separate one waits for the later position.
		if latestPosition > viewQuery.MinPosition {
			latestQuery := &api.ViewQuery{Shard: viewQuery.Shard, MinPosition: latestPosition, WaitMs: viewQuery.WaitMs}
			if _, err := service.GetRows(ctx, connect.NewRequest(&api.GetRowsRequest{Query: latestQuery})); err != nil {
				return nil, err
			}
		}
		return service.ListIndexedKeys(ctx, connect.NewRequest(&api.ListIndexedKeysRequest{Query: viewQuery, AfterPosition: afterPosition}))
	})
	if err != nil {
		return nil, err
	}
	if response.NextPosition != 0 && response.NextPosition <= afterPosition {
		return nil, entry.Errorf(entry.CodeMalformedFrame, "a view of shard %s returned next_position %d for after_position %d", query.Shard, response.NextPosition, afterPosition)
	}
	query.PinPosition(response.Position)
	return response, nil
}
