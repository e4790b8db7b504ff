package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// ResolveHold applies to a row's open hold the releases within bounds that went to other rows: those of the identifier's
// other spellings, and of a port that was split from its shard after the hold. It reads the log, because such a row expires,
// and because a release counts after any erasure, whereas that of a whole key removes its row.
// If the hold was opened again after such a release, the result describes that entry.
// hasAllReleases states that no other spelling has a row in the shard of hold.
func (c *Client) ResolveHold(ctx context.Context, bounds map[entry.ShardName]Query, hold rules.Hold, hasAllReleases bool) (resolved rules.Hold, isOpen bool, err error) {
	cutoffs, err := c.findPortCutoffs(ctx, bounds, hold)
	if err != nil {
		return hold, true, err
	}
	releasedCutoffs, err := c.listReleasedCutoffs(ctx, bounds, cutoffs, hold)
	if err != nil {
		return hold, true, err
	}
	// Earlier records may be evicted, so the read starts at the first one that can change the result.
	holdQuery := bounds[hold.Shard]
	holdQuery.From = hold.Position
	firstPosition, err := c.findOtherSpellingPosition(ctx, holdQuery, hold, hasAllReleases)
	if err != nil {
		return hold, true, err
	}
	if len(releasedCutoffs) != 0 {
		lastReleased := hold.Position
		for _, cutoff := range releasedCutoffs {
			if cutoff.timestamp == math.MaxInt64 {
				lastReleased = max(lastReleased, cutoff.position)
			}
		}
		firstPosition = min(cmp.Or(firstPosition, math.MaxUint64), lastReleased+1)
	}
	if holdQuery.From = firstPosition; firstPosition == 0 {
		return hold, true, nil
	} else if holdQuery.To != 0 && firstPosition > holdQuery.To {
		return hold, false, nil
	}
	shardID, err := c.GetShardID(ctx, hold.Shard)
	if err != nil {
		return hold, true, err
	}
	var isOverflow map[entry.Target]bool
	if hold.Name == rules.OverflowHoldName {
		if isOverflow, err = c.findOverflowEvents(ctx, hold.Shard, entry.HashKey(shardID, []byte(hold.Key)), bounds[hold.Shard]); err != nil {
			return hold, true, err
		}
	}
	// openings are the entries that opened the hold since its shard's last release.
	keyHash, openings := entry.HashKey(shardID, []byte(hold.Key)), []rules.Hold{hold}
	for event, err := range readDerivedHistory(ctx, c, hold.Shard, holdQuery, hold.Key) {
		if err != nil {
			return hold, true, err
		}
		content := &event.Entry.Events[event.Index]
		name, change := holdtype.ParseEffect(content.Type, event.LacksHoldPermission)
		if isOverflow[entry.Target{KeyHash: content.KeyHash, Position: event.Position, Index: event.Index}] {
			name = rules.OverflowHoldName
		}
		switch {
		case name != hold.Name:
		case change == rules.HoldReleased:
			openings = nil
		case change == rules.HoldOpened && content.KeyHash == keyHash:
			opening := hold
			opening.Position, opening.Index, opening.Time = event.Position, event.Index, time.UnixMicro(event.Timestamp).UTC()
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

// findOverflowEvents returns the events of keyHash up to bound.To that count for rules.OverflowHoldName. That depends on all its earlier holds.
func (c *Client) findOverflowEvents(ctx context.Context, shard entry.ShardName, keyHash entry.KeyHash, bound Query) (map[entry.Target]bool, error) {
	var openNames []string
	grants := GrantCache{holdRule: holdRuleCache{allowsIncomplete: bound.AllowIncomplete}}
	isOverflow, getName := map[entry.Target]bool{}, func(name string) string { return name }
	query := Query{KeyHashes: []entry.KeyHash{keyHash}, To: bound.To, AllowIncomplete: bound.AllowIncomplete}
	erasedThrough, err := findKeyBound(ctx, c, shard, keyHash, query)
	if err != nil {
		return nil, err
	}
	query.From = erasedThrough + 1
	for record, err := range c.FindRecords(ctx, shard, query) {
		if err == nil {
			err = grants.setHoldPermission(ctx, c, shard, &record)
		}
		if err != nil {
			return nil, err
		}
		for index, event := range record.Entry.Events {
			if name, change := holdtype.ParseEffect(event.Type, record.LacksHoldPermission); event.KeyHash == keyHash {
				if openNames, name = holdtype.ApplyChange(openNames, name, change, getName, getName); name == rules.OverflowHoldName {
					isOverflow[entry.Target{KeyHash: keyHash, Position: record.Position, Index: index}] = true
				}
			}
		}
	}
	return isOverflow, nil
}

// findKeyBound returns the last position up to which a tombstone of query erases the whole key with keyHash, or 0.
func findKeyBound(ctx context.Context, c *Client, shard entry.ShardName, keyHash entry.KeyHash, query Query) (bound uint64, _ error) {
	for record, err := range c.FindRecords(ctx, shard, query) {
		if err != nil {
			return 0, err
		} else if record.Entry.Tombstone != nil {
			bound = max(bound, record.Entry.Tombstone.GetKeyBound(record.Position, keyHash))
		}
	}
	return bound, nil
}

// listReleasedCutoffs returns those of cutoffs whose port has a release of hold within bounds.
func (c *Client) listReleasedCutoffs(ctx context.Context, bounds map[entry.ShardName]Query, cutoffs map[entry.ShardName]portCutoff, hold rules.Hold) ([]portCutoff, error) {
	var released []portCutoff
	for port, cutoff := range cutoffs {
		for event, err := range readDerivedHistory(ctx, c, port, bounds[port], hold.Key) {
			if err != nil {
				return nil, err
			}
			if name, change := holdtype.ParseEffect(event.Entry.Events[event.Index].Type, event.LacksHoldPermission); name == hold.Name && change == rules.HoldReleased {
				released = append(released, cutoff)
				break
			}
		}
	}
	return released, nil
}

// findOtherSpellingPosition returns the first position of another spelling in hold.Shard within the bounds of query, or 0.
// It reads no record, since those may be evicted.
func (c *Client) findOtherSpellingPosition(ctx context.Context, query Query, hold rules.Hold, hasAllReleases bool) (uint64, error) {
	for _, spelling := range epcis.ListSpellings(hold.Key)[1:] {
		query.Keys = append(query.Keys, []byte(spelling))
	}
	if hadLevel1, err := c.MayHaveUnlistedSpellings(ctx, hold.Shard); err != nil || !hadLevel1 || len(query.Keys) == 0 {
		return 0, err
	}
	// With hasAllReleases, only a spelling whose whole key is erased remains. One replica's list is enough, since an omitted release only keeps the hold.
	query.AllowIncomplete = query.AllowIncomplete || hasAllReleases
	for list, err := range c.FindPositions(ctx, hold.Shard, query) {
		if err != nil {
			return 0, err
		} else if len(list.Positions) != 0 {
			return list.Positions[0], nil
		}
	}
	return 0, nil
}
