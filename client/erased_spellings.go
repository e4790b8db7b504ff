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
func ListEventTargets(shardID entry.Hash, record *Record, index int, key []byte) []entry.Target {
	event := &record.Entry.Events[index]
	targets := []entry.Target{{KeyHash: event.KeyHash, Position: record.Position, Index: index}}
	if _, change := holdtype.ParseType(event.Type); change != holdtype.Opened || entry.HashKey(shardID, key) != event.KeyHash {
		return targets
	}
	if link, isUnlisted := epcis.NormalizeUnlisted(key); isUnlisted {
		targets = append(targets, entry.Target{KeyHash: epcis.HashHoldReference(shardID, link), Position: record.Position, Index: index})
	}
	return targets
}

// FindHoldReferences maps each of canonicalKeys to its references from ListEventTargets.
func (c *Client) FindHoldReferences(ctx context.Context, shard entry.ShardName, canonicalKeys []string) (map[string][]entry.Target, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	references := map[string][]entry.Target{}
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
			for _, target := range record.Entry.Tombstone.Targets {
				if key, isReference := keysByHash[target.KeyHash]; isReference && target.Position != 0 && target.Position < record.Position {
					references[key] = append(references[key], target)
				}
			}
		}
	}
	return references, nil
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
