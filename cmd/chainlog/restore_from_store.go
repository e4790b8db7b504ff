package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/internal/tools/restore"
)

// storeRestoreFlags are those of restore --from-store.
type storeRestoreFlags struct {
	storeURL, secondStoreURL, topologyPath, directory, trustPath string
	rootKeyPaths, lostNodes                                      []string
	acceptedPositions                                            map[string]int64
}

func (f *storeRestoreFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.storeURL, "from-store", "", "restore from the object store at `URL`, without a backup")
	flags.StringVar(&f.topologyPath, "topology", "", "with --from-store, replace all nodes by those in `FILE`, with new keys")
	flags.StringVar(&f.secondStoreURL, "second-store", "", "with --topology, the `URL` of the country's second object store")
	flags.StringVar(&f.directory, "directory", "", "output `DIRECTORY` for the nodes of --topology")
	flags.StringVar(&f.trustPath, "trust", "", "trust `FILE` for --topology")
	flags.StringArrayVar(&f.rootKeyPaths, "root-key-file", nil, "`FILE` with a root key for --topology; repeat it up to the threshold")
	flags.StringSliceVar(&f.lostNodes, "lost-node", nil, "with --topology, state that the unreachable former `NODE` is stopped for good, and accept the loss of its later receipts; may be repeated")
	flags.StringToInt64Var(&f.acceptedPositions, "accept-loss-after", nil, "with --from-store, accept the loss of unusable objects after `SHARD=POSITION`; may be repeated")
	command.MarkFlagsRequiredTogether("topology", "directory", "trust", "root-key-file")
	command.MarkFlagsMutuallyExclusive("from-store", "upload-missing")
}

func (f *storeRestoreFlags) checkArguments(command *cobra.Command, arguments []string) error {
	switch {
	case f.storeURL == "" && (f.topologyPath != "" || len(f.acceptedPositions) > 0):
		return newUsageError("--topology and --accept-loss-after need --from-store")
	case f.secondStoreURL != "" && f.topologyPath == "":
		return newUsageError("--second-store needs --topology; any other restore uses second_object_store of node.json")
	case len(f.lostNodes) > 0 && f.topologyPath == "":
		return newUsageError("--lost-node needs --topology; after any other restore, give it to recover")
	case f.storeURL == "":
		return cobra.ExactArgs(2)(command, arguments)
	case len(arguments) > 0:
		return newUsageError("--from-store restores every shard and takes no argument, but %q was given", arguments[0])
	}
	return nil
}

func (f *storeRestoreFlags) loadNewNodes() (nodes restore.NewNodes, err error) {
	nodes.Directory, nodes.LostNames, nodes.RootSigners = f.directory, f.lostNodes, make([]*entry.Signer, len(f.rootKeyPaths))
	if nodes.Topology, err = provision.LoadTopology(f.topologyPath); err == nil {
		nodes.Trust, err = client.LoadTrust(f.trustPath)
	}
	for i := 0; i < len(f.rootKeyPaths) && err == nil; i++ {
		nodes.RootSigners[i], err = client.LoadKey(f.rootKeyPaths[i])
	}
	return nodes, err
}

func (app *application) runStoreRestore(ctx context.Context, flags *storeRestoreFlags) error {
	options := restore.Options{StoreURL: flags.storeURL, SecondStoreURL: flags.secondStoreURL, AcceptedPositions: map[entry.ShardName]*uint64{}, Logger: app.newLevelLogger(slog.LevelWarn)}
	for shard, position := range flags.acceptedPositions {
		if position < 0 {
			return newUsageError("--accept-loss-after %s=%d must name a position of at least 0", shard, position)
		}
		options.AcceptedPositions[entry.ShardName(shard)] = new(uint64(position))
	}
	if flags.topologyPath == "" {
		config, err := app.loadNodeConfig()
		if err != nil {
			return err
		}
		results, err := restore.FillNode(ctx, options, config)
		if err != nil {
			return err
		}
		return app.reportStoreRestore(results, flags.storeURL, config.DataDirectory, "Restore the other nodes too, and start all")
	}
	nodes, err := flags.loadNewNodes()
	if err != nil {
		return asUsageError(err)
	}
	results, err := restore.CreateNodes(ctx, options, nodes)
	if err != nil {
		return err
	}
	return app.reportStoreRestore(results, flags.storeURL, flags.directory, "Move each node's directory to its machine, start it, and give the clients its address as a seed")
}

// reportStoreRestore saves the heads of results in directory, and prints the remaining steps.
func (app *application) reportStoreRestore(results []restore.Result, storeURL, directory, firstStep string) error {
	pattern := fmt.Sprintf("'%s/*'", results[0].Shard.GetCountry())
	commands := fmt.Sprintf("\n  chainlog recover %s --head %s", pattern, filepath.Join(directory, backup.HeadsDirectory))
	for _, result := range results {
		if result.Head == nil {
			commands += fmt.Sprintf(" --accept-loss-after %s=%d", result.Shard, result.Position)
		} else if err := backup.SaveHead(directory, result.Shard, *result.Head); err != nil {
			return err
		}
		app.printResult(result, "%s is restored to position %d", result.Shard, result.Position)
	}
	if !objectstore.IsReadOnly(storeURL) {
		commands += "\n  chainlog store take-over " + pattern
	}
	app.printText("%s. Then run:%s", firstStep, commands)
	return nil
}
