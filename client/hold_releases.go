package client

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// ResolveHold applies to a row's open hold the releases within bounds that went to other rows: those of the identifier's
// other spellings, and of a port that was split from its shard after the hold. It reads the log, because such a row expires.
// If the hold was opened again after such a release, the result describes that entry.
// hasAllReleases states that no other spelling has an event in the shard of hold.
func (c *Client) ResolveHold(ctx context.Context, bounds map[entry.ShardName]Query, hold rules.Hold, hasAllReleases bool) (resolved rules.Hold, isOpen bool, err error) {
	cutoffs, err := c.findPortCutoffs(ctx, bounds, hold)
	if err != nil {
		return hold, true, err
	}
	holdQuery := bounds[hold.Shard]
	holdQuery.From = hold.Position
	if len(cutoffs) == 0 && hasAllReleases {
		return hold, true, nil
	} else if len(cutoffs) == 0 {
		if found, err := c.hasEntriesOfOtherSpellings(ctx, holdQuery, hold); err != nil || !found {
			return hold, true, err
		}
	}
	shardID, err := c.GetShardID(ctx, hold.Shard)
	if err != nil {
		return hold, true, err
	}
	queries := map[entry.ShardName]Query{}
	for shard := range cutoffs {
		queries[shard] = bounds[shard]
	}
	queries[hold.Shard] = holdQuery
	// openings are the entries that opened the hold since its shard's last release.
	keyHash, openings := entry.HashKey(shardID, []byte(hold.Key)), []rules.Hold{hold}
	releasedCutoffs := map[entry.ShardName]portCutoff{}
	for event, err := range c.ReadMergedHistory(ctx, queries, hold.Key) {
		if err != nil {
			return hold, true, err
		}
		content := &event.Entry.Events[event.Index]
		name, change := rules.ParseHoldType(content.Type)
		switch {
		case name != hold.Name, event.Shard == hold.Shard && event.Position < hold.Position:
		case change == rules.HoldReleased && event.Shard == hold.Shard:
			openings = nil
		case change == rules.HoldReleased:
			releasedCutoffs[event.Shard] = cutoffs[event.Shard]
		case change == rules.HoldOpened && event.Shard == hold.Shard && content.KeyHash == keyHash:
			opening := hold
			opening.Position, opening.Time = event.Position, time.UnixMicro(event.Timestamp).UTC()
			opening.Grant, opening.Subject, opening.Issuers = event.Entry.Grant, event.Subject, event.Issuers
			openings = append(openings, opening)
		}
	}
	for _, cutoff := range releasedCutoffs {
		openings = slices.DeleteFunc(openings, cutoff.coversHold)
	}
	if len(openings) == 0 {
		return hold, false, nil
	}
	return openings[0], true, nil
}

// hasEntriesOfOtherSpellings searches hold.Shard within the bounds of query. It reads no record, since those may be evicted.
func (c *Client) hasEntriesOfOtherSpellings(ctx context.Context, query Query, hold rules.Hold) (bool, error) {
	for _, spelling := range epcis.ListSpellings(hold.Key)[1:] {
		query.Keys = append(query.Keys, []byte(spelling))
	}
	if len(query.Keys) == 0 {
		return false, nil
	}
	for list, err := range c.FindPositions(ctx, hold.Shard, query) {
		if err != nil || len(list.Positions) != 0 {
			return err == nil, err
		}
	}
	return false, nil
}
