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

// The values of --delegated-grants.
const (
	delegatedGrantsFlatten = "flatten"
	delegatedGrantsSkip    = "skip"
)

// grantSource selects the grants that a shard receives from another.
type grantSource struct {
	shard           string
	delegatedGrants string
	keptKeyTexts    []string
}

func (source *grantSource) addFlags(command *cobra.Command, name, usage string) {
	command.Flags().StringVar(&source.shard, name, "", usage)
	command.Flags().StringVar(&source.delegatedGrants, "delegated-grants", "",
		"`MODE` for grants that others delegated: flatten issues them directly, skip leaves them to 'shard copy-grants' with their issuer's key")
	command.Flags().StringSliceVar(&source.keptKeyTexts, "keep-public-keys", nil,
		"public `KEYS` that are meant to stay live in SHARD, although they were revoked or replaced in the source")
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
	if !slices.Contains([]string{"", delegatedGrantsFlatten, delegatedGrantsSkip}, source.delegatedGrants) {
		return "", newUsageError("--delegated-grants is %q; expected %s or %s", source.delegatedGrants, delegatedGrantsFlatten, delegatedGrantsSkip)
	}
	if _, err := source.parseKeptKeys(); err != nil {
		return "", err
	}
	shard, err := app.resolveShard(ctx, source.shard)
	if err == nil && shard.GetCountry() != destination.GetCountry() {
		return "", entry.Errorf(entry.CodeWrongCountry, "grants of %s cannot be copied to %s, in another country", shard, destination)
	}
	return shard, err
}

// listGrants returns the grants of selection, which is from shard, that --delegated-grants selects.
func (source *grantSource) listGrants(selection operator.GrantSelection, shard, destination entry.ShardName) ([]entry.GrantState, error) {
	switch {
	case len(selection.Delegated) == 0 || source.delegatedGrants == delegatedGrantsSkip:
		return selection.Own, nil
	case source.delegatedGrants == delegatedGrantsFlatten:
		return slices.Concat(selection.Own, selection.Delegated), nil
	}
	return nil, newUsageError("%d grants of %s, such as that of %q, were delegated by other keys. With '--delegated-grants flatten' they work at once, "+
		"but their issuers cannot revoke them in %s. With '--delegated-grants skip' they work once each issuer has run 'chainlog shard copy-grants'",
		len(selection.Delegated), shard, selection.Delegated[0].Subject, destination)
}

// checkGrantsCanBeCopied fails unless a new shard with creator can receive the grants of shard.
func (app *application) checkGrantsCanBeCopied(ctx context.Context, source grantSource, shard, destination entry.ShardName, creator entry.Grant) error {
	selection, err := operator.SelectGrants(ctx, app.logClient, shard, "")
	if err != nil {
		return err
	}
	const advice = "use the key of the operator who issued them, or '--grants-from none'"
	if len(selection.Unrelated) > 0 {
		return entry.Errorf(entry.CodePermissionDenied, "%d grants of %s, such as that of %q, do not descend from the signing key; %s",
			len(selection.Unrelated), shard, selection.Unrelated[0].Subject, advice)
	}
	grants, err := source.listGrants(selection, shard, destination)
	for _, grant := range grants {
		if grant.Depth = 0; !creator.CanDelegate() || grant.CheckWithin(&creator) != nil {
			return entry.Errorf(entry.CodeGrantTooWide, "the signing key's grant in the registry cannot issue all grants of %s, such as that of %q; %s", shard, grant.Subject, advice)
		}
	}
	return err
}

// copyGrants copies the selected grants of shard, with at most maxDepth, and names those that destination has withdrawn.
func (app *application) copyGrants(ctx context.Context, source grantSource, shard, destination entry.ShardName, maxDepth uint8) (_ []client.Result, copyCount int, _ error) {
	selection, err := operator.SelectGrants(ctx, app.logClient, shard, destination)
	if err != nil {
		return nil, 0, err
	}
	grants, err := source.listGrants(selection, shard, destination)
	if err != nil {
		return nil, 0, err
	}
	for _, grant := range selection.Withdrawn {
		app.printNotice("skipped the grant of %q: its key or an issuer's was revoked or replaced in %s; 'chainlog grant' can issue it again", grant.Subject, destination)
	}
	for _, grant := range selection.Unaccepted {
		app.printNotice("the grant of %q allows no entry in %s: its key has not accepted grant %d of %s; 'chainlog grant' can issue it", grant.Subject, destination, grant.Position, shard)
	}
	issuers, err := app.logClient.ListAcceptedGrants(ctx, destination, app.logClient.GetSigner().GetPublicKey())
	if err != nil {
		return nil, 0, err
	}
	for i := range grants {
		grants[i].Depth = min(grants[i].Depth, maxDepth)
		grants[i].Grant = inheritLimits(grants[i].Grant, issuers)
	}
	results, copyCount := operator.CopyGrants(ctx, app.logClient, shard, destination, grants)
	return results, copyCount, nil
}

func newShardCopyGrantsCommand(app *application) *cobra.Command {
	var source grantSource
	command := &cobra.Command{
		Use:     "copy-grants SHARD --from SHARD",
		Short:   "Issue the grants that the signing key issued in one shard in another too",
		Example: "  chainlog shard copy-grants nl/ams --from nl --key-file broker.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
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
				results, _, err := app.copyGrants(command.Context(), source, sourceShard, shard, entry.MaxDepth)
				if err == nil {
					err = app.checkEarlierCopies(command.Context(), source, sourceShard, shard)
				}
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
