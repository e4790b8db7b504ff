package storage

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ExcludedObject is an object that continues a shard's chain at a base position, but that contradicted a later record
// of that shard. It says nothing about a chain that ends elsewhere.
type ExcludedObject struct {
	BasePosition  uint64     `json:"base_position"`
	BaseChainHash entry.Hash `json:"base_chain_hash"`
	LastChainHash entry.Hash `json:"last_chain_hash"`
}

// IsObjectExcluded reports whether ExcludeObjects has recorded object.
func (s *ShardStore) IsObjectExcluded(object ExcludedObject) bool {
	return slices.Contains(s.state.Load().ExcludedObjects, object)
}

// ExcludeObjects durably records objects. It must precede the deletion of the records that contradict them.
func (s *ShardStore) ExcludeObjects(objects []ExcludedObject) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	added := slices.DeleteFunc(slices.Clone(objects), s.IsObjectExcluded)
	if len(added) == 0 {
		return nil
	}
	state := s.copyState()
	state.ExcludedObjects = slices.Concat(state.ExcludedObjects, added)
	return s.writeState(state)
}
