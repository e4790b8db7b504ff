// Package migrationmarker decides whether a shard needs `chainlog upgrade migrate`. It performs no I/O.
//
// A shard's marker is a revoke_key entry, for that shard alone, of a constant key that nobody holds. After the markers,
// the command records its own key in the registry, which needs the permission configure.
//
// Invariants:
//  1. A marker counts only if the registry has recorded its signer.
//  2. The verifier's state keeps every revoke_key entry. So a marker outlasts checkpoints, snapshots, erasure and the
//     revocation of its signer, and a port that opens later inherits it with the migrated grants.
//  3. A marker follows all other entries of its shard's migration. So a restore that loses one of them loses the marker.
//  4. Neither entry changes a verdict, a grant or the configuration, so the nodes of an earlier release admit both.
package migrationmarker

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ProblemCode is the code with which a replica reports that its shard needs the migration.
const ProblemCode = "migration_needed"

// Key is the key that a marker revokes.
var Key = entry.PublicKey(sha256.Sum256([]byte("chainlog migration of level 1")))

// BuildEntry returns the encoded marker of the shard with shardID.
func BuildEntry(shardID entry.Hash, signer *entry.Signer) []byte {
	marker := entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{PublicKey: Key, Signer: signer.GetPublicKey(), ScopeID: shardID}}
	rand.Read(marker.RevokeKey.Nonce[:])
	marker.Sign(entry.Hash{}, signer)
	return marker.Encode()
}

// ListSigners returns the signers of the markers in state, whether or not the registry has recorded them.
func ListSigners(state *verifier.Verifier) (signers []entry.PublicKey) {
	for _, revocation := range state.GetRevocations().ListRevocationsOf(Key) {
		// The nodes would pass a country's revocation to shards that its signer has not migrated.
		if revocation.Country == "" {
			signers = append(signers, revocation.Signer)
		}
	}
	return signers
}

// HasMarker reports whether state has a marker up to position, whether or not the registry has recorded its signer.
func HasMarker(state *verifier.Verifier, position uint64) bool {
	for _, revocation := range state.GetRevocations().ListRevocationsOf(Key) {
		if revocation.Country == "" && revocation.Position <= position {
			return true
		}
	}
	return false
}

// IsMigrated reports whether the shard with state needs no migration, or has had it by the position of state.
// The result is false if registry is too old to show that.
func IsMigrated(registry *verifier.Registry, state *verifier.Verifier) bool {
	return IsMigratedBy(registry, state.GetShardName(), ListSigners(state))
}

// IsMigratedBy is IsMigrated for a shard whose markers have signers. A state without a genesis lacks the shard's name.
func IsMigratedBy(registry *verifier.Registry, shard entry.ShardName, signers []entry.PublicKey) bool {
	if registry.GetFeatureLevel() < entry.FeatureLevelProvedFacts {
		return false
	}
	return !registry.NeedsMigrationMarker(shard) || slices.ContainsFunc(signers, registry.IsMigrationKey)
}

// NewError returns the refusal of a request to shard, for which IsMigrated is false.
func NewError(shard entry.ShardName) *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "shard %s has data of an earlier release that is not migrated; the operator must run 'chainlog upgrade migrate %s'",
		shard, shard.GetCountry())
}
