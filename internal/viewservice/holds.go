package viewservice

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

func (h handler) ListRowsOnHold(ctx context.Context, request *connect.Request[api.ListRowsOnHoldRequest]) (*connect.Response[api.ListRowsOnHoldResponse], error) {
	return serveQuery(ctx, h, request.Msg.Query, func(ctx context.Context, shard entry.ShardName) (*api.ListRowsOnHoldResponse, error) {
		page, err := custody.ListRowsOnHold(ctx, h.view, custody.Query{Shard: shard, MinPosition: request.Msg.Query.MinPosition}, request.Msg.AfterKeyHash, maxRowStateBytes)
		response := &api.ListRowsOnHoldResponse{Position: page.Position, ViewVersion: custody.Version, NextKeyHash: page.NextKeyHash}
		for _, row := range page.Rows {
			response.Rows = append(response.Rows, &api.StoredRow{Key: []byte(row.Key), State: row.State})
		}
		return response, err
	})
}

// ListRowsOnHold implements custody.HoldSource.
func (s Source) ListRowsOnHold(ctx context.Context, query custody.Query, afterKeyHash []byte) (custody.RowsOnHold, error) {
	response, err := CallViews(ctx, s.Client, s.addAddresses(query), func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListRowsOnHoldResponse], error) {
		return service.ListRowsOnHold(ctx, connect.NewRequest(&api.ListRowsOnHoldRequest{Query: query, AfterKeyHash: afterKeyHash}))
	})
	if err == nil {
		err = checkViewVersion(query.Shard, response.ViewVersion)
	}
	if err != nil {
		return custody.RowsOnHold{}, err
	}
	if len(response.NextKeyHash) != 0 && bytes.Compare(response.NextKeyHash, afterKeyHash) <= 0 {
		return custody.RowsOnHold{}, entry.Errorf(entry.CodeMalformedFrame, "a view of shard %s returned next_key_hash %.32x for after_key_hash %.32x", query.Shard, response.NextKeyHash, afterKeyHash)
	}
	page := custody.RowsOnHold{Position: response.Position, NextKeyHash: response.NextKeyHash}
	for _, row := range response.Rows {
		page.Rows = append(page.Rows, custody.StoredRow{Key: string(row.Key), State: row.State})
	}
	return page, nil
}
