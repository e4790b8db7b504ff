package shard

import "github.com/ridgeway-exchange/chainlog/entry"

// GetGrantState returns the applied state of the grant at position, or the zero value if there is none.
func (s *Runner) GetGrantState(position uint64) entry.GrantState {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	grant, _ := s.applier.GetVerifier().GetGrant(position)
	return grant.GrantState
}
