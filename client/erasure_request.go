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
)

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
	// CoversUnmatchedKeys adds the spellings without events, which may get some before a proposal is submitted.
	CoversUnmatchedKeys bool
}

// PlanErasureRequest returns one plan for each of r.Shards, for AppendErasure. It fails with entry.CodeUnsafeChange if the
// request would leave events of its keys in a port's predecessor, or would change a hold that it does not name.
func (c *Client) PlanErasureRequest(ctx context.Context, r ErasureRequest) ([]ErasurePlan, error) {
	events, err := groupEvents(r.Events, r.Shards)
	if err := cmp.Or(err, r.RemovableHolds.ValidateTypes(), r.checkKeys()); err != nil {
		return nil, err
	}
	covered, err := c.AddPredecessors(ctx, r.Shards)
	if err != nil {
		return nil, err
	}
	// A failed search must not prevent the erasure of the known spellings.
	spellingErrs := make([]error, len(covered))
	unlisted := MapShards(covered, func(shard entry.ShardName) []string {
		spellings, err := c.FindUnlistedSpellings(ctx, shard, r.Keys, Query{})
		if err != nil {
			spellingErrs[slices.Index(covered, shard)] = fmt.Errorf("search %s for events under other hosts' Digital Links: %w", shard, err)
		}
		return spellings
	})
	canonical := sync.OnceValue(func() spellingList { return newSpellingList(r.Keys, false) })
	all := sync.OnceValue(func() spellingList { return newSpellingList(slices.Concat(r.Keys, slices.Concat(unlisted...)), true) })
	spellings := make([]spellingList, len(covered))
	for index, shard := range covered {
		if hadLevel1, err := c.MayHaveUnlistedSpellings(ctx, shard); err != nil {
			return nil, err
		} else if hadLevel1 {
			spellings[index] = all()
		} else {
			spellings[index] = canonical()
		}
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
			plan, errs[index] = c.planKeys(ctx, shard, spellings[index], unlisted[index], r.CoversUnmatchedKeys)
			if errs[index] == nil {
				plan.Shard = shard
				spellingErrs[index] = cmp.Or(spellingErrs[index], c.addAbandonedKeys(ctx, &plan, r.Keys, r.CoversUnmatchedKeys))
			}
		} else if len(events[shard]) > 0 {
			plan, errs[index] = c.planEvents(ctx, shard, events[shard])
		}
		plan.Shard, plan.SpellingErr = shard, spellingErrs[index]
		return plan
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	check := c.newHoldCheck(r.Shards, r.RemovableHolds)
	check.checksAgain = true
	return plans, addHolds(ctx, check, plans)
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
			for index, link := range normalizeKeys(r.Keys) {
				isNamed[link] = isNamed[link] || epcis.CheckQueryKey(r.Keys[index]) == nil
			}
		}
		if !isNamed[epcis.NormalizeIdentifier(key)] {
			return err
		}
	}
	return nil
}

// AppendErasure appends the tombstones of a result of PlanErasureRequest, as AppendTombstones does. Where no condition
// covers the keys that decide a tombstone's holds, it checks those again before and after that tombstone.
func (c *Client) AppendErasure(ctx context.Context, plan *ErasurePlan) []TombstoneResult {
	return slices.Concat(c.appendPlan(ctx, plan)...)
}

// appendPlan erases the aliases only once all other tombstones are saved, so that a repeated erasure still finds each remaining spelling.
func (c *Client) appendPlan(ctx context.Context, plan *ErasurePlan) [][]TombstoneResult {
	keyTombstones := plan.Tombstones[:len(plan.Tombstones)-len(plan.aliasTombstones)]
	parts := c.appendTombstoneParts(ctx, plan.Shard, keyTombstones, plan.check, func(targets []entry.Target) ([]entry.Entry, error) {
		return plan.check.planTombstones(ctx, plan.Shard, targets)
	})
	if len(plan.aliasTombstones) == 0 || slices.ContainsFunc(slices.Concat(parts...), func(part TombstoneResult) bool { return part.Outcome != Saved }) {
		return parts
	}
	return append(parts, c.appendTombstoneParts(ctx, plan.Shard, plan.aliasTombstones, nil, nil)...)
}

// checkPredecessor fails if a country's shard, which the request does not name, may have events of its keys.
// An entry names no port, so those may or may not be meant.
func (r *ErasureRequest) checkPredecessor(ctx context.Context, c *Client, predecessor entry.ShardName, spellings spellingList, spellingErr error) error {
	var finding string
	if plan, err := c.matchKeys(ctx, predecessor, spellings); err != nil || spellingErr != nil {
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

// addHolds sets the Holds, the Tombstones and the OpenHolds of plans, and fails unless check may remove those holds.
func addHolds(ctx context.Context, check *holdCheck, plans []ErasurePlan) error {
	mergedShards, searchErr := check.listMergedShards(ctx)
	checksAllKeys := len(mergedShards) != 0 && !check.removable.hasAll()
	var targets []shardTarget
	for _, plan := range plans {
		searchErr = cmp.Or(searchErr, plan.SearchErr)
		// The plan has read every covered event, so most keys need no second read, except for addPossibleParents.
		for _, match := range plan.Matches {
			if match.mayAffectHolds || checksAllKeys && match.target.Position == 0 {
				targets = append(targets, shardTarget{plan.Shard, match.target, match.Key})
			}
		}
	}
	var report holdReport
	if searchErr == nil {
		report, searchErr = check.findChangedHolds(ctx, targets, nil)
	}
	if err := addHoldAdvice(check.removable.CheckHolds(report.holds, searchErr), searchErr); err != nil {
		return err
	}
	for index := range plans {
		plan, names := &plans[index], map[entry.Target][]string{}
		for _, hold := range report.holds {
			if hold.TargetShard == plan.Shard {
				plan.Holds, names[hold.Target] = append(plan.Holds, hold), append(names[hold.Target], hold.Name)
			}
		}
		for index := range plan.Matches {
			plan.Matches[index].OpenHolds = names[plan.Matches[index].target]
		}
		var err error
		if check.removable.hasAll() {
			plan.Tombstones = entry.NewTombstones(plan.Targets)
		} else if plan.Tombstones, err = check.newTombstones(ctx, plan.Shard, plan.Targets, plan.searchedPosition, report); err != nil {
			return err
		} else {
			plan.check = check
		}
		plan.Tombstones = append(plan.Tombstones, plan.aliasTombstones...)
	}
	return nil
}

// addHoldAdvice adds the choices to err, which CheckHolds returned for searchErr before any tombstone was sent.
func addHoldAdvice(err, searchErr error) error {
	switch {
	case err == nil:
		return nil
	case searchErr != nil:
		return fmt.Errorf("%w\nNothing was erased. Fix the cause, or skip the check with --remove-hold %s", err, AllHolds)
	default:
		return fmt.Errorf("%w\nNothing was erased. Have each hold released first, or name it with --remove-hold TYPE", err)
	}
}
