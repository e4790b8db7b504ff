package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxNamedGrants bounds the grants that one error names.
const maxNamedGrants = 10

// CheckRevoked fails unless a majority confirms that no grant that key holds or has held is live in the shards of
// pattern. For a wildcard, that includes the grants that were derived from those in another shard. The error has
// entry.CodeUnsafeChange if it names such grants.
func (c *Client) CheckRevoked(ctx context.Context, pattern entry.ShardName, key entry.PublicKey) error {
	return c.CheckRotated(ctx, pattern, key, entry.PublicKey{})
}

// CheckRotated is CheckRevoked for oldKey, except for the grants that newKey holds and their descendants, and for the
// targets of planned, the entries of a single shard that the root keys have yet to sign.
func (c *Client) CheckRotated(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey, planned ...entry.Entry) error {
	return c.CheckPlannedChange(ctx, pattern, oldKey, newKey, map[entry.ShardName][]entry.Entry{pattern: planned})
}

// CheckPlannedChange is CheckRotated with the planned entries of each shard.
func (c *Client) CheckPlannedChange(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey, planned map[entry.ShardName][]entry.Entry) error {
	for _, entries := range planned {
		// Its effect is known only after its submission.
		if slices.ContainsFunc(entries, func(content entry.Entry) bool { return content.Kind == entry.KindRevokeKey }) {
			return nil
		}
	}
	return errors.Join(c.checkHeldGrants(ctx, pattern, oldKey, newKey, planned), c.checkDerivedGrants(ctx, pattern, oldKey, newKey))
}

// checkDerivedGrants fails if the authority of oldKey in one shard of a wildcard has led to a live grant in another.
func (c *Client) checkDerivedGrants(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey) error {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard {
		return nil
	}
	shards, _, err := c.ResolveKnownShards(ctx, string(pattern))
	if err == nil {
		err = c.checkCreatedShards(ctx, country, oldKey, newKey)
	}
	if err != nil {
		return err
	}
	return c.checkRotatedCopies(ctx, includeRegistry(pattern, shards), oldKey, newKey)
}

func (c *Client) checkHeldGrants(ctx context.Context, pattern entry.ShardName, oldKey, newKey entry.PublicKey, planned map[entry.ShardName][]entry.Entry) error {
	shards, _, err := c.ResolveKnownShards(ctx, string(pattern))
	if err != nil {
		return err
	}
	return errors.Join(MapShards(includeRegistry(pattern, shards), func(shard entry.ShardName) error {
		return c.checkShardGrants(ctx, shard, oldKey, newKey, planned[shard])
	})...)
}

func (c *Client) checkShardGrants(ctx context.Context, shard entry.ShardName, oldKey, newKey entry.PublicKey, planned []entry.Entry) error {
	state, err := c.getFormerGrants(ctx, shard, oldKey)
	if err != nil {
		return err
	}
	var remaining []string
	pendingKey := oldKey.DerivePendingKey()
	listIssuers := sync.OnceValue(func() map[string]bool { return c.listIssuerKeys(ctx, shard.GetCountry(), oldKey) })
	for _, grant := range state.formerGrants {
		if slices.Equal(grant.GetPublicKey(), pendingKey[:]) {
			// Anyone can issue a grant to a pending key, but only an issuer of oldKey copies one.
			if parentKey := state.parentKeys[grant.GetPosition()]; newKey == (entry.PublicKey{}) || parentKey == nil || listIssuers() == nil || listIssuers()[string(parentKey)] {
				remaining = append(remaining, fmt.Sprintf("grant %d, a pending copy from an unfinished 'shard copy-grants'", grant.GetPosition()))
			}
		} else if !slices.Equal(grant.GetPublicKey(), newKey[:]) {
			remaining = append(remaining, fmt.Sprintf("grant %d, rotated to key %x at position %d", grant.GetPosition(), grant.GetPublicKey(), grant.GetRotatedAt()))
		}
	}
	isPlanned := map[uint64]bool{}
	for i := range planned {
		target, hasTarget := getTarget(&planned[i])
		isPlanned[target] = hasTarget
	}
	for _, grant := range state.listDelegatedGrants() {
		if oldKey != newKey && !isPlanned[grant.Position] {
			remaining = append(remaining, fmt.Sprintf("grant %d, which it still holds", grant.Position))
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "%d grants of key %s remain live in %s (%s); judge each, and revoke or rotate it with --grant",
		len(remaining), oldKey, shard, strings.Join(remaining[:min(len(remaining), maxNamedGrants)], "; "))
}

// getFormerGrants returns the live grants that key holds or has held in shard, with the parents' keys on which a majority agrees.
func (c *Client) getFormerGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey) (*writerState, error) {
	states, err := c.listAgreedStates(ctx, shard, stateQuery{publicKey: key, includeUnaccepted: true, ignoreAcceptance: true, includeFormer: true}, isSameRevokedKey)
	if err != nil {
		return nil, err
	}
	for _, other := range states[1:] {
		maps.DeleteFunc(states[0].parentKeys, func(position uint64, parentKey []byte) bool {
			return !slices.Equal(parentKey, other.parentKeys[position])
		})
	}
	return states[0], nil
}

