package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func newRecoverCommand(app *application) *cobra.Command {
	var headPaths, lostNodes []string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "recover SHARD",
		Short: "Resume a shard whose replicas cannot elect a leader",
		Long: `Resumes a shard from the most recent log on the nodes that answer. Run it only when 'status' names it:
after a reboot with a node gone for good, or when a majority has lost its data. A majority of the
nodes must run, even with empty disks. A shard that has a leader is left alone. 'nl/*' includes
the registry.

Entries that only the missing or damaged replicas hold are lost, so start every node that can start.
If a node that does not answer may hold the only copy of an entry, it needs --lost-node.
A lost revocation makes its key valid again, so the command first names the grants to review.

A shard that was restored from a backup needs --head, and resumes only if it reaches every head
given. Give the backup's heads, and all newer ones that views and other consumers have saved.
A head that a running shard does not reach, or whose shard is gone, makes it exit with 5.`,
		Example: "  chainlog recover 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			heads, err := loadKnownHeads(headPaths)
			if err != nil {
				return err
			}
			if err := app.checkHeadOrigins(command.Context(), arguments[0], heads); err != nil {
				return err
			}
			shards, err := app.resolveShardsAndRegistry(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return app.runOperation(command.Context(), shards[0].GetCountry(), nil, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
				return errors.Join(client.MapShards(shards, func(shard entry.ShardName) error {
					return app.recoverShard(ctx, countryOperator, shard, heads[shard], lostNodes, isDryRun)
				})...)
			})
		},
	}
	command.Flags().StringArrayVar(&headPaths, "head", nil, "a signed head, or a directory of them, at `PATH`; may be repeated")
	command.Flags().StringSliceVar(&lostNodes, "lost-node", nil, "accept the loss of the entries that only `NODE` holds; may be repeated")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "name the grants to review, and resume nothing")
	return command
}

func (app *application) recoverShard(ctx context.Context, countryOperator *operator.Operator, shard entry.ShardName, heads []proof.Head, lostNodes []string, isDryRun bool) error {
	if err := countryOperator.CheckAbsentReplicas(ctx, shard, lostNodes); err != nil {
		return err
	}
	grants, err := app.reviewGrants(ctx, countryOperator, shard)
	if err != nil {
		return err
	}
	if isDryRun {
		app.printResult(map[string]any{"shard": shard, "recovered": false, "grants_to_review": grants}, "%s has %d grants to review and was left alone", shard, len(grants))
		return nil
	}
	nodeName, err := countryOperator.RecoverShard(ctx, shard, heads...)
	if err == nil {
		err = countryOperator.CheckKnownHeads(ctx, shard, heads)
	}
	switch {
	case err != nil:
	case nodeName == "":
		app.printResult(map[string]any{"shard": shard, "recovered": false}, "%s has a leader and was left alone", shard)
	default:
		app.printResult(map[string]any{"shard": shard, "recovered": true, "node": nodeName, "grants_to_review": grants}, "%s continues from the log on %s", shard, nodeName)
	}
	return err
}
