package legalhold

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// partWindowSize is the number of positions in one read for the further entries of a packing.
	partWindowSize = 1000
	// maxPartGap ends that search in log time. A writer sends the entries of one event together.
	maxPartGap = time.Minute
)

// listRelated returns the keys that an event, which is not erased, relates to its own in one direction.
type listRelated func(ctx context.Context, event *client.HistoryEvent) ([]string, error)

// listContainers also follows a link that does not count, which can only hold more.
func listContainers(_ context.Context, event *client.HistoryEvent) ([]string, error) {
	content := &event.Entry.Events[event.Index]
	var link struct{ Packing struct{ Parent string } }
	if content.Type == entry.LinkType && json.Unmarshal(content.Payload, &link) == nil && link.Packing.Parent != "" {
		return []string{link.Packing.Parent}, nil
	}
	if facts, _ := epcis.ParseFacts(content.Key, content.Payload); facts.Packing != 0 {
		return []string{facts.Container}, nil
	}
	return nil, nil
}

// listContents reads the children's own events if the parent's may omit them. For a packing above entry.MaxEntryBytes, the parent's
// event is alone in its entry and keeps the first element of each list. The children's fill the next entries of its stream.
func (c *Country) listContents(ctx context.Context, event *client.HistoryEvent) (_ []string, err error) {
	const listCount = 3
	content := &event.Entry.Events[event.Index]
	parent, children := epcis.NormalizeIdentifier(string(content.Key)), epcis.ListChildren(content.Key, content.Payload)
	if len(children) == 0 || len(children) > listCount || len(event.Entry.Events) > 1 {
		return children, nil
	}
	part, err := c.findNextEntry(ctx, event.Shard, children, event.Position)
	for ; part != nil; part, err = c.findNextOfStream(ctx, event.Shard, part) {
		packed, size := listPackedKeys(part.Entry.Events, parent), epcis.MeasureEntry(part.Entry.Events)
		if children = append(children, packed...); len(packed) == 0 || !size.MayContinueIn(size) {
			break
		}
	}
	return children, err
}

// findNextEntry returns the first entry of any of keys after position, or nil.
func (c *Country) findNextEntry(ctx context.Context, shard entry.ShardName, keys []string, position uint64) (*client.Record, error) {
	query := client.Query{From: position + 1}
	for _, key := range keys {
		query.Keys = append(query.Keys, []byte(key))
	}
	for record, err := range c.client.FindRecords(ctx, shard, query) {
		if err != nil {
			return nil, err
		}
		return &record, nil
	}
	return nil, nil
}

// listPackedKeys returns the normalized keys of those of events that pack them into parent, or unpack them.
func listPackedKeys(events []entry.Event, parent string) (keys []string) {
	for index := range events {
		if facts, _ := epcis.ParseFacts(events[index].Key, events[index].Payload); facts.Container == parent {
			keys = append(keys, epcis.NormalizeIdentifier(string(events[index].Key)))
		}
	}
	return keys
}

// findNextOfStream returns the entry that follows previous in its stream within maxPartGap, or nil.
func (c *Country) findNextOfStream(ctx context.Context, shard entry.ShardName, previous *client.Record) (*client.Record, error) {
	head, err := c.client.GetConfirmedHead(ctx, shard, previous.Position)
	for from := previous.Position + 1; err == nil && from <= head.Size; from += partWindowSize {
		var positions []uint64
		for position := from; position <= min(from+partWindowSize-1, head.Size); position++ {
			positions = append(positions, position)
		}
		for record, err := range c.client.StreamRecords(ctx, shard, positions) {
			if err != nil || record.Timestamp > previous.Timestamp+maxPartGap.Microseconds() {
				return nil, err
			} else if record.Rejected == nil && record.Entry.Grant == previous.Entry.Grant && record.Entry.Stream == previous.Entry.Stream {
				return &record, nil
			}
		}
	}
	return nil, err
}

// ResolveKeys returns the spellings with an event, in any shard, of namedKeys, of all that has ever been in them, and of all that they
// have ever been in. It fails with entry.CodeNotFound for a named key without an event, unless caseName already holds it.
func (c *Country) ResolveKeys(ctx context.Context, caseName string, namedKeys []string) ([]string, error) {
	return c.resolveKeys(ctx, caseName, namedKeys, c.listContents, listContainers)
}

// ResolveNamedKeys is ResolveKeys without contents and containers.
func (c *Country) ResolveNamedKeys(ctx context.Context, caseName string, namedKeys []string) ([]string, error) {
	return c.resolveKeys(ctx, caseName, namedKeys, func(context.Context, *client.HistoryEvent) ([]string, error) { return nil, nil })
}

func (c *Country) resolveKeys(ctx context.Context, caseName string, namedKeys []string, directions ...listRelated) ([]string, error) {
	hasEvent := map[string]bool{}
	for _, direction := range directions {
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
			relatedKeys, err := direction(ctx, &event)
			if err != nil {
				return err
			}
			for _, related := range relatedKeys {
				if !isVisited[related] && epcis.CheckQueryKey(related) == nil {
					nextKeys, isVisited[related] = append(nextKeys, related), true
				}
			}
			if len(isVisited) > verifier.MaxHeldKeyHashes {
				return entry.Errorf(entry.CodeLimitExceeded, "the keys have had over %d contents or containers, which is a shard's limit; name fewer or smaller ones, or hold only the named keys with --named-only", verifier.MaxHeldKeyHashes)
			}
		}
		keys = nextKeys
	}
	return nil
}
