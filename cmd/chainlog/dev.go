package main

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

const (
	devViewCount        = 2
	clusterStartTimeout = 5 * time.Minute
	maxPort             = 65535
)

func newDevCommand(app *application) *cobra.Command {
	options := devcluster.Options{ViewCount: devViewCount}
	var shardNames []string
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster until interrupted",
		Long: `Starts 3 node processes and 2 attesting custody views for each country on loopback, prints "ready",
and runs until interrupted. It reopens an existing directory, and does not restart a killed process.

The directory holds config.json (with the administrator's key), trust.json, three root keys of which
two must sign, and nodes.json and views.json with each process's address, pid, log and command.
objects/ holds each country's object store.
The nodes' restart markers, a few bytes each, stay outside it until a reboot, for the next start.`,
		Example: `  chainlog dev
  chainlog dev --directory /tmp/exchange --shards nl/rtm,nl/ams,de/ham --base-port 7400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.BasePort < 0 || options.BasePort > maxPort {
				return newUsageError("--base-port is %d; expected 1 to %d", options.BasePort, maxPort)
			}
			if options.Directory == "" {
				return newUsageError("--directory is empty")
			}
			if !command.Flags().Changed("shards") && devcluster.HasCluster(options.Directory) {
				shardNames = nil
			}
			for _, text := range shardNames {
				shard, err := entry.ParseShardName(text)
				if err != nil {
					return err
				}
				options.Shards = append(options.Shards, shard)
			}
			objectDirectory, err := filepath.Abs(filepath.Join(options.Directory, "objects"))
			if err != nil {
				return err
			}
			options.ObjectStore = (&url.URL{Scheme: "file", Path: objectDirectory}).String()
			return app.runDevCluster(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", filepath.Dir(defaultConfigPath), "`DIRECTORY` for the cluster's keys, configuration and data")
	flags.StringSliceVar(&shardNames, "shards", []string{"nl/rtm", "de/ham"}, "`SHARDS` of a new cluster, at most 992 for each country")
	flags.IntVar(&options.BasePort, "base-port", 0, "first `PORT` of a new cluster, which uses 8 for each country (default: free ports)")
	return command
}

func (app *application) runDevCluster(ctx context.Context, options devcluster.Options) error {
	startCtx, cancel := app.withLongTimeout(ctx, clusterStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startCtx, options)
	if err != nil {
		return err
	}
	app.startLogQueue()
	app.printNotice("%d nodes and %d views serve %v. Press Ctrl-C to stop them.", len(cluster.Nodes), len(cluster.Views), cluster.Shards)
	if defaultPath, _ := filepath.Abs(defaultConfigPath); defaultPath != cluster.ConfigPath {
		app.printNotice("To use them: export %s=%s", configEnvironmentVariable, cluster.ConfigPath)
	}
	if err = app.printReady(); err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Close())
}
