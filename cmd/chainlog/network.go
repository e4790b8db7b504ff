package main

import (
	"context"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func newNetworkCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "network", Short: "Show or change the networks to which a country serves records"}
	command.AddCommand(&cobra.Command{
		Use:     "show COUNTRY",
		Short:   "Print the allowlist",
		Example: "  chainlog network show nl",
		Args:    cobra.ExactArgs(1),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			state, err := countryOperator.Client.GetConfirmedRegistry(ctx, countryOperator.Country)
			if err == nil {
				app.printNetworks(state.ListNetworks())
			}
			return err
		}),
	}, &cobra.Command{
		Use:     "set COUNTRY CIDR...",
		Short:   "Replace the allowlist",
		Long:    "Serves records only to clients in these networks, which must include the nodes. The registry, heads and hashes stay public.",
		Example: "  chainlog network set nl 10.0.0.0/16 2001:db8:31::/48",
		Args:    cobra.MinimumNArgs(2),
		RunE:    app.newCountryRunner(app.setNetworks),
	}, &cobra.Command{
		Use:     "clear COUNTRY",
		Short:   "Serve records to every network",
		Example: "  chainlog network clear nl",
		Args:    cobra.ExactArgs(1),
		RunE:    app.newCountryRunner(app.setNetworks),
	})
	return command
}

func (app *application) setNetworks(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
	var networks []netip.Prefix
	for _, text := range arguments {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return newUsageError("%q is not a network in CIDR notation, such as 10.0.0.0/16", text)
		}
		networks = append(networks, network.Masked())
	}
	if err := checkNodesAreAllowed(ctx, countryOperator, networks); err != nil {
		return err
	}
	if _, err := countryOperator.Client.Configure(ctx, countryOperator.Country, entry.SetNetworks{Networks: networks}); err != nil {
		return err
	}
	if err := countryOperator.WaitForAllowlist(ctx, app.timeout); err != nil {
		return err
	}
	app.printNetworks(networks)
	// A node may have been registered meanwhile.
	return checkNodesAreAllowed(ctx, countryOperator, networks)
}

func checkNodesAreAllowed(ctx context.Context, countryOperator *operator.Operator, networks []netip.Prefix) error {
	if len(networks) == 0 {
		return nil
	}
	state, err := countryOperator.Client.GetConfirmedRegistry(ctx, countryOperator.Country)
	if err != nil {
		return err
	}
	for _, node := range state.ListNodes() {
		if err := (provision.NodeSpec{Name: node.Name, Address: node.Address}).CheckNetworks(networks); err != nil {
			return err
		}
	}
	return nil
}

func (app *application) printNetworks(networks []netip.Prefix) {
	app.printResult(map[string]any{"networks": append([]netip.Prefix{}, networks...)}, "%s", describeChange(entry.SetNetworks{Networks: networks}))
}
