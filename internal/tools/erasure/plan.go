// Package erasure plans the tombstones of an erasure, and reports what they cover and what they leave.
package erasure

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const maxConcurrentSearches = 8

// Match describes the events of one stored key that an erasure covers.
type Match struct {
	// Key is empty for a single event that is already erased.
	Key string `json:"key"`
	// EventCount events have content, and ErasedCount more were erased before.
	EventCount  int `json:"event_count"`
	ErasedCount int `json:"already_erased_count,omitempty"`
	// OpenHolds names the holds that erasing the whole key removes. "" is the unnamed hold.
	OpenHolds []string `json:"open_holds,omitempty"`
	// ChangesPacking reports a single event that packs or unpacks, and so decides which holds a child has.
	ChangesPacking bool `json:"changes_packing,omitempty"`
	// holds are open in the key's own row.
	holds []custody.Hold
	id    spellingID
}

// Copy is an event that stays, and that has the content of an erased EPCIS event.
type Copy struct {
	Key      string `json:"key"`
	Position uint64 `json:"position"`
	Index    int    `json:"index"`
}

// Plan is an erasure in one shard.
type Plan struct {
	// Tombstones is empty if no key matches.
	Tombstones []entry.Entry
	// Matches is parallel to the tombstones' targets, unless SearchErr is set.
	Matches []Match
	Copies  []Copy
	// SearchErr is why the events could not be counted, such as a missing read permission.
	// Tombstones then covers every key.
	SearchErr error
}

// ListUnmatchedKeys returns the keys that are known to have no event, in any spelling, in plans.
func ListUnmatchedKeys(keys []string, plans []Plan) (unmatched []string) {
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

// PlanKeys plans the erasure of all events of spellings that were
// acknowledged before the call.
func PlanKeys(ctx context.Context, logClient *client.Client, shard entry.ShardName, spellings Spellings) (plan Plan, err error) {
	var keys [][]byte
	if plan, err = matchKeys(ctx, logClient, shard, spellings); err != nil {
		plan, keys = Plan{SearchErr: err}, spellings.ListDistinct()
	} else {
		for _, match := range plan.Matches {
			keys = append(keys, []byte(match.Key))
		}
	}
	plan.Tombstones, err = logClient.PlanErasure(ctx, shard, keys...)
	return plan, err
}

func matchKeys(ctx context.Context, logClient *client.Client, shard entry.ShardName, spellings Spellings) (Plan, error) {
	shardID, err := logClient.GetShardID(ctx, shard)
	if err != nil {
		return Plan{}, err
	}
	s, err := newScanner(ctx, logClient, shard)
	if err != nil {
		return Plan{}, err
	}
	s.spellings, s.keys = spellings, spellings.hashKeys(shardID)
	// Adjacent key hashes share the pages of a replica's index.
	keySets := slices.Collect(slices.Chunk(s.keys, proof.MaxSelectorKeys))
	positionLists := make([][]uint64, len(keySets))
	searches, searchCtx := errgroup.WithContext(ctx)
	searches.SetLimit(maxConcurrentSearches)
	for index, keySet := range keySets {
		searches.Go(func() error {
			if err := searchCtx.Err(); err != nil {
				return err
			}
			for list, err := range logClient.FindPositions(searchCtx, shard, client.Query{Keys: spellings.getKeys(keySet), To: s.lastPosition}) {
				if err != nil {
					return err
				}
				positionLists[index] = append(positionLists[index], list.Positions...)
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil {
		return Plan{}, err
	}
	positions := slices.Concat(positionLists...)
	slices.Sort(positions)
	positions = slices.Compact(positions)
	matchCount := min(len(positions), len(s.keys))
	s.matches, s.matchIndexes = make([]Match, 0, matchCount), make(map[entry.KeyHash]int, matchCount)
	err = s.scanPositions(ctx, positions)
	slices.SortFunc(s.matches, func(a, b Match) int { return compareIDs(a.id, b.id) })
	return Plan{Matches: s.matches, Copies: s.copies}, err
}

// PlanEvent plans the erasure of the event at (position, index).
func PlanEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64, index int) (Plan, error) {
	tombstones, err := logClient.PlanEventErasure(ctx, shard, position, index)
	if err != nil {
		return Plan{}, err
	}
	s, err := newScanner(ctx, logClient, shard)
	if err != nil {
		return Plan{}, err
	}
	s.singleEvent = tombstones[0].Tombstone.Targets[0]
	s.matches, s.matchIndexes[s.singleEvent.KeyHash] = make([]Match, 1), 0
	err = s.scanPositions(ctx, []uint64{position})
	return Plan{Tombstones: tombstones, Matches: s.matches, Copies: s.copies}, err
}

// PlanTarget is PlanEvent for an entry that may be unavailable. If it is readable, its event must have target's key hash.
func PlanTarget(ctx context.Context, logClient *client.Client, shard entry.ShardName, target entry.Target) (Plan, error) {
	plan, err := PlanEvent(ctx, logClient, shard, target.Position, target.Index)
	if code := entry.GetCode(err); code == entry.CodeUnavailable || code == entry.CodeRangeUnavailable || code == entry.CodeTimeout {
		tombstone := entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}}
		return Plan{Tombstones: []entry.Entry{tombstone}, SearchErr: err}, nil
	}
	if err == nil && plan.Tombstones[0].Tombstone.Targets[0] != target {
		err = entry.Errorf(entry.CodeInvalidArgument, "event %d at position %d has key hash %s, not %s",
			target.Index, target.Position, plan.Tombstones[0].Tombstone.Targets[0].KeyHash, target.KeyHash)
	}
	return plan, err
}
