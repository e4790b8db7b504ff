package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newRotateCommand(app *application) *cobra.Command {
	var selector grantSelector
	var roots rootFlags
	var newKeyText, preparePath string
	command := &cobra.Command{
		Use:   "rotate SHARD (--new-public-key KEY | --root-keys KEY,... --threshold N)",
		Short: "Replace the key of a grant, or the root keys",
		Long: `Replaces the key of a grant, and keeps its descendants and sequence numbers. The signing key must
hold the grant or one of its ancestors. With --root-keys it replaces the root keys, which the old
ones must sign: use --prepare. 'nl/*' includes the registry. If some shards fail, run it again.`,
		Example: `  chainlog rotate 'nl/*' --new-public-key $NEW_KEY --key-file broker.key
  chainlog rotate nl/rtm --public-key $OLD_KEY --new-public-key $NEW_KEY
  chainlog rotate 'nl/*' --root-keys $KEY_1,$KEY_2,$KEY_4 --threshold 2 --prepare rotation.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if newKeyText == "" {
				return app.rotateRoots(command.Context(), arguments[0], roots, preparePath)
			}
			return app.rotateGrants(command.Context(), arguments[0], selector, newKeyText, preparePath)
		},
	}
	selector.addFlags(command, "the old public `KEY` (default: the signing key)")
	command.Flags().StringVar(&newKeyText, "new-public-key", "", "the new public `KEY`, in hex")
	roots.addFlags(command)
	addPrepareFlag(command, &preparePath)
	command.MarkFlagsOneRequired("new-public-key", "root-keys")
	command.MarkFlagsMutuallyExclusive("root-keys", "new-public-key")
	command.MarkFlagsMutuallyExclusive("root-keys", "public-key", "grant")
	return command
}

func (app *application) rotateGrants(ctx context.Context, pattern string, selector grantSelector, newKeyText, preparePath string) error {
	newKey, err := entry.ParsePublicKey(newKeyText)
	if err != nil {
		return err
	}
	if newKey == (entry.PublicKey{}) {
		return newUsageError("--new-public-key is zero, which is not a valid key")
	}
	if selector.publicKeyText == "" && selector.position == 0 {
		signer, err := app.loadSigner()
		if err != nil {
			return err
		}
		selector.publicKeyText = signer.GetPublicKey().String()
	}
	return app.changeGrants(ctx, pattern, selector, newKey, preparePath)
}

func (app *application) rotateRoots(ctx context.Context, pattern string, flags rootFlags, preparePath string) error {
	roots, err := flags.parse()
	if err != nil {
		return err
	}
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	planEntries := func(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
		state, err := logClient.GetVerifier(ctx, shard)
		if err != nil {
			return nil, err
		}
		if root, _ := state.GetGrant(entry.RootGrant); root.Roots.IsEqual(&roots) {
			return nil, nil
		}
		return []entry.Entry{{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: roots}}}, nil
	}
	emptyErr := entry.Errorf(entry.CodeAlreadyExists, "%s already has these root keys and this threshold", pattern)
	return app.runShardChange(ctx, shardChange{
		shards: shards, scope: client.ProposalScope{Pattern: pattern}, preparePath: preparePath, planEntries: planEntries, emptyErr: emptyErr,
	})
}
