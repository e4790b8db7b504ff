package viewservice

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// ReaderOptions describes one query of a custody.Reader.
type ReaderOptions struct {
	// Shards has the NamedCount shards that the caller named, and then their predecessors.
	Shards     []entry.ShardName
	NamedCount int
	// Key is that of custody.AssignMinPosition.
	Key string
	// RequiresCurrentRows is that of custody.Reader. Without it, an answer needs no replica to confirm the view's history.
	RequiresCurrentRows bool
}

// NewReader returns a reader of the views of options.Shards. newQuery gives each shard's Addresses and MinPosition.
func (c *Client) NewReader(ctx context.Context, options ReaderOptions, newQuery func(entry.ShardName) (Query, error)) (*custody.Reader, error) {
	source := Source{Client: c, Addresses: map[entry.ShardName][]string{}, History: &HistoryCheck{AllowsOutage: !options.RequiresCurrentRows}}
	reader := &custody.Reader{Source: source, Log: c.Log, Timeout: c.Timeout, RequiresCurrentRows: options.RequiresCurrentRows}
	for _, shard := range options.Shards {
		query, err := newQuery(shard)
		if err != nil {
			return nil, err
		}
		source.Addresses[shard], reader.Queries = query.Addresses, append(reader.Queries, custody.Query{Shard: shard, MinPosition: query.MinPosition})
	}
	return reader, reader.PrepareQueries(ctx, options.NamedCount, options.Key)
}
