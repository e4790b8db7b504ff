package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
)

func newServeCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "serve --config NODE_CONFIG",
		Short: "Run one node",
		Long: `Runs one node from the node.json that 'init' or 'node add' wrote, and prints "ready" once it listens.
On SIGTERM or SIGINT it hands over the shards that it leads and exits.`,
		Example: "  chainlog serve --config /etc/chainlog/node.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := app.loadNodeConfig()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			server, err := node.Start(ctx, config, app.newLogger())
			if err != nil {
				return err
			}
			if err = app.printReady(); err != nil {
				cancel()
			}
			return errors.Join(err, server.Wait())
		},
	}
}

// loadNodeConfig reads --config as a node's configuration, for a command that runs on a node's machine.
func (app *application) loadNodeConfig() (node.Config, error) {
	config, err := node.LoadConfig(app.getConfigPath())
	if err != nil {
		return node.Config{}, newUsageError("%v; --config must name a node.json that 'chainlog init' or 'chainlog node add' wrote", err)
	}
	return config, nil
}
