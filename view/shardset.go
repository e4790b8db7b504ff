package view

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// shardSet is the shards of a View. It is immutable, so that reads take no lock.
type shardSet struct {
	byName map[entry.ShardName]*shardView
	// names is in ascending order.
	names []entry.ShardName
	// replaced is closed when the View has a larger set.
	replaced chan struct{}
}

func newShardSet(byName map[entry.ShardName]*shardView) *shardSet {
	return &shardSet{byName: byName, names: slices.Sorted(maps.Keys(byName)), replaced: make(chan struct{})}
}

// getShard waits for a shard of a followed country, whose first receipt can precede its discovery.
func (v *View) getShard(ctx context.Context, name entry.ShardName) (*shardView, error) {
	shards := v.shards.Load()
	if shards.byName[name] == nil && name.IsValid() && !name.IsRegistry() && slices.Contains(v.options.FollowedCountries, name.GetCountry()) {
		ctx, cancel := v.withReadTimeout(ctx)
		defer cancel()
		for ; shards.byName[name] == nil && ctx.Err() == nil; shards = v.shards.Load() {
			select {
			case <-shards.replaced:
			case <-ctx.Done():
			}
		}
	}
	if shard := shards.byName[name]; shard != nil {
		return shard, nil
	}
	return nil, entry.Errorf(entry.CodeUnknownShard, "view %q does not hold shard %q; it holds %v", v.definition.Name, name, shards.names)
}

// followNewShards adds the shards of Options.FollowedCountries until ctx ends. After Open, only it replaces the set.
func (v *View) followNewShards(ctx context.Context, c *client.Client) {
	for name := range c.WatchNewShards(ctx, v.options.FollowedCountries, v.ListShards()) {
		if err := v.addShard(ctx, c, name); err != nil && ctx.Err() == nil {
			v.options.Logger.Error("a new shard cannot be added", "shard", name, "error", err)
			v.failures.addFailure(fmt.Errorf("add shard %s: %w", name, err))
		}
	}
}

func (v *View) addShard(ctx context.Context, c *client.Client, name entry.ShardName) error {
	source, err := newClusterSource(ctx, c, name, v.options)
	if err != nil {
		return err
	}
	shard := newShardView(v, name, source)
	if v.options.CacheDirectory != "" {
		if err := shard.openCache(); err != nil {
			return err
		}
	}
	if err := shard.attachCluster(source); err != nil {
		return err
	}
	previous := v.shards.Load()
	byName := maps.Clone(previous.byName)
	byName[name] = shard
	v.shards.Store(newShardSet(byName))
	close(previous.replaced)
	v.group.Go(func() { shard.runLoop(ctx) })
	return nil
}
