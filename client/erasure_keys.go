package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// ListUnmatchedKeys returns the keys that are known to have no event, in any spelling, in plans.
func ListUnmatchedKeys(keys []string, plans []ErasurePlan) (unmatched []string) {
	var matchedKeys []string
	for _, plan := range plans {
		if plan.SearchErr != nil {
			return nil
		}
		for _, match := range plan.Matches {
			matchedKeys = append(matchedKeys, match.Key)
		}
	}
	isMatched := make(map[string]bool, len(matchedKeys))
	for _, link := range spelling.NormalizeKeys(matchedKeys) {
		isMatched[link] = true
	}
	for index, link := range spelling.NormalizeKeys(keys) {
		if !isMatched[link] {
			unmatched = append(unmatched, keys[index])
		}
	}
	return unmatched
}

// planKeys plans the erasure of all events of spellings that were acknowledged before the call, and of the aliases of unlisted.
func planKeys(ctx context.Context, c *Client, shard entry.ShardName, spellings spellingList, unlisted []string, coversUnmatched, hasLinks bool) (ErasurePlan, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	plan, err := matchKeys(ctx, c, shard, spellings, hasLinks)
	if err != nil {
		plan = ErasurePlan{SearchErr: err}
	}
	plan.aliasTargets = listAliasTargets(shardID, unlisted)
	if err != nil || coversUnmatched {
		isMatched := make(map[entry.Target]bool, len(plan.Targets))
		for _, target := range plan.Targets {
			isMatched[target] = true
		}
		for _, key := range spellings.listDistinct() {
			if target := (entry.Target{KeyHash: entry.HashKey(shardID, key)}); !isMatched[target] {
				plan.Targets = append(plan.Targets, target)
			}
		}
	}
	return plan, nil
}

func matchKeys(ctx context.Context, c *Client, shard entry.ShardName, spellings spellingList, hasLinks bool) (ErasurePlan, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	s, err := newErasureScanner(ctx, c, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	s.spellings, s.keys, s.checksLinks = spellings, spellings.hashKeys(shardID), hasLinks
	keyHashes := make([]entry.KeyHash, len(s.keys))
	for index, key := range s.keys {
		keyHashes[index] = key.keyHash
	}
	positions, err := (&holdReader{logClient: c, shard: shard, position: s.lastPosition}).findPositions(ctx, keyHashes, 0)
	if err != nil {
		return ErasurePlan{}, err
	}
	matchCount := min(len(positions), len(s.keys))
	s.matches, s.matchIndexes = make([]ErasureMatch, 0, matchCount), make(map[entry.Target]int, matchCount)
	err = s.scanPositions(ctx, positions)
	slices.SortFunc(s.matches, func(a, b ErasureMatch) int { return compareIDs(a.id, b.id) })
	return s.buildPlan(), err
}
