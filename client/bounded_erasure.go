package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// eraseUpToHead erases each event of the whole-key target up to the confirmed head. That needs no condition, since it covers
// no later hold or packing. It returns refusal, and erases nothing, if the key has a packing or an open hold, or no event with content.
func (c *Client) eraseUpToHead(ctx context.Context, shard entry.ShardName, target entry.Target, refusal Result) Result {
	targets, err := c.listBoundedTargets(ctx, shard, target)
	if err != nil {
		return newFailedResult(entry.AsError(err), false)
	} else if len(targets) == 0 {
		return refusal
	}
	var parts []TombstoneResult
	for _, result := range c.AppendEntries(ctx, shard, entry.NewTombstones(targets)...) {
		parts = append(parts, TombstoneResult{Result: result})
	}
	return mergeTombstoneParts(parts)
}

// listBoundedTargets returns the targets of eraseUpToHead, or nil.
func (c *Client) listBoundedTargets(ctx context.Context, shard entry.ShardName, wholeKey entry.Target) (targets []entry.Target, _ error) {
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return nil, err
	}
	history := &holdHistory{}
	histories := map[entry.KeyHash]*holdHistory{wholeKey.KeyHash: history}
	for record, err := range c.FindRecords(ctx, shard, Query{keyHashes: []entry.KeyHash{wholeKey.KeyHash}, To: head.Size}) {
		if err != nil {
			return nil, err
		}
		applyHoldRecord(histories, shard, &record)
		for index := range record.Entry.Events {
			if event := &record.Entry.Events[index]; event.KeyHash == wholeKey.KeyHash && !event.IsStub() {
				targets = append(targets, entry.Target{KeyHash: event.KeyHash, Position: record.Position, Index: index})
			}
		}
	}
	if len(history.holds)+len(history.packings)+len(history.declarations) != 0 {
		return nil, nil
	}
	return targets, nil
}
