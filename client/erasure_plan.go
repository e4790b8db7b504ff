package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ErasureMatch describes the events of one stored key that an erasure covers.
type ErasureMatch struct {
	// Key is empty for a single event that is already erased.
	Key string `json:"key"`
	// EventCount events have content, and ErasedCount more were erased before.
	EventCount  int `json:"event_count"`
	ErasedCount int `json:"already_erased_count,omitempty"`
	// OpenHolds names the holds that the key or its contents lose or gain. "" is the unnamed hold.
	OpenHolds []string `json:"open_holds,omitempty"`
	// ChangesPacking reports a single event that packs or unpacks, and so decides which holds a child has.
	ChangesPacking bool `json:"changes_packing,omitempty"`
	target         entry.Target
	id             spellingID
	// mayAffectHolds reports that mayAffectHolds is true of a covered event.
	mayAffectHolds bool
}

// RemainingCopy is an event that stays, and that has the content of an erased EPCIS event.
type RemainingCopy struct {
	Key      string `json:"key"`
	Position uint64 `json:"position"`
	Index    int    `json:"index"`
}

// ErasurePlan is an erasure in one shard.
type ErasurePlan struct {
	Shard entry.ShardName
	// Targets is empty if no key matches, unless CoversAbandonedKeys is set.
	Targets []entry.Target
	// CoversAbandonedKeys means that Targets ends with the keys without events, because a node may keep events of them that a recovery gave up.
	CoversAbandonedKeys bool
	// Matches is in the order of Targets, unless SearchErr or ErasureRequest.CoversUnmatchedKeys is set.
	Matches []ErasureMatch
	Copies  []RemainingCopy
	// PossibleCopies are either further Copies, or other shipments' events that reuse the eventID. No stored member tells which.
	PossibleCopies []RemainingCopy
	Holds          []ErasedHold
	// SearchErr is why the events could not be counted, such as a missing read permission.
	// Targets then covers every key.
	SearchErr error
	// SpellingErr is why the keys' aliases were not read. The plan covers the others.
	SpellingErr error
	// searchedPosition is the last position that the other fields reflect.
	searchedPosition uint64
	// aliasTombstones erase the aliases of the keys.
	aliasTombstones []entry.Entry
	// Tombstones cover Targets, on the condition that Holds is still complete. Those for the keys' aliases follow, and must be saved last.
	Tombstones []entry.Entry
	// check is shared by the plans of one request. It is nil if the request may remove all holds.
	check *holdCheck
}

// TakeMatches removes and returns the matches of the next targetCount targets.
func (p *ErasurePlan) TakeMatches(targetCount int) (taken []ErasureMatch) {
	matchCount := min(targetCount, len(p.Matches))
	taken, p.Matches = p.Matches[:matchCount], p.Matches[matchCount:]
	return taken
}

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
	for _, link := range normalizeKeys(matchedKeys) {
		isMatched[link] = true
	}
	for index, link := range normalizeKeys(keys) {
		if !isMatched[link] {
			unmatched = append(unmatched, keys[index])
		}
	}
	return unmatched
}

func normalizeKeys(keys []string) []string {
	links := slices.Clone(keys)
	parts := slices.Collect(slices.Chunk(links, keysPerPart))
	visitInParallel(len(parts), func(partIndex int) {
		for index, key := range parts[partIndex] {
			parts[partIndex][index] = epcis.NormalizeIdentifier(key)
		}
	})
	return links
}

// planKeys plans the erasure of all events of spellings that were acknowledged before the call, and of the aliases of unlisted.
func (c *Client) planKeys(ctx context.Context, shard entry.ShardName, spellings spellingList, unlisted []string, coversUnmatched bool) (ErasurePlan, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	plan, err := c.matchKeys(ctx, shard, spellings)
	if err != nil {
		plan = ErasurePlan{SearchErr: err}
	}
	plan.aliasTombstones = entry.NewTombstones(listAliasTargets(shardID, unlisted))
	if err != nil || coversUnmatched {
		plan.Targets = nil
		for _, key := range spellings.listDistinct() {
			plan.Targets = append(plan.Targets, entry.Target{KeyHash: entry.HashKey(shardID, key)})
		}
	}
	return plan, nil
}

