package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

type legalHoldOptions struct{ key, caseName, preparePath string }

func newLegalHoldCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "legal-hold", Short: "Protect keys from erasure"}
	command.AddCommand(newAddHoldCommand(app), newReleaseHoldCommand(app), newListHoldsCommand(app))
	return command
}

func newAddHoldCommand(app *application) *cobra.Command {
	var options legalHoldOptions
	command := &cobra.Command{
		Use:   "add SHARDS --key KEY --case TEXT",
		Short: "Refuse every erasure of a key's events",
		Long: `Places a legal hold on the key's earlier and later events, in each spelling, and on the containers that
it has been packed into. Run it again to add later containers. For a port it also covers its country's
shard if that is older. It needs the configure and read permissions.

The case stays in the log for good, so put no personal data in it.`,
		Example: "  chainlog legal-hold add 'nl/*' --key RCXU1234565 --case 2027-0142",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, shards, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			ctx := command.Context()
			links, err := app.findOtherHostLinks(ctx, shards, []string{options.key})
			if err != nil {
				return err
			}
			entries, err := app.logClient.PlanLegalHold(ctx, shards, options.key, options.caseName, links...)
			if err != nil {
				return err
			}
			return app.runShardChange(ctx, shardChange{shards: shards, preparePath: options.preparePath,
				planEntries: func(_ context.Context, _ *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
					return []entry.Entry{entries[shard]}, nil
				}})
		},
	}
	options.addFlags(command)
	command.MarkFlagsOneRequired("key")
	command.MarkFlagsOneRequired("case")
	return command
}

func (o *legalHoldOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.key, "key", "", "the held `KEY`, in any spelling")
	command.Flags().StringVar(&o.caseName, "case", "", "`TEXT` that names the case")
	addPrepareFlag(command, &o.preparePath)
}

func newReleaseHoldCommand(app *application) *cobra.Command {
	var options legalHoldOptions
	command := &cobra.Command{
		Use:   "release SHARDS [--key KEY] [--case TEXT]",
		Short: "End the legal hold of a key, or all holds of a case",
		Long: `Ends the holds that match all given flags. A key that is held for several cases needs --case.
Unless SHARDS names a port's country shard, that keeps a hold which is older than the port, which
the port lacks, or which another port has.
It needs the configure, erase and read permissions.`,
		Example: "  chainlog legal-hold release 'nl/*' --key RCXU1234565 --case 2027-0142",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if flags := command.Flags(); flags.Changed("key") && options.key == "" || flags.Changed("case") && options.caseName == "" {
				return newUsageError("--key and --case must not be empty")
			}
			named, shards, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			releases, err := app.planReleases(command.Context(), named, shards, options)
			if err != nil {
				return err
			}
			return app.runShardChange(command.Context(), shardChange{shards: shards, preparePath: options.preparePath,
				emptyErr: entry.Errorf(entry.CodeNotFound, "no legal hold in %s matches; 'chainlog legal-hold list' shows them", arguments[0]),
				planEntries: func(_ context.Context, _ *client.Client, shard entry.ShardName) (entries []entry.Entry, _ error) {
					for _, id := range releases[shard] {
						entries = append(entries, entry.Entry{Kind: entry.KindReleaseHold, ReleaseHold: &entry.ReleaseHold{ID: id}})
					}
					return entries, nil
				}})
		},
	}
	options.addFlags(command)
	command.MarkFlagsOneRequired("key", "case")
	return command
}

