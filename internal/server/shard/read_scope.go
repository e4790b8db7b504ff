package shard

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// BuildReadScope implements readservice.ScopeBuilder.
func (s *Runner) BuildReadScope(key entry.PublicKey) (*writerstate.Scope, error) {
	now := s.getClock().GetLatestTime()
	s.verifierMutex.Lock()
	grants := s.applier.GetVerifier().ListReadOwnGrants(key, now)
	s.verifierMutex.Unlock()
	positions := make([]uint64, len(grants))
	for index := range grants {
		positions[index] = grants[index].Position
	}
	return writerstate.History{Store: &appliedStore{runner: s}, Index: &s.assignments}.BuildScope(positions)
}
