package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// FindDeniedRelease returns the first of releaseTypes that the hold rule of shard keeps the key of c from appending, or "".
// It also returns "" for a key without a grant, since the refusal of any entry names the reason for that.
func FindDeniedRelease(ctx context.Context, c *Client, shard entry.ShardName, releaseTypes []string) (string, error) {
	if len(releaseTypes) == 0 || c.signer == nil {
		return "", nil
	}
	findDenied := func(state *writerState) string {
		for _, releaseType := range releaseTypes {
			// Before the hold rule, no grant is denied holds or has the permission.
			if !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool {
				return !grant.isDeniedHolds && (!grant.Permissions.Contains(entry.PermissionHold) || grant.AllowsType(releaseType))
			}) {
				return releaseType
			}
		}
		return ""
	}
	// Any issuer can add grants to a key, so the paging ends at the first that suffice.
	query := newHeldGrantsQuery(c.signer.GetPublicKey())
	query.isSufficient = func(state *writerState) bool { return findDenied(state) == "" }
	state, err := c.getAgreedGrants(ctx, shard, query)
	if err != nil || len(state.grants) == 0 {
		return "", err
	}
	return findDenied(state), nil
}