// planReleases returns the IDs to release in each of shards, which are named followed by their predecessors.
func (app *application) planReleases(ctx context.Context, named, shards []entry.ShardName, options legalHoldOptions) (map[entry.ShardName][]entry.HoldID, error) {
	releases, caseName := map[entry.ShardName][]entry.HoldID{}, options.caseName
	for _, shard := range shards {
		holds, err := app.logClient.GetLegalHolds(ctx, shard)
		if err != nil {
			return nil, err
		}
		for _, hold := range holds.ListHolds() {
			if options.key != "" && hold.ID != entry.ComputeHoldID(hold.Case, epcis.NormalizeIdentifier(options.key)) || options.caseName != "" && hold.Case != options.caseName {
				continue
			}
			if caseName = cmp.Or(caseName, hold.Case); hold.Case != caseName {
				return nil, newUsageError("key %q is held for the cases %q and %q; select one with --case", options.key, caseName, hold.Case)
			}
			releases[shard] = append(releases[shard], hold.ID)
		}
	}
	for _, predecessor := range shards[len(named):] {
		if err := app.limitPredecessorReleases(ctx, predecessor, named, releases); err != nil {
			return nil, err
		}
	}
	return releases, nil
}

// limitPredecessorReleases leaves in releases only those holds of an unnamed predecessor that were added through a named port, and that no other port has.
func (app *application) limitPredecessorReleases(ctx context.Context, predecessor entry.ShardName, named []entry.ShardName, releases map[entry.ShardName][]entry.HoldID) error {
	if len(releases[predecessor]) == 0 {
		return nil
	}
	ports, err := app.logClient.ResolveShardList(ctx, string(predecessor)+"/*")
	if err != nil {
		return err
	}
	isAddedThroughPort := map[entry.HoldID]bool{}
	keepHolds := func(isKept func(entry.HoldID) bool, reason string) {
		if slices.ContainsFunc(releases[predecessor], isKept) {
			app.printNotice("%s keeps the holds that %s; name it to release them there", predecessor, reason)
			releases[predecessor] = slices.DeleteFunc(releases[predecessor], isKept)
		}
	}
	for _, port := range ports {
		if port == predecessor {
			continue
		}
		getHolds, reason := app.logClient.GetLegalHolds, fmt.Sprintf("%s also has", port)
		if slices.Contains(named, port) {
			getHolds, reason = app.logClient.GetInheritedHolds, fmt.Sprintf("are older than %s", port)
		}
		holds, err := getHolds(ctx, port)
		if err != nil {
			return fmt.Errorf("check whether %s needs the hold in %s: %w", port, predecessor, err)
		}
		keepHolds(holds.IsOpen, reason)
		for _, id := range releases[port] {
			isAddedThroughPort[id] = true
		}
	}
	keepHolds(func(id entry.HoldID) bool { return !isAddedThroughPort[id] }, "no named port has")
	return nil
}

func newListHoldsCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list SHARDS",
		Short:   "Print the open legal holds",
		Long:    "Prints each shard's open holds, oldest first. The log records only a key's hash, so a key without events is not shown.",
		Example: "  chainlog legal-hold list 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, shards, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			var holds []client.LegalHold
			keys := map[entry.HoldID]string{}
			for _, shard := range shards {
				shardHolds, err := app.logClient.ListLegalHolds(command.Context(), shard)
				if err != nil {
					return err
				}
				for _, hold := range shardHolds {
					holds, keys[hold.ID] = append(holds, hold), cmp.Or(keys[hold.ID], hold.Key)
				}
			}
			for _, hold := range holds {
				hold.Key = keys[hold.ID]
				app.printResult(hold, "%s", describeLegalHold(hold))
			}
			if len(holds) == 0 {
				app.printText("%s has no legal hold", arguments[0])
			}
			return nil
		},
	}
}

func describeLegalHold(hold client.LegalHold) string {
	key := fmt.Sprintf("key %q", hold.Key)
	if hold.Key == "" {
		key = "a key without events"
	}
	description := fmt.Sprintf("%s: case %q holds %s since position %d (%s)", hold.Shard, hold.Case, key, hold.Position, hold.Time.Format(time.RFC3339))
	if hold.KeyHashCount == 0 {
		description += "; inherited, so it covers every key until it is added to this port"
	}
	return description
}
