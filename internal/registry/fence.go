package registry

import (
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// GetFencePosition returns the position of the last entry.FenceReplicaSets of the named shard, or 0.
func (s *State) GetFencePosition(name entry.ShardName) uint64 {
	position := s.shards[name].fencePosition
	if name == s.name && len(s.epochs) > 0 {
		return max(position, s.epochs[len(s.epochs)-1].BaseSize+1)
	}
	return position
}

func (s *State) fenceReplicaSets(fence entry.FenceReplicaSets) error {
	shard, found := s.shards[fence.Shard]
	if !found {
		return fmt.Errorf("there is no shard %s", fence.Shard)
	}
	if position := s.GetFencePosition(fence.Shard); position > fence.ObservedPosition {
		return fmt.Errorf("the replica sets of %s were fenced at position %d, after the observed position %d", fence.Shard, position, fence.ObservedPosition)
	}
	shard.fencePosition = s.position
	s.shards[shard.Name] = shard
	return nil
}
