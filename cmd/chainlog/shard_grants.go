package main

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// grantSource selects the grants that a shard receives from another.
type grantSource struct {
	shard           string
	delegatedGrants string
	keptKeyTexts    []string
}

func (source *grantSource) addFlags(command *cobra.Command, name, usage string) {
	command.Flags().StringVar(&source.shard, name, "", usage)
	command.Flags().StringSliceVar(&source.keptKeyTexts, "keep-public-keys", nil,
		"public `KEYS` that are meant to stay live in SHARD, although they were revoked or replaced in the source")
	command.Flags().StringVar(&source.delegatedGrants, "delegated-grants", "skip",
		"`MODE` for copying grants that others delegated: only skip, which leaves them to their issuers")
}

// checkDelegatedGrants accepts flatten only if nothing is copied. Inherited grants work at once, which is its purpose.
func (source *grantSource) checkDelegatedGrants(isCopying bool) error {
	switch mode := source.delegatedGrants; {
	case mode == "flatten" && isCopying:
		return newUsageError("with --delegated-grants flatten, copies would outlive their issuer's revocation; omit it, and let each issuer run 'chainlog shard copy-grants'")
	case mode != "flatten" && mode != "skip":
		return newUsageError("--delegated-grants is %q; expected skip", mode)
	}
	return nil
}

func (source *grantSource) parseKeptKeys() (keys []entry.PublicKey, _ error) {
	for _, text := range source.keptKeyTexts {
		key, err := entry.ParsePublicKey(text)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// checkEarlierCopies fails if an interrupted copy from shard may have left a withdrawn key live in destination.
func (app *application) checkEarlierCopies(ctx context.Context, source grantSource, shard, destination entry.ShardName) error {
	keptKeys, err := source.parseKeptKeys()
	if err != nil {
		return err
	}
	return operator.CheckEarlierCopies(ctx, app.logClient, shard, destination, keptKeys)
}

// resolveSource validates source, and returns its shard.
func (app *application) resolveSource(ctx context.Context, source grantSource, destination entry.ShardName) (entry.ShardName, error) {
	if _, err := source.parseKeptKeys(); err != nil {
		return "", err
	}
	shard, err := app.resolveShard(ctx, source.shard)
	if err == nil && shard.GetCountry() != destination.GetCountry() {
		return "", entry.Errorf(entry.CodeWrongCountry, "grants of %s cannot be copied to %s, in another country", shard, destination)
	}
	return shard, err
}

// resolveCreationSource returns the shard that --grants-from names, or an empty name if there is nothing to copy.
func (app *application) resolveCreationSource(ctx context.Context, countryOperator *operator.Operator, source grantSource, destination entry.ShardName) (entry.ShardName, error) {
	if source.shard == "" {
		return "", nil
	}
	inherits, err := countryOperator.IsInheritingPort(ctx, destination)
	switch {
	case err != nil:
		return "", err
	case source.shard == "none" && inherits:
		return "", newUsageError("%s inherits the grants of shard %s, whose keys can already append its events; omit '--grants-from none', and revoke in %[1]s the keys that must not use it",
			destination, countryOperator.Country)
	case source.shard == "none":
		return "", nil
	}
	shard, err := app.resolveSource(ctx, source, destination)
	if err != nil || inherits && string(shard) == countryOperator.Country {
		return "", err
	}
	if inherits {
		app.printNotice("%s gets the grants of shard %s as well as those of %s", destination, countryOperator.Country, shard)
	}
	return shard, operator.CheckCopySupported(ctx, app.logClient, countryOperator.Country)
}

// copyGrants copies the grants that the signing key has issued in shard, and names those that it skips.
func (app *application) copyGrants(ctx context.Context, source grantSource, shard, destination entry.ShardName) (_ []client.Result, copyCount int, _ error) {
	selection, err := operator.SelectGrants(ctx, app.logClient, shard, destination)
	if err != nil {
		return nil, 0, err
	}
	grants := selection.Own
	if selection.OtherCount > 0 {
		app.printNotice("%d grants of %s are from other issuers, who can copy them with 'chainlog shard copy-grants'", selection.OtherCount, shard)
	}
	for _, grant := range selection.Withdrawn {
		app.printNotice("skipped the grant of %q: its key or an issuer's was revoked or replaced in %s; 'chainlog grant' can issue it again", grant.Subject, destination)
	}
	for _, grant := range selection.Missed {
		app.printNotice("skipped the grant of %q: a revocation was meant to end grant %d of %s or an ancestor, which 'chainlog status' names", grant.Subject, grant.Position, shard)
	}
	for _, grant := range selection.Unaccepted {
		app.printNotice("the grant of %q allows no entry in %s: its key has not accepted grant %d of %s; 'chainlog grant' can issue it", grant.Subject, destination, grant.Position, shard)
	}
	issuers, err := app.logClient.ListAcceptedGrants(ctx, destination, app.logClient.GetSigner().GetPublicKey())
	if err != nil {
		return nil, 0, err
	}
	issuerDepth := uint8(1)
	for _, issuer := range issuers {
		issuerDepth = max(issuerDepth, issuer.Depth)
	}
	for i := range grants {
		grants[i].Depth = min(grants[i].Depth, issuerDepth-1)
		grants[i].Grant = inheritLimits(grants[i].Grant, issuers)
	}
	results, copyCount := operator.CopyGrants(ctx, app.logClient, shard, destination, grants)
	return results, copyCount, app.checkEarlierCopies(ctx, source, shard, destination)
}

func newShardCopyGrantsCommand(app *application) *cobra.Command {
	var source grantSource
	command := &cobra.Command{
		Use:     "copy-grants SHARD --from SHARD",
		Short:   "Issue the grants that the signing key issued in one shard in another too",
		Example: "  chainlog shard copy-grants nl/ams --from nl --key-file broker.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := source.checkDelegatedGrants(true); err != nil {
				return err
			}
			shards, err := app.resolveShards(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			sourceShard, err := app.resolveSource(command.Context(), source, shards[0])
			if err != nil {
				return err
			}
			if shards = slices.DeleteFunc(shards, func(shard entry.ShardName) bool { return shard == sourceShard }); len(shards) == 0 {
				return newUsageError("SHARD %q names no shard other than --from %s", arguments[0], sourceShard)
			}
			var tally resultTally
			emptyErr := error(entry.Errorf(entry.CodeNotFound, "the signing key has issued no live grant in %s that can be copied", source.shard))
			for _, shard := range shards {
				results, _, err := app.copyGrants(command.Context(), source, sourceShard, shard)
				if entry.GetCode(err) == entry.CodeInvalidArgument {
					return err
				} else if err != nil {
					results = append(results, client.Result{Outcome: client.Refused, Err: err})
				}
				for _, result := range results {
					app.printResultLine(shard, result, &tally)
					emptyErr = nil
				}
			}
			return cmp.Or(emptyErr, tally.getError("Once the cause is fixed, run the command again."))
		},
	}
	source.addFlags(command, "from", "the `SHARD` to copy from")
	requireFlags(command, "from")
	return command
}
