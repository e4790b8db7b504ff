package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// grantSelector names the grants that revoke and rotate change: one by position, or all of a key.
type grantSelector struct {
	publicKeyText string
	position      uint64
}

func (s *grantSelector) addFlags(command *cobra.Command, keyUsage string) {
	command.Flags().StringVar(&s.publicKeyText, "public-key", "", keyUsage)
	command.Flags().Uint64Var(&s.position, "grant", 0, "select only the grant at this `POSITION`, which needs no read permission")
	command.MarkFlagsMutuallyExclusive("public-key", "grant")
}

// changeGrants rotates the selected grants to newKey, or revokes them if that is zero.
func (app *application) changeGrants(ctx context.Context, pattern string, selector grantSelector, newKey entry.PublicKey, preparePath string) (err error) {
	change := shardChange{scope: client.ProposalScope{Pattern: pattern, NewKey: newKey}, preparePath: preparePath}
	if selector.publicKeyText == "" {
		return app.changeGrantAt(ctx, change, selector.position)
	}
	if change.scope.OldKey, err = entry.ParsePublicKey(selector.publicKeyText); err != nil {
		return err
	}
	change.emptyErr = entry.Errorf(entry.CodeNotFound, "key %s holds no live grant in %s; 'chainlog grants' lists the keys", change.scope.OldKey, pattern)
	if preparePath != "" {
		return app.prepareKeyChange(ctx, change)
	}
	return app.appendKeyChange(ctx, change)
}

func (app *application) changeGrantAt(ctx context.Context, change shardChange, position uint64) (err error) {
	if position == entry.RootGrant {
		return newUsageError("select a grant with --public-key, or with a --grant above 0")
	}
	if change.shards, err = app.resolveShardsAndRegistry(ctx, change.scope.Pattern); err != nil {
		return err
	}
	if len(change.shards) > 1 {
		if position != entry.GenesisPosition {
			return newUsageError("--grant is a position in one shard; use --public-key for %s", change.scope.Pattern)
		}
		if err := app.logClient.CheckSingleCreator(ctx, change.shards[0].GetCountry()); err != nil {
			return err
		}
	}
	change.planEntries = func(ctx context.Context, logClient *client.Client, shard entry.ShardName) (_ []entry.Entry, err error) {
		target := position
		if position == entry.GenesisPosition {
			target, err = logClient.FindCreatorGrant(ctx, shard)
		}
		if newKey := change.scope.NewKey; newKey != (entry.PublicKey{}) {
			return []entry.Entry{{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: target, PublicKey: newKey}}}, err
		}
		return []entry.Entry{{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: target}}}, err
	}
	change.checkResult = func(ctx context.Context) error {
		return app.checkNoShardWasCreated(ctx, change.scope.Pattern, change.shards)
	}
	return app.runShardChange(ctx, change)
}

func (app *application) prepareKeyChange(ctx context.Context, change shardChange) (err error) {
	scope, planned := change.scope, map[entry.ShardName][]entry.Entry{}
	isRevocation := scope.NewKey == entry.PublicKey{}
	if change.shards, err = app.resolveShardsAndRegistry(ctx, scope.Pattern); err == nil && isRevocation {
		planned, err = app.logClient.PlanRootRevocation(ctx, entry.ShardName(scope.Pattern), scope.OldKey)
	}
	if err != nil {
		return err
	}
	change.planEntries = func(ctx context.Context, logClient *client.Client, shard entry.ShardName) (_ []entry.Entry, err error) {
		if !isRevocation {
			planned[shard], err = logClient.PlanRotation(ctx, shard, scope.OldKey, scope.NewKey)
		}
		return planned[shard], err
	}
	change.checkResult = func(ctx context.Context) error {
		return app.logClient.CheckPlannedChange(ctx, entry.ShardName(scope.Pattern), scope.OldKey, scope.NewKey, planned)
	}
	return app.runShardChange(ctx, change)
}

func (app *application) appendKeyChange(ctx context.Context, change shardChange) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	var results []client.Result
	if scope := change.scope; scope.NewKey == (entry.PublicKey{}) {
		results, err = logClient.Revoke(ctx, entry.ShardName(scope.Pattern), scope.OldKey)
	} else {
		results, err = logClient.Rotate(ctx, entry.ShardName(scope.Pattern), scope.OldKey, scope.NewKey)
	}
	var shards []entry.ShardName
	if country, isWildcard := parseWildcard(change.scope.Pattern); isWildcard && len(results) > 0 {
		if state, err := logClient.GetCachedRegistry(ctx, country); err == nil {
			shards = slices.Clone(state.ListDataShards())
		}
	}
	resultsByShard := make([][]client.Result, len(shards))
	for _, result := range results {
		if !slices.Contains(shards, result.Receipt.Shard) {
			shards, resultsByShard = append(shards, result.Receipt.Shard), append(resultsByShard, nil)
		}
		index := slices.Index(shards, result.Receipt.Shard)
		resultsByShard[index] = append(resultsByShard[index], result)
	}
	resultErr := app.printShardResults(shards, resultsByShard, change.emptyErr)
	if errors.Is(resultErr, change.emptyErr) {
		return cmp.Or(err, resultErr)
	}
	if resultErr != nil && err != nil {
		app.printNotice("warning: %v", err)
	}
	return cmp.Or(resultErr, err)
}
