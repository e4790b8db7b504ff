// Package shipments follows shipments across shards and spellings. It merges the shards' answers in
// the caller's process, so no record moves to another country's servers.
package shipments

import (
	"cmp"
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

const maxConcurrentShards = 16

// Reader answers from the views of several shards.
type Reader struct {
	Views *viewservice.Client
	// Queries has one element for each shard. An answer raises each MinPosition to the position that it reflects.
	Queries []viewservice.Query
}

// queryShards returns the result of read for each shard.
func queryShards[Result any](ctx context.Context, r *Reader, read func(context.Context, *viewservice.Query) (Result, error)) ([]Result, error) {
	results := make([]Result, len(r.Queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShards)
	for index := range r.Queries {
		group.Go(func() (err error) {
			results[index], err = read(ctx, &r.Queries[index])
			return err
		})
	}
	return results, group.Wait()
}

func (r *Reader) loadKeys(ctx context.Context, keys []string, listsChildren bool) (*custody.Merger, error) {
	merger := new(custody.Merger)
	return merger, merger.LoadKeys(keys, func(keys []string) ([]custody.StoredRows, error) {
		return queryShards(ctx, r, func(ctx context.Context, query *viewservice.Query) (custody.StoredRows, error) {
			return r.Views.GetRows(ctx, query, keys, listsChildren)
		})
	})
}

// GetShipment returns the custody of key, or nil if no shard has its row.
func (r *Reader) GetShipment(ctx context.Context, key string) (*custody.Shipment, error) {
	merger, err := r.loadKeys(ctx, []string{key}, false)
	shipment := merger.GetShipment(key)
	if err != nil || shipment == nil {
		return nil, err
	}
	queries := map[entry.ShardName]client.Query{}
	for _, query := range r.Queries {
		queries[query.Shard] = client.Query{To: query.MinPosition}
	}
	var open []custody.Hold
	for _, hold := range shipment.Holds {
		resolved, isOpen, err := ResolveHold(ctx, r.Views.Log, queries, hold)
		if err != nil {
			return nil, err
		}
		if isOpen {
			open = append(open, resolved)
		}
	}
	shipment.Holds, shipment.IsOnCustomsHold = open, len(open) > 0
	return shipment, nil
}

// Holdings are keys that a party holds, in ascending order.
type Holdings struct {
	Keys []string
	// IsTruncated reports that the party may hold keys after these.
	IsTruncated bool
}

// ListHoldings returns the keys after afterKey that party holds. A maxCount of 0 selects all.
func (r *Reader) ListHoldings(ctx context.Context, party, afterKey string, maxCount int) (Holdings, error) {
	if len(r.Queries) == 1 {
		return r.listShardKeys(ctx, &r.Queries[0], party, afterKey, maxCount)
	}
	lists, err := queryShards(ctx, r, func(ctx context.Context, query *viewservice.Query) (Holdings, error) {
		return r.listShardKeys(ctx, query, party, "", 0)
	})
	if err != nil {
		return Holdings{}, err
	}
	var holdings Holdings
	var candidates []string
	for _, list := range lists {
		candidates = append(candidates, list.Keys...)
	}
	expiredKeys, err := r.findUnindexedKeys(ctx)
	if err != nil {
		return Holdings{}, err
	}
	// Another row can have a later hand-over of a candidate, or the contents of one that is a container.
	merger, err := r.loadKeys(ctx, append(candidates, expiredKeys...), true)
	if err != nil {
		return Holdings{}, err
	}
	holdings.Keys = slices.DeleteFunc(merger.ListHeldKeys(party), func(key string) bool { return key <= afterKey })
	if maxCount > 0 && len(holdings.Keys) > maxCount {
		holdings.Keys, holdings.IsTruncated = holdings.Keys[:maxCount], true
	}
	return holdings, nil
}

// listShardKeys returns the holdings in the reader's only shard, or the candidates in one of several.
func (r *Reader) listShardKeys(ctx context.Context, query *viewservice.Query, party, afterKey string, maxCount int) (_ Holdings, err error) {
	var keys []string
	response := &api.ListHoldingsResponse{Truncated: true, NextPage: []byte(afterKey)}
	for maxCount = cmp.Or(maxCount, math.MaxInt); response.Truncated && len(keys) < maxCount; {
		page, limit := response.NextPage, uint32(min(maxCount-len(keys), viewservice.MaxHoldingsLimit))
		response, err = viewservice.CallViews(ctx, r.Views, *query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
			return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{Query: query, Party: party, Limit: limit, Page: page, ListsCandidates: len(r.Queries) > 1}))
		})
		if err != nil {
			return Holdings{}, err
		}
		keys, query.MinPosition = append(keys, response.Keys...), response.Position
		for _, key := range response.CandidateKeys {
			keys = append(keys, string(key))
		}
	}
	return Holdings{keys, response.Truncated}, nil
}
