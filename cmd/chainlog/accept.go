package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newAcceptCommand(app *application) *cobra.Command {
	var position uint64
	var issuerText, subject string
	var shouldReplace bool
	command := &cobra.Command{
		Use:   "accept SHARD (--issuer KEY --subject NAME | --grant POSITION)",
		Short: "Pin the issuer and subject under which the signing key signs",
		Long: `Anyone with a grant can issue one to any key. This command saves a pin in the configuration file. The
key then signs only under grants with a pinned subject from a pinned issuer, its successor or an
ancestor. --issuer also takes 'nl/*', and needs no grant yet.

--grant pins that grant and the live ones that the key uses. It also appends an empty entry under it,
after which the key's clients without pins use it too.`,
		Example: `  chainlog accept 'nl/*' --issuer $BROKER_KEY --subject "Gate 7" --key-file scanner.key
  chainlog accept nl/rtm --grant 1207 --replace --key-file scanner.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if issuerText != "" {
				return app.acceptIssuer(command.Context(), arguments[0], issuerText, subject, shouldReplace)
			}
			return app.acceptGrant(command.Context(), arguments[0], position, shouldReplace)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&position, "grant", 0, "the grant's `POSITION`")
	flags.StringVar(&issuerText, "issuer", "", "the issuer's public `KEY`, in hex")
	flags.StringVar(&subject, "subject", "", "the `NAME` in its grants")
	flags.BoolVar(&shouldReplace, "replace", false, "remove the key's other pins for SHARD")
	command.MarkFlagsRequiredTogether("issuer", "subject")
	command.MarkFlagsMutuallyExclusive("issuer", "grant")
	return command
}

func (app *application) acceptIssuer(ctx context.Context, pattern, issuerText, subject string, shouldReplace bool) error {
	signer, err := app.loadSigner()
	if err != nil {
		return err
	}
	pin := client.Pin{PublicKey: signer.GetPublicKey(), Subject: subject}
	if pin.Issuer, err = entry.ParsePublicKey(issuerText); err != nil {
		return err
	}
	shards, err := app.resolveShards(ctx, pattern)
	if err != nil {
		return err
	}
	pin.Shard = shards[0]
	if country, isWildcard := parseWildcard(pattern); isWildcard {
		pin.Shard = entry.ShardName(country + "/*")
	}
	if err := client.SavePins(app.getConfigPath(), []client.Pin{pin}, shouldReplace); err != nil {
		return err
	}
	app.printResult(pin, "pinned %q from key %s for %s", pin.Subject, pin.Issuer, pin.Shard)
	return nil
}

func (app *application) acceptGrant(ctx context.Context, shardText string, position uint64, shouldReplace bool) error {
	if position == entry.RootGrant {
		return newUsageError("give --issuer and --subject, or select a grant with a --grant above 0")
	}
	shard, err := app.resolveShard(ctx, shardText)
	if err != nil {
		return err
	}
	receipt, pins, err := app.logClient.AcceptGrant(ctx, shard, position)
	var tally resultTally
	app.printResultLine(shard, client.Result{Outcome: client.GetOutcome(err), Receipt: receipt, Err: err}, &tally)
	if err != nil {
		return tally.getError("'chainlog grants' lists the positions and their keys.")
	}
	if shouldReplace {
		pins = pins[:min(len(pins), 1)]
	}
	if err := client.SavePins(app.getConfigPath(), pins, shouldReplace); err != nil {
		return fmt.Errorf("the entry is saved, but not the pin: %w", err)
	}
	return nil
}
