package client

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// FindUnlistedSpellings returns, in ascending order, the unlisted spellings of keys that have an event which is
// not erased; see [epcis.NormalizeUnlisted]. It reads the records of FindUnlistedPositions.
func (c *Client) FindUnlistedSpellings(ctx context.Context, shard entry.ShardName, keys []string, bounds Query) ([]string, error) {
	spellings := map[string]bool{}
	for part := range slices.Chunk(keys, proof.MaxSelectorKeys) {
		links := map[string]bool{}
		for positions, err := range c.FindUnlistedPositions(ctx, shard, part, bounds) {
			if err != nil {
				return nil, err
			}
			for _, key := range part {
				links[epcis.NormalizeIdentifier(key)] = true
			}
			for record, err := range c.StreamRecords(ctx, shard, positions) {
				if err != nil {
					return nil, err
				}
				for i := 0; record.Rejected == nil && i < len(record.Entry.Events); i++ {
					if link, isUnlisted := epcis.NormalizeUnlisted(record.Entry.Events[i].Key); isUnlisted && links[link] {
						spellings[string(record.Entry.Events[i].Key)] = true
					}
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(spellings)), nil
}

// FindUnlistedPositions yields, in ascending parts, the positions of the events under unlisted spellings of
// up to proof.MaxSelectorKeys keys. It uses only From, To and AllowIncomplete of bounds. An error ends the sequence.
//
// A replica lists only the events whose keys it had when it built its index. The result is
// therefore the union of a majority's lists, and is not proved to be complete.
func (c *Client) FindUnlistedPositions(ctx context.Context, shard entry.ShardName, keys []string, bounds Query) iter.Seq2[[]uint64, error] {
	return func(yield func([]uint64, error) bool) {
		shardID, err := c.GetShardID(ctx, shard)
		if err != nil {
			yield(nil, err)
			return
		}
		var keyHashes []entry.KeyHash
		for _, key := range keys {
			if keyHash, hasSpellings := epcis.HashUnlisted(shardID, key); hasSpellings {
				keyHashes = append(keyHashes, keyHash)
			}
		}
		if len(keyHashes) == 0 {
			return
		}
		scope, err := c.resolveQuery(ctx, shard, bounds)
		for scope.Selector = proof.NewKeySetSelector(keyHashes); err == nil && scope.FirstPosition <= scope.TreeSize; {
			var list proof.PositionList
			if list, err = c.fetchPositionUnion(ctx, shard, scope, bounds.AllowIncomplete); err == nil && len(list.Positions) > 0 && !yield(list.Positions, nil) {
				return
			}
			scope.FirstPosition = list.LastPosition + 1
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// fetchPositionUnion returns scope with the positions that any replica of a majority lists, in the range that all of them cover.
func (c *Client) fetchPositionUnion(ctx context.Context, shard entry.ShardName, scope proof.PositionList, allowIncomplete bool) (proof.PositionList, error) {
	fetch := func(ctx context.Context, endpoint Endpoint) (SignedPositionList, error) {
		return c.fetchPositions(ctx, endpoint, shard, scope, maxRequestPositions, true)
	}
	if allowIncomplete {
		list, err := CallReplicas(ctx, c, shard, fetch)
		return list.PositionList, err
	}
	lists, err := callMajority(ctx, c, shard, fetch, func(SignedPositionList, SignedPositionList) bool { return true })
	union := scope
	union.LastPosition = scope.TreeSize
	for _, list := range lists {
		union.Positions, union.LastPosition = append(union.Positions, list.Positions...), min(union.LastPosition, list.LastPosition)
	}
	slices.Sort(union.Positions)
	union.Positions = slices.DeleteFunc(slices.Compact(union.Positions), func(position uint64) bool { return position > union.LastPosition })
	return union, err
}

// cloneWithCanonicalKeys returns a shallow copy of events, with the results of epcis.NormalizeKey.
func cloneWithCanonicalKeys(events []entry.Event) []entry.Event {
	events = slices.Clone(events)
	for index := range events {
		events[index].Key = epcis.NormalizeKey(events[index].Key)
	}
	return events
}

// listSpellings returns the distinct results of epcis.ListSpellings for keys.
func listSpellings(keys ...[]byte) (spellings [][]byte) {
	isListed := map[string]bool{}
	for _, key := range keys {
		for _, spelling := range epcis.ListSpellings(string(key)) {
			if !isListed[spelling] {
				spellings, isListed[spelling] = append(spellings, []byte(spelling)), true
			}
		}
	}
	return spellings
}

// hasNoncanonicalKey reports the refusal of an entry that an earlier release signed. A replica
// that has not learned of the feature level could still admit a delayed copy.
func hasNoncanonicalKey(result Result) bool {
	return entry.GetCode(result.Err) == entry.CodeNoncanonicalKey
}
