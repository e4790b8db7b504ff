package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// EventReference names one event. Its fields other than Position are zero unless they were given, and must agree with the log.
type EventReference struct {
	Key       string
	Shard     entry.ShardName
	Position  uint64
	Index     *int
	KeyHash   entry.KeyHash
	ChainHash entry.Hash
}

// groupEvents returns events by shard. A position means nothing without its shard.
func groupEvents(events []EventReference, shards []entry.ShardName) (map[entry.ShardName][]EventReference, error) {
	groups := map[entry.ShardName][]EventReference{}
	for _, event := range events {
		if event.Shard == "" && len(shards) > 1 {
			return nil, entry.Errorf(entry.CodeInvalidArgument, `position %d could be in any of %v; name one shard, or give the line a "shard"`, event.Position, shards)
		}
		shard := cmp.Or(event.Shard, shards[0])
		if !slices.Contains(shards, shard) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "the event at position %d is in %s, but the command names only %v; name that shard too, or remove the line", event.Position, shard, shards)
		}
		groups[shard] = append(groups[shard], event)
	}
	return groups, nil
}

// planEvents plans the erasure of events. If their entries are unavailable, each needs its index and key hash.
func planEvents(ctx context.Context, c *Client, shard entry.ShardName, events []EventReference) (ErasurePlan, error) {
	plan, err := matchEvents(ctx, c, shard, events)
	if code := entry.GetCode(err); code != entry.CodeUnavailable && code != entry.CodeRangeUnavailable && code != entry.CodeTimeout {
		return plan, err
	}
	plan = ErasurePlan{SearchErr: err}
	for _, event := range events {
		if event.Index == nil || event.KeyHash == (entry.KeyHash{}) || event.ChainHash != (entry.Hash{}) {
			return ErasurePlan{}, err
		}
		plan.Targets = append(plan.Targets, entry.Target{KeyHash: event.KeyHash, Position: event.Position, Index: *event.Index})
	}
	return plan, nil
}

func matchEvents(ctx context.Context, c *Client, shard entry.ShardName, events []EventReference) (ErasurePlan, error) {
	s, err := newErasureScanner(ctx, c, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return ErasurePlan{}, err
	}
	s.checksLinks = true
	eventsByPosition := map[uint64][]EventReference{}
	for _, event := range events {
		if event.Position == 0 || event.Position > s.lastPosition {
			return ErasurePlan{}, entry.Errorf(entry.CodeNotFound, "shard %s has positions 1 to %d, not %d", shard, s.lastPosition, event.Position)
		}
		eventsByPosition[event.Position] = append(eventsByPosition[event.Position], event)
	}
	positions := slices.Sorted(maps.Keys(eventsByPosition))
	for record, err := range c.StreamRecords(ctx, shard, positions) {
		if err != nil {
			return ErasurePlan{}, err
		}
		for _, event := range eventsByPosition[record.Position] {
			target, err := resolveTarget(event, &record)
			if err == nil {
				err = checkNotAlias(shardID, &record, target.Index)
			}
			if err != nil {
				return ErasurePlan{}, err
			}
			if _, isListed := s.matchIndexes[target]; !isListed {
				s.matchIndexes[target], s.matches = len(s.matches), append(s.matches, ErasureMatch{target: target})
			}
		}
	}
	err = s.scanPositions(ctx, positions)
	return s.buildPlan(), err
}

// resolveTarget returns the event of record that reference names, if it agrees with all that reference says about it.
func resolveTarget(reference EventReference, record *Record) (entry.Target, error) {
	events, target := record.Entry.Events, entry.Target{Position: record.Position}
	if reference.Index != nil {
		target.Index = *reference.Index
	} else if len(events) > 1 {
		return target, entry.Errorf(entry.CodeInvalidArgument, `the entry at position %d has %d events; choose one with --index, or in a file with "index"`, record.Position, len(events))
	}
	if target.Index < 0 || target.Index >= len(events) {
		return target, entry.Errorf(entry.CodeNotFound, "the %s entry at position %d has %d events, so there is no index %d", record.Entry.Kind, record.Position, len(events), target.Index)
	}
	event := &events[target.Index]
	newMismatchError := func(field string, actual, given any) error {
		return entry.Errorf(entry.CodeInvalidArgument, "event %d at position %d has %s %q, not %q", target.Index, record.Position, field, actual, given)
	}
	switch target.KeyHash = event.KeyHash; {
	case reference.ChainHash != entry.Hash{} && reference.ChainHash != record.ChainHash:
		return target, newMismatchError("chain hash", record.ChainHash, reference.ChainHash)
	case reference.KeyHash != entry.KeyHash{} && reference.KeyHash != event.KeyHash:
		return target, newMismatchError("key hash", event.KeyHash, reference.KeyHash)
	case reference.Key != "" && !event.IsStub() && epcis.NormalizeIdentifier(reference.Key) != epcis.NormalizeIdentifier(string(event.Key)):
		return target, newMismatchError("key", event.Key, reference.Key)
	}
	return target, nil
}
