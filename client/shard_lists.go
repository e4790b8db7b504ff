package client

import (
	"context"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ResolveShardList is ResolveShards for a comma-separated list of patterns, each of which must match.
// A port without an open shard gives its country's.
func (c *Client) ResolveShardList(ctx context.Context, patterns string) (shards []entry.ShardName, err error) {
	for pattern := range strings.SplitSeq(patterns, ",") {
		pattern = strings.TrimSpace(pattern)
		if port, err := entry.ParseShardName(pattern); err == nil {
			if port, err = c.resolveReadShard(ctx, port); err != nil {
				return nil, err
			}
			pattern = string(port)
		}
		matches, err := c.ResolveShards(ctx, pattern)
		if err != nil {
			return nil, err
		}
		if len(matches) == 0 {
			return nil, entry.Errorf(entry.CodeUnknownShard, "no shard matches %s; create one with 'chainlog shard create'", pattern)
		}
		shards = append(shards, slices.DeleteFunc(matches, func(match entry.ShardName) bool { return slices.Contains(shards, match) })...)
	}
	return shards, nil
}

// AddPredecessors returns shards, followed by each country's shard that took the earlier events of a port among them.
func (c *Client) AddPredecessors(ctx context.Context, shards []entry.ShardName) ([]entry.ShardName, error) {
	covered := slices.Clone(shards)
	for _, shard := range shards {
		route, err := c.cluster.resolveShard(ctx, shard)
		if err != nil {
			return nil, err
		}
		if predecessor, found := route.state.FindPredecessor(shard); found && !slices.Contains(covered, predecessor) {
			covered = append(covered, predecessor)
		}
	}
	return covered, nil
}
