package client

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// MayHaveUnlistedSpellings reports whether shard has existed at entry.FeatureLevelInitial. Any other shard has only canonical keys. It needs no majority.
func (c *Client) MayHaveUnlistedSpellings(ctx context.Context, shard entry.ShardName) (bool, error) {
	state, err := c.GetCachedRegistry(ctx, shard.GetCountry())
	return err == nil && state.MayHaveUnlistedSpellings(shard), err
}

// FindUnlistedSpellings returns, in ascending order, the spellings of keys that `chainlog upgrade migrate` has recorded
// in shard; see [epcis.NormalizeUnlisted]. It fails with entry.CodeNotReady before that migration.
// It uses only AllowIncomplete of options: an alias follows the events of its spelling, so no bound applies.
func (c *Client) FindUnlistedSpellings(ctx context.Context, shard entry.ShardName, keys []string, options Query) ([]string, error) {
	hadLevel1, err := c.MayHaveUnlistedSpellings(ctx, shard)
	if err != nil || !hadLevel1 {
		return nil, err
	}
	links := slices.DeleteFunc(spelling.NormalizeKeys(keys), func(link string) bool { return !epcis.HasUnlistedSpellings(link) })
	if len(links) == 0 {
		return nil, nil
	}
	if err := requireMigration(ctx, c, shard); err != nil {
		return nil, err
	}
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	spellings := map[string]bool{}
	for part := range slices.Chunk(links, proof.MaxSelectorKeys) {
		isRequested := map[entry.KeyHash]bool{}
		for _, link := range part {
			isRequested[entry.HashKey(shardID, []byte(spelling.GetAliasKey(shardID, link)))] = true
		}
		for record, err := range c.FindRecords(ctx, shard, Query{KeyHashes: slices.Collect(maps.Keys(isRequested)), AllowIncomplete: options.AllowIncomplete, RequiresAliases: true}) {
			if err != nil {
				return nil, err
			}
			for index := range record.Entry.Events {
				if event := &record.Entry.Events[index]; isRequested[event.KeyHash] && spelling.IsAlias(shardID, event) {
					spellings[string(event.Payload)] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(spellings)), nil
}

// requireMigration fails unless the registry records the migration of the country of shard. Replicas of release 8709d7a4
// ignore Query.RequiresAliases. The record alone proves no aliases, since a shard can be restored from an earlier backup.
func requireMigration(ctx context.Context, c *Client, shard entry.ShardName) error {
	state, err := c.GetCachedRegistry(ctx, shard.GetCountry())
	if err == nil && state.NeedsMigration() {
		state, err = c.GetRegistry(ctx, shard.GetCountry())
	}
	if err == nil && state.NeedsMigration() {
		return migrationmarker.NewError(shard)
	}
	return err
}

// listDerivedSpellings returns the distinct results of spelling.ListDerived for keys in shard, in ascending order.
func listDerivedSpellings(ctx context.Context, c *Client, shard entry.ShardName, keys []string) (spellings []string, _ error) {
	hadLevel1, err := c.MayHaveUnlistedSpellings(ctx, shard)
	for _, key := range keys {
		spellings = append(spellings, spelling.ListDerived(key, hadLevel1)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(spellings))), err
}

// findAllSpellings is listDerivedSpellings that includes the result of FindUnlistedSpellings.
func findAllSpellings(ctx context.Context, c *Client, shard entry.ShardName, keys []string, options Query) ([]string, error) {
	unlisted, err := c.FindUnlistedSpellings(ctx, shard, keys, options)
	if err != nil {
		return nil, err
	}
	derived, err := listDerivedSpellings(ctx, c, shard, keys)
	return slices.Compact(slices.Sorted(slices.Values(append(derived, unlisted...)))), err
}
