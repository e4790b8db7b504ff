package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// An entry names its grant by position. After a recovery, another grant can have that position.

// isDeniedByGrant reports whether code can mean that the entry's grant does not allow it.
func isDeniedByGrant(code entry.Code) bool {
	return code == entry.CodePermissionDenied || code == entry.CodeTypeNotAllowed
}

// isGrantReplaced reports whether a replica lists a grant at signed.Grant that signed would not have been signed under.
func (c *Client) isGrantReplaced(ctx context.Context, shard entry.ShardName, signed *entry.Entry) bool {
	if _, hasTarget := getTarget(signed); hasTarget {
		return false
	}
	state, err := c.queryWriterState(ctx, shard, stateQuery{publicKey: signed.Signatures[0].PublicKey, includeUnaccepted: true, ignoreAcceptance: true})
	return err == nil && slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return grant.Position == signed.Grant && grant.checkContent(signed) != nil })
}

// isGrantForeign reports whether a majority confirms that the key of signed has never held the grant at signed.Grant.
func (c *Client) isGrantForeign(ctx context.Context, shard entry.ShardName, signed *entry.Entry) bool {
	// maxFormerGrants is the limit of api.GetWriterStateResponse.FormerGrants.
	const maxFormerGrants = 1000
	query := stateQuery{publicKey: signed.Signatures[0].PublicKey, includeUnaccepted: true, ignoreAcceptance: true, includeFormer: true}
	areForeign, err := callMajority(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (bool, error) {
		state, err := c.callWriterState(ctx, shard, query, endpoint.newAppendService().GetWriterState)
		if err != nil {
			return false, err
		}
		isForeign := signed.Grant != entry.RootGrant && len(state.formerGrants) < maxFormerGrants
		for _, grant := range state.formerGrants {
			isForeign = isForeign && grant.GetPosition() != signed.Grant
		}
		return isForeign && !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return grant.Position == signed.Grant }), nil
	}, func(a, b bool) bool { return a == b })
	return err == nil && areForeign[0]
}

// newReplacedGrantResult ends the session of an entry whose refusal a majority has confirmed, so that it is signed again.
func newReplacedGrantResult(position uint64) Result {
	return Result{Outcome: Refused, Err: entry.Errorf(entry.CodeSessionMismatch, "a recovery has given position %d to another grant", position)}
}
