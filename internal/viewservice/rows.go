package viewservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// The limits of one GetRows call.
const (
	maxRowKeyCount   = 512
	maxRowKeyBytes   = 48 << 10
	maxRowStateBytes = 2 << 20
)

// maxIndexedKeyBytes is the size after which a response of ListIndexedKeys ends.
const maxIndexedKeyBytes = 1 << 20

func (h handler) GetRows(ctx context.Context, request *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
	return serveQuery(ctx, h, request.Msg.Query, func(ctx context.Context, shard entry.ShardName) (*api.GetRowsResponse, error) {
		keys := convertKeys(request.Msg.Keys[:min(len(request.Msg.Keys), maxRowKeyCount)])
		options := custody.ReadOptions{
			MinPosition: request.Msg.Query.MinPosition, IsExactPosition: request.Msg.ExactPosition, HasAllFacts: request.Msg.AllFacts, ListsChildren: request.Msg.ListsChildren,
		}
		stored, keyCount, position, err := custody.ReadStoredRows(ctx, h.view, shard, keys, options, maxRowStateBytes)
		if err != nil {
			return nil, err
		}
		latest, err := h.view.Get(ctx, shard, nil, position)
		response := &api.GetRowsResponse{Position: position, LatestPosition: latest.Position, ViewVersion: custody.Version, KeyCount: uint32(keyCount), HasLastEvents: stored.HasLastEvents}
		for _, row := range stored.Rows {
			response.Rows = append(response.Rows, &api.StoredRow{Key: []byte(row.Key), State: row.State, Expired: row.IsExpired, ChildKeys: row.ChildKeys})
		}
		return response, err
	})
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
