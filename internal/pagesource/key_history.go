package pagesource

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
)

// FetchKeyHistory returns the grants, rotations and revoke entries of shard up to lastPosition, or all if that is 0.
func FetchKeyHistory(ctx context.Context, logClient *client.Client, shard entry.ShardName, lastPosition uint64) (keyhistory.History, error) {
	history := keyhistory.History{}
	for _, kind := range []entry.Kind{entry.KindGenesis, entry.KindInherit, entry.KindGrant, entry.KindRotate, entry.KindRevoke} {
		for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: kind, To: lastPosition}) {
			if err != nil {
				return nil, err
			}
			history.AddRecord(record.Position, record.Timestamp, record.Entry)
		}
	}
	return history, nil
}
