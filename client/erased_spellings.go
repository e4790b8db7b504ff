package client

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ListEventTargets returns the targets that erase the event at index of record, which must share a tombstone. key is that event's,
// or nil if unknown. A hold under an unlisted spelling gets a second target, its epcis.HashHoldReference: the stub does not show its shipment.
// Their tombstone needs key in its HoldKeys.
func ListEventTargets(shardID entry.Hash, record *Record, index int, key []byte) []entry.Target {
	event := &record.Entry.Events[index]
	targets := []entry.Target{{KeyHash: event.KeyHash, Position: record.Position, Index: index}}
	if _, change := holdtype.ParseType(event.Type); change != holdtype.Opened || entry.HashKey(shardID, key) != event.KeyHash {
		return targets
	}
	if _, reference, isUnlisted := epcis.HashHoldTargets(shardID, key); isUnlisted {
		targets = append(targets, entry.Target{KeyHash: reference, Position: record.Position, Index: index})
	}
	return targets
}

// setHoldKeys sets the HoldKeys of tombstones. storedKeys maps each hold reference among their targets to its event's key.
func setHoldKeys(tombstones []entry.Entry, storedKeys map[entry.Target][]byte) {
	for index := 0; index < len(tombstones) && len(storedKeys) != 0; index++ {
		tombstone := tombstones[index].Tombstone
		for _, target := range tombstone.Targets {
			if key, isReference := storedKeys[target]; isReference {
				tombstone.HoldKeys = append(tombstone.HoldKeys, key)
			}
		}
	}
}

// FindHoldReferences maps each of canonicalKeys to the targets of the holds that have a reference to it from ListEventTargets.
// A replica checks a reference against the target beside it, so one without a target that matches its event does not count.
func (c *Client) FindHoldReferences(ctx context.Context, shard entry.ShardName, canonicalKeys []string) (map[string][]entry.Target, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	references := map[string][]entry.Target{}
	if mayHaveSpellings, err := c.MayHaveUnlistedSpellings(ctx, shard); err != nil || !mayHaveSpellings {
		return references, err
	}
	for chunk := range slices.Chunk(canonicalKeys, proof.MaxSelectorKeys) {
		keysByHash := map[entry.KeyHash]string{}
		for _, key := range chunk {
			keysByHash[epcis.HashHoldReference(shardID, key)] = key
		}
		for record, err := range c.FindRecords(ctx, shard, Query{keyHashes: slices.Collect(maps.Keys(keysByHash))}) {
			if err != nil {
				return nil, err
			}
			if record.Entry.Tombstone == nil {
				continue
			}
			for address, keyHashes := range record.Entry.Tombstone.GroupEventTargets() {
				for index := 0; index < len(keyHashes) && len(keyHashes) == 2 && address.Position < record.Position; index++ {
					if key, isReference := keysByHash[keyHashes[index]]; isReference {
						references[key] = append(references[key], entry.Target{KeyHash: keyHashes[1-index], Position: address.Position, Index: address.Index})
					}
				}
			}
		}
	}
	for key, targets := range references {
		if references[key], err = c.selectHoldTargets(ctx, shard, targets); err != nil {
			return nil, err
		}
	}
	return references, nil
}

// selectHoldTargets returns the targets that match the event of a hold.
func (c *Client) selectHoldTargets(ctx context.Context, shard entry.ShardName, targets []entry.Target) (selected []entry.Target, _ error) {
	for _, target := range targets {
		record, err := c.GetRecord(ctx, shard, target.Position)
		if err != nil {
			return nil, err
		}
		if record.Rejected == nil && target.Index < len(record.Entry.Events) {
			event := &record.Entry.Events[target.Index]
			if _, change := holdtype.ParseType(event.Type); change == holdtype.Opened && event.KeyHash == target.KeyHash {
				selected = append(selected, target)
			}
		}
	}
	return selected, nil
}

// IsErasedHoldOf reports whether the erased hold at index of record is known to have had an unlisted spelling
// of canonicalKey. record must be among that key's FindUnlistedPositions, and like those the result is not proved.
func (c *Client) IsErasedHoldOf(ctx context.Context, shard entry.ShardName, canonicalKey string, record *Record, index int) (bool, error) {
	keyHash := record.Entry.Events[index].KeyHash
	if !slices.ContainsFunc(record.Entry.Events, func(other entry.Event) bool {
		link, isUnlisted := epcis.NormalizeUnlisted(other.Key)
		return other.KeyHash != keyHash && (other.IsStub() || isUnlisted && link == canonicalKey)
	}) {
		return true, nil
	}
	scope, err := c.resolveQuery(ctx, shard, Query{From: record.Position, To: record.Position})
	if err != nil {
		return false, err
	}
	scope.Selector = proof.Selector{KeyHash: epcis.HashUnlistedHold(canonicalKey, keyHash)}
	list, err := c.fetchPositionUnion(ctx, shard, scope, false)
	return len(list.Positions) != 0, err
}

// hasHoldReference reports whether targets begin with two results of one call of ListEventTargets. A plan has all such pairs first.
func hasHoldReference(targets []entry.Target) bool {
	return len(targets) > 1 && targets[0].Position != 0 && targets[0].Position == targets[1].Position && targets[0].Index == targets[1].Index
}

// MayHaveUnlistedSpellings reports whether shard has existed at entry.FeatureLevelInitial. It needs no majority.
func (c *Client) MayHaveUnlistedSpellings(ctx context.Context, shard entry.ShardName) (bool, error) {
	state, err := c.GetCachedRegistry(ctx, shard.GetCountry())
	return err == nil && state.MayHaveUnlistedSpellings(shard), err
}
