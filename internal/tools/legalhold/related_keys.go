package legalhold

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// listRelated returns the keys that an event relates to its own, in one direction.
type listRelated func(event *entry.Event) []string

// listContainers also follows a link that does not count, which can only hold more.
func listContainers(event *entry.Event) []string {
	var link struct{ Packing struct{ Parent string } }
	if event.Type == entry.LinkType && json.Unmarshal(event.Payload, &link) == nil && link.Packing.Parent != "" {
		return []string{link.Packing.Parent}
	}
	if facts, _ := epcis.ParseFacts(event.Key, event.Payload); facts.Packing != 0 {
		return []string{facts.Container}
	}
	return nil
}

func listContents(event *entry.Event) []string { return epcis.ListChildren(event.Key, event.Payload) }

// ResolveKeys returns the spellings with an event, in any shard, of namedKeys, of all that has ever been in them, and of all that they
// have ever been in. It fails with entry.CodeNotFound for a named key without an event, unless caseName already holds it.
func (c *Country) ResolveKeys(ctx context.Context, caseName string, namedKeys []string) ([]string, error) {
	hasEvent := map[string]bool{}
	for _, direction := range []listRelated{listContents, listContainers} {
		if err := c.visitRelated(ctx, namedKeys, direction, hasEvent); err != nil {
			return nil, err
		}
	}
	isFound := map[string]bool{}
	for spelling := range hasEvent {
		isFound[epcis.NormalizeIdentifier(spelling)] = true
	}
	for _, key := range namedKeys {
		canonical := epcis.NormalizeIdentifier(key)
		isHeld := slices.ContainsFunc(c.Shards, func(shard entry.ShardName) bool {
			return len(subtractHashes(c.hashKeys(shard, []string{canonical}), c.states[shard].holds[caseName].KeyHashes)) == 0
		})
		if isHeld {
			hasEvent[canonical] = true
		} else if !isFound[canonical] {
			return nil, entry.Errorf(entry.CodeNotFound, "key %.80q has no event in the country that is not erased, so nothing was held; check its spelling", key)
		}
	}
	return slices.Collect(maps.Keys(hasEvent)), nil
}

// visitRelated adds to hasEvent the stored spellings of keys and of those that direction reaches from them. Each round reads one level.
func (c *Country) visitRelated(ctx context.Context, keys []string, direction listRelated, hasEvent map[string]bool) error {
	queries, isVisited := map[entry.ShardName]client.Query{}, map[string]bool{}
	for _, shard := range c.Shards {
		queries[shard] = client.Query{}
	}
	for len(keys) > 0 {
		var nextKeys []string
		for event, err := range c.client.ReadMergedHistory(ctx, queries, keys...) {
			if err != nil {
				return err
			}
			content := &event.Entry.Events[event.Index]
			if content.IsStub() {
				continue
			}
			hasEvent[string(content.Key)] = true
			for _, related := range direction(content) {
				if !isVisited[related] && epcis.CheckQueryKey(related) == nil {
					nextKeys, isVisited[related] = append(nextKeys, related), true
				}
			}
			if len(isVisited) > verifier.MaxHeldKeyHashes {
				return entry.Errorf(entry.CodeLimitExceeded, "the keys have had over %d contents or containers, which is a shard's limit; name fewer or smaller ones", verifier.MaxHeldKeyHashes)
			}
		}
		keys = nextKeys
	}
	return nil
}
