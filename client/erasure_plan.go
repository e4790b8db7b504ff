package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// The files erasure_*.go plan and append erasures. docs/reference/erasure.md has the rules for users.
//
// PlanErasureRequest reads each shard at one position, and AppendErasures appends the links and then the tombstones.
//
// Invariants:
//  1. No target covers an event after the plan's position. The outcome therefore equals an erasure at that position,
//     whatever is appended meanwhile, and nothing is checked twice. Before feature level 5 has bounded targets, the
//     tombstone of a whole key has the condition that the key has no later event.
//  2. An erasure with links changes no holder, container or hold. Its links precede its tombstones, under one grant.
//  3. An erasure without links is refused if `get` shows a hold that it can remove, unless the request names that hold.
//  4. No link outlasts the erasure without links of its event. A plan targets the links that exist, and AppendErasures those
//     that a concurrent erasure has added.
//  5. A link has no effect before its tombstone, so an interrupted erasure can be repeated.

// ErasureRequest is an erasure of whole keys or of single events.
type ErasureRequest struct {
	// Shards are the only shards that get tombstones.
	Shards []entry.ShardName
	// Keys are erased in each of Shards, in every spelling. It is empty if Events is not.
	Keys   []string
	Events []EventReference
	// RemovableHolds are the open holds that do not prevent the erasure.
	RemovableHolds RemovableHolds
	// IsPortOnly accepts that events of Keys stay in a port's predecessor shard.
	IsPortOnly bool
	// CoversUnmatchedKeys adds targets for the spellings without events.
	CoversUnmatchedKeys bool
	Links               LinkMode
	// IsForRootKeys plans for a proposal with ErasurePlan.ListEntries, instead of for AppendErasures.
	IsForRootKeys bool
}

// LinkMode says whether an erasure keeps the holders and containers that its events name, in events of entry.LinkType.
type LinkMode uint8

const (
	// LinksByTarget keeps links for single events, and none for whole keys.
	LinksByTarget LinkMode = iota
	// LinksKept keeps them for whole keys too, and with them the keys and their holds.
	LinksKept
	// LinksDropped keeps none, and also erases the links that earlier erasures kept of the same events.
	LinksDropped
)

func (r *ErasureRequest) needsLinks() bool {
	return r.Links == LinksKept || r.Links == LinksByTarget && len(r.Keys) == 0
}

