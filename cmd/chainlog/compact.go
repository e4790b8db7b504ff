package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newCompactCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "compact SHARD",
		Short: "Delete erased content from every replica now",
		Long: `Deletes the content that tombstones erase from the segments, write-ahead log, snapshots and caches of
every replica, without waiting for the erasure deadline. It exits with 0 only when all replicas have
finished. It waits for one that is down, and says so; --timeout bounds the wait. Like erase, for a
port it also covers its country's shard if that is older. With a wildcard, it also waits until each
object store has an intact copy of the registry.

Views delete their own copies. A backup is compacted by the next 'chainlog backup'.`,
		Example: "  chainlog compact nl/rtm\n  chainlog compact 'nl/*' --timeout 10m",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, shards, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			return app.runOperation(command.Context(), shards[0].GetCountry(), nil, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
				err := errors.Join(client.MapShards(shards, func(shard entry.ShardName) error {
					result, err := countryOperator.Compact(ctx, shard)
					if err == nil {
						app.printResult(result, "%s is compacted up to position %d on %s", shard, result.Position, strings.Join(result.Replicas, ", "))
					}
					return err
				})...)
				if err != nil || !strings.Contains(arguments[0], "*") && !shards[0].IsRegistry() {
					return err
				}
				return countryOperator.StoreRegistry(ctx)
			})
		},
	}
}
