package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func newNodeCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "List, add, drain, replace and remove nodes"}
	command.AddCommand(newNodeListCommand(app), newNodeAddCommand(app), newNodeDrainCommand(app), newNodeReplaceCommand(app), newNodeRemoveCommand(app),
		newNodeSetAddressCommand(app))
	return command
}

func newNodeListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list COUNTRY",
		Short:   "List a country's nodes",
		Example: "  chainlog node list nl",
		Args:    cobra.ExactArgs(1),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			nodes, err := operator.ListNodeStatuses(ctx, countryOperator.Client, countryOperator.Country)
			if err != nil {
				return err
			}
			rows := [][]string{{"NODE", "NUMBER", "ADDRESS", "FAILURE DOMAIN", "STATE", "REPLICAS", "LEADS"}}
			for _, node := range nodes {
				app.printJSON(node)
				if node.Draining {
					node.State += ", draining"
				}
				rows = append(rows, []string{node.Name, fmt.Sprint(node.Number), node.Address, node.FailureDomain, node.State, fmt.Sprint(node.ReplicaCount), fmt.Sprint(node.LeaderCount)})
			}
			app.printTable(rows)
			return nil
		}),
	}
}

func newNodeAddCommand(app *application) *cobra.Command {
	var spec provision.NodeSpec
	var directory, caDirectory string
	command := &cobra.Command{
		Use:   "add COUNTRY NODE --address HOST:PORT --failure-domain NAME",
		Short: "Register a node and write its directory",
		Long: `Writes a node's key, certificate and configuration, and adds it to the registry and to the seeds of
--config. Move the directory to its machine and run 'chainlog serve'. It gets replicas from
'shard rebalance', 'shard move', 'node replace' and 'shard create'.`,
		Example: "  chainlog node add nl nl-4 --address 10.0.4.5:7400 --failure-domain site-d",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			spec.Name = arguments[0]
			ca, err := app.loadCA(caDirectory, countryOperator.Country)
			if err != nil {
				return err
			}
			directory = cmp.Or(directory, provision.GetNodeDirectory(filepath.Dir(app.getConfigPath()), countryOperator.Country, spec.Name))
			node, err := countryOperator.AddNode(ctx, spec, ca, directory)
			if err != nil {
				return err
			}
			configFile := filepath.Join(directory, provision.NodeConfigFileName)
			app.printResult(struct {
				entry.Node
				ConfigFile string `json:"config_file"`
			}{node, configFile}, "added %s; start it with 'chainlog serve --config %s'", node.Name, configFile)
			app.updateSeeds(countryOperator.Country, "", node.Address)
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&spec.Address, "address", "", "`HOST:PORT` at which clients and other nodes reach the node")
	flags.StringVar(&spec.FailureDomain, "failure-domain", "", "`NAME` of the site or rack that the node can fail with")
	flags.StringVar(&spec.ListenAddress, "listen-address", "", "`HOST:PORT` to listen on (default: --address)")
	flags.StringVar(&spec.MonitoringAddress, "monitoring-address", "", "`HOST:PORT` for /metrics, /livez and /readyz")
	flags.StringVar(&directory, "directory", "", "output `DIRECTORY` (default: COUNTRY/NODE beside --config)")
	addCADirectoryFlag(command, &caDirectory)
	requireFlags(command, "address", "failure-domain")
	return command
}

// updateSeeds removes and adds a seed in the configuration file; an empty address is neither. The
// registry has already changed, so a failure is only a warning.
func (app *application) updateSeeds(country, removed, added string) {
	err := provision.EditConfig(app.getConfigPath(), country, func(config *client.CountryConfig) {
		config.Seeds = slices.DeleteFunc(config.Seeds, func(seed string) bool { return seed == removed || seed == added })
		if added != "" {
			config.Seeds = append(config.Seeds, added)
		}
	})
	if err != nil {
		app.printNotice("warning: the seeds in %s were not updated: %v", app.getConfigPath(), err)
	}
}

func newNodeDrainCommand(app *application) *cobra.Command {
	var isCanceled bool
	command := &cobra.Command{
		Use:   "drain COUNTRY NODE",
		Short: "Move every replica off a node",
		Long: `Marks a node as draining, so that it gets no new replica, and moves its replicas to other nodes. It
changes nothing unless each has somewhere safe to go. The node may be down. If the command is
interrupted, run it again. A restart needs no drain: SIGTERM hands leadership over.`,
		Example: "  chainlog node drain nl nl-2",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) (err error) {
			state := "drained"
			if isCanceled {
				state, err = "active", countryOperator.SetDraining(ctx, arguments[0], false)
			} else {
				err = countryOperator.DrainNode(ctx, arguments[0], "")
			}
			if err == nil {
				app.printNodeState(arguments[0], state)
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isCanceled, "cancel", false, "let the node receive replicas again")
	return command
}

func newNodeReplaceCommand(app *application) *cobra.Command {
	var successor string
	command := &cobra.Command{
		Use:   "replace COUNTRY NODE --with NEW_NODE",
		Short: "Move every replica of a node to another, and remove it",
		Long: `Moves every replica of NODE, which may be down, to NEW_NODE, and removes NODE. Add and start NEW_NODE
first. If the command is interrupted, run it again. A node that only lost its disk needs no
replacement: start it, and it copies its shards from its peers.`,
		Example: "  chainlog node replace nl nl-2 --with nl-4",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			return app.removeNode(ctx, countryOperator, arguments[0], func() error { return countryOperator.DrainNode(ctx, arguments[0], successor) })
		}),
	}
	command.Flags().StringVar(&successor, "with", "", "the `NODE` that takes over")
	requireFlags(command, "with")
	return command
}

func newNodeRemoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "remove COUNTRY NODE",
		Short:   "Remove a drained node from the registry",
		Example: "  chainlog node remove nl nl-2",
		Args:    cobra.ExactArgs(2),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			return app.removeNode(ctx, countryOperator, arguments[0], func() error { return nil })
		}),
	}
}

// removeNode calls drainNode and removes the node, unless an earlier run has done so, and waits until the other nodes apply the removal.
func (app *application) removeNode(ctx context.Context, countryOperator *operator.Operator, name string, drainNode func() error) error {
	isRemoved, err := countryOperator.IsNodeRemoved(ctx, name)
	if err != nil {
		return err
	}
	if !isRemoved {
		if err := drainNode(); err != nil {
			return err
		}
		node, err := countryOperator.RemoveNode(ctx, name)
		if err != nil {
			return err
		}
		app.updateSeeds(countryOperator.Country, node.Address, "")
	}
	if err := countryOperator.WaitForRemoval(ctx, app.timeout); err != nil {
		return err
	}
	app.printNodeState(name, "removed")
	return nil
}

func (app *application) printNodeState(name, state string) {
	app.printResult(map[string]string{"name": name, "state": state}, "node %s is %s", name, state)
}
