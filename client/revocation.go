package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

// Revoke ends the grants of key below those of the Client's key, with their descendants and the grants that key has
// rotated away. Those issuers can then grant key again only after Reinstate.
//
// pattern is a shard, or a country's shards and registry, as in "nl/*". Once any of them has saved a country's
// revocation, the nodes complete it. A shard that needed no entry has no result, or the receipt of the earlier
// revocation. Once all entries are saved, the error is that of CheckRevoked.
func (c *Client) Revoke(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) ([]Result, error) {
	revocation, err := c.newKeyRevocation(ctx, pattern, key)
	if err != nil {
		return nil, err
	}
	return c.changeKey(ctx, pattern, key, entry.PublicKey{}, func() ([]Result, error) {
		results, err := c.changeShards(ctx, pattern, func(shard entry.ShardName) []Result { return revocation.appendTo(ctx, shard) })
		// The key may hold grants only in a shard that did not answer, so another one keeps the revocation for it.
		if substitute := revocation.substitute.Load(); substitute != nil && !revocation.isSaved.Load() &&
			slices.ContainsFunc(results, func(result Result) bool { return isUnreachable(result.Err) }) {
			results = append(results, setShard(*substitute, revocation.submitTo(ctx, *substitute))...)
		}
		for index := range results {
			if revocation.isSaved.Load() && revocation.fields.Country != "" && isUnreachable(results[index].Err) {
				results[index].Outcome = Unknown // The nodes will append it.
			}
		}
		if err != nil || hasFailure(results) {
			return results, err
		}
		// Each shard then bars the key when Revoke returns.
		for _, signed := range revocation.savedEntries.Range {
			c.forwardRevocation(ctx, signed.(*entry.Entry))
		}
		return results, nil
	})
}

func isUnreachable(err error) bool {
	code := entry.GetCode(err)
	return err != nil && (retry.IsRetriable(code) || code == entry.CodeTimeout)
}

// keyRevocation is the state of one Revoke, which its shards share.
type keyRevocation struct {
	client *Client
	// fields lacks the signer.
	fields entry.RevokeKey
	// savedEntries maps the digest of each saved entry to that *entry.Entry.
	savedEntries sync.Map
	isSaved      atomic.Bool
	// substitute is a shard that would accept a country's revocation, and does not need it.
	substitute atomic.Pointer[entry.ShardName]
}

func (c *Client) newKeyRevocation(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) (*keyRevocation, error) {
	revocation := &keyRevocation{client: c, fields: entry.RevokeKey{PublicKey: key}}
	rand.Read(revocation.fields.Nonce[:])
	scope, err := entry.ParseShardName(string(pattern))
	if country, isWildcard := parseWildcard(pattern); isWildcard {
		revocation.fields.Country, scope, err = country, entry.GetRegistryName(country), nil
	}
	if err == nil {
		revocation.fields.ScopeID, err = c.GetShardID(ctx, scope)
	}
	return revocation, err
}

// buildEntry returns the unsigned entry for the root keys.
func (r *keyRevocation) buildEntry() entry.Entry {
	fields := r.fields
	return entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &fields}
}

// getIssuerKey returns the Client's key, or zero if that is a root key which may sign alone.
func (c *Client) getIssuerKey(ctx context.Context, shard entry.ShardName) entry.PublicKey {
	key := c.signer.GetPublicKey()
	if route, err := c.cluster.resolveForAppends(ctx, shard); err == nil && route.roots.Threshold == 1 && slices.Contains(route.roots.Keys, key) {
		return entry.PublicKey{}
	}
	return key
}

func newRevokedKeyQuery(issuer, key entry.PublicKey) stateQuery {
	query := newHeldGrantsQuery(issuer)
	query.revokedKey = key[:]
	return query
}

// describeRevokedKey returns what a majority of shard reports about the revocation of key by issuer. One replica
// suffices for the fields that can only cause a further entry.
func (c *Client) describeRevokedKey(ctx context.Context, shard entry.ShardName, issuer, key entry.PublicKey) (*api.RevokedKey, error) {
	states, err := c.listAgreedStates(ctx, shard, newRevokedKeyQuery(issuer, key), isSameRevokedKey)
	if err != nil {
		return nil, err
	}
	merged := &api.RevokedKey{}
	proto.Merge(merged, states[0].revokedKey)
	for _, state := range states[1:] {
		merged.HasHeldGrant = merged.HasHeldGrant || state.revokedKey.GetHasHeldGrant()
		merged.HasSubstitute = merged.HasSubstitute || state.revokedKey.GetHasSubstitute()
		merged.ReinstatementRefusal = cmp.Or(merged.ReinstatementRefusal, state.revokedKey.GetReinstatementRefusal())
		merged.PooledRevocations = append(merged.PooledRevocations, state.revokedKey.GetPooledRevocations()...)
		merged.PartialIndexes = append(merged.PartialIndexes, state.revokedKey.GetPartialIndexes()...)
	}
	return merged, nil
}

// ListMissedGrants returns the positions of the live grants of shard that a revocation was meant to end, without their
// descendants, as any replica of a majority reports them. It needs the read permission.
func (c *Client) ListMissedGrants(ctx context.Context, shard entry.ShardName) (positions []uint64, _ error) {
	query := newHeldGrantsQuery(c.signer.GetPublicKey())
	query.includeMissed = true
	states, err := c.listAgreedStates(ctx, shard, query, isSameRevokedKey)
	for _, state := range states {
		positions = append(positions, state.missedGrants...)
	}
	slices.Sort(positions)
	return slices.Compact(positions), err
}

