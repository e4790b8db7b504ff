package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newShardCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "shard", Short: "Create, move and rebalance shards"}
	command.AddCommand(newShardCreateCommand(app), newShardCopyGrantsCommand(app), newShardEndorseCommand(app), newShardMoveCommand(app), newShardRebalanceCommand(app))
	return command
}

func newShardCreateCommand(app *application) *cobra.Command {
	var options operator.ShardOptions
	var source grantSource
	command := &cobra.Command{
		Use:   "create SHARD",
		Short: "Open a shard for a port, with its country's grants",
		Long: `Creates a shard on the least loaded nodes in distinct failure domains. A port without a shard writes
to its country's. The new port is split from that shard at one position, inherits all its grants with
their issuers, and takes over the port's writers. The nodes finish that even if the command is interrupted.

For a port that exists, it appends the split if the country's shard lacks it.`,
		Example: `  chainlog shard create NLAMS
  chainlog shard create nl/vli --nodes nl-1,nl-2,nl-4`,
		Args: cobra.ExactArgs(1),
		RunE: app.newShardRunner(&options.Name, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			return app.createShard(ctx, countryOperator, options, source)
		}),
	}
	command.Flags().StringSliceVar(&options.NodeNames, "nodes", nil, "put the replicas on these `NODES`")
	command.Flags().IntVar(&options.ReplicaCount, "replica-count", 0, "number `N` of replicas (default: as many as the registry has)")
	source.addFlags(command, "grants-from", "then run 'shard copy-grants' from `SHARD`")
	command.MarkFlagsMutuallyExclusive("nodes", "replica-count")
	return command
}

func (app *application) createShard(ctx context.Context, countryOperator *operator.Operator, options operator.ShardOptions, source grantSource) error {
	sourceShard, err := app.resolveCreationSource(ctx, countryOperator, source, options.Name)
	if err := cmp.Or(err, source.checkDelegatedGrants(sourceShard != "")); err != nil {
		return err
	}
	status, err := countryOperator.CreateShard(ctx, options)
	if err != nil {
		return err
	}
	var results []client.Result
	var copyCount int
	if sourceShard != "" {
		results, copyCount, err = app.copyGrants(ctx, source, sourceShard, options.Name)
	}
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	if err != nil {
		return fmt.Errorf("%s exists, but its grants are incomplete: %w; run the command again", options.Name, err)
	}
	if err := addLegalHoldsToShard(ctx, app, options.Name); err != nil {
		return err
	}
	var nodeNames []string
	for _, replica := range status.Replicas {
		nodeNames = append(nodeNames, replica.Name)
	}
	app.printResult(map[string]any{"shard": status.Shard, "nodes": nodeNames, "copied_grant_count": copyCount}, "%s is open on %v", status.Shard, nodeNames)
	return nil
}

func newShardMoveCommand(app *application) *cobra.Command {
	var move operator.Move
	var isCanceled bool
	command := &cobra.Command{
		Use:   "move SHARD [--from NODE [--to NODE]]",
		Short: "Move one replica to another node",
		Long: `Copies a shard to another node while it takes appends, and drops the old replica once the new one
votes and holds the whole history. It refuses a move that would break a majority or a failure
domain's limit. Without flags it finishes a move that was interrupted.`,
		Example: `  chainlog shard move nl/rtm --from nl-1 --to nl-4
  chainlog shard move nl/rtm --cancel`,
		Args: cobra.ExactArgs(1),
		RunE: app.newShardRunner(&move.Shard, func(ctx context.Context, countryOperator *operator.Operator, _ []string) (err error) {
			switch {
			case move.To != "" && move.From == "":
				return newUsageError("--to needs --from, the node that gives up its replica")
			case isCanceled:
				err = countryOperator.CancelMove(ctx, move.Shard)
			default:
				err = countryOperator.MoveReplica(ctx, move)
			}
			if err == nil {
				app.printText("%s has no move in progress", move.Shard)
			}
			return err
		}),
	}
	command.Flags().StringVar(&move.From, "from", "", "the `NODE` that gives up its replica")
	command.Flags().StringVar(&move.To, "to", "", "the `NODE` that receives it (default: the least loaded one that is safe)")
	command.Flags().BoolVar(&isCanceled, "cancel", false, "return to the nodes from before the open move")
	command.MarkFlagsMutuallyExclusive("cancel", "from")
	return command
}

func newShardRebalanceCommand(app *application) *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:     "rebalance COUNTRY",
		Short:   "Move replicas until the nodes hold equally many",
		Example: "  chainlog shard rebalance nl --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			moves, err := countryOperator.PlanRebalance(ctx)
			if err != nil {
				return err
			}
			if len(moves) == 0 {
				app.printText("%s is as balanced as its failure domains allow", countryOperator.Country)
			}
			if !isDryRun {
				return countryOperator.RunMoves(ctx, moves)
			}
			for _, move := range moves {
				app.printResult(move, "would move %s from %s to %s", move.Shard, move.From, move.To)
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "print the moves, and change nothing")
	return command
}
