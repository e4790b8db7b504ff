package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// loadConfig reads the client configuration, with --key-file in place of its key.
func (app *application) loadConfig() (*client.Config, error) {
	path := app.getConfigPath()
	config, err := client.LoadConfig(path)
	if _, statErr := os.Stat(path); statErr != nil {
		return nil, fmt.Errorf("%w; start 'chainlog dev' in this directory, or set --config or %s", err, configEnvironmentVariable)
	}
	if err == nil && app.keyFile != "" {
		config.KeyFile = app.keyFile
	}
	return config, err
}

// loadSigner reads --key-file, or else the configuration's key.
func (app *application) loadSigner() (*entry.Signer, error) {
	if app.keyFile != "" {
		return client.LoadKey(app.keyFile)
	}
	config, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	if config.KeyFile == "" {
		return nil, newUsageError("%s names no key_file; give --key-file", app.getConfigPath())
	}
	return client.LoadKey(config.KeyFile)
}

// openClient returns the invocation's client, which is closed when the command returns. It logs
// only warnings, such as a source that sent invalid data.
func (app *application) openClient() (*client.Client, error) {
	var err error
	if app.logClient == nil {
		app.logClient, err = createClient(app)
	}
	return app.logClient, err
}

func createClient(app *application) (*client.Client, error) {
	config, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	options, err := client.LoadOptions(config)
	if err != nil {
		return nil, err
	}
	options.Timeout, options.Logger = app.timeout, app.newLevelLogger(slog.LevelWarn)
	return client.New(options)
}

func (app *application) closeClient() {
	if app.logClient != nil {
		app.logClient.Close()
	}
}

// parseWildcard returns the country of a pattern such as 'nl/*'.
func parseWildcard(pattern string) (country string, isWildcard bool) {
	return strings.CutSuffix(strings.ToLower(pattern), "/*")
}

// resolveShard opens the client, and returns the one registered shard that text names.
func (app *application) resolveShard(ctx context.Context, text string) (entry.ShardName, error) {
	shard, err := entry.ParseShardName(text)
	if err == nil {
		_, err = app.resolveShards(ctx, text)
	}
	return shard, err
}

// resolveShards opens the client, and returns the registered shards that pattern names: at least
// one, and for a wildcard all but the registry.
func (app *application) resolveShards(ctx context.Context, pattern string) ([]entry.ShardName, error) {
	logClient, err := app.openClient()
	if err != nil {
		return nil, err
	}
	shards, err := logClient.ResolveShards(ctx, pattern)
	if err == nil && len(shards) == 0 {
		return nil, entry.Errorf(entry.CodeUnknownShard, "no shard matches %s; create one with 'chainlog shard create'", pattern)
	}
	return shards, err
}

// getCurrentHead returns a head that covers every entry acknowledged before the call, and
// minPosition. Without a majority it returns the latest signed head and says so on standard
// error; with a minPosition above 0 it fails instead.
func (app *application) getCurrentHead(ctx context.Context, shard entry.ShardName, minPosition uint64) (proof.Head, error) {
	logClient, err := app.openClient()
	if err != nil {
		return proof.Head{}, err
	}
	if minPosition > 0 {
		return logClient.GetConfirmedHead(ctx, shard, minPosition)
	}
	head, isConfirmed, err := logClient.GetHead(ctx, shard, 0)
	if err == nil && !isConfirmed {
		app.printNotice("warning: no majority of %s answered; stopping at the latest signed head, position %d, which may be behind", shard, head.Size)
	}
	return head, err
}
