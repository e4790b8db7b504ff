package main

import (
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newShardEndorseCommand(app *application) *cobra.Command {
	var preparePath string
	command := &cobra.Command{
		Use:   "endorse REGISTRY --prepare FILE",
		Short: "Have the root keys vouch for the replica sets of a registry",
		Long: `Readers accept a new replica set of a registry only if the set before it, or the root keys, endorsed it.
'shard move' records the first. A registry that an earlier release moved needs the second, once:

1. Compare the keys in a command's refusal with those of the nodes, and add the digest that it
   names to "trusted_replica_sets" in your trust file.
2. Run this command, and then 'sign' and 'submit'. Append nothing else to the registry meanwhile.

Other trust files then need no change. Proofs, exports and backups from before the endorsement need
the digest, in the trust file or in the configuration of the node that restores them.`,
		Example: "  chainlog shard endorse nl/_registry --prepare endorsement.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shard, err := app.resolveShard(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if !shard.IsRegistry() {
				return newUsageError("%s is not a registry; expected %s", shard, entry.GetRegistryName(shard.GetCountry()))
			}
			return app.runShardChange(command.Context(), shardChange{shards: []entry.ShardName{shard}, preparePath: preparePath, planEntries: planEndorsement})
		},
	}
	addPrepareFlag(command, &preparePath)
	requireFlags(command, "prepare")
	return command
}

func planEndorsement(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
	// Any key can have a checkpoint appended to a registry that does not end with one, which would void the endorsement.
	if _, err := logClient.EnsureCheckpoint(ctx, shard, math.MaxUint64); err != nil {
		return nil, err
	}
	head, err := logClient.GetConfirmedHead(ctx, shard, 0)
	return []entry.Entry{{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.EndorseRegistry{Root: head.Root}}}}}, err
}
