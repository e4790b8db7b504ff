package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newStoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "store", Short: "Hand a country's object store over after a recovery"}
	command.AddCommand(&cobra.Command{
		Use:   "take-over SHARDS",
		Short: "Make this cluster the only one that changes its object store",
		Long: `An object store belongs to one cluster and epoch. After a recovery with --head, --accept-loss-after or
--lost-node, the nodes only read it, and 'status' reports store_not_owned until you run this command.

The former owner stops writing, and this cluster's erasures then rewrite the objects. So do not run it
in a rehearsal that uses the store of a running country.`,
		Example: "  chainlog store take-over 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shards, err := app.resolveShards(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return errors.Join(client.MapShards(shards, func(shard entry.ShardName) error {
				return app.runOperation(command.Context(), shard.GetCountry(), nil, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
					epochNumber, err := countryOperator.TakeOverStore(ctx, shard)
					if err == nil {
						app.printResult(map[string]any{"shard": shard, "epoch": epochNumber}, "epoch %d of %s owns its objects", epochNumber, shard)
					}
					return err
				})
			})...)
		},
	})
	return command
}
