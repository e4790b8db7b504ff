package client

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Below entry.FeatureLevelRecordedFacts, an operator could open a port with copies of a broker's descendants that
// are its own children. No entry links such a flattened copy to its original, so this file matches their fields.

// delegatedGrant is a descendant of a grant that the revoked key has held.
type delegatedGrant struct {
	*entry.Grant
	shard    entry.ShardName
	issuedAt int64
	// keys has the first key and that of each rotation.
	keys []entry.PublicKey
}

// planFlattenedCopies returns the entries that revoke the flattened copies of the grants that descend from key.
func (c *Client) planFlattenedCopies(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) (map[entry.ShardName][]entry.Entry, error) {
	planned := map[entry.ShardName][]entry.Entry{}
	shards, err := c.listShardsWithCopies(ctx, pattern)
	if err != nil {
		return planned, err
	}
	delegatedByShard, entries := make([][]delegatedGrant, len(shards)), make([][]entry.Entry, len(shards))
	sourceFailures := MapShards(shards, func(shard entry.ShardName) (err error) {
		delegatedByShard[slices.Index(shards, shard)], err = c.listDelegatedGrants(ctx, shard, key)
		return err
	})
	originals := map[string][]delegatedGrant{}
	for _, original := range slices.Concat(delegatedByShard...) {
		originals[original.Subject] = append(originals[original.Subject], original)
	}
	failures := MapShards(shards, func(shard entry.ShardName) (err error) {
		if len(originals) > 0 {
			entries[slices.Index(shards, shard)], err = c.planCopyRevocations(ctx, shard, key, originals)
		}
		return err
	})
	for index, shard := range shards {
		if len(entries[index]) > 0 {
			planned[shard] = entries[index]
		}
	}
	return planned, errors.Join(slices.Concat(sourceFailures, failures)...)
}

// listShardsWithCopies returns the shards of a wildcard that can have flattened copies or their originals.
func (c *Client) listShardsWithCopies(ctx context.Context, pattern entry.ShardName) (shards []entry.ShardName, _ error) {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard {
		return nil, nil
	}
	state, err := c.GetCachedRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	registry, _ := state.GetShard(state.GetName())
	genesis, err := entry.Decode(registry.Genesis)
	if err != nil {
		return nil, err
	}
	for _, change := range genesis.Genesis.Changes {
		if _, startsAboveInitialLevel := change.(entry.SetFeatureLevel); startsAboveInitialLevel {
			return nil, nil
		}
	}
	for _, shard := range state.ListShards() {
		if !shard.Inherits && !shard.Name.IsRegistry() {
			shards = append(shards, shard.Name)
		}
	}
	return shards, nil
}

// listDelegatedGrants returns the live and ended descendants of the grants that key has held in shard. It omits those
// whose holder has a live grant there from another issuer.
func (c *Client) listDelegatedGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey) (delegated []delegatedGrant, _ error) {
	if described, err := c.describeRevokedKey(ctx, shard, c.signer.GetPublicKey(), key); err != nil || described.GetHasNeverDelegated() {
		return nil, err
	}
	state, err := c.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, err
	}
	rotated, err := c.fetchRotatedGrants(ctx, shard)
	if err != nil {
		return nil, err
	}
	isBelowKey := map[uint64]bool{}
	for record, err := range c.FindRecords(ctx, shard, Query{Kind: entry.KindGrant, To: state.GetPosition()}) {
		if err != nil {
			return nil, err
		}
		keys := []entry.PublicKey{record.Entry.NewGrant.PublicKey}
		if grant := rotated[record.Position]; grant != nil {
			keys = grant.keys
		}
		if isBelowKey[record.Entry.Grant] {
			delegated = append(delegated, delegatedGrant{record.Entry.NewGrant, shard, record.Timestamp, keys})
		}
		// A grant that stays live under another key keeps its descendants.
		current, isLive := state.FindLiveGrant(record.Position)
		isBelowKey[record.Position] = isBelowKey[record.Entry.Grant] || slices.Contains(keys, key) && (!isLive || current.PublicKey == key)
	}
	return slices.DeleteFunc(delegated, func(original delegatedGrant) bool {
		for _, grant := range state.ListGrantsOf(original.keys[len(original.keys)-1]) {
			if grant.Subject == original.Subject && grant.IsLive(state.GetTimestamp()) && !isBelowKey[grant.Position] {
				return true
			}
		}
		return false
	}), nil
}

// planCopyRevocations returns a revocation of each live grant that an operator issued in shard after one of originals,
// with its holder and expiry. It omits those of revokedKey itself.
func (c *Client) planCopyRevocations(ctx context.Context, shard entry.ShardName, revokedKey entry.PublicKey, originals map[string][]delegatedGrant) (entries []entry.Entry, _ error) {
	state, err := c.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, err
	}
	var positions []uint64
	for _, grant := range state.ListGrants() {
		if isFromOperator := len(grant.Issuers) == 2; isFromOperator && grant.IsLive(state.GetTimestamp()) && grant.PublicKey != revokedKey && originals[grant.Subject] != nil {
			positions = append(positions, grant.Position)
		}
	}
	records, err := c.GetRecords(ctx, shard, positions...)
	for _, record := range records {
		copied := record.Entry.GetCreatedGrant()
		if copied != nil && slices.ContainsFunc(originals[copied.Subject], func(original delegatedGrant) bool {
			return original.shard != shard && original.issuedAt <= record.Timestamp && slices.Contains(original.keys, copied.PublicKey) &&
				original.ExpiresAt == copied.ExpiresAt && original.Permissions.Contains(copied.Permissions)
		}) {
			entries = append(entries, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: record.Position}})
		}
	}
	return entries, err
}
