package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// TombstoneResult is the result of one tombstone.
type TombstoneResult struct {
	Result
	// Matches are those of the tombstone's targets.
	Matches []ErasureMatch
	// CheckErr is set by AppendErasure if a concurrent erasure may have left a link. Repeat the erasure then.
	CheckErr error
}

// nameHeldKey adds the key to a refusal by a legal hold, which names only its hash.
func (r *TombstoneResult) nameHeldKey() {
	if entry.GetCode(r.Err) != entry.CodeLegalHold {
		return
	}
	message := entry.AsError(r.Err).Message
	if index := slices.IndexFunc(r.Matches, func(match ErasureMatch) bool { return strings.Contains(message, match.target.KeyHash.String()) }); index >= 0 {
		r.Err = entry.Errorf(entry.CodeLegalHold, "%.80q is held, so no key of this tombstone was erased: %s", r.Matches[index].Key, message)
	}
}

// AppendErasures appends the links and then the tombstones of plans, and returns the results of each plan's tombstones. Each has its
// own verdict, so an erasure can be saved in part. Planning and appending the same ErasureRequest again finishes it.
//
// An error without results means that the key of c lacks a permission or that a legal hold covers a plan with links, and that nothing was appended.
// With results, it names a shard whose links were not saved or not checked. Call Client.StoreTombstones afterwards.
func AppendErasures(ctx context.Context, c *Client, plans []ErasurePlan) ([][]TombstoneResult, error) {
	shards := make([]entry.ShardName, len(plans))
	for index := range plans {
		shards[index] = plans[index].Shard
	}
	if err := cmp.Or(MapShards(shards, func(shard entry.ShardName) error {
		plan := &plans[slices.Index(shards, shard)]
		if err := plan.checkPermissions(ctx, c); err != nil || len(plan.Links) == 0 {
			return err
		}
		// The links would stay in the held key's history after the refusal of their tombstone.
		return plan.CheckLegalHolds(ctx, c)
	})...); err != nil {
		return nil, err
	}
	results := make([][]TombstoneResult, len(plans))
	return results, errors.Join(MapShards(shards, func(shard entry.ShardName) (err error) {
		index := slices.Index(shards, shard)
		results[index], err = plans[index].appendEntries(ctx, c)
		return err
	})...)
}

// AppendErasure is AppendErasures for one plan. If no tombstone was sent, its one result is Refused.
func (c *Client) AppendErasure(ctx context.Context, plan *ErasurePlan) []TombstoneResult {
	appended, err := AppendErasures(ctx, c, []ErasurePlan{*plan})
	results := slices.Concat(appended...)
	if len(results) == 0 && err != nil {
		return []TombstoneResult{{Result: Result{Outcome: Refused, Err: err}, Matches: plan.Matches}}
	}
	for index := range results {
		results[index].CheckErr = err
	}
	return results
}

// Erase is PlanErasureRequest and AppendErasures for every spelling of keys in shard, and waits until the object store has the tombstones.
// It returns one result for each tombstone. An error without results means that nothing was erased.
func (c *Client) Erase(ctx context.Context, shard entry.ShardName, keys ...[]byte) (results []Result, _ error) {
	request := ErasureRequest{Shards: []entry.ShardName{shard}, CoversUnmatchedKeys: true}
	for _, key := range keys {
		request.Keys = append(request.Keys, string(key))
	}
	plans, err := c.PlanErasureRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	appended, err := AppendErasures(ctx, c, plans)
	for _, result := range slices.Concat(appended...) {
		results = append(results, result.Result)
	}
	return results, cmp.Or(err, plans[0].SpellingErr, c.StoreTombstones(ctx, results))
}

func (p *ErasurePlan) checkPermissions(ctx context.Context, c *Client) error {
	if p.linkGrantErr != nil && p.CountLinks() != 0 {
		return p.linkGrantErr
	}
	return p.removableHolds.checkPermission(ctx, c, p.Shard)
}

func (p *ErasurePlan) appendEntries(ctx context.Context, c *Client) (results []TombstoneResult, err error) {
	var savedPositions []uint64
	appendUnder := func(grant uint64, entries []entry.Entry) (appended []Result, firstErr error) {
		appended = AppendEntriesUnder(ctx, c, p.Shard, grant, entries...)
		for _, result := range appended {
			if firstErr = cmp.Or(firstErr, result.Err); result.Outcome == Saved {
				savedPositions = append(savedPositions, result.Receipt.Position)
			}
		}
		return appended, firstErr
	}
	appendTombstones := func(grant uint64, tombstones []entry.Entry) error {
		appended, firstErr := appendUnder(grant, tombstones)
		for _, result := range appended {
			results = append(results, TombstoneResult{Result: result})
		}
		return firstErr
	}
	// Only a tombstone under the links' grant makes them count.
	var grant uint64
	if p.CountLinks() != 0 {
		grant = p.linkGrant
	}
	if _, err = appendUnder(grant, p.listLinkEntries()); err != nil {
		err = fmt.Errorf("append the links to %s, so nothing was erased there: %w", p.Shard, err)
	} else if appendTombstones(grant, p.tombstones) == nil {
		// The aliases go last, so that a repeated erasure still finds each remaining spelling.
		_ = appendTombstones(0, p.listLastTombstones()) // The results have the errors.
	}
	for index, matches := range p.splitMatches() {
		if index < len(results) {
			results[index].Matches = matches
			results[index].nameHeldKey()
		}
	}
	if !p.hasLevel5 || p.Position == 0 || len(savedPositions) == 0 {
		return results, err
	}
	stale, searchErr := p.findConcurrentStaleLinks(ctx, c, savedPositions)
	if searchErr != nil {
		return results, cmp.Or(err, fmt.Errorf("a concurrent erasure may have left a link in %s, so repeat this one: %w", p.Shard, searchErr))
	}
	_ = appendTombstones(0, entry.NewTombstones(stale)) // The results have the errors.
	return results, err
}
