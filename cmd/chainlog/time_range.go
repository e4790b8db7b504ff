package main

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// timeRange is the log times from since on and before until. A zero bound is open.
type timeRange struct{ since, until time.Time }

func addTimeFlag(flags *pflag.FlagSet, value *time.Time, name, usage string) {
	flags.TimeVar(value, name, time.Time{}, []string{time.RFC3339, time.DateOnly}, usage)
	flags.Lookup(name).DefValue = ""
}

func (r *timeRange) addFlags(flags *pflag.FlagSet) {
	addTimeFlag(flags, &r.since, "since", "print only what was saved from `TIME` on: RFC 3339, or a date in UTC")
	addTimeFlag(flags, &r.until, "until", "print only what was saved before `TIME`")
}

func (r timeRange) checkOrder() error {
	if !r.until.IsZero() && r.until.Before(r.since) {
		return newUsageError("--until is %s, before --since %s", r.until.Format(time.RFC3339Nano), r.since.Format(time.RFC3339Nano))
	}
	return nil
}

func (r timeRange) containsTimestamp(timestamp int64) bool {
	logTime := time.UnixMicro(timestamp)
	return !logTime.Before(r.since) && (r.until.IsZero() || logTime.Before(r.until))
}

func (r timeRange) filterEvents(events iter.Seq2[custody.Event, error]) iter.Seq2[custody.Event, error] {
	return func(yield func(custody.Event, error) bool) {
		events(func(event custody.Event, err error) bool {
			return err == nil && !r.containsTimestamp(event.Timestamp) || yield(event, err)
		})
	}
}

// readTimeRange is readShard for the positions of options.times.
func (app *application) readTimeRange(ctx context.Context, shard entry.ShardName, options readOptions) error {
	since, until := options.times.since, options.times.until
	switch {
	case since.IsZero() && until.IsZero():
		return app.readShard(ctx, shard, options)
	case options.isFollowing || !since.IsZero() && options.after.Position != 0:
		return newUsageError("--follow excludes --since and --until, and --after excludes --since")
	}
	head, err := app.getCurrentHead(ctx, shard, options.minPosition)
	if err = cmp.Or(options.times.checkOrder(), err); err != nil {
		return err
	}
	first, end := uint64(entry.GenesisPosition), min(cmp.Or(options.to, head.Size), head.Size)+1
	if !until.IsZero() {
		end, err = app.logClient.FindFirstPosition(ctx, shard, until, end-1)
	}
	if err == nil && !since.IsZero() {
		first, err = app.logClient.FindFirstPosition(ctx, shard, since, end-1)
		if first > options.from {
			// The position is from the present chain, so the proxy has no earlier delivery to compare.
			options.from, app.proxyCursors = first, nil
		}
	}
	if err != nil || first >= end {
		return err
	}
	options.to = end - 1
	return app.readShard(ctx, shard, options)
}

// findAuditStart returns the audit.Options.FirstPosition for flags: with --since, the last checkpoint before that time, or 0.
func (app *application) findAuditStart(ctx context.Context, shard entry.ShardName, flags rangeFlags) (uint64, error) {
	if flags.times.since.IsZero() {
		return flags.fromCheckpoint, nil
	} else if flags.fromCheckpoint != 0 {
		return 0, newUsageError("--since and --from-checkpoint exclude each other")
	}
	head, _, err := app.logClient.GetHead(ctx, shard, 0)
	if err != nil {
		return 0, err
	}
	first, err := app.logClient.FindFirstPosition(ctx, shard, flags.times.since, head.Size)
	if err != nil || first == entry.GenesisPosition {
		return 0, err
	}
	checkpoint, err := app.logClient.GetCheckpoint(ctx, shard, first-1)
	if entry.GetCode(err) == entry.CodeNotFound {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return checkpoint.Position, nil
}
