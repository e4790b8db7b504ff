package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// wildcardConfirmationTimeout is how long ResolveKnownShards waits for a majority of the registry.
const wildcardConfirmationTimeout = 3 * time.Second

func parseWildcard[Pattern ~string](pattern Pattern) (country string, isWildcard bool) {
	return strings.CutSuffix(strings.ToLower(string(pattern)), "/*")
}

// ResolveKnownShards is ResolveShards for work that must also start while the registry has no majority.
// Unless isConfirmed, a wildcard may have further shards.
func (c *Client) ResolveKnownShards(ctx context.Context, pattern string) (shards []entry.ShardName, isConfirmed bool, err error) {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard {
		shards, err = c.ResolveShards(ctx, pattern)
		return shards, true, err
	}
	if _, err := c.GetCachedRegistry(ctx, country); err != nil {
		return nil, false, err
	}
	confirmationCtx, cancel := context.WithTimeout(ctx, wildcardConfirmationTimeout)
	defer cancel()
	if shards, err = c.ResolveShards(confirmationCtx, pattern); entry.GetCode(err) != entry.CodeNoQuorum {
		return shards, true, err
	}
	state, err := c.GetCachedRegistry(ctx, country)
	if err != nil {
		return nil, false, err
	}
	return state.ListDataShards(), false, nil
}

// includeRegistry adds the registry to the shards of a wildcard.
func includeRegistry(pattern entry.ShardName, shards []entry.ShardName) []entry.ShardName {
	if country, isWildcard := parseWildcard(pattern); isWildcard {
		return append(shards, entry.GetRegistryName(country))
	}
	return shards
}

// changeShards calls changeShard for each shard of pattern, and then for each that has been created meanwhile, since
// a port may have inherited the state before the change. Every result has its Receipt.Shard.
func (c *Client) changeShards(ctx context.Context, pattern entry.ShardName, changeShard func(entry.ShardName) []Result) (results []Result, _ error) {
	shards, isConfirmed, err := c.ResolveKnownShards(ctx, string(pattern))
	if err != nil {
		return nil, err
	}
	var changed []entry.ShardName
	for shards = includeRegistry(pattern, shards); len(shards) > 0; {
		for index, shardResults := range MapShards(shards, changeShard) {
			results = append(results, setShard(shards[index], shardResults)...)
		}
		if changed = append(changed, shards...); hasFailure(results) && !isConfirmed {
			return results, entry.Errorf(entry.CodeNoQuorum, "the registry had no majority, so %s may have shards other than %v", pattern, changed)
		} else if hasFailure(results) {
			break
		}
		if shards, err = c.ResolveShards(ctx, string(pattern)); err != nil {
			return results, entry.Errorf(entry.GetCode(err), "the change covered only %v: %s", slices.DeleteFunc(changed, entry.ShardName.IsRegistry), entry.AsError(err).Message)
		}
		shards = slices.DeleteFunc(shards, func(shard entry.ShardName) bool { return slices.Contains(changed, shard) })
	}
	return results, nil
}

func setShard(shard entry.ShardName, results []Result) []Result {
	for index := range results {
		results[index].Receipt.Shard = shard
	}
	return results
}

func hasFailure(results []Result) bool {
	return slices.ContainsFunc(results, func(result Result) bool { return result.Err != nil })
}

// appendPlanned appends entries, or reports planningErr as a refusal.
func (c *Client) appendPlanned(ctx context.Context, shard entry.ShardName, entries []entry.Entry, planningErr error) []Result {
	if planningErr != nil {
		return []Result{{Outcome: Refused, Err: planningErr}}
	}
	return c.AppendEntries(ctx, shard, entries...)
}

// Rotate appends the entries of PlanRotation to a shard, or for a pattern such as "nl/*" to all of a country's and its
// registry. Once all entries are saved, the error is that of CheckRotated.
func (c *Client) Rotate(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey) ([]Result, error) {
	return c.changeKey(ctx, pattern, oldKey, newKey, func() ([]Result, error) {
		return c.changeShards(ctx, pattern, func(shard entry.ShardName) []Result {
			entries, err := c.PlanRotation(ctx, shard, oldKey, newKey)
			return c.appendPlanned(ctx, shard, entries, err)
		})
	})
}

// changeKey runs change, and then the checks of CheckRotated.
func (c *Client) changeKey(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey, change func() ([]Result, error)) ([]Result, error) {
	// A key that changes its own grants can read the shards only beforehand.
	isOwnKey := oldKey == c.signer.GetPublicKey()
	var derivedErr error
	if isOwnKey {
		derivedErr = c.checkDerivedGrants(ctx, pattern, oldKey, newKey)
	}
	results, err := change()
	if err != nil || hasFailure(results) {
		return results, err
	}
	if !isOwnKey {
		derivedErr = c.checkDerivedGrants(ctx, pattern, oldKey, newKey)
	}
	return results, errors.Join(c.checkHeldGrants(ctx, pattern, oldKey, newKey, nil), derivedErr)
}