// addAbandonedKeys adds those of keys that have no event to plan, if a recovery of its shard has given up the
// records of a node that is still registered. That node may be down, so nothing shows which keys it has.
func (c *Client) addAbandonedKeys(ctx context.Context, plan *ErasurePlan, keys []string, hasAllTargets bool) error {
	unmatchedKeys := ListUnmatchedKeys(keys, []ErasurePlan{*plan})
	if len(unmatchedKeys) == 0 {
		return nil
	}
	state, err := c.GetCachedRegistry(ctx, plan.Shard.GetCountry())
	if err != nil {
		return err
	}
	isRegistered := func(number uint16) bool {
		_, isFound := state.GetNode(number)
		return isFound
	}
	hasEpoch := false
	for record, err := range c.FindRecords(ctx, plan.Shard, Query{Kind: entry.KindEpoch, To: plan.searchedPosition}) {
		if err != nil {
			return err
		}
		hasEpoch = true
		plan.CoversAbandonedKeys = plan.CoversAbandonedKeys || slices.ContainsFunc(record.Entry.Epoch.LostNodes, isRegistered)
	}
	// A recovery at entry.FeatureLevelInitial has recorded no epoch.
	mayLackEpoch := state.MayHaveUnlistedSpellings(plan.Shard)
	if !plan.CoversAbandonedKeys && mayLackEpoch {
		plan.CoversAbandonedKeys = c.mayHaveFormerReplica(ctx, state, plan.Shard)
	}
	// An accepted loss can quarantine the records of a node that no epoch names. Without any sign of a recovery,
	// an unreachable replica does not count, or each outage would hide a mistyped key.
	if !plan.CoversAbandonedKeys && (hasEpoch || mayLackEpoch) {
		isReported, hasUnreachableNode := c.findQuarantine(ctx, state, plan.Shard)
		plan.CoversAbandonedKeys = isReported || hasEpoch && hasUnreachableNode
	}
	if !plan.CoversAbandonedKeys || hasAllTargets {
		return nil
	}
	shardID, err := c.GetShardID(ctx, plan.Shard)
	for _, key := range newSpellingList(unmatchedKeys, state.MayHaveUnlistedSpellings(plan.Shard)).listDistinct() {
		plan.Targets = append(plan.Targets, entry.Target{KeyHash: entry.HashKey(shardID, key)})
	}
	return err
}

func (c *Client) matchKeys(ctx context.Context, shard entry.ShardName, spellings spellingList) (ErasurePlan, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	s, err := c.newErasureScanner(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	s.spellings, s.keys = spellings, spellings.hashKeys(shardID)
	// Adjacent key hashes share the pages of a replica's index.
	keySets := slices.Collect(slices.Chunk(s.keys, proof.MaxSelectorKeys))
	positionLists := make([][]uint64, len(keySets))
	searches, searchCtx := errgroup.WithContext(ctx)
	searches.SetLimit(maxSearchRequests)
	for index, keySet := range keySets {
		searches.Go(func() error {
			if err := searchCtx.Err(); err != nil {
				return err
			}
			for list, err := range c.FindPositions(searchCtx, shard, Query{Keys: spellings.getKeys(keySet), To: s.lastPosition}) {
				if err != nil {
					return err
				}
				positionLists[index] = append(positionLists[index], list.Positions...)
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil {
		return ErasurePlan{}, err
	}
	positions := slices.Concat(positionLists...)
	slices.Sort(positions)
	positions = slices.Compact(positions)
	matchCount := min(len(positions), len(s.keys))
	s.matches, s.matchIndexes = make([]ErasureMatch, 0, matchCount), make(map[entry.Target]int, matchCount)
	err = s.scanPositions(ctx, positions)
	slices.SortFunc(s.matches, func(a, b ErasureMatch) int { return compareIDs(a.id, b.id) })
	return s.buildPlan(), err
}
