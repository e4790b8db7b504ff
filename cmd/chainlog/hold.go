package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newHoldCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "hold", Short: "Place and release customs holds"}
	command.AddCommand(newHoldPlaceCommand(app), newHoldReleaseCommand(app), newHoldEnforceCommand(app))
	return command
}

func newHoldEnforceCommand(app *application) *cobra.Command {
	var keyTexts []string
	var preparePath string
	command := &cobra.Command{
		Use:   "enforce SHARD --public-keys KEY,... --prepare FILE",
		Short: "Reserve holds to the permission hold in an upgraded country",
		Long: `Prepares the entry that starts the hold rule, for each shard that lacks it. The root keys must sign it.
It gives the permission hold to the grants with append that the keys have accepted, and to their issuers.
From then on, no other grant places or releases a hold. A shard takes one such entry: afterwards, use
'chainlog grant --allow append,hold'. 'nl/*' includes the registry. A new country has the rule from its start.`,
		Example: `  chainlog hold enforce 'nl/*' --public-keys $ADMINISTRATOR_KEY,$INSPECTOR_KEY --prepare holds.json`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			keys := make([]entry.PublicKey, len(keyTexts))
			for index, text := range keyTexts {
				if keys[index], err = entry.ParsePublicKey(text); err != nil {
					return asUsageError(err)
				}
			}
			if len(keys) == 0 {
				return newUsageError("--public-keys is empty; give the keys that place and release holds")
			}
			return app.enforceHoldRule(command.Context(), arguments[0], keys, preparePath)
		},
	}
	command.Flags().StringSliceVar(&keyTexts, "public-keys", nil, "the public `KEYS` that place and release holds, in hex")
	addPrepareFlag(command, &preparePath)
	command.MarkFlagsOneRequired("public-keys")
	return command
}

func (app *application) enforceHoldRule(ctx context.Context, pattern string, keys []entry.PublicKey, preparePath string) error {
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	plans, unmatchedKeys := map[entry.ShardName]*operator.HoldRulePlan{}, slices.Clone(keys)
	hasRuleSomewhere := false
	for _, shard := range shards {
		plan, err := operator.PlanHoldRule(ctx, app.logClient, shard, keys)
		if err != nil {
			return err
		}
		if plans[shard] = plan; plan == nil {
			hasRuleSomewhere = true
			continue
		}
		for _, grant := range plan.Grants {
			unmatchedKeys = slices.DeleteFunc(unmatchedKeys, func(key entry.PublicKey) bool { return key == grant.PublicKey })
			app.printNotice("%s: grant %d gets the permission hold: %s", shard, grant.Position, describeGrant(&grant.Grant))
		}
	}
	// In a repeated command, a key's grants may all be in the shards that have the rule.
	if len(unmatchedKeys) > 0 && !hasRuleSomewhere {
		return entry.Errorf(entry.CodeUnknownGrant, "keys %v have accepted no live grant with append in %s; see 'chainlog grants'", unmatchedKeys, pattern)
	}
	return app.runShardChange(ctx, shardChange{
		shards: shards, scope: client.ProposalScope{Pattern: pattern}, preparePath: preparePath,
		planEntries: func(_ context.Context, _ *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
			if plans[shard] == nil {
				return nil, nil
			}
			return []entry.Entry{plans[shard].BuildEntry()}, nil
		},
		emptyErr: entry.Errorf(entry.CodeAlreadyExists, "%s already has the hold rule; issue further grants with 'chainlog grant --allow append,hold'", pattern),
	})
}
