package revocations

import (
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CheckAdmission refuses an entry that passed state.CheckAuthority, and contradicts a revocation of the pool or has no room in it.
// The shard may lack that revocation for good, because its signer has no grant there. This is no part of a verdict.
func (p *Pool) CheckAdmission(state *verifier.Verifier, prepared *verifier.Prepared, timestamp int64) *entry.Error {
	switch e, recorded := &prepared.Entry, state.GetRevocations(); e.Kind {
	case entry.KindGrant:
		return recorded.CheckBars(p.ListRevocationsOf(e.NewGrant.PublicKey), e.Grant)
	case entry.KindRotate:
		if target, isFound := state.GetGrant(e.Rotate.Grant); isFound && e.Rotate.Grant != entry.RootGrant {
			return recorded.CheckBars(p.ListRevocationsOf(e.Rotate.PublicKey), target.Parent)
		}
	case entry.KindRevokeKey:
		if recorded.EndsOnlyReinstatedGrants(&verifier.Revocation{RevokeKey: *e.RevokeKey, Digest: prepared.Digest}, timestamp) {
			return entry.Errorf(entry.CodeWrongKey, "key %s has been reinstated in shard %s since revocation %s; sign a new revocation", e.RevokeKey.PublicKey, state.GetShardName(), prepared.Digest)
		}
		if limitBytes := getPoolLimit(state, e.RevokeKey, timestamp); e.RevokeKey.Country != "" && p.exceedsLimit(prepared.Data, limitBytes) {
			return entry.Errorf(entry.CodeLimitExceeded, "the country's revocations exceed %d MiB, the limit for this signer: revoke in single shards, with --grant, or with the operator's key", limitBytes>>20)
		}
	case entry.KindReinstate:
		if lifted := recorded.GetRevocation(e.Reinstate.Revocation); lifted != nil {
			for _, pooled := range p.listFrom(0) {
				if pooled.Digest == lifted.Digest || entry.GetSubstituteKey(pooled.Digest) == lifted.PublicKey {
					if err := recorded.CheckMissedGrants(&pooled.Revocation, e.Grant, timestamp); err != nil {
						return err
					}
				}
			}
		}
	case entry.KindConfigure:
		for _, change := range e.Configure.Changes {
			if creation, isCreation := change.(entry.CreateShard); isCreation {
				if err := p.checkCreator(creation); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// getPoolLimit returns the size of the pool from which a shard with state admits no revocation for the country by the
// signer of revocation. The root keys and operators have none.
func getPoolLimit(state *verifier.Verifier, revocation *entry.RevokeKey, timestamp int64) int {
	switch {
	case isRootOrOperator(state, revocation.Signer, timestamp):
		return math.MaxInt
	case state.GetRevocations().CountCharges(revocation, timestamp) < reservedChargeCount:
		return chargedPoolBytes
	}
	return sharedPoolBytes
}

// isRootOrOperator reports whether signer stands for the root keys, or holds one of their live grants in state.
func isRootOrOperator(state *verifier.Verifier, signer entry.PublicKey, timestamp int64) bool {
	return signer == entry.PublicKey{} || slices.ContainsFunc(state.ListGrantsOf(signer), func(grant verifier.Grant) bool {
		return grant.Parent == entry.RootGrant && grant.IsLive(timestamp)
	})
}

// checkCreator refuses a shard whose grant 1 a revocation would end at once. Only a port that inherits has reinstatements from its start.
func (p *Pool) checkCreator(creation entry.CreateShard) *entry.Error {
	decoded, _ := entry.Decode(creation.Genesis) // The verdict refuses a malformed genesis.
	if decoded == nil || decoded.Genesis == nil || decoded.Genesis.Predecessor != (entry.Hash{}) {
		return nil
	}
	key := decoded.Genesis.Creator.PublicKey
	if slices.ContainsFunc(p.ListRevocationsOf(key), func(revocation *verifier.Revocation) bool {
		return revocation.Signer == entry.PublicKey{} || revocation.Signer == key
	}) {
		return entry.Errorf(entry.CodeKeyRevoked, "key %s was once revoked for the whole country, which would end its grant in the new shard %s; rotate to a new key, or use another operator's",
			key, decoded.Genesis.Name)
	}
	return nil
}
