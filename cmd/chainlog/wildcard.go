package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// unconfirmedWildcard is a pattern that was resolved from a registry that no majority confirmed.
type unconfirmedWildcard struct {
	pattern string
	shards  []entry.ShardName
}

// resolveKnownShards opens the client and resolves pattern, for work that must also start while the registry
// has no majority. Unless isConfirmed, a wildcard may have further shards.
func (app *application) resolveKnownShards(ctx context.Context, pattern string) (shards []entry.ShardName, isConfirmed bool, _ error) {
	logClient, err := app.openClient()
	if err != nil {
		return nil, false, err
	}
	return logClient.ResolveKnownShards(ctx, pattern)
}

// resolveShardsAndRegistry is resolveKnownShards, except that a wildcard also names the registry, last.
// If the list is not confirmed, checkWildcardCoverage decides the command's result.
func (app *application) resolveShardsAndRegistry(ctx context.Context, pattern string) ([]entry.ShardName, error) {
	shards, isConfirmed, err := app.resolveKnownShards(ctx, pattern)
	if err != nil {
		return nil, err
	}
	if !isConfirmed {
		app.unconfirmedWildcard = &unconfirmedWildcard{pattern, slices.Clone(shards)}
	}
	if country, isWildcard := parseWildcard(pattern); isWildcard {
		shards = append(shards, entry.GetRegistryName(country))
	}
	return shards, nil
}

// checkWildcardCoverage fails a command that worked on an unconfirmed list of shards, unless a majority of the
// registry now confirms that the list was complete. result is the command's own error.
func (app *application) checkWildcardCoverage(command *cobra.Command, result error) error {
	wildcard := app.unconfirmedWildcard
	if wildcard == nil {
		return result
	}
	// The dry run of a recovery precedes the registry's majority. GetBool fails for a command without the flag.
	if isDryRun, _ := command.Flags().GetBool("dry-run"); isDryRun || result != nil {
		app.printNotice("warning: the registry had no majority, so %s may have shards other than %v", wildcard.pattern, wildcard.shards)
		return result
	}
	omitted, err := app.listOmittedShards(command.Context(), wildcard.pattern, wildcard.shards)
	if len(omitted) > 0 {
		return entry.Errorf(entry.CodeNoQuorum, "the command did not cover %v, because the registry had no majority when it started; run it again", omitted)
	}
	return err
}

// checkNoShardWasCreated fails if pattern is a wildcard that now names a shard outside covered.
func (app *application) checkNoShardWasCreated(ctx context.Context, pattern string, covered []entry.ShardName) error {
	// checkWildcardCoverage checks an unconfirmed wildcard.
	if _, isWildcard := parseWildcard(pattern); !isWildcard || app.unconfirmedWildcard != nil {
		return nil
	}
	omitted, err := app.listOmittedShards(ctx, pattern, covered)
	if len(omitted) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "the command did not cover %v, which were created while it ran; run it again for each", omitted)
	}
	return err
}

// listOmittedShards returns the shards of pattern, as a majority of the registry confirms them, that covered lacks.
func (app *application) listOmittedShards(ctx context.Context, pattern string, covered []entry.ShardName) ([]entry.ShardName, error) {
	shards, err := app.logClient.ResolveShards(ctx, pattern)
	if err != nil {
		return nil, entry.Errorf(entry.GetCode(err), "the command covered only %v: %s", covered, entry.AsError(err).Message)
	}
	return slices.DeleteFunc(shards, func(shard entry.ShardName) bool { return slices.Contains(covered, shard) }), nil
}
