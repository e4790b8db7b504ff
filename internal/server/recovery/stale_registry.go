package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
)

// StaleRegistryReason identifies the refusal that a recovery of the registry ends. Decide returns it only if there is no other.
const StaleRegistryReason = "would resume under a registry that a longer one may replace"

// ErrRegistryRefused is the Evidence.LaterRegistryErr of NodeEvidence.IsRegistryRefused. No flag of the data shard overrides it.
var ErrRegistryRefused = errors.New("the registry has no leader, or has not resumed with the given heads and flags")

// findLaterRegistry returns a sign that the registry's own recovery may add records to the node's copy, or nil.
func (c *collector) findLaterRegistry(ctx context.Context) error {
	if !c.MayLackRegistryEntries || c.Begun != nil {
		return nil
	}
	if c.IsRegistryRefused {
		return ErrRegistryRefused
	}
	for _, copied := range c.DamagedCopies {
		if found, err := copied.ReadContinuation(ctx, c.RegistryEnd); err != nil {
			return fmt.Errorf("cannot read the damaged copy of the registry on node %s: %w", copied.NodeName, err)
		} else if found.LastPosition > c.RegistryEnd.Position {
			return fmt.Errorf("the damaged copy of the registry on node %s ends at position %d", copied.NodeName, found.LastPosition)
		}
	}
	if !c.Store.HasObjectStore() {
		return nil
	}
	return c.findLaterMove(ctx, c.RegistryEnd)
}

// findLaterMove fails if the registry of the store's owner has a replica set of the shard that the node's lacks, or cannot be read after end.
func (c *collector) findLaterMove(ctx context.Context, end batch.Anchor) error {
	definition, _ := c.Registry.GetShard(c.Registry.GetName())
	location := archive.Location{Bucket: c.Store.GetObjectStore(), Shard: definition.Name, ShardID: definition.ID}
	var stored storedHistories
	err := stored.addUntilStable(ctx, location, func(found *storedHistories) error {
		return found.readRegistryHistories(ctx, location, c.Registry.ListSetDigests())
	})
	if len(stored.Histories) > 0 {
		stored.readOwner(ctx, location.Bucket, c.Registry, definition.Name)
	}
	known, _ := c.Registry.GetShard(c.Request.Shard)
	for _, history := range stored.Histories {
		later, _ := history.state.GetRegistry().GetShard(known.Name)
		isCurrent := history.EpochNumber == stored.getOwnerEpoch() && history.EpochNumber >= c.Registry.GetEpochNumber()
		if isCurrent && later.ID == known.ID && len(later.ReplicaSets) > len(known.ReplicaSets) {
			return fmt.Errorf("the object store's registry, which ends at position %d, has moved shard %s since", history.Position, known.Name)
		}
	}
	if err := cmp.Or(err, joinErrorsAfter(stored.Unusable, end.Position)); err != nil {
		return fmt.Errorf("cannot use the object store's registry after position %d: %w", end.Position, err)
	}
	return nil
}

// addLaterRegistry adds LaterRegistryErr to lossErr, since the position that lossErr offers does not suffice before the registry has resumed.
func (d *decision) addLaterRegistry(lossErr error) error {
	if lossErr == nil || d.LaterRegistryErr == nil {
		return lossErr
	}
	refusal := entry.AsError(lossErr)
	return entry.Errorf(refusal.Code, "%s; but %v; recover %s first, since a longer registry may give up the shard's later receipts too",
		refusal.Message, d.LaterRegistryErr, entry.GetRegistryName(d.request.Shard.GetCountry()))
}

// checkRegistry fails if a data shard would resume with an accepted loss although its registry may be stale. A longer
// registry would reject the heads of the nodes that it has replaced, and so their receipts. A request with a position
// and without IsRegistryRefused comes from a command that has confirmed the registry, and chosen the node by it.
func (d *decision) checkRegistry(plan *Plan) error {
	acceptsLoss := d.request.AcceptsLossAfterHeads || d.request.AcceptLossAfter != nil || len(d.request.LostNodes) > 0
	if d.LaterRegistryErr == nil || !acceptsLoss || !errors.Is(d.LaterRegistryErr, ErrRegistryRefused) && d.request.AcceptsLossAfter(plan.Position) {
		return nil
	}
	return NewStaleRegistryError(d.request.Shard, d.LaterRegistryErr)
}

// NewStaleRegistryError returns the refusal with StaleRegistryReason for the named data shard.
func NewStaleRegistryError(name entry.ShardName, cause error) error {
	return entry.Errorf(entry.CodeUnsafeChange, "shard %s %s: %v; recover %s first", name, StaleRegistryReason, cause, entry.GetRegistryName(name.GetCountry()))
}
