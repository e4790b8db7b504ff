package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// pinOptions says what becomes of the other pins of a key.
type pinOptions struct{ shouldAdd, shouldReplace bool }

func newAcceptCommand(app *application) *cobra.Command {
	var position uint64
	var issuerText, subject string
	var options pinOptions
	command := &cobra.Command{
		Use:   "accept SHARD (--issuer KEY --subject NAME | --grant POSITION)",
		Short: "Pin the issuer and subject under which the signing key signs",
		Long: `Anyone with a grant can issue one to any key. --issuer saves a pin in the configuration file. The
key then signs only under grants with a pinned subject from a pinned issuer, its successor or an
ancestor. --issuer also takes 'nl/*', and needs no grant yet.

--grant appends an empty entry under that grant, after which the key's clients without pins use it.
It also pins the grant if the key has pins for SHARD, or with --add or --replace.

A key that has another issuer's pin needs --add or --replace.`,
		Example: `  chainlog accept 'nl/*' --issuer $BROKER_KEY --subject "Gate 7" --key-file scanner.key
  chainlog accept nl/rtm --grant 1207 --replace --key-file scanner.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if issuerText != "" {
				return app.acceptIssuer(command.Context(), arguments[0], issuerText, subject, options)
			}
			return app.acceptGrant(command.Context(), arguments[0], position, options)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&position, "grant", 0, "the grant's `POSITION`")
	flags.StringVar(&issuerText, "issuer", "", "the issuer's public `KEY`, in hex")
	flags.StringVar(&subject, "subject", "", "the `NAME` in its grants")
	flags.BoolVar(&options.shouldReplace, "replace", false, "remove the key's other pins for SHARD")
	flags.BoolVar(&options.shouldAdd, "add", false, "keep the key's other pins")
	command.MarkFlagsMutuallyExclusive("add", "replace")
	command.MarkFlagsRequiredTogether("issuer", "subject")
	command.MarkFlagsMutuallyExclusive("issuer", "grant")
	return command
}

func (app *application) acceptIssuer(ctx context.Context, pattern, issuerText, subject string, options pinOptions) error {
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
	config, err := client.LoadConfig(app.getConfigPath())
	if err != nil {
		return err
	}
	if err := addPin(config, pin, options); err != nil {
		return err
	}
	if err := client.SaveConfig(app.getConfigPath(), config); err != nil {
		return err
	}
	app.printResult(pin, "pinned %q from key %s for %s", pin.Subject, pin.Issuer, pin.Shard)
	return nil
}

func (app *application) acceptGrant(ctx context.Context, shardText string, position uint64, options pinOptions) error {
	if position == entry.RootGrant {
		return newUsageError("give --issuer and --subject, or select a grant with a --grant above 0")
	}
	shard, err := app.resolveShard(ctx, shardText)
	if err != nil {
		return err
	}
	config, err := app.planGrantPin(ctx, shard, position, options)
	if err != nil {
		return err
	}
	writer := app.logClient.NewWriter(shard, client.WriterOptions{Grant: position})
	defer writer.Close()
	receipt, err := writer.Append(ctx)
	var tally resultTally
	app.printResultLine(shard, client.Result{Outcome: client.GetOutcome(err), Receipt: receipt, Err: err}, &tally)
	if err != nil {
		return tally.getError("'chainlog grants' lists the positions and their keys.")
	}
	if config == nil {
		return nil
	}
	if err := client.SaveConfig(app.getConfigPath(), config); err != nil {
		return fmt.Errorf("the entry is saved, but not the pin: %w", err)
	}
	return nil
}

// planGrantPin returns the configuration with the pin of the grant at position, or nil if it needs none.
func (app *application) planGrantPin(ctx context.Context, shard entry.ShardName, position uint64, options pinOptions) (*client.Config, error) {
	pin, found, err := app.logClient.FetchPin(ctx, shard, position)
	if !found {
		return nil, err // Without an error, the append reports why the key cannot use the grant.
	}
	config, err := client.LoadConfig(app.getConfigPath())
	if err != nil {
		return nil, err
	}
	// A port can inherit the pins of its country's shard.
	countryPin := client.Pin{PublicKey: pin.PublicKey, Shard: entry.ShardName(shard.GetCountry())}
	if options == (pinOptions{}) && len(slices.Concat(config.ListOverlappingPins(pin), config.ListOverlappingPins(countryPin))) == 0 {
		return nil, nil
	}
	return config, addPin(config, pin, options)
}

// addPin adds pin to config. It fails if another issuer would stay pinned without options.shouldAdd.
func addPin(config *client.Config, pin client.Pin, options pinOptions) error {
	isRepeat := options == pinOptions{} && slices.Contains(config.Pins, pin)
	if err := config.AddPin(pin, options.shouldReplace); err != nil || options.shouldAdd || isRepeat {
		return err
	}
	for _, other := range config.ListOverlappingPins(pin) {
		if other.Issuer != pin.Issuer {
			return newUsageError("the key has pinned %q from key %s for %s; keep that pin with --add, or remove it with --replace and a SHARD that includes %[3]s", other.Subject, other.Issuer, other.Shard)
		}
	}
	return nil
}
