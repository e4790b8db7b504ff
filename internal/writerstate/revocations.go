package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const maxListedRevocations = 1000

// describeRevokedKey returns what the request's key, which is zero for the root keys, needs to revoke or reinstate revokedKey.
func (q *Query) describeRevokedKey(state verifier.Revocations, revokedKey entry.PublicKey) *api.RevokedKey {
	var issuers []uint64
	canSign := q.key == entry.PublicKey{}
	for i := range q.held {
		if q.held[i].IsLive(q.timestamp) {
			issuers = append(issuers, q.held[i].Position)
			canSign = canSign || q.held[i].CanDelegate() || q.key == revokedKey
		}
	}
	if q.key == (entry.PublicKey{}) {
		issuers = append(issuers, entry.RootGrant)
	}
	targets := state.ListRevocationTargets(&entry.RevokeKey{PublicKey: revokedKey, Signer: q.key}, q.timestamp)
	described := &api.RevokedKey{CanSign: canSign, TargetCount: uint64(len(targets))}
	for _, formerKey := range state.ListRevocationFormerKeys(revokedKey, q.key, q.timestamp) {
		described.FormerKeys = append(described.FormerKeys, formerKey[:])
	}
	for _, revocation := range state.ListRevocationsOf(revokedKey) {
		for _, issuer := range issuers {
			if isCovered, isReinstated := state.GetCoverage(revocation, issuer); isCovered {
				described.Revocations = append(described.Revocations, &api.KeyRevocation{Entry: revocation.Data, IsReinstated: isReinstated})
				break
			}
		}
	}
	described.Revocations = described.Revocations[max(len(described.Revocations)-maxListedRevocations, 0):]
	return described
}

// completeRevokedKey adds the part of the description that needs history, if the replica has it.
func (q *Query) completeRevokedKey(history History) *api.RevokedKey {
	isLive := func(grant verifier.Grant) bool { return grant.IsLive(q.timestamp) }
	if q.revokedKey == nil || !q.revokedKey.CanSign && !slices.ContainsFunc(q.held, isLive) && q.key != entry.PublicKey(q.request.RevokedKey) {
		return q.revokedKey
	}
	tenures, err := history.listTenures(entry.PublicKey(q.request.RevokedKey), q.position)
	q.revokedKey.HasHeldGrant = len(tenures) > 0
	q.revokedKey.HasNeverDelegated = err == nil && !slices.ContainsFunc(tenures, func(held tenure) bool {
		issued, err := history.readAssignment(held.grant)
		return err != nil || issued.permissions.Contains(entry.PermissionGrant)
	})
	return q.revokedKey
}
