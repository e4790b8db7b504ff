package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// positionsPerScan bounds the memory of visitPackings.
const positionsPerScan = 1 << 16

// eraseUpToHead erases each event of the whole-key target up to the confirmed head. That covers no later hold or packing, so a condition
// need watch only the key's containers. It returns refusal, and erases nothing, if the key has an open hold, may be a parent, or has no event with content.
func (r *tombstoneRetrier) eraseUpToHead(ctx context.Context, wholeKey entry.Target, refusal TombstoneResult) TombstoneResult {
	packings, others, err := r.client.listBoundedTargets(ctx, r.shard, wholeKey)
	if err != nil {
		return TombstoneResult{Result: newFailedResult(entry.AsError(err), false)}
	} else if len(packings)+len(others) == 0 {
		return refusal
	}
	r.check.cancelTarget(r.shard, wholeKey)
	var parts []TombstoneResult
	var checkErr error
	// The latest packings go last, so that the key is in no former container meanwhile.
	for targets := range slices.Chunk(packings, entry.MaxTargets) {
		tombstone := &entry.Tombstone{Targets: targets}
		err := r.planCondition(ctx, tombstone)
		if condition := tombstone.Condition; condition != nil {
			tombstone.Condition = &entry.ErasureCondition{Position: condition.Position, WatchedKeyHashes: slices.DeleteFunc(condition.WatchedKeyHashes, func(watched entry.KeyHash) bool { return watched == wholeKey.KeyHash })}
			if len(tombstone.Condition.WatchedKeyHashes) == 0 {
				tombstone.Condition = nil
			}
		}
		// No condition covers the key's own later events, such as the error declaration of an unpacking.
		result := r.sendAndCheck(ctx, tombstone, r.check.listUncoveredTargets(r.shard, &entry.Tombstone{Targets: targets}), err)
		if result.Outcome != Saved {
			result.CheckErr = checkErr
			return result
		}
		parts, checkErr = append(parts, result), cmp.Or(checkErr, result.CheckErr)
	}
	for _, result := range r.client.AppendEntries(ctx, r.shard, entry.NewTombstones(others)...) {
		parts = append(parts, TombstoneResult{Result: result})
	}
	return TombstoneResult{Result: mergeTombstoneParts(parts), CheckErr: checkErr}
}

// listBoundedTargets returns the targets of eraseUpToHead that can change holds, and the others.
func (c *Client) listBoundedTargets(ctx context.Context, shard entry.ShardName, wholeKey entry.Target) (packings, others []entry.Target, _ error) {
	row := &historyRow{History: rules.History{Shard: shard, KeyHash: wholeKey.KeyHash}}
	var targets []entry.Target
	var erasurePosition uint64
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return nil, nil, err
	}
	for record, err := range c.FindRecords(ctx, shard, Query{keyHashes: []entry.KeyHash{wholeKey.KeyHash}, To: head.Size}) {
		if err != nil {
			return nil, nil, err
		}
		applyHoldRecord(&record, 0, func(keyHash entry.KeyHash) *historyRow {
			if keyHash != wholeKey.KeyHash {
				return nil
			}
			return row
		})
		if tombstone := record.Entry.Tombstone; tombstone != nil && slices.Contains(tombstone.Targets, wholeKey) {
			erasurePosition = record.Position
		}
		for index := range record.Entry.Events {
			if event := &record.Entry.Events[index]; event.KeyHash == wholeKey.KeyHash && !event.IsStub() {
				targets = append(targets, entry.Target{KeyHash: event.KeyHash, Position: record.Position, Index: index})
			}
		}
	}
	if len(targets) == 0 || row.HasOpenHold() || row.HasParentEvent() {
		return nil, nil, nil
	} else if hasChild, err := c.hasPackingInto(ctx, shard, epcis.NormalizeIdentifier(row.Key), erasurePosition+1, head.Size); hasChild || err != nil {
		return nil, nil, err
	}
	for _, target := range targets {
		if row.MayChangeHolds(target) {
			packings = append(packings, target)
		} else {
			others = append(others, target)
		}
	}
	return packings, others, nil
}

// hasPackingInto reports whether an event at a position in [from, to] packs its key into parentKey, which is normalized.
func (c *Client) hasPackingInto(ctx context.Context, shard entry.ShardName, parentKey string, from, to uint64) (isFound bool, _ error) {
	err := c.visitPackings(ctx, shard, from, to, func(container string, _ uint64) bool {
		isFound = container == parentKey
		return !isFound
	})
	return isFound, err
}

// visitPackings calls visit, until that returns false, with the normalized container of each event at a position in [from, to] that packs its key.
// It reads all records: a packing may be stored only under its child's key, and no index leads from the parent to it.
func (c *Client) visitPackings(ctx context.Context, shard entry.ShardName, from, to uint64, visit func(container string, position uint64) bool) error {
	for from <= to {
		var positions []uint64
		for ; from <= to && len(positions) < positionsPerScan; from++ {
			positions = append(positions, from)
		}
		for record, err := range c.StreamRecords(ctx, shard, positions) {
			if err != nil {
				return err
			} else if record.Rejected != nil {
				continue
			}
			for _, event := range record.Entry.Events {
				if facts, _ := epcis.ParseFacts(event.Key, event.Payload); facts.Packing == epcis.Packed && !visit(facts.Container, record.Position) {
					return nil
				}
			}
		}
	}
	return nil
}
