package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
)

func newRestoreCommand(app *application) *cobra.Command {
	var uploadsMissing bool
	var storeFlags storeRestoreFlags
	command := &cobra.Command{
		Use:   "restore [SHARD DIRECTORY] --config NODE_CONFIG",
		Short: "Fill a stopped node's disk from a backup or from the object store",
		Long: `Verifies a backup from the registry's genesis and installs it in the data directory of a stopped node.
'nl/*' is every shard of which the node has a replica, the registry included; the others are named.
A shard of which the node has records is left alone. An interrupted restore continues when it is run again.

A restored replica takes no append and serves no record. If its shard still runs elsewhere, it
catches up by itself. Otherwise start a majority of the nodes and run 'chainlog recover' with the
newest signed heads that you can find, which it must reach.

With --from-store, an empty node gets all its replicas from the object store, up to seconds before the loss.
It reads only the newest records, and the running node reads the others. Run it on every node. If the nodes'
keys are lost too, run it once with --topology, which writes the directories of new nodes as 'init' does.
For a rehearsal, add access=read-only to the URL.`,
		Example: `  chainlog restore 'nl/*' /backup/nl --config /etc/chainlog/node.json
  chainlog recover 'nl/*' --head /backup/nl/heads --head /var/cache/chainlog/custody.heads
  chainlog restore --from-store file:///mnt/store --config /etc/chainlog/node.json
  chainlog restore --from-store file:///mnt/store --topology new.json --directory out --trust trust.json --root-key-file a.key --root-key-file b.key`,
		Args: storeFlags.checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if storeFlags.storeURL != "" {
				return app.runStoreRestore(command.Context(), &storeFlags)
			}
			return app.runRestore(command.Context(), arguments[0], arguments[1], uploadsMissing)
		},
	}
	command.Flags().BoolVar(&uploadsMissing, "upload-missing", false, "keep no sealed segment on the disk, and upload those that the object store lacks; not for a rehearsal")
	storeFlags.addFlags(command)
	return command
}

func (app *application) runRestore(ctx context.Context, pattern, directory string, uploadsMissing bool) (err error) {
	country, isWildcard := parseWildcard(pattern)
	if isWildcard {
		pattern = country
	}
	selected, err := entry.ParseShardName(pattern)
	if err != nil {
		return err
	}
	config, err := app.loadNodeConfig()
	if err != nil {
		return err
	}
	restorer, err := node.OpenRestorer(ctx, config, directory, uploadsMissing, app.newLevelLogger(slog.LevelWarn))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()
	shards := []entry.ShardName{selected}
	if isWildcard && country == restorer.Registry.GetCountry() {
		shards = restorer.ListShards()
		defer app.printOmittedShards(restorer)
	}
	if err := restorer.CheckCertificate(config); err != nil {
		defer app.printNotice("The backup's registry does not accept certificate_file %s: %v. If the registry continues from this backup, "+
			"start the nodes and run 'chainlog certificate renew' for each, with the CA of the backup's time.", config.CertificateFile, err)
	}
	bar := app.newResultProgressBar(-1, "verifying entries")
	defer bar.Finish() //nolint:errcheck // A bar that cannot be drawn does not affect the result.
	for _, shard := range shards {
		result, restoreErr := restorer.RestoreShard(ctx, shard, func(recordCount int) { _ = bar.Add(recordCount) })
		switch {
		case restoreErr != nil:
			if err = errors.Join(err, fmt.Errorf("restore %s: %w", shard, restoreErr)); ctx.Err() != nil {
				return err
			}
		case result.IsRestored:
			app.printResult(result, "%s is restored to position %d", shard, result.Position)
		default:
			app.printResult(result, "%s was left alone: the node has its records up to position %d", shard, result.Position)
		}
		_ = app.flushOutput() // The flush at the end reports the error.
	}
	if err == nil {
		app.printText("Start the node. If no other replica has the records, run 'chainlog recover' with --head %s and any newer heads.",
			filepath.Join(directory, backup.HeadsDirectory))
	}
	return err
}

// printOmittedShards names the shards that need a restore on another node.
func (app *application) printOmittedShards(restorer *node.Restorer) {
	for _, shard := range restorer.ListOtherShards() {
		var names []string
		for _, replica := range restorer.Registry.ListReplicaNodes(shard) {
			names = append(names, replica.Name)
		}
		app.printNotice("%s was not restored, because this node has no replica of it; restore it on one of %s", shard, strings.Join(names, ", "))
	}
}
