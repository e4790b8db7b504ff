package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// grantHolder is what a grant shares with its copy in another shard.
type grantHolder struct {
	key     entry.PublicKey
	subject string
}

type rotatedGrant struct {
	subject string
	// keys has the first key, unless that is pending, and that of each rotation.
	keys []entry.PublicKey
}

// fetchRotatedGrants returns every grant of shard that has been rotated, by position.
func (c *Client) fetchRotatedGrants(ctx context.Context, shard entry.ShardName) (map[uint64]*rotatedGrant, error) {
	head, err := c.GetConfirmedHead(ctx, shard, entry.GenesisPosition)
	if err != nil {
		return nil, err
	}
	laterKeys, history := map[uint64][]entry.PublicKey{}, map[uint64]*rotatedGrant{}
	for record, err := range c.FindRecords(ctx, shard, Query{Kind: entry.KindRotate, To: head.Size}) {
		if err != nil {
			return nil, err
		}
		if rotation := record.Entry.Rotate; rotation.Grant != entry.RootGrant {
			laterKeys[rotation.Grant] = append(laterKeys[rotation.Grant], rotation.PublicKey)
		}
	}
	records, err := c.GetRecords(ctx, shard, slices.Sorted(maps.Keys(laterKeys))...)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if issued := record.Entry.GetCreatedGrant(); issued != nil {
			keys := append([]entry.PublicKey{issued.PublicKey}, laterKeys[record.Position]...)
			if issued.PublicKey.IsPending() {
				keys = keys[1:]
			}
			history[record.Position] = &rotatedGrant{issued.Subject, keys}
		}
	}
	return history, nil
}

// findSuccessors returns the holders that followed key in one of the rotated grants, or in a copy of such a grant.
func findSuccessors(rotated []*rotatedGrant, key entry.PublicKey) map[grantHolder]bool {
	successors := map[grantHolder]bool{}
	for previousCount := -1; previousCount != len(successors); {
		previousCount = len(successors)
		for _, grant := range rotated {
			followsKey := successors[grantHolder{grant.keys[0], grant.subject}]
			for _, holder := range grant.keys {
				if followsKey = followsKey || holder == key; followsKey && holder != key {
					successors[grantHolder{holder, grant.subject}] = true
				}
			}
		}
	}
	return successors
}

// checkRotatedCopies fails if a grant was rotated from key to another than newKey, and that key holds a live grant
// with the same subject in one of shards. A copy that was issued after the rotation has never belonged to key.
// If there was such a rotation, it also fails for each shard that the client may not read.
func (c *Client) checkRotatedCopies(ctx context.Context, shards []entry.ShardName, key, newKey entry.PublicKey) error {
	histories, hasHiddenSuccessor := make([]map[uint64]*rotatedGrant, len(shards)), make([]bool, len(shards))
	err := errors.Join(MapShards(shards, func(shard entry.ShardName) (err error) {
		histories[slices.Index(shards, shard)], err = c.fetchRotatedGrants(ctx, shard)
		if code := entry.GetCode(err); code == entry.CodePermissionDenied || code == entry.CodeNetworkNotAllowed {
			// A key needs no read access to replace or revoke itself, and only read-own for its descendants.
			hasHiddenSuccessor[slices.Index(shards, shard)], err = c.hasOtherSuccessor(ctx, shard, key, newKey)
		}
		return err
	})...)
	if err != nil {
		return err
	}
	var rotated []*rotatedGrant
	for _, history := range histories {
		rotated = slices.AppendSeq(rotated, maps.Values(history))
	}
	successors := findSuccessors(rotated, key)
	maps.DeleteFunc(successors, func(holder grantHolder, _ bool) bool { return holder.key == newKey })
	return errors.Join(MapShards(shards, func(shard entry.ShardName) error {
		if histories[slices.Index(shards, shard)] == nil {
			if len(successors) == 0 && !slices.Contains(hasHiddenSuccessor, true) {
				return nil
			}
			return entry.Errorf(entry.CodeUnsafeChange, "a grant of key %s was once rotated to another key, and the signing key may not read %s to check for copies of it; "+
				"have the operator run the command with --public-key", key, shard)
		}
		var remaining []string
		for holder := range successors {
			held, err := c.ListGrants(ctx, shard, holder.key)
			if err != nil {
				return err
			}
			for _, grant := range held {
				if grant.Subject == holder.subject && grant.Position != entry.GenesisPosition {
					remaining = append(remaining, fmt.Sprintf("grant %d, of key %s", grant.Position, holder.key))
				}
			}
		}
		if slices.Sort(remaining); len(remaining) == 0 {
			return nil
		}
		return entry.Errorf(entry.CodeUnsafeChange, "grants that were rotated away from key %s, or their copies, remain live in %s (%s); judge each, and revoke or rotate it with --grant",
			key, shard, strings.Join(remaining, "; "))
	})...)
}
