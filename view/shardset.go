package view

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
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

// followNewShards adds the shards of Options.FollowedCountries until ctx ends. It retries each one separately.
func (v *View) followNewShards(ctx context.Context, c *client.Client) {
	var additions sync.Mutex
	for name := range c.WatchNewShards(ctx, v.options.FollowedCountries, v.ListShards()) {
		v.group.Go(func() {
			for backoff := viewsource.NewBackoff(); ctx.Err() == nil; wait.Sleep(ctx, backoff.GetNextDelay(nil)) {
				shard, err := v.openShard(ctx, c, name)
				if err == nil {
					additions.Lock()
					v.addShard(shard)
					additions.Unlock()
					shard.runLoop(ctx)
					return
				} else if ctx.Err() == nil {
					v.options.Logger.Error("a new shard cannot be added yet", "shard", name, "error", err)
				}
			}
		})
	}
}

// listKeptShards returns the further shards of options.FollowedCountries that have files in the cache directory, unless the key
// is known not to read them. Open deletes the files of every shard that it does not start with.
func listKeptShards(ctx context.Context, c *client.Client, viewName string, options Options, namedShards []entry.ShardName) ([]entry.ShardName, error) {
	var names []entry.ShardName
	for _, country := range options.FollowedCountries {
		registry, err := c.GetCachedRegistry(ctx, country)
		if err != nil {
			return nil, err
		} else if options.CacheDirectory == "" {
			continue
		}
		// openCaches reports a directory that cannot be read.
		files, _ := os.ReadDir(options.getChunkDirectory(viewName))
		for _, name := range registry.ListDataShards() {
			shard, _ := registry.GetShard(name)
			isOfShard := func(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), shard.ID.String()) }
			if slices.ContainsFunc(files, isOfShard) && !slices.Contains(namedShards, name) {
				names = append(names, name)
			}
		}
	}
	var readable []entry.ShardName
	for index, err := range client.MapShards(names, func(name entry.ShardName) error { return c.CheckReadPermission(ctx, name) }) {
		if entry.GetCode(err) != entry.CodePermissionDenied {
			readable = append(readable, names[index])
		}
	}
	return readable, nil
}

func (v *View) openShard(ctx context.Context, c *client.Client, name entry.ShardName) (*shardView, error) {
	source, err := newClusterSource(ctx, c, name, v.options)
	if err != nil {
		return nil, err
	}
	shard := newShardView(v, name, source)
	if v.options.CacheDirectory != "" {
		if err := shard.openCache(); err != nil {
			return nil, err
		}
	}
	return shard, shard.attachCluster(source)
}

// addShard replaces the set. Calls must not overlap.
func (v *View) addShard(shard *shardView) {
	previous := v.shards.Load()
	byName := maps.Clone(previous.byName)
	byName[shard.name] = shard
	v.shards.Store(newShardSet(byName))
	close(previous.replaced)
}
