package viewservice

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// The limits of FindOtherHostLinks. maxHistoriesPerCall keeps a request within a view's deadline.
const (
	maxConcurrentSearches = 4
	maxHistoriesPerCall   = 256
)

// FindOtherHostLinks returns the spellings of keys that have a row in a view, and that epcis.ListSpellings omits.
// It also finds those that client.Client.FindUnlistedSpellings misses because no replica has indexed them.
func FindOtherHostLinks(ctx context.Context, views *Client, query Query, keys []string) (links []string, _ error) {
	if !HasGS1Identifier(keys) {
		return nil, nil
	}
	head, _, err := views.Log.GetHead(ctx, query.Shard, 0)
	if err != nil {
		return nil, err
	}
	source := Source{Client: views, Addresses: map[entry.ShardName][]string{query.Shard: query.Addresses}, History: &HistoryCheck{}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	for part := range slices.Chunk(keys, maxHistoriesPerCall) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			stored, err := source.ReadRows(ctx, &custody.Query{Shard: query.Shard, MinPosition: head.Size}, part, false, false)
			mutex.Lock()
			defer mutex.Unlock()
			for _, row := range stored.Rows {
				link := epcis.NormalizeIdentifier(row.Key)
				// A view's answer has no proof, so it must not add another shipment.
				isSpelling := func(key string) bool { return epcis.NormalizeIdentifier(key) == link }
				if link != row.Key && !slices.Contains(epcis.ListSpellings(link), row.Key) && slices.ContainsFunc(part, isSpelling) {
					links = append(links, row.Key)
				}
			}
			return err
		})
	}
	err = group.Wait()
	return links, err
}

// HasGS1Identifier reports whether any of keys can have unlisted spellings.
func HasGS1Identifier(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return epcis.HasUnlistedSpellings(epcis.NormalizeIdentifier(key)) })
}
