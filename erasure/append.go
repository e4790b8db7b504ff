package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// Result is the result of one tombstone.
type Result struct {
	client.Result
	// Matches are those of the tombstone's targets.
	Matches []Match
}

// nameHeldKey adds the key to a refusal by a legal hold, which names only its hash.
func (r *Result) nameHeldKey() {
	if entry.GetCode(r.Err) != entry.CodeLegalHold {
		return
	}
	message := entry.AsError(r.Err).Message
	if index := slices.IndexFunc(r.Matches, func(match Match) bool { return strings.Contains(message, match.target.KeyHash.String()) }); index >= 0 {
		r.Err = entry.Errorf(entry.CodeLegalHold, "%.80q is held, so no key of this tombstone was erased: %s", r.Matches[index].Key, message)
	}
}

// Append appends the links and then the tombstones of plans, and returns the results of each plan's tombstones. Each has its
// own verdict, so an erasure can be saved in part. Planning and appending the same Request again finishes it.
//
// An error without results means that the key of c lacks a permission, and that nothing was appended.
// With results, it names a shard whose links were not saved or not checked. Call client.Client.StoreTombstones afterwards.
func Append(ctx context.Context, c *client.Client, plans []ShardPlan) ([][]Result, error) {
	shards := make([]entry.ShardName, len(plans))
	for index := range plans {
		shards[index] = plans[index].Shard
	}
	if err := cmp.Or(client.MapShards(shards, func(shard entry.ShardName) error {
		return plans[slices.Index(shards, shard)].checkPermissions(ctx, c)
	})...); err != nil {
		return nil, err
	}
	results := make([][]Result, len(plans))
	return results, errors.Join(client.MapShards(shards, func(shard entry.ShardName) (err error) {
		index := slices.Index(shards, shard)
		results[index], err = plans[index].appendEntries(ctx, c)
		return err
	})...)
}

// EraseKeys is Plan and Append for every spelling of keys in shard, and waits until the object store has the tombstones.
// It returns one result for each tombstone. An error without results means that nothing was erased.
func EraseKeys(ctx context.Context, c *client.Client, shard entry.ShardName, keys ...[]byte) (results []client.Result, _ error) {
	request := Request{Shards: []entry.ShardName{shard}, CoversUnmatchedKeys: true}
	for _, key := range keys {
		request.Keys = append(request.Keys, string(key))
	}
	plans, err := Plan(ctx, c, request)
	if err != nil {
		return nil, err
	}
	appended, err := Append(ctx, c, plans)
	for _, result := range slices.Concat(appended...) {
		results = append(results, result.Result)
	}
	return results, cmp.Or(err, plans[0].SpellingErr, c.StoreTombstones(ctx, results))
}

func (p *ShardPlan) checkPermissions(ctx context.Context, c *client.Client) error {
	if p.linkGrantErr != nil && p.CountLinks() != 0 {
		return p.linkGrantErr
	}
	return p.removableHolds.checkPermission(ctx, c, p.Shard)
}

func (p *ShardPlan) appendEntries(ctx context.Context, c *client.Client) (results []Result, err error) {
	var savedPositions []uint64
	appendUnder := func(grant uint64, entries []entry.Entry) (appended []client.Result, firstErr error) {
		appended = client.AppendEntriesUnder(ctx, c, p.Shard, grant, entries...)
		for _, result := range appended {
			if firstErr = cmp.Or(firstErr, result.Err); result.Outcome == client.Saved {
				savedPositions = append(savedPositions, result.Receipt.Position)
			}
		}
		return appended, firstErr
	}
	appendTombstones := func(grant uint64, tombstones []entry.Entry) error {
		appended, firstErr := appendUnder(grant, tombstones)
		for _, result := range appended {
			results = append(results, Result{Result: result})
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
	for index, matches := range slices.Collect(slices.Chunk(p.Matches, entry.MaxTargets)) {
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
