package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// knownRevocation is a revoke_key entry that applies to an issuer in some shard.
type knownRevocation struct {
	data   []byte
	digest entry.Hash
	// isPooled reports that only a node's pool lists it, so the shard may lack it.
	isCountryWide, isReinstated, isPooled bool
}

func containsRevocation(known []knownRevocation, digest entry.Hash) bool {
	return slices.ContainsFunc(known, func(revocation knownRevocation) bool { return revocation.digest == digest })
}

// listRevocations also returns the refusal that a reinstatement by issuer would get, with entry.CodeUnsafeChange.
func (c *Client) listRevocations(ctx context.Context, shard entry.ShardName, issuer, key entry.PublicKey) (known []knownRevocation, refusal, _ error) {
	described, err := c.describeRevokedKey(ctx, shard, issuer, key)
	for index, listed := range slices.Concat(described.GetRevocations(), described.GetPooledRevocations()) {
		decoded, err := entry.Decode(listed.GetEntry())
		if err != nil || decoded.RevokeKey == nil || decoded.RevokeKey.PublicKey != key {
			return nil, nil, entry.Errorf(entry.CodeMalformedFrame, "shard %s lists an entry that is no revocation of key %s", shard, key)
		}
		if digest := decoded.ComputeDigest(entry.Hash{}); !containsRevocation(known, digest) {
			known = append(known, knownRevocation{listed.GetEntry(), digest, decoded.RevokeKey.Country != "", listed.GetIsReinstated(), index >= len(described.GetRevocations())})
		}
	}
	if failure := described.GetReinstatementRefusal(); failure != nil {
		refusal = entry.Errorf(entry.CodeUnsafeChange, "no shard was changed, because in %s %s", shard, failure.GetMessage())
	}
	return known, refusal, err
}

// Reinstate lets the Client's key grant revoked keys again in the shards of pattern, such as "nl/rtm" or "nl/*". It
// issues no grant. A shard first gets the country's revocations that it lacks, so that no late copy ends the new grant.
//
// It changes no shard if one of them has a live grant that a revocation of one of keys has missed. After any other
// failure, the error names the shards in which the bars are lifted.
func (c *Client) Reinstate(ctx context.Context, pattern entry.ShardName, keys ...entry.PublicKey) error {
	shards, err := c.ResolveShardList(ctx, string(pattern))
	if err != nil {
		return err
	}
	plans := MapShards(shards, func(shard entry.ShardName) (plan shardReinstatement) {
		plan.knownByKey = make([][]knownRevocation, len(keys))
		for index := 0; index < len(keys) && plan.err == nil && plan.refusal == nil; index++ {
			plan.knownByKey[index], plan.refusal, plan.err = c.listRevocations(ctx, shard, c.getIssuerKey(ctx, shard), keys[index])
		}
		return plan
	})
	knownAnywhere := make([][]knownRevocation, len(keys))
	for _, plan := range plans {
		if plan.refusal != nil {
			return plan.refusal
		}
		for index, known := range plan.knownByKey {
			knownAnywhere[index] = append(knownAnywhere[index], known...)
		}
	}
	failures := MapShards(shards, func(shard entry.ShardName) error {
		plan := plans[slices.Index(shards, shard)]
		if plan.err != nil {
			return fmt.Errorf("list the revocations in %s: %w", shard, plan.err)
		}
		for index, key := range keys {
			if err := c.reinstateIn(ctx, shard, plan.knownByKey[index], knownAnywhere[index]); err != nil {
				return fmt.Errorf("reinstate key %s in %s: %w", key, shard, err)
			}
		}
		return nil
	})
	completed := slices.DeleteFunc(slices.Clone(shards), func(shard entry.ShardName) bool { return failures[slices.Index(shards, shard)] != nil })
	if err = errors.Join(failures...); err != nil && len(completed) > 0 {
		return fmt.Errorf("the bars are lifted only in %v: %w", completed, err)
	}
	return err
}

