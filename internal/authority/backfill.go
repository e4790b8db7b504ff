package authority

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// IsFromOperator reports whether the grant's parent is a child of the root keys.
func (g *Grant) IsFromOperator() bool { return len(g.Issuers) == 2 }

// HasUntrackedRotations reports whether the state lacks a key that a rotation has replaced.
func (s *State) HasUntrackedRotations() bool { return s.untrackedRotationCount > 0 }

// CountUntrackedRotations returns the number of rotations of grant that precede its recorded former keys.
func (s *State) CountUntrackedRotations(grant *Grant) int {
	if history := s.keyHistories[grant.Position]; history != nil {
		return len(grant.Rotations) - len(history.keys)
	} else if grant.Position == entry.RootGrant {
		return 0
	}
	return len(grant.Rotations)
}

// HasFinalBackfill reports whether the state has applied a backfill entry without grants.
func (s *State) HasFinalBackfill() bool { return s.charges != nil }

// CheckBackfill checks that backfill adds only keys that the state lacks.
func (s *State) CheckBackfill(backfill *entry.Backfill) *entry.Error {
	if len(backfill.Grants) == 0 && s.HasFinalBackfill() {
		return entry.Errorf(entry.CodeInvalidTarget, "the shard already has its final backfill")
	}
	for _, added := range backfill.Grants {
		grant := s.grants[added.Position]
		if grant == nil || len(added.FormerKeys) != s.CountUntrackedRotations(grant) || len(added.IssuerKeys) > 0 && !s.AcceptsIssuerKeys(grant) {
			return entry.Errorf(entry.CodeInvalidTarget, "grant %d does not lack %d former keys and %d issuer keys", added.Position, len(added.FormerKeys), len(added.IssuerKeys))
		}
	}
	return nil
}

// AcceptsIssuerKeys reports whether a backfill may still record grant as a flattened copy.
func (s *State) AcceptsIssuerKeys(grant *Grant) bool {
	return grant.IsFromOperator() && !s.HasFinalBackfill() && s.issuerKeys[grant.Position] == nil
}

// ApplyBackfill records the keys of an entry that passed CheckBackfill, and revokes the grants that earlier revocations
// missed without them.
func (s *State) ApplyBackfill(backfill *entry.Backfill, position uint64, timestamp int64) {
	if !s.IsTrackingKeys() {
		s.StartTrackingKeys()
	}
	if len(backfill.Grants) == 0 {
		s.startCharging()
		return
	}
	isListed := map[uint64]bool{}
	for _, added := range backfill.Grants {
		isListed[added.Position] = true
	}
	// No revocation has missed a dependency that the state already had, such as that of a reinstated key's new grant.
	wasDependent := s.findDependencies(isListed)
	for _, added := range backfill.Grants {
		s.prependFormerKeys(s.grants[added.Position], added.FormerKeys, int(added.ReplacedCount))
		s.addIssuerKeys(s.grants[added.Position], added.IssuerKeys)
	}
	for current := range s.findDependencies(isListed) {
		if grant := current.grant; !wasDependent[current] && grant.IsLive(timestamp) && slices.ContainsFunc(listIdentities(s.ListPath(grant.Parent)...), current.revocation.isSignedBy) {
			s.revokeSubtree(grant, position)
		}
	}
}

// dependency is a revocation and one of its listDependentGrants.
type dependency struct {
	revocation *Revocation
	grant      *Grant
}

// findDependencies returns the dependencies of the grants whose positions are in isListed.
func (s *State) findDependencies(isListed map[uint64]bool) map[dependency]bool {
	dependencies := map[dependency]bool{}
	for _, revocation := range s.revocations {
		for _, grant := range s.listDependentGrants(&revocation.RevokeKey) {
			if isListed[grant.Position] {
				dependencies[dependency{revocation, grant}] = true
			}
		}
	}
	return dependencies
}

func (s *State) addIssuerKeys(grant *Grant, keys []entry.PublicKey) {
	for _, key := range keys {
		s.issuerKeys[grant.Position], s.byIssuerKey[key] = append(s.issuerKeys[grant.Position], key), append(s.byIssuerKey[key], grant)
		s.maxEncodedBytes += maxIssuerKeyBytes
	}
}

// listDependentGrants returns the grants that the revoked key controls, and the flattened copies of the grants below it. It may repeat one.
func (s *State) listDependentGrants(revocation *entry.RevokeKey) []*Grant {
	key := revocation.PublicKey
	grants := s.listControlledGrants(key)
	if len(s.byIssuerKey) == 0 {
		return grants
	}
	// A broker's own grant shows the rotations since the backfill: its copies follow whichever key controls that grant.
	issuerKeys := map[entry.PublicKey]bool{}
	if !slices.ContainsFunc(s.byFormerKey[key], (*Grant).IsFromOperator) {
		issuerKeys[key] = true
	}
	for _, grant := range grants {
		if !grant.IsFromOperator() {
			continue
		}
		issuerKeys[key] = true
		for _, formerKey := range s.listPrecedingKeys(grant, key) {
			issuerKeys[formerKey] = true
		}
	}
	for _, formerKey := range revocation.FormerKeys {
		issuerKeys[formerKey] = true
	}
	for issuerKey := range issuerKeys {
		grants = append(grants, s.byIssuerKey[issuerKey]...)
	}
	return grants
}

// listPrecedingKeys returns the former keys of grant whose flattened copies pass to key, which controls it. A grant can
// be issued or rotated to any key, so it excludes the keys after key, and those that a broker may have assigned and replaced.
func (s *State) listPrecedingKeys(grant *Grant, key entry.PublicKey) []entry.PublicKey {
	keys := s.listFormerKeys(grant)
	if len(keys) > 0 && len(grant.Issuers) > 2 {
		keys = keys[s.keyHistories[grant.Position].replacedCount:]
	}
	if index := slices.Index(keys, key); index >= 0 {
		return keys[:index]
	}
	return keys
}

// HasIssuerKeys reports whether a backfill has recorded the grant at position as a flattened copy.
func (s *State) HasIssuerKeys(position uint64) bool { return s.issuerKeys[position] != nil }

// HasIssuerKey reports whether key is one of the issuer keys of the grant at position.
func (s *State) HasIssuerKey(position uint64, key entry.PublicKey) bool {
	return slices.Contains(s.issuerKeys[position], key)
}

// HasSignerPath reports whether the signer of revocation held a grant with the subject path of the unpruned grant at position.
func (s *State) HasSignerPath(revocation *Revocation, position uint64) bool {
	grant := s.grants[position]
	return grant != nil && slices.Contains(revocation.SignerPaths, computeSubjectPath(grant))
}

// pruneIssuerKeys removes the issuer keys of pruned grants.
func (s *State) pruneIssuerKeys() {
	prunedKeys := map[entry.PublicKey]bool{}
	for position, keys := range s.issuerKeys {
		if s.grants[position] == nil {
			delete(s.issuerKeys, position)
			for _, key := range keys {
				prunedKeys[key] = true
				s.maxEncodedBytes -= maxIssuerKeyBytes
			}
		}
	}
	for key := range prunedKeys {
		deleteFromIndex(s.byIssuerKey, key, func(grant *Grant) bool { return s.grants[grant.Position] == nil })
	}
}