// findEarlier returns a saved revocation that makes r redundant in a shard where it would end no grant, or nil.
func (r *keyRevocation) findEarlier(described *api.RevokedKey) []byte {
	for index, earlier := range slices.Backward(described.GetRevocations()) {
		decoded, err := entry.Decode(earlier.GetEntry())
		if err == nil && decoded.RevokeKey != nil && !earlier.GetIsReinstated() && !slices.Contains(described.GetPartialIndexes(), uint32(index)) &&
			(decoded.RevokeKey.Country != "" || r.fields.Country == "") {
			return earlier.GetEntry()
		}
	}
	return nil
}

// isNeededIn reports whether r would end a grant of the described shard, or bar a key that it has known and that holds no live grant there.
func (r *keyRevocation) isNeededIn(described *api.RevokedKey, liveGrantCount int) bool {
	isKnown := described.GetHasHeldGrant() || described.GetHasSubstitute() || len(described.GetPartialIndexes()) > 0
	return described.GetTargetCount() > 0 || described.GetCanSign() && isKnown && liveGrantCount == 0 && r.findEarlier(described) == nil
}

func (r *keyRevocation) submitTo(ctx context.Context, shard entry.ShardName) []Result {
	signed := r.buildEntry()
	signed.RevokeKey.Signer = r.client.getIssuerKey(ctx, shard)
	signed.Sign(entry.Hash{}, r.client.signer)
	results := r.client.SubmitNew(ctx, shard, signed.Encode())
	if !hasFailure(results) {
		r.isSaved.Store(true)
		r.savedEntries.Store(signed.ComputeDigest(entry.Hash{}), &signed)
	}
	return results
}

func (r *keyRevocation) appendTo(ctx context.Context, shard entry.ShardName) (results []Result) {
	c, key := r.client, r.fields.PublicKey
	remaining, err := c.PlanRevocation(ctx, shard, key)
	var described *api.RevokedKey
	if err == nil {
		described, err = c.describeRevokedKey(ctx, shard, c.getIssuerKey(ctx, shard), key)
	}
	if described.GetCanSign() && r.fields.Country != "" && (!shard.IsRegistry() || r.substitute.Load() == nil) {
		r.substitute.Store(&shard)
	}
	switch earlier := r.findEarlier(described); {
	case err != nil:
	case r.isNeededIn(described, len(remaining)):
		if results = r.submitTo(ctx, shard); isUnreachable(results[0].Err) {
			return results
		}
	case earlier != nil:
		// The revocation is in force, so a failure only omits its receipt. One that a port has inherited has none.
		results = slices.DeleteFunc(c.Submit(ctx, shard, earlier), func(result Result) bool { return result.Err != nil })
	case len(remaining) == 0:
		return c.findRevocationReceipt(ctx, shard, key)
	}
	if described != nil && len(remaining) > 0 {
		remaining, err = c.PlanRevocation(ctx, shard, key)
	}
	return append(results, c.appendPlanned(ctx, shard, remaining, err)...)
}

// findRevocationReceipt returns the receipt of the entry that ended the last grant of key, so that a repeated
// revocation differs from one of a mistyped key. The key has no live grant, so an error only omits the receipt.
func (c *Client) findRevocationReceipt(ctx context.Context, shard entry.ShardName, key entry.PublicKey) []Result {
	revokedAt, err := c.FindRevocation(ctx, shard, key)
	if err != nil || revokedAt == 0 {
		return nil
	}
	record, err := c.GetRecord(ctx, shard, revokedAt)
	if err != nil {
		return nil
	}
	return []Result{{Outcome: Saved, Receipt: Receipt{Shard: shard, Position: revokedAt, ChainHash: record.ChainHash}}}
}

// PlanRootRevocation returns the entries of Revoke for the root keys, by shard, for Prepare. It omits the shards
// that do not answer if the nodes will pass the revocation on to them.
func (c *Client) PlanRootRevocation(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) (map[entry.ShardName][]entry.Entry, error) {
	revocation, err := c.newKeyRevocation(ctx, pattern, key)
	if err != nil {
		return nil, err
	}
	shards, _, err := c.ResolveKnownShards(ctx, string(pattern))
	if err != nil {
		return nil, err
	}
	shards = includeRegistry(pattern, shards)
	entries := make([][]entry.Entry, len(shards))
	failures := MapShards(shards, func(shard entry.ShardName) (err error) {
		index := slices.Index(shards, shard)
		if entries[index], err = c.PlanRevocation(ctx, shard, key); err != nil {
			return err
		}
		described, err := c.describeRevokedKey(ctx, shard, entry.PublicKey{}, key)
		if revocation.isNeededIn(described, len(entries[index])) {
			entries[index] = []entry.Entry{revocation.buildEntry()}
		}
		return err
	})
	isForwarded := revocation.fields.Country != ""
	if index := slices.Index(failures, nil); isForwarded && index >= 0 && slices.ContainsFunc(failures, isUnreachable) {
		entries[index] = []entry.Entry{revocation.buildEntry()}
	} else if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	planned := map[entry.ShardName][]entry.Entry{}
	for index, shard := range shards {
		if failures[index] == nil {
			planned[shard] = entries[index]
		}
	}
	return planned, nil
}

// forwardRevocation sends a country's revocation to every shard, so that a check need not wait for the nodes to do so.
func (c *Client) forwardRevocation(ctx context.Context, signed *entry.Entry) {
	if country := signed.RevokeKey.Country; country != "" {
		// The nodes repeat whatever fails here.
		shards, _, _ := c.ResolveKnownShards(ctx, country+"/*")
		MapShards(shards, func(shard entry.ShardName) []Result { return c.Submit(ctx, shard, signed.Encode()) })
	}
}
