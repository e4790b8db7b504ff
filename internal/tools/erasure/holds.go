package erasure

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// findOpenHolds returns the results of client.Client.FindErasedHolds, without those that another spelling or one of
// shards has released. A hold whose release cannot be searched counts as open.
func findOpenHolds(ctx context.Context, logClient *client.Client, shard entry.ShardName, shards []entry.ShardName, targets []entry.Target, position uint64) (client.HoldReport, error) {
	report, err := logClient.FindErasedHolds(ctx, shard, targets, position, shards...)
	queries := map[entry.ShardName]client.Query{}
	for _, other := range shards {
		queries[other] = client.Query{}
	}
	queries[shard] = client.Query{To: position}
	var open []client.ErasedHold
	isOpen := map[client.ErasedHold]bool{}
	for _, hold := range report.Holds {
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
	report.Holds = open
	return report, err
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

// AppendTombstones appends the tombstones of plan, which r.PlanErasure returned, as client.Client.AppendTombstones does.
// It checks a tombstone again if one of its keys has received an event since the plan.
func (r *Request) AppendTombstones(ctx context.Context, logClient *client.Client, plan *Plan) []client.TombstoneResult {
	return logClient.AppendTombstones(ctx, plan.Shard, plan.Tombstones, func(targets []entry.Target) ([]entry.Entry, error) {
		report, searchErr := findOpenHolds(ctx, logClient, plan.Shard, plan.containerShards, targets, 0)
		if err := r.RemovableHolds.CheckHolds(report.Holds, searchErr); err != nil {
			return nil, err
		}
		return report.NewTombstones(targets)
	})
}
