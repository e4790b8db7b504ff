package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxNamedGrants bounds the grants that one error names.
const maxNamedGrants = 10

// CheckRevoked fails unless a majority confirms that no grant that key holds or has held in shard is
// live. The error has entry.CodeUnsafeChange if it names such grants.
func (c *Client) CheckRevoked(ctx context.Context, shard entry.ShardName, key entry.PublicKey) error {
	return c.CheckRotated(ctx, shard, key, entry.PublicKey{})
}

// CheckRotated is CheckRevoked for oldKey, except for the grants that newKey holds, and for the targets of
// planned, the entries that the root keys have yet to sign.
func (c *Client) CheckRotated(ctx context.Context, shard entry.ShardName, oldKey, newKey entry.PublicKey, planned ...entry.Entry) error {
	state, err := c.getAgreedGrants(ctx, shard, stateQuery{publicKey: oldKey, includeUnaccepted: true, ignoreAcceptance: true, includeFormer: true})
	if err != nil {
		return err
	}
	var remaining []string
	for _, grant := range state.formerGrants {
		if !slices.Equal(grant.GetPublicKey(), newKey[:]) {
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

// IsGrantRotated reports whether oldKey has held the live grant at position, and newKey holds it now.
// It needs the permission of ListGrants for oldKey.
func (c *Client) IsGrantRotated(ctx context.Context, shard entry.ShardName, position uint64, oldKey, newKey entry.PublicKey) (bool, error) {
	state, err := c.getAgreedGrants(ctx, shard, stateQuery{publicKey: oldKey, includeUnaccepted: true, ignoreAcceptance: true, includeFormer: true})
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

// HasOtherSuccessor reports whether a grant of oldKey in shard, live or ended, was ever rotated to another key
// than newKey. It needs the permission of ListGrants for oldKey.
func (c *Client) HasOtherSuccessor(ctx context.Context, shard entry.ShardName, oldKey, newKey entry.PublicKey) (bool, error) {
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

// appendAndCheck appends entries, and returns the error of check if all are saved.
func (c *Client) appendAndCheck(ctx context.Context, shard entry.ShardName, entries []entry.Entry, check func() error) ([]Result, error) {
	results := c.AppendEntries(ctx, shard, entries...)
	if slices.ContainsFunc(results, func(result Result) bool { return result.Err != nil }) {
		return results, nil
	}
	return results, check()
}
