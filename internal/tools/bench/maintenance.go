package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// writeHistory appends HistoryFactor events to each key of the shard, one to an
// entry, and waits until the attesters have snapshotted a checkpoint after them.
func (r *writerRunner) writeHistory(ctx context.Context) error {
	source := newEventSource(&r.plan.Workload, r.shard.Keys)
	err := r.appendSetupEntries(ctx, r.shard.Name, r.plan.HistoryFactor*r.shard.Keys, func(index int) entry.Entry {
		source.fillHistoryEvent(&source.events[0], uint64(index%r.shard.Keys))
		return entry.Entry{Kind: entry.KindEvents, Events: source.events[:1]}
	})
	if err != nil {
		return fmt.Errorf("write the history of %s: %w", r.shard.Name, err)
	}
	checkpoint, err := r.client.CreateCheckpoint(ctx, r.shard.Name)
	if err != nil || r.shard.Views < attesterCount {
		return err
	}
	_, err = view.WaitForSnapshot(ctx, r.client, r.shard.Name, view.SnapshotFilter{ViewName: custody.Name, MinCheckpoint: checkpoint.Position}, attesterCount)
	return err
}

// appendCheckpoints appends four checkpoints in each Retention. Each expires rows and causes a snapshot.
func (r *writerRunner) appendCheckpoints(ctx context.Context) error {
	interval := r.plan.Retention / 4
	for at := interval; at < r.plan.Duration; at += interval {
		if err := r.clock.waitUntil(ctx, at); err != nil {
			return err
		}
		if _, err := r.client.CreateCheckpoint(ctx, r.shard.Name); err != nil {
			return fmt.Errorf("append a checkpoint to %s: %w", r.shard.Name, err)
		}
	}
	return nil
}

// eraseKeys erases evenly spaced keys at the event time, and then compacts every replica.
func (r *writerRunner) eraseKeys(ctx context.Context) error {
	keys := make([][]byte, int(math.Round(float64(r.shard.Keys)*r.plan.EraseFraction)))
	for index := range keys {
		keys[index] = appendKey(nil, uint64((float64(index)+0.5)/float64(len(keys))*float64(r.shard.Keys)))
	}
	if err := r.clock.waitUntil(ctx, r.plan.getEventTime()); err != nil || len(keys) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	shardID, err := r.client.GetShardID(ctx, r.shard.Name)
	if err != nil {
		return err
	}
	targets := make([]entry.Target, len(keys))
	for index, key := range keys {
		targets[index].KeyHash = entry.HashKey(shardID, key)
	}
	var position uint64
	for _, result := range r.client.AppendEntries(ctx, r.shard.Name, entry.NewTombstones(targets)...) {
		position, err = max(position, result.Receipt.Position), cmp.Or(err, result.Err)
	}
	if err != nil {
		return fmt.Errorf("erase %d keys of %s: %w", len(keys), r.shard.Name, err)
	}
	erasedAt := r.clock.getElapsed()
	if err := operator.CompactShard(ctx, r.client, r.shard.Name, position, nil); err != nil {
		return fmt.Errorf("compact %s: %w", r.shard.Name, err)
	}
	r.result.ErasureTime, r.result.CompactionTime = erasedAt-r.plan.getEventTime(), r.clock.getElapsed()-erasedAt
	return nil
}

// countReplicaBytes returns, on the first worker of a run with a restart, what all nodes have sent to consumers.
func (w *worker) countReplicaBytes(ctx context.Context) (total uint64, err error) {
	if w.Index != 0 || !w.plan.RestartViews {
		return 0, nil
	}
	countries := w.client.ListCountries()
	counts := make([]uint64, len(countries))
	err = wait.VisitConcurrently(ctx, len(countries), len(countries), func(ctx context.Context, index int) error {
		// A node that is too busy to answer in time is asked again; leaving it out would understate the total.
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		return wait.RetryUntilSuccess(ctx, pollInterval, func() error {
			statuses, err := operator.ListNodeStatuses(ctx, w.client, countries[index])
			counts[index] = 0
			for _, status := range statuses {
				if counts[index] += status.SentBytes; status.State == operator.StateUnreachable {
					err = fmt.Errorf("node %s is unreachable", status.Name)
				}
			}
			return err
		})
	})
	for _, count := range counts {
		total += count
	}
	return total, err
}
