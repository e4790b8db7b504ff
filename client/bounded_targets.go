package client

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ExpandBoundedTargets returns targets that cover exactly the events that the accepted tombstone of record covers, and of which none
// is bounded: the whole key if it has no event between the bound and the tombstone, and otherwise each earlier event.
// It searches the shard only for a tombstone with bounded targets, and uses only AllowIncomplete of options.
func ExpandBoundedTargets(ctx context.Context, c *Client, shard entry.ShardName, record *Record, options Query) (targets []entry.Target, _ error) {
	tombstone := record.Entry.Tombstone
	bound := tombstone.GetBound()
	if bound == 0 {
		return tombstone.Targets, nil
	}
	hasLaterEvent := map[entry.KeyHash]bool{}
	for _, target := range tombstone.Targets {
		if target.IsBounded() {
			hasLaterEvent[target.KeyHash] = false
		}
	}
	visitEvents := func(from, to uint64, visit func(entry.Target)) error {
		if from > to || len(hasLaterEvent) == 0 {
			return nil
		}
		query := Query{KeyHashes: slices.Collect(maps.Keys(hasLaterEvent)), From: from, To: to, AllowIncomplete: options.AllowIncomplete}
		for found, err := range c.FindRecords(ctx, shard, query) {
			if err != nil {
				return err
			}
			for index, event := range found.Entry.Events {
				if _, isBounded := hasLaterEvent[event.KeyHash]; isBounded {
					visit(entry.Target{KeyHash: event.KeyHash, Position: found.Position, Index: index})
				}
			}
		}
		return nil
	}
	if err := visitEvents(min(bound, record.Position)+1, record.Position-1, func(event entry.Target) { hasLaterEvent[event.KeyHash] = true }); err != nil {
		return nil, err
	}
	for _, target := range tombstone.Targets {
		if !target.IsBounded() {
			targets = append(targets, target)
		} else if !hasLaterEvent[target.KeyHash] {
			targets = append(targets, entry.Target{KeyHash: target.KeyHash})
		}
	}
	maps.DeleteFunc(hasLaterEvent, func(_ entry.KeyHash, hasEvent bool) bool { return !hasEvent })
	err := visitEvents(entry.GenesisPosition, bound, func(event entry.Target) { targets = append(targets, event) })
	return targets, err
}
