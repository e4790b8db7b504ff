package shard

import "github.com/ridgeway-exchange/chainlog/entry"

// FindNextExpiringGrants returns the live grants without a renewal that end first: one that may grant or
// configure, and one that may not. Either is the zero value if there is none.
func (s *Runner) FindNextExpiringGrants() (issuer, leaf entry.GrantState) {
	now := s.getClock().GetTime()
	for from := uint64(entry.GenesisPosition); from != 0; {
		var grants []entry.GrantState
		s.verifierMutex.Lock()
		state := s.applier.GetVerifier()
		grants, from = state.ListUnrenewedGrants(from, max(now, state.GetTimestamp()))
		s.verifierMutex.Unlock()
		for _, grant := range grants {
			earliest := &leaf
			if grant.Permissions&(entry.PermissionGrant|entry.PermissionConfigure) != 0 {
				earliest = &issuer
			}
			if earliest.ExpiresAt == 0 || grant.ExpiresAt < earliest.ExpiresAt {
				*earliest = grant
			}
		}
	}
	return issuer, leaf
}
