package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// snapshotWaitTimeout bounds `snapshots --wait` without --timeout. Attesters of a new version replay the whole shard.
const snapshotWaitTimeout = 24 * time.Hour

type snapshotResult struct {
	Shard entry.ShardName `json:"shard"`
	// Position repeats the checkpoint, under the name that `checkpoints` uses.
	Position uint64 `json:"position"`
	view.Snapshot
	IsUsable bool `json:"usable"`
}

type snapshotsFlags struct {
	filter              view.SnapshotFilter
	shouldWait          bool
	minAttestationCount int
}

func newSnapshotsCommand(app *application) *cobra.Command {
	var flags snapshotsFlags
	command := &cobra.Command{
		Use:   "snapshots SHARD",
		Short: "List attested snapshots, or wait for one before a deploy",
		Long: `Lists the snapshots that the replicas store, with their attesters.

With --wait it prints the latest usable snapshot of one view version in each shard,
once there is one. The default is this build's custody view. Exits with 3 at --timeout.`,
		Example: "  chainlog snapshots nl/rtm\n  chainlog snapshots 'nl/*' --view-name parcels --version 2 --wait",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runSnapshots(command.Context(), arguments[0], flags)
		},
	}
	command.Flags().StringVar(&flags.filter.ViewName, "view-name", "", "only snapshots of the view `NAME`")
	command.Flags().Uint32Var(&flags.filter.ViewVersion, "version", 0, "only snapshots of this view `VERSION`")
	command.Flags().BoolVar(&flags.shouldWait, "wait", false, "wait until a snapshot has enough attestations")
	command.Flags().IntVar(&flags.minAttestationCount, "min-attestations", view.DefaultMinAttestationCount, "`COUNT` of matching attestations that makes a snapshot usable")
	return command
}

func (app *application) runSnapshots(ctx context.Context, pattern string, flags snapshotsFlags) error {
	if flags.minAttestationCount < 1 {
		return newUsageError("--min-attestations is %d; it must be at least 1", flags.minAttestationCount)
	}
	if flags.shouldWait {
		if flags.filter.ViewName = cmp.Or(flags.filter.ViewName, custody.Name); flags.filter.ViewName == custody.Name {
			flags.filter.ViewVersion = cmp.Or(flags.filter.ViewVersion, custody.Version)
		} else if flags.filter.ViewVersion == 0 {
			return newUsageError("--wait with --view-name %s needs --version", flags.filter.ViewName)
		}
	}
	shards, err := app.resolveShards(ctx, pattern)
	if err != nil {
		return err
	}
	waitContext, cancel := app.withLongTimeout(ctx, snapshotWaitTimeout)
	defer cancel()
	table := [][]string{{"SHARD", "VIEW", "VERSION", "CHECKPOINT", "ROWS", "USABLE", "ATTESTERS"}}
	for _, shard := range shards {
		snapshots := make([]view.Snapshot, 1)
		if flags.shouldWait {
			app.printNotice("waiting for a snapshot of %s version %d in %s", flags.filter.ViewName, flags.filter.ViewVersion, shard)
			snapshots[0], err = view.WaitForSnapshot(waitContext, app.logClient, shard, flags.filter, flags.minAttestationCount)
		} else if _, err = app.getCurrentHead(ctx, shard, 0); err == nil {
			snapshots, err = view.ListSnapshots(ctx, app.logClient, shard, flags.filter)
		}
		if err != nil {
			return err
		}
		for _, listed := range snapshots {
			result := snapshotResult{shard, listed.Checkpoint, listed, len(listed.Attesters) >= flags.minAttestationCount}
			app.printJSON(result)
			table = append(table, []string{
				string(shard), quoteUnprintable(listed.ViewName), fmt.Sprint(listed.ViewVersion), fmt.Sprint(listed.Checkpoint),
				fmt.Sprint(listed.RowCount), fmt.Sprint(result.IsUsable), quoteUnprintable(strings.Join(listed.Attesters, ", ")),
			})
			if listed.Disagreement != "" {
				app.printNotice("warning: attesters disagree at checkpoint %d of %s: %s", listed.Checkpoint, shard, listed.Disagreement)
			}
		}
	}
	app.printTable(table)
	return nil
}
