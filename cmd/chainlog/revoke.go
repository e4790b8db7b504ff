package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// grantSelector names the grants that revoke and rotate change: one by position, or all of a key.
type grantSelector struct {
	publicKeyText string
	position      uint64
	publicKey     entry.PublicKey // set by resolve
}

func (s *grantSelector) addFlags(command *cobra.Command, keyUsage string) {
	command.Flags().StringVar(&s.publicKeyText, "public-key", "", keyUsage)
	command.Flags().Uint64Var(&s.position, "grant", 0, "select only the grant at this `POSITION`, which needs no read permission")
	command.MarkFlagsMutuallyExclusive("public-key", "grant")
}

// resolve validates the flags, and returns the shards that pattern names.
func (s *grantSelector) resolve(ctx context.Context, app *application, pattern string) (_ []entry.ShardName, err error) {
	if s.publicKeyText != "" {
		if s.publicKey, err = entry.ParsePublicKey(s.publicKeyText); err != nil {
			return nil, err
		}
	} else if s.position == entry.RootGrant {
		return nil, newUsageError("select a grant with --public-key, or with a --grant above 0")
	}
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	// Only the creator's grant has the same position in every shard.
	if len(shards) > 1 && s.position > entry.GenesisPosition {
		return nil, newUsageError("--grant is a position in one shard; use --public-key for %s", pattern)
	}
	if len(shards) > 1 && s.position == entry.GenesisPosition {
		err = operator.CheckSingleCreator(ctx, app.logClient, shards[0].GetCountry())
	}
	return shards, err
}

// runCheckedChange runs change, and fails if authority of the selected key remains with another key than newKey.
func (s *grantSelector) runCheckedChange(ctx context.Context, app *application, pattern string, change shardChange, newKey entry.PublicKey) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	change.scope = client.ProposalScope{Pattern: pattern, OldKey: s.publicKey, NewKey: newKey}
	// A key that changes its own grants can read the shards only beforehand.
	isOwnKey := s.publicKey == logClient.GetSigner().GetPublicKey()
	var derivedErr error
	if isOwnKey {
		derivedErr = s.checkDerivedGrants(ctx, app, pattern, newKey)
	}
	change.checkResult = func(ctx context.Context) error {
		if !isOwnKey {
			derivedErr = s.checkDerivedGrants(ctx, app, pattern, newKey)
		}
		return errors.Join(s.checkCoverage(ctx, app, pattern, change, newKey), derivedErr)
	}
	return app.runShardChange(ctx, change)
}

// checkDerivedGrants fails if the selected key's authority in one shard of a country has led to a live grant in another.
func (s *grantSelector) checkDerivedGrants(ctx context.Context, app *application, pattern string, newKey entry.PublicKey) error {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard || s.position != 0 {
		return nil
	}
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	if err := operator.CheckCreatedShards(ctx, app.logClient, country, s.publicKey, newKey); err != nil {
		return err
	}
	return operator.CheckRotatedCopies(ctx, app.logClient, shards, s.publicKey, newKey)
}

// checkCoverage fails if a grant that the selected key holds or has held is live after change, unless
// newKey holds it. It resolves pattern again, because a shard may have been created meanwhile.
func (s *grantSelector) checkCoverage(ctx context.Context, app *application, pattern string, change shardChange, newKey entry.PublicKey) error {
	if s.position != 0 {
		return app.checkNoShardWasCreated(ctx, pattern, change.shards)
	}
	shards, err := app.resolveShardsAndRegistry(ctx, pattern)
	if err != nil {
		return err
	}
	return errors.Join(client.MapShards(shards, func(shard entry.ShardName) (err error) {
		var planned []entry.Entry
		if change.preparePath != "" && slices.Contains(change.shards, shard) {
			if planned, err = change.planEntries(ctx, app.logClient, shard); err != nil {
				return err
			}
		}
		return app.logClient.CheckRotated(ctx, shard, s.publicKey, newKey, planned...)
	})...)
}

func (s *grantSelector) newNotFoundError(pattern string) error {
	return entry.Errorf(entry.CodeNotFound, "key %s holds no live grant in %s; 'chainlog grants' lists the keys", s.publicKey, pattern)
}

func newRevokeCommand(app *application) *cobra.Command {
	var selector grantSelector
	var preparePath string
	command := &cobra.Command{
		Use:   "revoke SHARD --public-key KEY",
		Short: "End a key's grants and all that descend from them",
		Long: `Ends a key's grants, and every grant below them, from the printed position on. Earlier entries stay
valid. The signing key must hold the grant or one of its ancestors. 'nl/*' includes the registry.
It reports every shard; if some fail, run it again. If a grant that the key once held is still live
under another key, the command fails and names it for --grant.`,
		Example: `  chainlog revoke 'nl/*' --public-key $STOLEN_KEY
  chainlog revoke nl/rtm --grant 1207 --key-file broker.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shards, err := selector.resolve(command.Context(), app, arguments[0])
			if err != nil {
				return err
			}
			change := shardChange{
				shards: shards, preparePath: preparePath, planEntries: selector.planRevocation, appendEntries: selector.appendRevocation,
				emptyErr: selector.newNotFoundError(arguments[0]),
			}
			return selector.runCheckedChange(command.Context(), app, arguments[0], change, entry.PublicKey{})
		},
	}
	selector.addFlags(command, "revoke every live grant of this public `KEY`")
	addPrepareFlag(command, &preparePath)
	return command
}

func (s *grantSelector) planRevocation(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
	if s.position != 0 {
		return []entry.Entry{{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: s.position}}}, nil
	}
	return logClient.PlanRevocation(ctx, shard, s.publicKey)
}

// appendRevocation appends entries. Without any, it returns the receipt of the entry that ended
// the key's last grant, so that a repeated command differs from one with a mistyped key.
func (s *grantSelector) appendRevocation(ctx context.Context, logClient *client.Client, shard entry.ShardName, entries []entry.Entry) []client.Result {
	if len(entries) > 0 {
		return logClient.AppendEntries(ctx, shard, entries...)
	}
	// The key has no live grant whatever fails here, so an error only omits the receipt.
	revokedAt, err := logClient.FindRevocation(ctx, shard, s.publicKey)
	if err != nil || revokedAt == 0 {
		return nil
	}
	record, err := logClient.GetRecord(ctx, shard, revokedAt)
	if err != nil {
		return nil
	}
	return []client.Result{{Outcome: client.Saved, Receipt: client.Receipt{Shard: shard, Position: revokedAt, ChainHash: record.ChainHash}}}
}
