package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// RunOptions configures Run.
type RunOptions struct {
	UpdateOptions
	// Shards are of one country, and not empty.
	Shards []entry.ShardName
	// CoversCountry adds every shard that the copied registry lists.
	CoversCountry bool
	// OnResult receives the result of each successful Update.
	OnResult func(UpdateResult)
}

// Run updates the shards and then their registry, so that it is at least as recent as each. One shard's
// failure does not keep the others from being copied and compacted. If Run succeeds, all of them restore.
func (b *Backup) Run(ctx context.Context, logClient *client.Client, options RunOptions) (runErr error) {
	registryName, isAttempted := entry.GetRegistryName(options.Shards[0].GetCountry()), map[entry.ShardName]bool{}
	updateShard := func(name entry.ShardName) (result UpdateResult) {
		if isAttempted[name] = true; runErr != nil && ctx.Err() != nil {
			return result
		}
		result, err := b.Update(ctx, logClient, name, options.UpdateOptions)
		if err != nil {
			runErr = errors.Join(runErr, fmt.Errorf("back up %s: %w", name, err))
			return UpdateResult{}
		}
		options.OnResult(result)
		return result
	}
	for shards := slices.DeleteFunc(slices.Clone(options.Shards), entry.ShardName.IsRegistry); ; {
		for _, name := range shards {
			updateShard(name)
		}
		if result := updateShard(registryName); result.IsConfirmed {
			runErr = errors.Join(runErr, b.removeLostShards(ctx, logClient))
		}
		if shards = nil; options.CoversCountry && b.registry != nil {
			for _, shard := range b.registry.ListShards() {
				if !isAttempted[shard.Name] {
					shards = append(shards, shard.Name)
				}
			}
		}
		if len(shards) == 0 {
			return runErr
		}
	}
}
