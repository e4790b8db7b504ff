package client

import (
	"context"
	"iter"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ownPage is a verified response of FindOwnRecords.
type ownPage struct {
	records      []Record
	nextPosition uint64
}

// FindOwnRecords yields, in order of position, the entries of events that were signed under the Client's grants with
// entry.PermissionReadOwn, their renewals and the descendants of those. A query without a key selects them all. Each is
// proved into a signed head, but nothing proves that none is omitted, or that a stub has a tombstone. An error ends the sequence.
func (c *Client) FindOwnRecords(ctx context.Context, shard entry.ShardName, query Query) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scope, err := c.resolveQuery(ctx, shard, query)
		if query.Kind != 0 {
			err = entry.Errorf(entry.CodeInvalidArgument, "the query has kind %s; FindOwnRecords selects only by key", query.Kind)
		}
		for err == nil && scope.FirstPosition != 0 && scope.FirstPosition <= scope.TreeSize {
			var page ownPage
			page, err = c.fetchOwnPage(ctx, shard, scope)
			for _, record := range page.records {
				if !yield(record, nil) {
					return
				}
			}
			scope.FirstPosition = page.nextPosition
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}

func (c *Client) fetchOwnPage(ctx context.Context, shard entry.ShardName, scope proof.PositionList) (ownPage, error) {
	request := &api.FindOwnRecordsRequest{Shard: string(shard), FromPosition: scope.FirstPosition, ToPosition: scope.TreeSize}
	if scope.Selector.KeyHash != (entry.KeyHash{}) {
		request.KeyHashes = scope.Selector.KeyHash[:]
	}
	for _, keyHash := range scope.Selector.KeyHashes {
		request.KeyHashes = append(request.KeyHashes, keyHash[:]...)
	}
	return CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (ownPage, error) {
		response, err := endpoint.newReadService().FindOwnRecords(ctx, connect.NewRequest(request))
		if err != nil {
			return ownPage{}, err
		}
		records, _, err := c.verifyRecords(ctx, shard, response.Msg, response.Msg.GetRecords())
		if err != nil {
			return ownPage{}, err
		}
		minPosition, next := scope.FirstPosition, response.Msg.GetNextPosition()
		for _, record := range records {
			if record.Rejected != nil || record.Entry.Kind != entry.KindEvents || record.Position < minPosition || record.Position > scope.TreeSize {
				return ownPage{}, entry.Errorf(entry.CodeInvalidProof, "the record at position %d from node %s is invalid or out of order", record.Position, endpoint.Node.Name)
			}
			minPosition = record.Position + 1
		}
		if next != 0 && next < max(minPosition, scope.FirstPosition+1) {
			return ownPage{}, entry.Errorf(entry.CodeInvalidProof, "next_position %d from node %s does not advance the search", next, endpoint.Node.Name)
		}
		return ownPage{records, next}, nil
	})
}