// PlanErasureRequest returns one plan for each of r.Shards, for AppendErasures. It needs the read permission, and appends nothing. It fails with
// entry.CodeUnsafeChange if r would leave events of its keys in a port's predecessor, or remove a hold that it does not name.
func (c *Client) PlanErasureRequest(ctx context.Context, r ErasureRequest) ([]ErasurePlan, error) {
	events, err := groupEvents(r.Events, r.Shards)
	if err := cmp.Or(err, r.RemovableHolds.validateTypes(), r.checkKeys()); err != nil {
		return nil, err
	}
	covered, err := c.AddPredecessors(ctx, r.Shards)
	if err != nil {
		return nil, err
	}
	spellings, unlisted, spellingErrs, err := listSpellings(ctx, c, covered, r.Keys)
	if err != nil {
		return nil, err
	}
	for index := len(r.Shards); index < len(covered) && len(r.Keys) > 0 && !r.IsPortOnly; index++ {
		if err := r.checkPredecessor(ctx, c, covered[index], spellings[index], spellingErrs[index]); err != nil {
			return nil, err
		}
	}
	errs := make([]error, len(r.Shards))
	plans := MapShards(r.Shards, func(shard entry.ShardName) (plan ErasurePlan) {
		index := slices.Index(r.Shards, shard)
		if len(r.Keys) > 0 {
			plan, errs[index] = planKeys(ctx, c, shard, spellings[index], unlisted[index], r.CoversUnmatchedKeys, r.needsLinks())
			if errs[index] == nil {
				plan.Shard = shard
				spellingErrs[index] = cmp.Or(spellingErrs[index], addAbandonedKeys(ctx, c, &plan, r.Keys, r.CoversUnmatchedKeys))
			}
		} else if len(events[shard]) > 0 {
			plan, errs[index] = planEvents(ctx, c, shard, events[shard])
		}
		plan.Shard, plan.SpellingErr = shard, spellingErrs[index]
		if errs[index] == nil {
			errs[index] = plan.addTombstones(ctx, c, &r)
		}
		return plan
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	searchErr := addHolds(ctx, c, r.Shards, plans)
	var holds []ErasedHold
	for _, plan := range plans {
		holds = append(holds, plan.Holds...)
	}
	if err := r.RemovableHolds.checkHolds(holds, searchErr); err != nil {
		return nil, err
	}
	return plans, nil
}

// listSpellings returns, for each of shards, all spellings of keys, the unlisted ones, and why those were not found.
func listSpellings(ctx context.Context, c *Client, shards []entry.ShardName, keys []string) (spellings []spellingList, unlisted [][]string, spellingErrs []error, _ error) {
	// A failed search must not prevent the erasure of the known spellings.
	spellingErrs = make([]error, len(shards))
	unlisted = MapShards(shards, func(shard entry.ShardName) []string {
		spellings, err := c.FindUnlistedSpellings(ctx, shard, keys, Query{})
		if err != nil {
			spellingErrs[slices.Index(shards, shard)] = fmt.Errorf("search %s for events under other hosts' Digital Links: %w", shard, err)
		}
		return spellings
	})
	canonical := sync.OnceValue(func() spellingList { return newSpellingList(keys, false) })
	all := sync.OnceValue(func() spellingList { return newSpellingList(slices.Concat(keys, slices.Concat(unlisted...)), true) })
	spellings = make([]spellingList, len(shards))
	for index, shard := range shards {
		if hadLevel1, err := c.MayHaveUnlistedSpellings(ctx, shard); err != nil {
			return nil, nil, nil, err
		} else if hadLevel1 {
			spellings[index] = all()
		} else {
			spellings[index] = canonical()
		}
	}
	return spellings, unlisted, spellingErrs, nil
}

// checkKeys fails if a key would erase another object's events. It accepts such a spelling beside one that names that object.
func (r *ErasureRequest) checkKeys() error {
	var isNamed map[string]bool
	for _, key := range r.Keys {
		if err := checkNotAliasKey(key); err != nil {
			return err
		}
		err := epcis.CheckQueryKey(key)
		if err == nil {
			continue
		}
		if isNamed == nil {
			isNamed = map[string]bool{}
			for index, link := range spelling.NormalizeKeys(r.Keys) {
				isNamed[link] = isNamed[link] || epcis.CheckQueryKey(r.Keys[index]) == nil
			}
		}
		if !isNamed[epcis.NormalizeIdentifier(key)] {
			return err
		}
	}
	return nil
}

// checkPredecessor fails if a country's shard, which the request does not name, may have events of its keys.
// An entry names no port, so those may or may not be meant.
func (r *ErasureRequest) checkPredecessor(ctx context.Context, c *Client, predecessor entry.ShardName, spellings spellingList, spellingErr error) error {
	var finding string
	if plan, err := matchKeys(ctx, c, predecessor, spellings, false); err != nil || spellingErr != nil {
		finding = fmt.Sprintf("%s, which was not searched (%v), may have events of the keys", predecessor, cmp.Or(err, spellingErr))
	} else if index := slices.IndexFunc(plan.Matches, func(match ErasureMatch) bool { return match.EventCount > 0 }); index >= 0 {
		finding = fmt.Sprintf("key %q also has %d events in %s", plan.Matches[index].Key, plan.Matches[index].EventCount, predecessor)
	} else {
		return nil
	}
	var list strings.Builder
	for _, shard := range r.Shards {
		list.WriteString(string(shard) + ",")
	}
	return entry.Errorf(entry.CodeUnsafeChange, "%s. That shard takes the events of every port without its own, so they may be other ports'; nothing was erased. "+
		"Name %s%s to erase them too, or add --port-only (ErasureRequest.IsPortOnly in Go) to keep them. To choose among them, give lines of 'chainlog history --json' to --from-file", finding, &list, predecessor)
}
