// Package migration implements `chainlog upgrade migrate`. That command converts the data of feature level 1 once, so that
// no node or view has to interpret it. It appends only ordinary entries, so it also runs against nodes of release 8709d7a4.
//
// Its steps:
//  1. Raise the country to entry.FeatureLevelProvedFacts. The nodes then refuse unlisted spellings, and their backfill
//     records which grants are flattened copies.
//  2. In each shard, append an empty entry through every replica. No entry of level 1 is in flight afterwards.
//  3. Migrate the shard's keys, replace its flattened copies, and append its marker.
//  4. Record the operator's key in the registry, which makes the markers count.
//
// Each step derives its entries from the log, and the command keeps no other state. So a repeat continues an interrupted run.
package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Migrator migrates one country. The key of its Operator needs grants from the root keys: with the permission configure
// in the registry, and with append, read, grant and configure in each shard that needs a marker.
type Migrator struct {
	Operator *operator.Operator
	Keys     KeyOptions
	// AdoptsHolders allows replacements of flattened copies that outlast the revocation of their brokers.
	// Without it, a shard that needs one fails before its grants change.
	AdoptsHolders bool
	// OnShard is called for each shard in which the run has appended the marker or a hold, or has ended a grant.
	OnShard func(ShardResult)
}

// ShardResult is what one run has done in a shard.
type ShardResult struct {
	Shard entry.ShardName `json:"shard"`
	// MarkerPosition is 0 if the shard's migration has failed.
	MarkerPosition uint64       `json:"marker_position,omitempty"`
	Grants         []EndedGrant `json:"grants"`
	KeyResult
}

// Migrate returns once every shard is migrated. The failure of one shard does not stop the others.
func (m Migrator) Migrate(ctx context.Context) error {
	logClient, country := m.Operator.Client, m.Operator.Country
	if _, err := m.Operator.RaiseFeatureLevel(ctx, entry.FeatureLevelProvedFacts, true); err != nil {
		return err
	}
	// A port that opens during the run can inherit flattened copies, so the last check of the registry must list no new shard.
	isVisited, hasOwnMarker := map[entry.ShardName]bool{}, false
	var failures []error
	for {
		state, err := logClient.GetConfirmedRegistry(ctx, country)
		if err != nil {
			return err
		}
		shards := slices.DeleteFunc(state.ListDataShards(), func(shard entry.ShardName) bool { return isVisited[shard] || !state.NeedsMigrationMarker(shard) })
		if len(shards) == 0 {
			if key := logClient.GetSigner().GetPublicKey(); len(failures) == 0 && (state.NeedsMigration() || hasOwnMarker && !state.IsMigrationKey(key)) {
				_, err = logClient.Configure(ctx, country, registry.BuildMigrationChanges(key)...)
			}
			return errors.Join(append(failures, err)...)
		}
		for _, shard := range shards {
			isMarkedByOwnKey, err := m.ensureMarker(ctx, state, shard)
			if err != nil {
				failures = append(failures, fmt.Errorf("migrate shard %s: %w", shard, err))
			}
			isVisited[shard], hasOwnMarker = true, hasOwnMarker || isMarkedByOwnKey
		}
	}
}

// ensureMarker migrates shard unless it has a marker that counts, or one of the operator's key.
func (m Migrator) ensureMarker(ctx context.Context, registryState *registry.State, shard entry.ShardName) (isMarkedByOwnKey bool, _ error) {
	state, err := m.waitForFinalBackfill(ctx, shard)
	if err != nil || migrationmarker.IsMigrated(registryState, state) {
		return false, err
	}
	if slices.Contains(migrationmarker.ListSigners(state), m.Operator.Client.GetSigner().GetPublicKey()) {
		return true, nil
	}
	result := ShardResult{Shard: shard, Grants: []EndedGrant{}}
	err = m.migrateShard(ctx, registryState, state, &result)
	if err == nil || len(result.Grants) > 0 || len(result.Holds) > 0 {
		m.OnShard(result)
	}
	return err == nil, err
}

func (m Migrator) waitForFinalBackfill(ctx context.Context, shard entry.ShardName) (state *verifier.Verifier, _ error) {
	err := m.Operator.WaitUntil(ctx, func() (_ string, err error) {
		if state, err = m.Operator.Client.GetConfirmedVerifier(ctx, shard); err != nil {
			return "", err
		}
		if recorded := state.GetRevocations(); state.GetInheritance().IsPending || !recorded.HasFinalBackfill() || recorded.HasUntrackedRotations() {
			return fmt.Sprintf("shard %s to open and to record the keys of rotated and flattened grants", shard), nil
		}
		return "", nil
	})
	return state, err
}

func (m Migrator) migrateShard(ctx context.Context, registryState *registry.State, state *verifier.Verifier, result *ShardResult) error {
	logClient, shard := m.Operator.Client, state.GetShardName()
	operatorGrant, err := findOperatorGrant(state, logClient.GetSigner().GetPublicKey())
	if err != nil {
		return err
	}
	// Each later read of the state replays only the entries after this checkpoint.
	if _, err := logClient.CreateCheckpoint(ctx, shard); err != nil {
		return err
	}
	if registryState.MayHaveUnlistedSpellings(shard) {
		if err := m.flushReplicas(ctx, shard, operatorGrant); err != nil {
			return err
		}
		if result.KeyResult, err = migrateKeys(ctx, logClient, shard, m.Keys); err != nil {
			return err
		}
	}
	if err := replaceCopies(ctx, logClient, registryState, shard, m.AdoptsHolders, result); err != nil {
		return err
	}
	marker := logClient.SubmitNew(ctx, shard, migrationmarker.BuildEntry(state.GetShardID(), logClient.GetSigner()))[0]
	if marker.Outcome == client.Saved {
		result.MarkerPosition = marker.Receipt.Position
	}
	return marker.Err
}

func findOperatorGrant(state *verifier.Verifier, key entry.PublicKey) (uint64, error) {
	const permissions = entry.PermissionAppend | entry.PermissionRead | entry.PermissionGrant | entry.PermissionConfigure
	for _, grant := range state.ListGrantsOf(key) {
		if grant.Parent == entry.RootGrant && grant.IsLive(state.GetTimestamp()) && grant.Permissions.Contains(permissions) && grant.CanDelegate() {
			return grant.Position, nil
		}
	}
	return 0, entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant from the root keys with the permissions %s and a depth above 0; issue one with 'chainlog grant --prepare'", key, permissions)
}
