// Package registry holds the configuration that a country's registry shard defines: nodes, shards
// and their replica sets, certificate authorities, witnesses and the network allowlist. It
// performs no I/O.
package registry

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ReplicaSet is a group of nodes whose majority may sign a shard's heads for a range of sizes.
type ReplicaSet struct {
	// Index is the set's index in ShardDefinition.ReplicaSets.
	Index uint32   `json:"index"`
	Nodes []uint16 `json:"nodes"`
	// StartPosition and EndPosition are inclusive. EndPosition is 0 while the set is open.
	StartPosition uint64 `json:"start_position"`
	EndPosition   uint64 `json:"end_position,omitempty"`
	// IsRollback is true if the entry that added the set also ended one with the same nodes, which cancels a move.
	IsRollback bool `json:"-"`
}

// IsOpen reports whether the set has no end position.
func (r ReplicaSet) IsOpen() bool { return r.EndPosition == 0 }

// Covers reports whether the set may sign a head of the given size.
func (r ReplicaSet) Covers(size uint64) bool {
	return size >= r.StartPosition && (r.IsOpen() || size <= r.EndPosition)
}

// ShardDefinition is a registered shard. The registry lists itself too.
type ShardDefinition struct {
	Name entry.ShardName
	ID   entry.Hash
	// Origin is the first line of the shard's heads.
	Origin string
	// Genesis is the encoded entry at position 1.
	Genesis []byte
	// PlannedSplit is the entry of the latest entry.PlanSplit, or nil.
	PlannedSplit []byte
	// CreatedAt is the position of the registry entry that created the shard.
	CreatedAt uint64
	// Inherits is true for a port whose genesis names the country's shard as its predecessor.
	Inherits bool
	// ProvesFacts is that of the genesis in a CreateShard.
	ProvesFacts bool
	// ReplicaSets are in the order in which they were added.
	ReplicaSets   []ReplicaSet
	fencePosition uint64
}

// ListOpenSets returns the one or two open replica sets, the older first.
func (s ShardDefinition) ListOpenSets() []ReplicaSet {
	return slices.DeleteFunc(slices.Clone(s.ReplicaSets), func(set ReplicaSet) bool { return !set.IsOpen() })
}

// HasReplicaOn reports whether the node is in an open replica set.
func (s ShardDefinition) HasReplicaOn(nodeNumber uint16) bool {
	return slices.ContainsFunc(s.ReplicaSets, func(set ReplicaSet) bool {
		return set.IsOpen() && slices.Contains(set.Nodes, nodeNumber)
	})
}

// HadReplicaOn reports whether the node is in an ended replica set and in no open one.
func (s ShardDefinition) HadReplicaOn(nodeNumber uint16) bool {
	return !s.HasReplicaOn(nodeNumber) && slices.ContainsFunc(s.ReplicaSets, func(set ReplicaSet) bool { return slices.Contains(set.Nodes, nodeNumber) })
}

// State is a registry's configuration after some position. It is immutable, so it is safe for
// concurrent use, and callers must not modify the slices that they get from it.
type State struct {
	name     entry.ShardName
	position uint64
	nodes    map[uint16]entry.Node
	// removedKeys keeps old heads verifiable and node numbers unique.
	removedKeys  map[uint16]entry.PublicKey
	shards       map[entry.ShardName]ShardDefinition
	certificates [][]byte
	witnesses    map[string]entry.Witness
	networks     []netip.Prefix
	featureLevel entry.FeatureLevel
	// upgradePosition is that of the entry that raised featureLevel from entry.FeatureLevelInitial, or 0.
	upgradePosition uint64
	// migrationKeys are the keys for which IsMigrationKey is true.
	migrationKeys []entry.PublicKey
	// endorsements start with that of the genesis.
	endorsements []endorsement
	epochs       []entry.Epoch
}

// GetName returns the registry shard's name.
func (s *State) GetName() entry.ShardName { return s.name }

// GetCountry returns the country code.
func (s *State) GetCountry() string { return s.name.GetCountry() }

// GetPosition returns the position of the entry that produced this state.
func (s *State) GetPosition() uint64 { return s.position }

// GetNode returns the node with number, unless it was removed.
func (s *State) GetNode(number uint16) (entry.Node, bool) {
	node, found := s.nodes[number]
	return node, found
}

// FindNodeByName returns the current node with name.
func (s *State) FindNodeByName(name string) (entry.Node, bool) {
	return s.findNode(func(node entry.Node) bool { return node.Name == name })
}

// FindNodeByKey returns the current node with key.
func (s *State) FindNodeByKey(key entry.PublicKey) (entry.Node, bool) {
	return s.findNode(func(node entry.Node) bool { return node.PublicKey == key })
}

// IsRemovedKey reports whether a node with key was removed.
func (s *State) IsRemovedKey(key entry.PublicKey) bool {
	return slices.Contains(listSortedValues(s.removedKeys), key)
}

func (s *State) findNode(matches func(entry.Node) bool) (entry.Node, bool) {
	for _, node := range s.nodes {
		if matches(node) {
			return node, true
		}
	}
	return entry.Node{}, false
}

