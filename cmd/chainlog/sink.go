package main

import (
	"context"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/sink"
)

func newSinkCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "sink", Short: "Keep a database equal to the events that are not erased"}
	command.AddCommand(newPostgresSinkCommand(app))
	return command
}

func newPostgresSinkCommand(app *application) *cobra.Command {
	var databaseURL string
	command := &cobra.Command{
		Use:   "postgres SHARDS",
		Short: "Copy events to PostgreSQL, and delete them when they are erased",
		Long: `Keeps the table chainlog_events equal to the shards' verified events that are not erased. It creates
its tables, prints "ready", and runs until it is stopped. It resumes from the table chainlog_cursors,
and copies a shard again if a restore has lost entries that it had copied. With 'nl/*' it also follows
the shards that the country opens later. Its key needs the read permission.

Give the password in PGPASSWORD or ~/.pgpass, since other users can see a command line.`,
		Example: "  chainlog sink postgres 'nl/*' --database postgres://customs@db.example.nl/customs",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, logger := command.Context(), app.newLogger()
			shards, err := app.resolveShards(ctx, arguments[0])
			if err != nil {
				return err
			}
			openCtx, cancel := app.withTimeout(ctx)
			defer cancel()
			database, err := sink.OpenPostgres(openCtx, databaseURL, func() (*client.Client, error) { return createClient(app) }, logger)
			if err != nil {
				return err
			}
			defer database.Close()
			if err := app.printReady(); err != nil {
				return err
			}
			return followShards(ctx, app.logClient, arguments[0], shards, entry.PermissionRead, database.CopyShard)
		},
	}
	command.Flags().StringVar(&databaseURL, "database", "", "connection `URL` (default: from PGHOST, PGDATABASE and the like)")
	return command
}

// followShards calls follow concurrently for shards, and for each that the wildcard pattern gains. The first error ends all calls.
func followShards(ctx context.Context, logClient *client.Client, pattern string, shards []entry.ShardName, permission entry.Permissions, follow func(context.Context, entry.ShardName) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		group.Go(func() error { return follow(ctx, shard) })
	}
	if country, isWildcard := parseWildcard(pattern); isWildcard {
		for shard := range client.WatchPermittedShards(ctx, logClient, []string{country}, shards, permission) {
			group.Go(func() error { return follow(ctx, shard) })
		}
	}
	return group.Wait()
}
