package shard

import (
	"slices"
	"time"
)

// MayHaveDiverged reports whether the replica votes under a leader, but has not agreed with a majority on its latest head
// for maxHeadDelay. Only a comparison of chain hashes can distinguish divergence from a lag. It does no I/O.
func (s *Runner) MayHaveDiverged() bool {
	current := s.status.Load()
	if current.Leader == 0 || !slices.Contains(current.Voters, s.env.Self) {
		return false
	}
	s.heads.mutex.Lock()
	size, signedSize, advancedAt := s.heads.size, s.heads.signedSize, s.heads.advancedAt
	s.heads.mutex.Unlock()
	if time.Since(advancedAt) < maxHeadDelay {
		return false
	}
	// If the majority has left this replica's history, the replica's last head keeps the signatures from before.
	differingCount := 0
	for _, node := range current.Voters {
		if peerSize := s.heads.collector.GetSignedSize(node); peerSize != 0 && peerSize != signedSize {
			differingCount++
		}
	}
	return signedSize > size || differingCount > len(current.Voters)/2 || s.heads.collector.CountConflictingPeers() > len(current.Voters)/2
}
