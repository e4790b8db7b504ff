package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// AllHolds is an element of RemovableHolds that stands for every hold. An erasure then reads no history.
const AllHolds = "all"

// maxListedHolds limits the holds in an error message.
const maxListedHolds = 10

// RemovableHolds names the customs holds that an erasure may remove, each by the event type that opens it,
// such as "customs_hold.vet".
type RemovableHolds []string

// ValidateTypes fails if an element is neither the type of a hold nor AllHolds.
func (r RemovableHolds) ValidateTypes() error {
	for _, eventType := range r {
		if _, change := holdtype.ParseType(eventType); change != holdtype.Opened && eventType != AllHolds {
			return entry.Errorf(entry.CodeInvalidArgument, "%.80q is not the event type of a hold; expected customs_hold, customs_hold.NAME or %q", eventType, AllHolds)
		}
	}
	return nil
}

// CheckHolds fails with entry.CodeUnsafeChange unless r covers the results of FindErasedHolds.
// If that search has failed, only AllHolds covers them.
func (r RemovableHolds) CheckHolds(holds []ErasedHold, searchErr error) error {
	if slices.Contains(r, AllHolds) {
		return nil
	}
	if searchErr != nil {
		cause := entry.AsError(searchErr)
		return entry.Errorf(cause.Code, "the erasure may remove a customs hold, because the keys' histories were not read: %s", cause.Message)
	}
	holds = slices.DeleteFunc(slices.Clone(holds), func(hold ErasedHold) bool {
		return slices.ContainsFunc(r, func(eventType string) bool {
			name, change := holdtype.ParseType(eventType)
			return change == holdtype.Opened && name == hold.Name
		})
	})
	if len(holds) == 0 {
		return nil
	}
	var descriptions []string
	for _, hold := range holds[:min(len(holds), maxListedHolds)] {
		descriptions = append(descriptions, hold.String())
	}
	if len(holds) > maxListedHolds {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", len(holds)-maxListedHolds))
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the erasure would remove %s", strings.Join(descriptions, ", "))
}

// Erase appends the entries of PlanErasure for the results of epcis.ListSpellings. The error is that of the first planning.
// It plans a tombstone again if its condition fails, and refuses it with entry.CodeUnsafeChange if a hold was opened meanwhile.
// A tombstone that AppendTombstones bisects is Saved only if all its parts are; otherwise some of its keys may be erased.
func (c *Client) Erase(ctx context.Context, shard entry.ShardName, keys ...[]byte) ([]Result, error) {
	entries, err := c.PlanErasure(ctx, shard, listSpellings(keys...)...)
	if err != nil {
		return nil, err
	}
	planAgain := func(targets []entry.Target) ([]entry.Entry, error) { return c.planTombstones(ctx, shard, nil, targets) }
	results := make([]Result, len(entries))
	for index, parts := range c.appendTombstoneParts(ctx, shard, entries, planAgain) {
		results[index] = mergeTombstoneParts(parts)
	}
	return results, nil
}

// mergeTombstoneParts returns the first result that is not Saved, or else the last, which has the highest position.
func mergeTombstoneParts(parts []TombstoneResult) Result {
	if index := slices.IndexFunc(parts, func(part TombstoneResult) bool { return part.Outcome != Saved }); index >= 0 {
		return parts[index].Result
	}
	return parts[len(parts)-1].Result
}

// PlanErasure returns the tombstones that erase every earlier event of keys, for AppendEntries or
// Prepare. Tombstone i covers the entry.MaxTargets keys from index i*entry.MaxTargets.
// Each key is taken as it is spelled, so pass the results of epcis.ListSpellings.
//
// It fails with entry.CodeUnsafeChange if a key or its container has an open customs hold. That check needs the read permission.
// A tombstone is refused with entry.CodeConditionFailed if one of those gets an event after the check. A proposal's file omits that condition.
func (c *Client) PlanErasure(ctx context.Context, shard entry.ShardName, keys ...[]byte) ([]entry.Entry, error) {
	return c.PlanErasureWithHolds(ctx, shard, nil, keys...)
}

// PlanErasureWithHolds is PlanErasure for keys that may have the holds in removable.
func (c *Client) PlanErasureWithHolds(ctx context.Context, shard entry.ShardName, removable RemovableHolds, keys ...[]byte) ([]entry.Entry, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	targets := make([]entry.Target, len(keys))
	for i, key := range keys {
		targets[i].KeyHash = entry.HashKey(shardID, key)
	}
	return c.planTombstones(ctx, shard, removable, targets)
}

// PlanEventErasure returns the tombstone that erases the event at (position, index). It needs the read permission.
// It fails with entry.CodeUnsafeChange if the event packs its key into a container with an open hold that removable lacks.
func (c *Client) PlanEventErasure(ctx context.Context, shard entry.ShardName, position uint64, index int, removable ...string) ([]entry.Entry, error) {
	head, isConfirmed, err := c.GetHead(ctx, shard, 0)
	if err == nil && !isConfirmed && position > head.Size {
		head, err = c.GetConfirmedHead(ctx, shard, 0)
	}
	if err != nil {
		return nil, err
	}
	if position == 0 || position > head.Size {
		return nil, entry.Errorf(entry.CodeNotFound, "shard %s has positions 1 to %d, not %d", shard, head.Size, position)
	}
	record, err := c.GetRecord(ctx, shard, position)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= len(record.Entry.Events) {
		return nil, entry.Errorf(entry.CodeNotFound, "the %s entry at position %d has %d events, so there is no index %d",
			record.Entry.Kind, position, len(record.Entry.Events), index)
	}
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	return c.planTombstones(ctx, shard, removable, ListEventTargets(shardID, &record, index, record.Entry.Events[index].Key))
}

func (c *Client) planTombstones(ctx context.Context, shard entry.ShardName, removable RemovableHolds, targets []entry.Target) ([]entry.Entry, error) {
	if err := removable.ValidateTypes(); err != nil {
		return nil, err
	}
	if slices.Contains(removable, AllHolds) {
		return entry.NewTombstones(targets), nil
	}
	report, searchErr := c.FindErasedHolds(ctx, shard, targets, 0)
	if err := removable.CheckHolds(report.Holds, searchErr); err != nil {
		return nil, err
	}
	return report.NewTombstones(targets)
}
