package authority

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Coverage is the effect of a revocation on its key's grants from one issuer.
type Coverage uint8

// The results of GetCoverage.
const (
	// CoverageNone means that the issuer is not at or below the revocation's signer.
	CoverageNone Coverage = iota
	// CoverageFormerSigner means that the signer is only a former key of the issuer or an ancestor. That bars no key,
	// since any broker can make a retired key a valid signer, but a live grant is reported.
	CoverageFormerSigner
	// CoverageBarred means that the issuer may not grant the key.
	CoverageBarred
	// CoverageReinstated means that the issuer or an ancestor has lifted the revocation.
	CoverageReinstated
)

// GetCoverage decides whether revocation bars its key under the grant at issuerPosition. Verdicts pass the revocations
// of the state. Admission, status and clients also pass those of other shards, with the signer's subject paths there.
//
// A state that lacks revocation cannot record its reinstatement, so that of a substitute counts instead.
func (s *State) GetCoverage(revocation *Revocation, issuerPosition uint64) Coverage {
	path := s.ListPath(issuerPosition)
	identities, coverage := listIdentities(path...), CoverageBarred
	if revocation.Signer != revocation.PublicKey && !slices.ContainsFunc(identities, revocation.isSignedBy) {
		if coverage = CoverageFormerSigner; !slices.ContainsFunc(path, func(grant *Grant) bool { return s.hasFormerKey(grant, revocation.Signer) }) {
			return CoverageNone
		}
	}
	isReinstated := func(recorded *Revocation) bool {
		return slices.ContainsFunc(identities, func(identity entry.Hash) bool { return recorded.reinstaters[identity] })
	}
	if recorded := s.revocationsByDigest[revocation.Digest]; recorded != nil {
		if isReinstated(recorded) {
			return CoverageReinstated
		}
	} else if slices.ContainsFunc(s.revocationsByKey[entry.GetSubstituteKey(revocation.Digest)], isReinstated) {
		return CoverageReinstated
	}
	return coverage
}

// CheckBars returns CodeKeyRevoked if one of revocations bars its key under the grant at issuerPosition.
func (s *State) CheckBars(revocations []*Revocation, issuerPosition uint64) *entry.Error {
	for _, revocation := range revocations {
		if s.GetCoverage(revocation, issuerPosition) == CoverageBarred {
			return entry.Errorf(entry.CodeKeyRevoked, "key %s was revoked for the holder of grant %d; use a new key, or 'chainlog grant --reinstate' if this one is not compromised", revocation.PublicKey, issuerPosition)
		}
	}
	return nil
}

// ListMissedGrants returns the live grants that revocation was meant to end, without their descendants.
func (s *State) ListMissedGrants(revocation *Revocation, timestamp int64) []*Grant {
	// A recorded self-revocation leaves the grants that its key has rotated away.
	isLimitedToHolder := revocation.Signer == revocation.PublicKey && s.revocationsByDigest[revocation.Digest] != nil
	return slices.Compact(sortByPosition(slices.DeleteFunc(s.listDependentGrants(&revocation.RevokeKey), func(grant *Grant) bool {
		if !grant.IsLive(timestamp) || isLimitedToHolder && grant.PublicKey != revocation.PublicKey {
			return true
		}
		coverage := s.GetCoverage(revocation, grant.Parent)
		return coverage == CoverageNone || coverage == CoverageReinstated
	})))
}

// CheckMissedGrants refuses to lift revocation for the grant at issuerPosition while that would cover a grant that it has
// missed, which status would then stop naming. A pending copy has no usable key, and its activation checks the bars.
func (s *State) CheckMissedGrants(revocation *Revocation, issuerPosition uint64, timestamp int64) *entry.Error {
	path := s.ListPath(issuerPosition)
	issuerIdentities := listIdentities(path[:min(len(path), 1)]...)
	for _, grant := range s.ListMissedGrants(revocation, timestamp) {
		if !grant.PublicKey.IsPending() && slices.ContainsFunc(listIdentities(s.ListPath(grant.Parent)...), func(identity entry.Hash) bool { return slices.Contains(issuerIdentities, identity) }) {
			return entry.Errorf(entry.CodeUnsafeChange, "the revocation of key %s has missed grant %d, which a reinstatement would keep; first end it with 'chainlog revoke SHARD --grant %[2]d'", revocation.PublicKey, grant.Position)
		}
	}
	return nil
}

// EndsOnlyReinstatedGrants reports whether revocation, which the state lacks, would end some grants, and each of
// them is covered by the reinstatement of a substitute. Nodes withhold such a revocation from the shard.
func (s *State) EndsOnlyReinstatedGrants(revocation *Revocation, timestamp int64) bool {
	targets := s.ListRevocationTargets(&revocation.RevokeKey, timestamp)
	return len(targets) > 0 && !slices.ContainsFunc(targets, func(grant *Grant) bool { return s.GetCoverage(revocation, grant.Parent) != CoverageReinstated })
}

// WasBelowKey reports whether key is the current key or a former key of an ancestor of grant.
func (s *State) WasBelowKey(grant *Grant, key entry.PublicKey) bool {
	return slices.ContainsFunc(s.ListPath(grant.Parent), func(ancestor *Grant) bool { return ancestor.PublicKey == key || s.hasFormerKey(ancestor, key) })
}
