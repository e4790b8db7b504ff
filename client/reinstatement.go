package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// knownRevocation is a revoke_key entry that applies to an issuer in some shard.
type knownRevocation struct {
	data                        []byte
	digest                      entry.Hash
	isCountryWide, isReinstated bool
}

func (c *Client) listRevocations(ctx context.Context, shard entry.ShardName, issuer, key entry.PublicKey) (known []knownRevocation, _ error) {
	described, err := c.describeRevokedKey(ctx, shard, issuer, key)
	for _, listed := range described.GetRevocations() {
		decoded, err := entry.Decode(listed.GetEntry())
		if err != nil || decoded.RevokeKey == nil || decoded.RevokeKey.PublicKey != key {
			return nil, entry.Errorf(entry.CodeMalformedFrame, "shard %s lists an entry that is no revocation of key %s", shard, key)
		}
		known = append(known, knownRevocation{listed.GetEntry(), decoded.ComputeDigest(entry.Hash{}), decoded.RevokeKey.Country != "", listed.GetIsReinstated()})
	}
	return known, err
}

func planReinstatement(known []knownRevocation) (entries []entry.Entry) {
	for _, revocation := range known {
		if !revocation.isReinstated {
			entries = append(entries, entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{Revocation: revocation.digest}})
		}
	}
	return entries
}

// Reinstate lets the Client's key grant a revoked key again in the shards of pattern, such as "nl/rtm" or "nl/*". It
// issues no grant. A shard first gets the country's revocations that it lacks, so that no late copy ends the new grant.
func (c *Client) Reinstate(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) error {
	shards, err := c.ResolveShardList(ctx, string(pattern))
	if err != nil {
		return err
	}
	knownByShard := make([][]knownRevocation, len(shards))
	failures := MapShards(shards, func(shard entry.ShardName) (err error) {
		knownByShard[slices.Index(shards, shard)], err = c.listRevocations(ctx, shard, c.getIssuerKey(ctx, shard), key)
		return err
	})
	knownAnywhere := slices.Concat(knownByShard...)
	return errors.Join(MapShards(shards, func(shard entry.ShardName) error {
		index := slices.Index(shards, shard)
		err := failures[index]
		if err == nil {
			err = c.reinstateIn(ctx, shard, knownByShard[index], knownAnywhere)
		}
		if err != nil {
			return fmt.Errorf("reinstate key %s in %s: %w", key, shard, err)
		}
		return nil
	})...)
}

func (c *Client) reinstateIn(ctx context.Context, shard entry.ShardName, known, knownAnywhere []knownRevocation) error {
	var unsigned []knownRevocation
	for _, revocation := range knownAnywhere {
		isSame := func(other knownRevocation) bool { return other.digest == revocation.digest }
		if !revocation.isCountryWide || slices.ContainsFunc(known, isSame) || slices.ContainsFunc(unsigned, isSame) {
			continue
		}
		// Submit would hide the verdict's code. A delayed copy does no more than one that the nodes pass on.
		switch err := c.SubmitNew(ctx, shard, revocation.data)[0].Err; {
		case err == nil:
			revocation.isReinstated = false
			known = append(known, revocation)
		case isReversedByRotation(entry.GetCode(err)): // Its signer has no authority in this shard.
			unsigned = append(unsigned, revocation)
		default:
			return err
		}
	}
	for _, result := range c.AppendEntries(ctx, shard, planReinstatement(known)...) {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

// PlanRootReinstatement returns the entries that let the root keys grant a revoked key again in shard, for Prepare.
func (c *Client) PlanRootReinstatement(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]entry.Entry, error) {
	known, err := c.listRevocations(ctx, shard, entry.PublicKey{}, key)
	return planReinstatement(known), err
}
