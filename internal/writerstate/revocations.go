package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const maxListedRevocations = 1000

// describeRevokedKey returns what the request's key, which is zero for the root keys, needs to revoke or reinstate revokedKey.
func (q *Query) describeRevokedKey(state verifier.Revocations, revokedKey entry.PublicKey) *api.RevokedKey {
	canSign := q.key == entry.PublicKey{} || slices.ContainsFunc(q.held, func(grant verifier.Grant) bool {
		return grant.IsLive(q.timestamp) && (grant.CanDelegate() || q.key == revokedKey)
	})
	targets := state.ListRevocationTargets(&entry.RevokeKey{PublicKey: revokedKey, Signer: q.key}, q.timestamp)
	described := &api.RevokedKey{CanSign: canSign, TargetCount: uint64(len(targets))}
	described.Revocations, described.PartialIndexes = listCoveringRevocations(state, state.ListRevocationsOf(revokedKey), q.listIssuers(), false)
	return described
}

// AddPooledRevocations completes the description of the request's revoked key with the result of listPooled, the revocations
// of a key in all shards. state is that of NewQuery, unchanged.
func (q *Query) AddPooledRevocations(state *verifier.Verifier, listPooled func(entry.PublicKey) []*verifier.Revocation) {
	if q.revokedKey == nil {
		return
	}
	recorded, pooled := state.GetRevocations(), listPooled(entry.PublicKey(q.request.RevokedKey))
	q.revokedKey.PooledRevocations, _ = listCoveringRevocations(recorded, pooled, q.listIssuers(), true)
	q.revokedKey.HasSubstitute = slices.ContainsFunc(pooled, func(revocation *verifier.Revocation) bool {
		return len(recorded.ListRevocationsOf(entry.GetSubstituteKey(revocation.Digest))) > 0
	})
	for _, revocation := range pooled {
		if err := q.checkReinstatement(state, revocation); err != nil {
			q.revokedKey.ReinstatementRefusal = transport.EncodeError(err)
		}
	}
}

// checkReinstatement fails if admission would refuse to lift revocation under each of the key's grants that can delegate.
func (q *Query) checkReinstatement(state *verifier.Verifier, revocation *verifier.Revocation) (refusal *entry.Error) {
	recorded := state.GetRevocations()
	// A client first submits a revocation that the shard lacks and accepts, which may end those grants.
	if recorded.GetRevocation(revocation.Digest) == nil && (revocation.Signer == entry.PublicKey{} || state.HasPermission(revocation.Signer, 0, q.timestamp)) {
		return nil
	}
	for _, issuer := range q.listIssuers() {
		if grant, _ := state.GetGrant(issuer); issuer != entry.RootGrant && !grant.CanDelegate() {
			continue
		}
		coverage := recorded.GetCoverage(revocation, issuer)
		if refusal = recorded.CheckMissedGrants(revocation, issuer, q.timestamp); refusal == nil || coverage == authority.CoverageNone || coverage == authority.CoverageReinstated {
			return nil
		}
	}
	return refusal
}

// listIssuers returns the positions of the live grants of the request's key.
func (q *Query) listIssuers() (issuers []uint64) {
	for i := range q.held {
		if q.held[i].IsLive(q.timestamp) {
			issuers = append(issuers, q.held[i].Position)
		}
	}
	if q.key == (entry.PublicKey{}) {
		issuers = append(issuers, entry.RootGrant)
	}
	return issuers
}

// listCoveringRevocations describes the last of revocations that bar their key under one of issuers, or have been lifted for it.
// With isPooled it includes those that only make status report a grant, which a reinstatement must lift too.
func listCoveringRevocations(state verifier.Revocations, revocations []*verifier.Revocation, issuers []uint64, isPooled bool) (listed []*api.KeyRevocation, partialIndexes []uint32) {
	var isPartialByIndex []bool
	for _, revocation := range revocations {
		var described *api.KeyRevocation
		isPartial := revocation.HasReinstaters()
		for _, issuer := range issuers {
			coverage := state.GetCoverage(revocation, issuer)
			isPartial = isPartial || coverage != authority.CoverageBarred
			if described == nil && coverage != authority.CoverageNone && (isPooled || coverage != authority.CoverageFormerSigner) {
				described = &api.KeyRevocation{Entry: revocation.Data, IsReinstated: coverage == authority.CoverageReinstated}
			}
		}
		if described != nil {
			listed, isPartialByIndex = append(listed, described), append(isPartialByIndex, isPartial)
		}
	}
	start := max(len(listed)-maxListedRevocations, 0)
	for index, isPartial := range isPartialByIndex[start:] {
		if isPartial {
			partialIndexes = append(partialIndexes, uint32(index))
		}
	}
	return listed[start:], partialIndexes
}

// completeRevokedKey adds the part of the description that needs history, if the replica has it.
func (q *Query) completeRevokedKey(history History) *api.RevokedKey {
	isLive := func(grant verifier.Grant) bool { return grant.IsLive(q.timestamp) }
	if q.revokedKey == nil || !q.revokedKey.CanSign && !slices.ContainsFunc(q.held, isLive) && q.key != entry.PublicKey(q.request.RevokedKey) {
		return q.revokedKey
	}
	tenures, err := history.listTenures(entry.PublicKey(q.request.RevokedKey), q.position)
	q.revokedKey.HasHeldGrant = len(tenures) > 0 || err != nil
	q.revokedKey.HasNeverDelegated = err == nil && !slices.ContainsFunc(tenures, func(held tenure) bool {
		issued, err := history.readAssignment(held.grant)
		return err != nil || issued.permissions.Contains(entry.PermissionGrant)
	})
	return q.revokedKey
}
