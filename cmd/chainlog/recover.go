package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/operator"
)

func init() { registerCommand(groupOperate, newRecoverCommand) }

func newRecoverCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "recover SHARD",
		Short: "Resume a shard whose replicas cannot elect a leader",
		Long: `Resumes a shard from the most recent log on the nodes that answer. Run it only when 'status' names it:
after a reboot with a node gone for good, or when a majority has lost its data. A majority of the
nodes must run, even with empty disks. A shard that has a leader is left alone. 'nl/*' includes
the registry.

Entries that only the missing or damaged replicas hold are lost, so start every node that can start.`,
		Example: "  chainlog recover 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shards, err := app.resolveShardsAndRegistry(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return app.runOperation(command.Context(), shards[0].GetCountry(), nil, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
				return errors.Join(client.MapShards(shards, func(shard entry.ShardName) error { return app.recoverShard(ctx, countryOperator, shard) })...)
			})
		},
	}
}

func (app *application) recoverShard(ctx context.Context, countryOperator *operator.Operator, shard entry.ShardName) error {
	nodeName, err := countryOperator.RecoverShard(ctx, shard)
	switch {
	case err != nil:
	case nodeName == "":
		app.printResult(map[string]any{"shard": shard, "recovered": false}, "%s has a leader and was left alone", shard)
	default:
		app.printResult(map[string]any{"shard": shard, "recovered": true, "node": nodeName}, "%s continues from the log on %s", shard, nodeName)
	}
	return err
}
