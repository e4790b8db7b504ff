package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// maxClientsInStatus bounds the outdated clients that `status` prints as text.
const maxClientsInStatus = 5

func newUpgradeCommand(app *application) *cobra.Command {
	newRunner := func(getStatus func(context.Context, *operator.Operator) (operator.UpgradeStatus, error)) func(*cobra.Command, []string) error {
		return app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			status, err := getStatus(ctx, countryOperator)
			if err == nil {
				app.printUpgradeStatus(status)
			}
			return err
		})
	}
	var excludesOutdatedClients bool
	finalize := &cobra.Command{
		Use:   "finalize COUNTRY",
		Short: "Raise the feature level to this program's",
		Long: `Needs every node to answer and to support the level. A witness on another country's node must support it too,
if it answers. It cannot be undone: afterwards, nodes refuse the clients, views and nodes that lack the level with
unsupported_version. So it also refuses while 'chainlog upgrade status' lists such a client of the last hour.`,
		Example: "  chainlog upgrade finalize nl",
		Args:    cobra.ExactArgs(1),
		RunE: newRunner(func(ctx context.Context, countryOperator *operator.Operator) (operator.UpgradeStatus, error) {
			return countryOperator.FinalizeUpgrade(ctx, excludesOutdatedClients)
		}),
	}
	finalize.Flags().BoolVar(&excludesOutdatedClients, "exclude-outdated-clients", false, "raise the level although that cuts off the listed clients")
	command := &cobra.Command{Use: "upgrade", Short: "Show or raise a country's feature level, or migrate its data"}
	command.AddCommand(&cobra.Command{
		Use:     "status COUNTRY",
		Short:   "Print each node's and witness's version, the feature level, and the clients that are too old",
		Example: "  chainlog upgrade status nl",
		Args:    cobra.ExactArgs(1),
		RunE: newRunner(func(ctx context.Context, countryOperator *operator.Operator) (operator.UpgradeStatus, error) {
			return countryOperator.GetUpgradeStatus(ctx)
		}),
	}, finalize, newMigrateCommand(app))
	return command
}

func (app *application) printUpgradeStatus(status operator.UpgradeStatus) {
	app.printJSON(status)
	rows := [][]string{{"NODE", "VERSION", "HIGHEST LEVEL"}}
	for _, node := range slices.Concat(status.Nodes, status.Witnesses) {
		if node.IsReachable {
			rows = append(rows, []string{node.Name, cmp.Or(node.Version, "not reported"), fmt.Sprint(node.MaxFeatureLevel)})
		} else {
			rows = append(rows, []string{node.Name, operator.StateUnreachable, "-"})
		}
	}
	app.printTable(rows)
	app.printFeatureLevel(status, len(status.OutdatedClients))
}

func (app *application) printFeatureLevel(status operator.UpgradeStatus, maxClientCount int) {
	app.printText("\n%s is at feature level %d of %d.", status.Country, status.FeatureLevel, status.LatestFeatureLevel)
	if status.NeedsMigration {
		app.printText("Nodes of this release need 'chainlog upgrade migrate %s'.", status.Country)
	}
	if len(status.PendingFixes) > 0 {
		app.printText("Not in force until 'chainlog upgrade finalize %s':", status.Country)
	}
	for _, fix := range status.PendingFixes {
		app.printText("  %s", fix)
	}
	if len(status.OutdatedClients) > 0 {
		app.printText("Clients of the last hour that are too old for level %d:", status.LatestFeatureLevel)
	}
	for index, client := range status.OutdatedClients {
		if index == maxClientCount {
			app.printText("  %d more; see 'chainlog upgrade status %s'", len(status.OutdatedClients)-index, status.Country)
			break
		}
		app.printText("  %s with key %s", client.Address, client.PublicKey)
	}
}
