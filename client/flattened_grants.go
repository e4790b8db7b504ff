package client

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// Below entry.FeatureLevelRecordedFacts, an operator could open a port with copies of a broker's descendants that
// are its own children. This file finds such flattened copies that no backfill entry has linked to their issuers.

// planFlattenedCopies returns the entries that revoke the flattened copies of the grants that descend from key.
func (c *Client) planFlattenedCopies(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) (map[entry.ShardName][]entry.Entry, error) {
	planned := map[entry.ShardName][]entry.Entry{}
	shards, err := c.listShardsWithCopies(ctx, pattern)
	if err != nil {
		return planned, err
	}
	delegatedByShard, entries := make([][]keyhistory.Original, len(shards)), make([][]entry.Entry, len(shards))
	sourceFailures := MapShards(shards, func(shard entry.ShardName) (err error) {
		delegatedByShard[slices.Index(shards, shard)], err = c.listDelegatedGrants(ctx, shard, key)
		return err
	})
	originals := map[string][]keyhistory.Original{}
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
func (c *Client) listShardsWithCopies(ctx context.Context, pattern entry.ShardName) ([]entry.ShardName, error) {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard {
		return nil, nil
	}
	state, err := c.GetCachedRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	return keyhistory.ListSourceShards(state), nil
}

// listDelegatedGrants returns the live and ended descendants of the grants that key has held in shard. It omits those
// whose holder has a live grant there from another issuer.
func (c *Client) listDelegatedGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]keyhistory.Original, error) {
	// Below entry.FeatureLevelRecordedFacts, only some nodes of a majority may describe the key.
	states, err := c.listAgreedStates(ctx, shard, newRevokedKeyQuery(c.signer.GetPublicKey(), key), func(_, _ *api.RevokedKey) bool { return true })
	if err != nil || states[0].revokedKey.GetHasNeverDelegated() {
		return nil, err
	}
	state, err := c.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, err
	}
	history := keyhistory.History{}
	for _, kind := range []entry.Kind{entry.KindGrant, entry.KindRotate} {
		for record, err := range c.FindRecords(ctx, shard, Query{Kind: kind, To: state.GetPosition()}) {
			if err != nil {
				return nil, err
			}
			history.AddRecord(record.Position, record.Timestamp, record.Entry)
		}
	}
	// A grant that stays live under another key keeps its descendants.
	return slices.DeleteFunc(history.ListOriginals(state, false), func(original keyhistory.Original) bool { return !slices.Contains(original.IssuerKeys, key) }), nil
}

// planCopyRevocations returns a revocation of each live grant that an operator issued in shard after one of originals,
// with its holder and expiry. It omits those of revokedKey itself.
func (c *Client) planCopyRevocations(ctx context.Context, shard entry.ShardName, revokedKey entry.PublicKey, originals map[string][]keyhistory.Original) (entries []entry.Entry, _ error) {
	state, err := c.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, err
	}
	var positions []uint64
	for _, grant := range state.ListGrants() {
		if grant.IsFromOperator() && grant.IsLive(state.GetTimestamp()) && grant.PublicKey != revokedKey && originals[grant.Subject] != nil {
			positions = append(positions, grant.Position)
		}
	}
	records, err := c.GetRecords(ctx, shard, positions...)
	for _, record := range records {
		copied := record.Entry.GetCreatedGrant()
		if copied != nil && slices.ContainsFunc(originals[copied.Subject], func(original keyhistory.Original) bool {
			return original.MatchesCopy(shard, copied, record.Timestamp)
		}) {
			entries = append(entries, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: record.Position}})
		}
	}
	return entries, err
}

// omitLinkedCopies removes the entries for the copies that revocation ends. They would be
// refused if a node forwarded that revocation first.
func (c *Client) omitLinkedCopies(ctx context.Context, shard entry.ShardName, revocation *entry.RevokeKey, entries []entry.Entry) ([]entry.Entry, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	state, err := c.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, err
	}
	isTarget := map[uint64]bool{}
	for _, grant := range state.GetRevocations().ListRevocationTargets(revocation, state.GetTimestamp()) {
		isTarget[grant.Position] = true
	}
	return slices.DeleteFunc(entries, func(planned entry.Entry) bool { return isTarget[planned.Revoke.Grant] }), nil
}
