package main

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/witness"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func newWitnessCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "witness", Short: "List, add and remove the witnesses that cosign a country's heads"}
	command.AddCommand(&cobra.Command{
		Use:     "list COUNTRY",
		Short:   "Print the witnesses in the registry",
		Example: "  chainlog witness list nl",
		Args:    cobra.ExactArgs(1),
		RunE: app.newRegistryRunner(func(_ context.Context, _ *operator.Operator, state *client.Registry, _ []string) error {
			if len(state.ListWitnesses()) == 0 {
				app.printNotice("country %s has no witness; add one with 'chainlog witness add'", state.GetCountry())
			}
			for _, listed := range state.ListWitnesses() {
				app.printWitness(listed)
			}
			return nil
		}),
	}, &cobra.Command{
		Use:   "add COUNTRY KEY URL",
		Short: "Have a witness cosign the heads of every shard",
		Long: `Lists a C2SP witness in the registry, in place of any with the same name. KEY is its verifier key
(NAME+KEY_ID+KEY), and URL is the prefix of its add-checkpoint endpoint. Configure the witness first:
'chainlog status' reports one that refuses.`,
		Example: "  chainlog witness add nl $(chainlog witness key de de-1)",
		Args:    cobra.ExactArgs(3),
		RunE:    app.newRegistryRunner(app.addWitness),
	}, &cobra.Command{
		Use:     "remove COUNTRY NAME",
		Short:   "Stop submitting heads to a witness",
		Example: "  chainlog witness remove nl chainlog-witness/de/de-1",
		Args:    cobra.ExactArgs(2),
		RunE:    app.newRegistryRunner(app.removeWitness),
	}, &cobra.Command{
		Use:     "key COUNTRY NODE",
		Short:   "Print the verifier key and URL with which a node witnesses other countries",
		Long:    "Prints the arguments for another country's 'witness add'. The node needs a witness member in its configuration.",
		Example: "  chainlog witness key de de-1",
		Args:    cobra.ExactArgs(2),
		RunE: app.newRegistryRunner(func(_ context.Context, _ *operator.Operator, state *client.Registry, arguments []string) error {
			node, found := state.FindNodeByName(arguments[0])
			if !found {
				return entry.Errorf(entry.CodeNotFound, "country %s has no node %.80q; 'chainlog node list' prints the names", state.GetCountry(), arguments[0])
			}
			app.printWitness(witness.DescribeNode(state.GetCountry(), node))
			return nil
		}),
	}, &cobra.Command{
		Use:   "origin SHARD",
		Short: "Print a shard's origin, verifier keys and tile URLs, for other transparency-log software",
		Long: `Prints what a third-party witness or tile client needs to know of a shard. The keys are those of its
current replicas, so they change when the shard moves.`,
		Example: "  chainlog witness origin nl/rtm\n  chainlog witness origin 'nl/*' --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.printOrigins(command.Context(), arguments[0])
		},
	})
	return command
}

// newRegistryRunner is newCountryRunner for an operation that starts from the current registry.
func (app *application) newRegistryRunner(run func(context.Context, *operator.Operator, *client.Registry, []string) error) func(*cobra.Command, []string) error {
	return app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error {
		requestCtx, cancel := app.withTimeout(ctx)
		defer cancel()
		state, err := countryOperator.Client.GetConfirmedRegistry(requestCtx, countryOperator.Country)
		if err != nil {
			return err
		}
		return run(requestCtx, countryOperator, state, arguments)
	})
}

func (app *application) addWitness(ctx context.Context, countryOperator *operator.Operator, state *client.Registry, arguments []string) error {
	added, err := proof.ParseWitnessKey(arguments[0])
	if err != nil {
		return err
	}
	added.URL = arguments[1]
	if err := witness.ValidateURL(added.URL); err != nil {
		return err
	}
	if node, found := state.FindNodeByKey(added.PublicKey); found {
		return entry.Errorf(entry.CodeUnsafeChange, "the key is that of node %s, which cannot witness its own country; use another operator's witness", node.Name)
	}
	listed := state.ListWitnesses()
	if len(listed) >= witness.MaxWitnesses && !hasWitness(state, added.Name) {
		return entry.Errorf(entry.CodeLimitExceeded, "country %s has %d witnesses, which is the limit; remove one first", state.GetCountry(), len(listed))
	}
	if !slices.Contains(listed, added) {
		if _, err := countryOperator.Client.Configure(ctx, state.GetCountry(), entry.PutWitness{Witness: added}); err != nil {
			return err
		}
	}
	app.printWitness(added)
	return nil
}

func (app *application) removeWitness(ctx context.Context, countryOperator *operator.Operator, state *client.Registry, arguments []string) error {
	name := arguments[0]
	if !hasWitness(state, name) {
		return entry.Errorf(entry.CodeNotFound, "country %s has no witness %.300q; its name is the part of its key before the first '+'", state.GetCountry(), name)
	}
	if _, err := countryOperator.Client.Configure(ctx, state.GetCountry(), entry.RemoveWitness{Name: name}); err != nil {
		return err
	}
	app.printResult(map[string]string{"name": name}, "removed witness %s", name)
	return nil
}

func hasWitness(state *client.Registry, name string) bool {
	return slices.ContainsFunc(state.ListWitnesses(), func(listed entry.Witness) bool { return listed.Name == name })
}

func (app *application) printWitness(printed entry.Witness) {
	key := proof.FormatWitnessKey(printed)
	app.printResult(map[string]string{"name": printed.Name, "key": key, "url": printed.URL}, "%s %s", key, printed.URL)
}

func (app *application) printOrigins(ctx context.Context, pattern string) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	names, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	for _, name := range names {
		state, err := logClient.GetCachedRegistry(ctx, name.GetCountry())
		if err != nil {
			return err
		}
		shard, _ := state.GetShard(name)
		var keys, tileURLs []string
		for _, node := range state.ListReplicaNodes(name) {
			keys = append(keys, proof.FormatVerifierKey(shard.Origin, node.PublicKey))
			tileURLs = append(tileURLs, "https://"+node.Address+readservice.TilesPathPrefix+string(name)+"/")
		}
		app.printResult(map[string]any{"shard": name, "origin": shard.Origin, "keys": keys, "tile_urls": tileURLs},
			"origin %s\nkey    %s\ntiles  %s", shard.Origin, strings.Join(keys, "\nkey    "), strings.Join(tileURLs, "\ntiles  "))
	}
	return nil
}
