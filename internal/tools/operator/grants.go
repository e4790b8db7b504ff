package operator

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// isLive reports whether an entry under grant could be accepted now. An idle shard's own
// timestamp trails the clock.
func isLive(state *verifier.Verifier, grant verifier.Grant) bool {
	return grant.IsLive(max(state.GetTimestamp(), time.Now().UnixMicro()))
}

// ListLiveGrants returns the grants, other than the root keys, that are neither revoked nor expired.
func ListLiveGrants(state *verifier.Verifier) []verifier.Grant {
	return slices.DeleteFunc(state.ListGrants(), func(grant verifier.Grant) bool {
		return grant.Position == entry.RootGrant || !isLive(state, grant)
	})
}

// GrantSelection is the live grants of a shard, divided by whether a key can issue them again
// elsewhere without changing who can revoke them.
type GrantSelection struct {
	// Own are the grants that the key issued, and for a key that holds a grant from the root keys
	// also the root's other grants.
	Own []entry.Grant
	// Delegated are the grants that the holders of those issued in turn.
	Delegated []entry.Grant
}

// SelectGrants reads the live grants of a shard that descend from the client's key.
func SelectGrants(ctx context.Context, logClient *client.Client, shard entry.ShardName) (GrantSelection, error) {
	state, err := logClient.GetVerifier(ctx, shard)
	if err != nil {
		return GrantSelection{}, err
	}
	key := logClient.GetSigner().GetPublicKey()
	grants := ListLiveGrants(state)
	isIssuer, isSelected := make(map[uint64]bool), make(map[uint64]bool)
	for _, grant := range grants {
		if grant.PublicKey == key {
			isIssuer[grant.Position] = true
			isIssuer[entry.RootGrant] = isIssuer[entry.RootGrant] || grant.Parent == entry.RootGrant
		}
	}
	var selection GrantSelection
	for _, grant := range grants { // A parent precedes its children.
		switch {
		case grant.PublicKey == key:
			continue
		case isIssuer[grant.Parent]:
			selection.Own = append(selection.Own, grant.Grant)
		case isSelected[grant.Parent]:
			selection.Delegated = append(selection.Delegated, grant.Grant)
		default:
			continue
		}
		isSelected[grant.Position] = true
	}
	return selection, nil
}