// shardReinstatement has the results of listRevocations in one shard, up to the first key with a refusal or an error.
type shardReinstatement struct {
	knownByKey   [][]knownRevocation
	refusal, err error
}

// CopyReinstatement is Reinstate in destination for only those revocations of key that are lifted for the Client's key in source.
func (c *Client) CopyReinstatement(ctx context.Context, source, destination entry.ShardName, key entry.PublicKey) error {
	lifted, _, sourceErr := c.listRevocations(ctx, source, c.getIssuerKey(ctx, source), key)
	known, _, destinationErr := c.listRevocations(ctx, destination, c.getIssuerKey(ctx, destination), key)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	lifted = slices.DeleteFunc(lifted, func(revocation knownRevocation) bool { return !revocation.isReinstated })
	known = slices.DeleteFunc(known, func(revocation knownRevocation) bool { return !containsRevocation(lifted, revocation.digest) })
	return c.reinstateIn(ctx, destination, known, nil)
}

func (c *Client) reinstateIn(ctx context.Context, shard entry.ShardName, known, knownAnywhere []knownRevocation) error {
	substitutes, reinstatements, err := c.planReinstatement(ctx, shard, c.getIssuerKey(ctx, shard), known, knownAnywhere)
	for index := 0; index < len(substitutes) && err == nil; index++ {
		substitutes[index].Sign(entry.Hash{}, c.signer)
		err = c.SubmitNew(ctx, shard, substitutes[index].Encode())[0].Err
	}
	if err != nil {
		return err
	}
	for _, result := range c.AppendEntries(ctx, shard, reinstatements...) {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

// planReinstatement returns the unsigned entries with which issuer lifts known, the revocations of one key that apply to it in shard.
// It first submits those of known and knownAnywhere that the shard may lack. One that the shard refuses needs a substitute.
func (c *Client) planReinstatement(ctx context.Context, shard entry.ShardName, issuer entry.PublicKey, known, knownAnywhere []knownRevocation) (substitutes, reinstatements []entry.Entry, _ error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, nil, err
	}
	isVisited := map[entry.Hash]bool{}
	for index, revocation := range slices.Concat(known, knownAnywhere) {
		isKnown, digest := index < len(known), revocation.digest
		isSkipped := isVisited[digest] || isKnown && revocation.isReinstated || !isKnown && !revocation.isCountryWide
		if isVisited[digest] = true; isSkipped {
			continue
		}
		if !isKnown || revocation.isPooled {
			// Submit would hide the verdict's code. A delayed copy does no more than one that the nodes pass on.
			switch err := c.SubmitNew(ctx, shard, revocation.data)[0].Err; {
			case err == nil, entry.GetCode(err) == entry.CodeInvalidTarget: // A port has no receipt for one that it has inherited.
			case !isReversedByRotation(entry.GetCode(err)) && entry.GetCode(err) != entry.CodeLimitExceeded:
				return nil, nil, err
			case !isKnown:
				continue
			default:
				substitute := entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{PublicKey: entry.GetSubstituteKey(digest), Signer: issuer, ScopeID: shardID}}
				rand.Read(substitute.RevokeKey.Nonce[:])
				substitutes, digest = append(substitutes, substitute), substitute.ComputeDigest(entry.Hash{})
			}
		}
		reinstatements = append(reinstatements, entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{Revocation: digest}})
	}
	return substitutes, reinstatements, nil
}

// PlanRootReinstatement returns the entries that let the root keys grant a revoked key again in shard, for Prepare.
// Like Reinstate, it first gives the shard the revocations that it lacks.
func (c *Client) PlanRootReinstatement(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]entry.Entry, error) {
	known, refusal, err := c.listRevocations(ctx, shard, entry.PublicKey{}, key)
	if err := errors.Join(err, refusal); err != nil {
		return nil, err
	}
	substitutes, reinstatements, err := c.planReinstatement(ctx, shard, entry.PublicKey{}, known, nil)
	return slices.Concat(substitutes, reinstatements), err
}
