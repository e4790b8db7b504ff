package view

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RequireMigration fails with entry.CodeNotReady if the shard has existed at entry.FeatureLevelInitial, and the rows of v
// precede its marker from `chainlog upgrade migrate`. It first waits for minPosition, like [View.Get].
func RequireMigration(ctx context.Context, v *View, shardName entry.ShardName, minPosition uint64) error {
	shard, err := v.getShard(ctx, shardName)
	if err != nil || v.GetClient() == nil || !shard.source.MayHaveUnlistedSpellings() || shard.isMigrated.Load() {
		return err
	}
	ctx, cancel := v.withReadTimeout(ctx)
	defer cancel()
	if err := shard.waitForPosition(ctx, minPosition); err != nil {
		return err
	}
	registry, err := v.GetClient().GetCachedRegistry(ctx, shardName.GetCountry())
	if err == nil && registry.NeedsMigration() {
		registry, err = v.GetClient().GetRegistry(ctx, shardName.GetCountry())
	}
	if err != nil {
		return err
	}
	isMigrated, verifiedPosition := false, uint64(0)
	err = v.inspectVerifier(ctx, shardName, func(state *verifier.Verifier) {
		isMigrated, verifiedPosition = migrationmarker.IsMigrated(registry, state), state.GetPosition()
	})
	if err != nil {
		return err
	} else if !isMigrated {
		return migrationmarker.NewError(shardName)
	}
	// The verifier can be ahead of the rows.
	if err := shard.waitForPosition(ctx, verifiedPosition); err != nil {
		return err
	}
	shard.isMigrated.Store(true)
	return nil
}
