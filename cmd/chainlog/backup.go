package main

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
)

func newBackupCommand(app *application) *cobra.Command {
	var options backup.UpdateOptions
	command := &cobra.Command{
		Use:   "backup SHARD DIRECTORY",
		Short: "Copy shards and their registry to a directory, verifying every entry",
		Long: `Copies the entries that DIRECTORY lacks from the running cluster, up to the current signed head, and
deletes from the whole backup what their tombstones erase. An interrupted run leaves the previous
backup usable, and the next one continues it. The key needs the read permission. To copy from a replica
that has lost its majority, first raise max_staleness in its node's configuration file.

DIRECTORY holds records in clear text. Keep it in their country, and run backup at least as often as
erased content must disappear from it.`,
		Example: "  chainlog backup 'nl/*' /backup/nl\n  chainlog backup 'nl/*' /backup/nl --scrub",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runBackup(command.Context(), arguments[0], arguments[1], options)
		},
	}
	command.Flags().BoolVar(&options.Scrub, "scrub", false, "also read what earlier runs copied, and replace damaged records")
	return command
}

func (app *application) runBackup(ctx context.Context, pattern, directory string, options backup.UpdateOptions) (err error) {
	if _, err := app.openClient(); err != nil {
		return err
	}
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	country := shards[0].GetCountry()
	registryID, err := app.logClient.GetShardID(ctx, entry.GetRegistryName(country))
	if err != nil {
		return err
	}
	destination, err := backup.Create(directory, country, registryID, app.newLevelLogger(slog.LevelWarn))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	if shards, err = app.addStoredPredecessors(ctx, destination, shards); err != nil {
		return err
	}
	bar := app.newResultProgressBar(-1, "copying entries")
	defer bar.Finish() //nolint:errcheck // A bar that cannot be drawn does not affect the result.
	options.OnProgress = func(recordCount int) { _ = bar.Add(recordCount) }
	_, isWildcard := parseWildcard(pattern)
	return destination.Run(ctx, app.logClient, backup.RunOptions{UpdateOptions: options, Shards: shards, CoversCountry: isWildcard, OnResult: app.printBackupResult})
}

func (app *application) printBackupResult(result backup.UpdateResult) {
	if !result.IsConfirmed {
		app.printNotice("warning: no majority of %s answered; its backup ends at position %d, which may be behind", result.Shard, result.Position)
	}
	app.printResult(result, "%s is backed up to position %d: %d entries copied, %d erased, %d repaired",
		result.Shard, result.Position, result.CopiedCount, result.ErasedCount, result.RepairedCount)
	_ = app.flushOutput() // The flush at the end reports the error.
}

// addStoredPredecessors returns shards, and each shard in destination that holds the earlier events of a port among them.
func (app *application) addStoredPredecessors(ctx context.Context, destination *backup.Backup, shards []entry.ShardName) ([]entry.ShardName, error) {
	stored, err := destination.ListStoredShards()
	if err != nil {
		return nil, err
	}
	covered, err := app.logClient.AddPredecessors(ctx, shards)
	return slices.DeleteFunc(covered, func(shard entry.ShardName) bool {
		return !slices.Contains(shards, shard) && !slices.Contains(stored, shard)
	}), err
}
