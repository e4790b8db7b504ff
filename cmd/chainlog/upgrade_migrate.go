package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/migration"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newMigrateCommand(app *application) *cobra.Command {
	var keyOptions migration.KeyOptions
	var adoptsHolders bool
	command := &cobra.Command{
		Use:   "migrate COUNTRY",
		Short: "Convert a country of an earlier release for this release's nodes",
		Long: `Raises the country to feature level 4, and converts the keys and grants of each shard that has data of level 1.
Run it while the nodes have release 8709d7a4, or after this release's nodes have opened stopped data or a backup.
Every node must answer. Writers keep running, and a repeat continues an interrupted run.

It reads each such shard whole, and records the spellings of keys that readers cannot derive. It stops at an open hold
whose key is erased and has no other event in the country, until you name that key.

It replaces each flattened copy, which is a grant that an operator once copied from below a broker. Unless the holder
has accepted an equal grant, the command stops and names that holder, or adopts it with --adopt-holders.
A copy that a revocation has missed gets no replacement.`,
		Example: "  chainlog upgrade migrate nl",
		Args:    cobra.ExactArgs(1),
		RunE: app.newCountryRunner(func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
			migrator := migration.Migrator{Operator: countryOperator, Keys: keyOptions, AdoptsHolders: adoptsHolders, OnShard: func(result migration.ShardResult) { printMigratedShard(app, result) }}
			err := migrator.Migrate(ctx)
			if err == nil {
				app.printText("%s is migrated.", countryOperator.Country)
			}
			return err
		}),
	}
	command.Flags().StringArrayVar(&keyOptions.ErasedKeys, "erased-key", nil, "a `KEY` that an open hold may be on, although all its events are erased; may be repeated")
	command.Flags().BoolVar(&keyOptions.AcceptsUnknownHolds, "accept-unknown-holds", false, "continue although an open hold's erased key is unknown; 'get' omits that hold if its key was an unlisted spelling")
	command.Flags().BoolVar(&adoptsHolders, "adopt-holders", false, "replace flattened copies by grants from your key, which outlast the revocation of their brokers")
	return command
}

func printMigratedShard(app *application, result migration.ShardResult) {
	app.printJSON(result)
	for _, ended := range result.Grants {
		switch {
		case ended.IsAdopted:
			app.printText("%s: adopted %q with key %s; grant %d replaces the flattened copy %d", result.Shard, ended.Subject, ended.PublicKey, ended.Replacement, ended.Position)
		case ended.Replacement != 0:
			app.printText("%s: ended grant %d of %q with key %s, which continues under grant %d", result.Shard, ended.Position, ended.Subject, ended.PublicKey, ended.Replacement)
		default:
			app.printText("%s: ended grant %d of %q with key %s, without a replacement", result.Shard, ended.Position, ended.Subject, ended.PublicKey)
		}
	}
	for _, hold := range result.Holds {
		app.printText("%s: opened the erased %s of position %d again under the key %q", result.Shard, hold.Type, hold.Position, hold.Key)
	}
	for _, hold := range result.UnknownHolds {
		app.printText("%s: the key of the open %s at position %d is unknown", result.Shard, hold.Type, hold.Position)
	}
	if result.MarkerPosition != 0 {
		app.printText("%s: migrated at position %d, with %d new aliases", result.Shard, result.MarkerPosition, result.AliasCount)
	}
	_ = app.flushOutput() // The flush at the end reports the error.
}