// ListNodes returns the current nodes in ascending order of number.
func (s *State) ListNodes() []entry.Node { return listSortedValues(s.nodes) }

// GetNextNodeNumber returns one more than the highest node number ever used.
func (s *State) GetNextNodeNumber() uint16 {
	highest := uint16(0)
	for number := range s.nodes {
		highest = max(highest, number)
	}
	for number := range s.removedKeys {
		highest = max(highest, number)
	}
	return highest + 1
}

// GetShard returns the shard with name.
func (s *State) GetShard(name entry.ShardName) (ShardDefinition, bool) {
	shard, found := s.shards[name]
	return shard, found
}

// ListShards returns all shards, the registry included, in ascending order of name.
func (s *State) ListShards() []ShardDefinition { return listSortedValues(s.shards) }

// ListDataShards returns the names of the shards other than the registry itself, in ascending order.
func (s *State) ListDataShards() []entry.ShardName {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.shards)), entry.ShardName.IsRegistry)
}

// FindPredecessor returns the country's shard if it existed before port's, and so took that port's earlier events.
func (s *State) FindPredecessor(port entry.ShardName) (entry.ShardName, bool) {
	country, found := s.shards[entry.ShardName(port.GetCountry())]
	return country.Name, found && (s.shards[port].Inherits || country.CreatedAt < s.shards[port].CreatedAt)
}

// ListReplicaNodes returns the nodes of the shard's open replica sets in ascending order of number.
func (s *State) ListReplicaNodes(name entry.ShardName) []entry.Node {
	return slices.DeleteFunc(s.ListNodes(), func(node entry.Node) bool { return !s.shards[name].HasReplicaOn(node.Number) })
}

// ListReplicaKeys returns the keys of a set's nodes, removed ones included, in the set's order.
func (s *State) ListReplicaKeys(set ReplicaSet) []entry.PublicKey {
	keys := make([]entry.PublicKey, len(set.Nodes))
	for i, number := range set.Nodes {
		if node, found := s.nodes[number]; found {
			keys[i] = node.PublicKey
		} else {
			keys[i] = s.removedKeys[number]
		}
	}
	return keys
}

// ListCAs returns the DER certificates of the authorities that issue node certificates.
func (s *State) ListCAs() [][]byte { return s.certificates }

// ListWitnesses returns the witnesses in ascending order of name.
func (s *State) ListWitnesses() []entry.Witness { return listSortedValues(s.witnesses) }

// ListNetworks returns the network allowlist. An empty list allows every address.
func (s *State) ListNetworks() []netip.Prefix { return s.networks }

// AllowsAddress reports whether records may be served to address.
func (s *State) AllowsAddress(address netip.Addr) bool {
	return Restrictions{Networks: s.networks}.AllowsAddress(address)
}

// VerifyHead checks that head belongs to the named shard, and that a majority of a replica set
// that covers its size signed it.
func (s *State) VerifyHead(name entry.ShardName, head proof.Head) error {
	shard, found := s.shards[name]
	if !found {
		return entry.Errorf(entry.CodeUnknownShard, "registry %s has no shard %s", s.name, name)
	}
	if head.Origin != shard.Origin {
		return entry.Errorf(entry.CodeInvalidHead, "head has origin %.200q, expected %q", head.Origin, shard.Origin)
	}
	var newestSetErr error
	for _, set := range slices.Backward(shard.ReplicaSets) {
		if !set.Covers(head.Size) {
			continue
		}
		err := proof.VerifyHead(head, s.ListReplicaKeys(set))
		if err == nil {
			return nil
		}
		if newestSetErr == nil {
			newestSetErr = err
		}
	}
	if newestSetErr == nil {
		return entry.Errorf(entry.CodeInvalidHead, "no replica set of %s covers a head of size %d", name, head.Size)
	}
	return newestSetErr
}

// VerifyKeptHead is VerifyHead for a head that was verified under an earlier registry. The replica set need not cover its
// size, since a restore can lose the head and then end the set below it. Such a head shows a loss or a fork, and vouches for no record.
func (s *State) VerifyKeptHead(name entry.ShardName, head proof.Head) error {
	err := s.VerifyHead(name, head)
	if shard := s.shards[name]; err != nil && head.Origin == shard.Origin && slices.ContainsFunc(shard.ReplicaSets, func(set ReplicaSet) bool {
		return proof.VerifyHead(head, s.ListReplicaKeys(set)) == nil
	}) {
		return nil
	}
	return err
}

// SelectHeadSignatures returns unverified signatures whose validity implies that VerifyHead
// succeeds, or nil. See proof.Head.SelectMajority.
func (s *State) SelectHeadSignatures(name entry.ShardName, head proof.Head) []signature.Item {
	shard := s.shards[name]
	for _, set := range slices.Backward(shard.ReplicaSets) {
		if head.Origin == shard.Origin && set.Covers(head.Size) {
			if items := head.SelectMajority(s.ListReplicaKeys(set)); items != nil {
				return items
			}
		}
	}
	return nil
}

func listSortedValues[K ~string | ~uint16, V any](values map[K]V) []V {
	list := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		list = append(list, values[key])
	}
	return list
}
