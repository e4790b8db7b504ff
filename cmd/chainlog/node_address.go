package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newNodeSetAddressCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "set-address COUNTRY NODE HOST:PORT",
		Short: "Record a node's new address",
		Long: `Records the address at which a node now runs, in the registry and in the seeds of --config. If most
nodes have moved, first list the new addresses in each node's seed_addresses and in those seeds.
Clients that check host names, such as curl, also need 'chainlog certificate renew'.`,
		Example: "  chainlog node set-address nl nl-2 10.1.2.5:7400",
		Args:    cobra.ExactArgs(3),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
			node, err := countryOperator.SetAddress(ctx, arguments[0], arguments[1])
			if err == nil {
				app.printResult(node, "node %s is at %s", node.Name, node.Address)
				app.updateSeeds(countryOperator.Country, "", node.Address)
			}
			return err
		}),
	}
}
