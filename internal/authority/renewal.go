package authority

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxRenewalCandidateCount is the number of a key's latest grants that HasRenewal examines, so that its cost is bounded.
const maxRenewalCandidateCount = 64

// HasRenewal reports whether the key of grant, which expires, holds an unrevoked grant that outlasts it, has
// its subject, allows as much, and whose issuer has the subject of one of its issuers. No verdict depends on it.
func (s *State) HasRenewal(grant *Grant) bool {
	candidates := s.byKey[grant.PublicKey]
	return slices.ContainsFunc(candidates[max(0, len(candidates)-maxRenewalCandidateCount):], func(other *Grant) bool {
		return other.IsLive(grant.ExpiresAt) && other.Subject == grant.Subject && other.Permissions.Contains(grant.Permissions) && allowsTypesOf(other, grant) &&
			slices.ContainsFunc(grant.Issuers, func(issuer entry.Issuer) bool { return issuer.Subject == other.Issuers[0].Subject })
	})
}

func allowsTypesOf(grant, other *Grant) bool {
	if len(other.TypePrefixes) == 0 {
		return len(grant.TypePrefixes) == 0
	}
	return !slices.ContainsFunc(other.TypePrefixes, func(prefix string) bool { return !grant.AllowsType(prefix) })
}
