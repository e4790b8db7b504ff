package erasure

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// findOpenHolds returns the results of client.Client.FindErasedHolds, without those that another spelling or one of
// shards has released. A hold whose release cannot be searched counts as open.
func findOpenHolds(ctx context.Context, logClient *client.Client, shard entry.ShardName, shards []entry.ShardName, targets []entry.Target, bounds client.Query) (open []client.ErasedHold, _ error) {
	holds, err := logClient.FindErasedHolds(ctx, shard, targets, bounds, shards...)
	queries := map[entry.ShardName]client.Query{}
	for _, other := range shards {
		queries[other] = client.Query{}
	}
	queries[shard] = client.Query{To: bounds.To}
	isOpen := map[client.ErasedHold]bool{}
	for _, hold := range holds {
		// The contents of a container share its holds.
		opening := hold
		opening.Target = entry.Target{}
		if _, isResolved := isOpen[opening]; !isResolved && hold.Key != "" {
			_, isUnreleased, err := custody.ResolveHold(ctx, logClient, queries, custody.Hold{Name: hold.Name, Key: hold.Key, Shard: hold.Shard, Position: hold.Position, Time: hold.Time})
			isOpen[opening] = isUnreleased || err != nil
		}
		if isOpen[opening] || hold.Key == "" {
			open = append(open, hold)
		}
	}
	return open, err
}

// checkHolds is client.RemovableHolds.CheckHolds with the choices of the commands.
func checkHolds(removable client.RemovableHolds, holds []client.ErasedHold, searchErr error) error {
	switch err := removable.CheckHolds(holds, searchErr); {
	case err == nil:
		return nil
	case searchErr != nil:
		return fmt.Errorf("%w\nNothing was erased. Fix the cause, or skip the check with --remove-hold %s", err, client.AllHolds)
	default:
		return fmt.Errorf("%w\nNothing was erased. Have each hold released first, or name it with --remove-hold TYPE", err)
	}
}

// CheckProposal fails if a tombstone of proposal that is not yet saved would remove a hold that removable lacks.
func CheckProposal(ctx context.Context, logClient *client.Client, proposal *client.Proposal, removable client.RemovableHolds) error {
	if err := removable.ValidateTypes(); err != nil || slices.Contains(removable, client.AllHolds) {
		return err
	}
	targets := map[entry.ShardName][]entry.Target{}
	for _, proposed := range proposal.Entries {
		if proposed.Entry.Tombstone == nil {
			continue
		}
		if isUsed, err := logClient.IsSequenceUsed(ctx, proposed); err != nil || !isUsed {
			targets[proposed.Shard] = append(targets[proposed.Shard], proposed.Entry.Tombstone.Targets...)
		}
	}
	shards := slices.Sorted(maps.Keys(targets))
	for _, shard := range shards {
		holds, searchErr := findOpenHolds(ctx, logClient, shard, shards, targets[shard], client.Query{})
		if err := checkHolds(removable, holds, searchErr); err != nil {
			return err
		}
	}
	return nil
}

// CheckConcurrentHolds fails if a tombstone has removed a hold that was opened after the plan's search.
// results is parallel to the plan's tombstones.
func (p *Plan) CheckConcurrentHolds(ctx context.Context, logClient *client.Client, removable client.RemovableHolds, results []client.Result) error {
	if slices.Contains(removable, client.AllHolds) {
		return nil
	}
	var removed []client.ErasedHold
	for index, tombstone := range entry.NewTombstones(p.Targets) {
		// Up to this position, the shard has received nothing but the plan's tombstones.
		position := results[index].Receipt.Position
		if position <= p.searchedPosition+uint64(index)+1 {
			continue
		}
		holds, err := findOpenHolds(ctx, logClient, p.Shard, nil, tombstone.Tombstone.Targets, client.Query{From: p.searchedPosition + 1, To: position - 1})
		if err != nil {
			return fmt.Errorf("the tombstones are saved, but the search for holds that were opened meanwhile failed: %w", err)
		}
		removed = append(removed, holds...)
	}
	if err := removable.CheckHolds(removed, nil); err != nil {
		return entry.Errorf(entry.CodeUnsafeChange, "the tombstones are saved, and have removed holds that were opened while the command ran; have them appended again: %v", removed)
	}
	return nil
}