// listIssuerKeys returns the keys that can copy a live grant which key holds or has held in country. It
// returns nil if they are unknown, or if the root keys have issued one, which every operator can copy.
func (c *Client) listIssuerKeys(ctx context.Context, country string, key entry.PublicKey) map[string]bool {
	pattern := entry.ShardName(country + "/*")
	shards, isConfirmed, err := c.ResolveKnownShards(ctx, string(pattern))
	if err != nil || !isConfirmed {
		return nil
	}
	pendingKey, rootKey, isIssuer := key.DerivePendingKey(), entry.PublicKey{}, map[string]bool{}
	for _, state := range MapShards(includeRegistry(pattern, shards), func(shard entry.ShardName) *writerState {
		state, _ := c.getFormerGrants(ctx, shard, key) // The caller then counts every pending copy.
		return state
	}) {
		if state == nil {
			return nil
		}
		for _, grant := range state.listDelegatedGrants() {
			isIssuer[string(state.parentKeys[grant.Position])] = true
		}
		for _, grant := range state.formerGrants {
			if parentKey := state.parentKeys[grant.GetPosition()]; parentKey == nil || !slices.Equal(grant.GetPublicKey(), pendingKey[:]) {
				isIssuer[string(parentKey)] = true
			}
		}
	}
	if isIssuer[""] || isIssuer[string(rootKey[:])] {
		return nil
	}
	return isIssuer
}

// isGrantRotated reports whether oldKey has held the live grant at position, and newKey holds it now.
// It needs the permission of ListGrants for oldKey.
func (c *Client) isGrantRotated(ctx context.Context, shard entry.ShardName, position uint64, oldKey, newKey entry.PublicKey) (bool, error) {
	state, err := c.getFormerGrants(ctx, shard, oldKey)
	if err != nil {
		return false, err
	}
	for _, grant := range state.formerGrants {
		if grant.GetPosition() == position {
			return slices.Equal(grant.GetPublicKey(), newKey[:]), nil
		}
	}
	return false, nil
}

// hasOtherSuccessor reports whether a grant of oldKey in shard, live or ended, was ever rotated to another key
// than newKey. It needs the permission of ListGrants for oldKey.
func (c *Client) hasOtherSuccessor(ctx context.Context, shard entry.ShardName, oldKey, newKey entry.PublicKey) (bool, error) {
	query := newHeldGrantsQuery(oldKey)
	query.includeSuccessors = true
	state, err := c.getAgreedGrants(ctx, shard, query)
	if err != nil {
		return false, err
	}
	if state.successors == nil {
		return false, entry.Errorf(entry.CodeUnsafeChange, "the nodes of %s do not list the successors of key %s; upgrade them, or use a key with the read permission", shard, oldKey)
	}
	return slices.ContainsFunc(state.successors.GetPublicKeys(), func(key []byte) bool { return !slices.Equal(key, newKey[:]) }), nil
}

// GetConfirmedVerifier is GetVerifier for a state that covers every entry acknowledged before the call.
func (c *Client) GetConfirmedVerifier(ctx context.Context, shard entry.ShardName) (*verifier.Verifier, error) {
	head, err := c.GetConfirmedHead(ctx, shard, entry.GenesisPosition)
	if err != nil {
		return nil, err
	}
	state, err := c.GetVerifier(ctx, shard)
	if err == nil && state.GetPosition() < head.Size {
		return nil, entry.Errorf(entry.CodeNoQuorum, "shard %s has lost its majority, and no replica that answers has reached position %d", shard, head.Size)
	}
	return state, err
}
