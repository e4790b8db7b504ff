package client

import (
	"cmp"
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

// RemovableHolds names the customs holds that an erasure may take from a key or add to one, each by the event type that opens it,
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

// CheckPermission fails with entry.CodePermissionDenied if shard has the hold rule, and the key of c could not release one of the holds there.
// The replicas cannot tell which holds a tombstone removes, so only this check applies the rule to an erasure.
func (r RemovableHolds) CheckPermission(ctx context.Context, c *Client, shard entry.ShardName) error {
	if len(r) == 0 || c.signer == nil {
		return nil
	}
	// Any issuer can add grants to a key, so the paging ends at the first that suffice.
	query := newHeldGrantsQuery(c.signer.GetPublicKey())
	query.isSufficient = func(state *writerState) bool { return r.checkGrants(state) == nil }
	state, err := c.getAgreedGrants(ctx, shard, query)
	// The refusal of a tombstone names the reason why a key has no grant.
	if err != nil || len(state.grants) == 0 {
		return err
	}
	return r.checkGrants(state)
}

func (r RemovableHolds) checkGrants(state *writerState) error {
	for _, eventType := range r {
		// AllHolds gives the empty name, whose release type is a prefix of every other.
		name, _ := holdtype.ParseType(eventType)
		releaseType := holdtype.FormatReleaseType(name)
		// Before the hold rule, no grant is denied holds or has the permission.
		if !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool {
			return !grant.isDeniedHolds && (!grant.Permissions.Contains(entry.PermissionHold) || grant.AllowsType(releaseType))
		}) {
			return entry.Errorf(entry.CodePermissionDenied, "--remove-hold %s needs a grant in %s with the permission hold and the type %s; nothing was erased", eventType, state.shard, releaseType)
		}
	}
	return nil
}

func (r RemovableHolds) hasAll() bool { return slices.Contains(r, AllHolds) }

// CheckHolds fails with entry.CodeUnsafeChange unless r covers holds.
// If the search for them has failed, only AllHolds covers them.
func (r RemovableHolds) CheckHolds(holds []ErasedHold, searchErr error) error {
	if r.hasAll() {
		return nil
	}
	if searchErr != nil {
		cause := entry.AsError(searchErr)
		return entry.Errorf(cause.Code, "the erasure may remove a customs hold, because the keys' histories were not read: %s", cause.Message)
	}
	if holds = r.listUnnamedHolds(holds); len(holds) == 0 {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the erasure would %s", describeChanges(holds))
}

func (r RemovableHolds) listUnnamedHolds(holds []ErasedHold) []ErasedHold {
	return slices.DeleteFunc(slices.Clone(holds), func(hold ErasedHold) bool { return r.namesHold(hold.Name) })
}

func (r RemovableHolds) namesHold(holdName string) bool {
	return slices.ContainsFunc(r, func(eventType string) bool {
		name, change := holdtype.ParseType(eventType)
		return change == holdtype.Opened && name == holdName
	})
}

func describeChanges(holds []ErasedHold) string {
	var descriptions []string
	for _, hold := range holds[:min(len(holds), maxListedHolds)] {
		descriptions = append(descriptions, hold.DescribeChange())
	}
	if len(holds) > maxListedHolds {
		descriptions = append(descriptions, fmt.Sprintf("and change %d more", len(holds)-maxListedHolds))
	}
	return strings.Join(descriptions, ", ")
}

// Erase is PlanErasureRequest and AppendErasure for every spelling of keys in shard. It returns one result for each planned tombstone.
// A tombstone that AppendTombstones bisects is Saved only if all its parts are; otherwise some of its keys may be erased.
//
// An error without results means that nothing was erased. With results, it is an ErasurePlan.SpellingErr, a TombstoneResult.CheckErr or that of StoreTombstones.
func (c *Client) Erase(ctx context.Context, shard entry.ShardName, keys ...[]byte) (results []Result, _ error) {
	request := ErasureRequest{Shards: []entry.ShardName{shard}, CoversUnmatchedKeys: true}
	for _, key := range keys {
		request.Keys = append(request.Keys, string(key))
	}
	plans, err := c.PlanErasureRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, parts := range c.appendPlan(ctx, &plans[0]) {
		results = append(results, mergeTombstoneParts(parts))
		for _, part := range parts {
			err = cmp.Or(err, part.CheckErr)
		}
	}
	return results, cmp.Or(err, plans[0].SpellingErr, c.StoreTombstones(ctx, results))
}

// mergeTombstoneParts returns the first result that is not Saved, or else the last, which has the highest position.
func mergeTombstoneParts(parts []TombstoneResult) Result {
	if index := slices.IndexFunc(parts, func(part TombstoneResult) bool { return part.Outcome != Saved }); index >= 0 {
		return parts[index].Result
	}
	return parts[len(parts)-1].Result
}

// PlanErasure returns the tombstones that erase every earlier event of keys in shard, in their order, for AppendEntries or Prepare.
// It covers no other spelling, and not the events that a port has in its country's shard. PlanErasureRequest does.
//
// It fails with entry.CodeUnsafeChange if that would change the open customs holds of a key. That check needs the read permission.
// A tombstone is refused with entry.CodeConditionFailed if a key or its container gets an event in shard after the check. A proposal's file omits that condition.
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
		if err := checkNotAliasKey(string(key)); err != nil {
			return nil, err
		}
		targets[i].KeyHash = entry.HashKey(shardID, key)
	}
	return c.planTombstones(ctx, shard, removable, targets)
}

// PlanEventErasure returns the tombstone that erases the event at (position, index). It needs the read permission.
// It fails with entry.CodeUnsafeChange if that would change the open holds of a key, unless removable names them.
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
	if err := checkNotAlias(shardID, &record, index); err != nil {
		return nil, err
	}
	return c.planTombstones(ctx, shard, removable, []entry.Target{{KeyHash: record.Entry.Events[index].KeyHash, Position: position, Index: index}})
}

func (c *Client) planTombstones(ctx context.Context, shard entry.ShardName, removable RemovableHolds, targets []entry.Target) ([]entry.Entry, error) {
	if err := removable.ValidateTypes(); err != nil {
		return nil, err
	}
	if removable.hasAll() {
		return entry.NewTombstones(targets), nil
	}
	return c.newHoldCheck([]entry.ShardName{shard}, removable).planTombstones(ctx, shard, targets)
}
