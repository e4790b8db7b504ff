package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/erasure"
)

func newRetentionCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "retention", Short: "Erase events automatically by age"}
	command.AddCommand(newSetRetentionCommand(app), newShowRetentionCommand(app))
	return command
}

func newSetRetentionCommand(app *application) *cobra.Command {
	var periodText, preparePath string
	command := &cobra.Command{
		Use:   "set SHARDS --erase-after DURATION",
		Short: "Have the shards erase every event of that age",
		Long: `Sets the age at which the named shards erase each event that has no legal hold. They start at once with
the events that are already older, and erasure cannot be undone. It needs the configure and erase permissions.

DURATION is an integer with the unit s, m (minutes), h, d or y. "never" ends the policy.

Ages are measured by a retention clock that ignores steps of the nodes' clocks, and stands still while all
replicas are down. This command sets it to the time of this machine, or to the shard's if that is earlier.`,
		Example: "  chainlog retention set 'nl/*' --erase-after 7y\n  chainlog retention set nl/rtm --erase-after never",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			period, err := entry.ParseRetentionPeriod(periodText)
			if err != nil {
				return err
			}
			return app.setRetention(command.Context(), arguments[0], period, preparePath)
		},
	}
	command.Flags().StringVar(&periodText, "erase-after", "", "the `DURATION` for which events are kept")
	command.MarkFlagsOneRequired("erase-after")
	addPrepareFlag(command, &preparePath)
	return command
}

func (app *application) setRetention(ctx context.Context, pattern string, period entry.RetentionPeriod, preparePath string) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	shards, err := erasure.ResolveShards(ctx, logClient, pattern)
	if err != nil {
		return err
	}
	covered, err := logClient.AddPredecessors(ctx, shards)
	if err != nil {
		return err
	}
	for _, predecessor := range covered[len(shards):] {
		app.printNotice("events from before a port had its own shard are in %s, whose policy stays as it is", predecessor)
	}
	return app.runShardChange(ctx, shardChange{shards: shards, scope: client.ProposalScope{Pattern: pattern}, preparePath: preparePath,
		planEntries: func(context.Context, *client.Client, entry.ShardName) ([]entry.Entry, error) {
			return []entry.Entry{client.NewRetentionPolicy(period)}, nil
		}})
}

func newShowRetentionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "show SHARDS",
		Short:   "Print the retention policy and its progress",
		Long:    "Prints each shard's policy, the retention clock at its last sweep, and the position up to which events are erased or held.",
		Example: "  chainlog retention show 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, shards, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			for _, shard := range shards {
				status, err := app.logClient.GetRetention(command.Context(), shard)
				if err != nil {
					return err
				}
				app.printResult(struct {
					client.RetentionStatus
					Period string `json:"erase_after"`
				}{status, status.EraseAfter.String()}, "%s", describeRetention(status))
			}
			return nil
		},
	}
}

func describeRetention(status client.RetentionStatus) string {
	if status.EraseAfter == 0 {
		return fmt.Sprintf("%s has no retention policy", status.Shard)
	}
	if status.RecoveryPosition != 0 {
		return fmt.Sprintf("%s erases nothing: the recovery at position %d has suspended its policy of %s (position %d) until it is set again",
			status.Shard, status.RecoveryPosition, status.EraseAfter, status.PolicyPosition)
	}
	return fmt.Sprintf("%s erases events after %s (policy at position %d). As of %s, positions up to %d are due, and those up to %d are erased or held",
		status.Shard, status.EraseAfter, status.PolicyPosition, status.Clock.Format(time.RFC3339), status.CutoffPosition, status.SweptPosition)
}

func describePolicyErasure(policy audit.PolicyErasure) string {
	if policy.EraseAfter == 0 {
		return fmt.Sprintf("retention was ended at position %d", policy.PolicyPosition)
	}
	description := fmt.Sprintf("the retention policy at position %d (erase after %s) erased %d events", policy.PolicyPosition, policy.EraseAfter, policy.EventCount)
	if policy.EventCount > 0 {
		description += fmt.Sprintf(", at positions %d to %d", policy.FirstPosition, policy.LastPosition)
	}
	return description
}
