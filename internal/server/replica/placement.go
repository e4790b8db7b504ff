package replica

import (
	"math"
	"slices"
)

// NodeID is a node's number in the registry. It is never 0 and never reused.
type NodeID = uint16

// ReplicaSet is one of the registry's replica sets for a shard.
type ReplicaSet struct { //nolint:revive // The name matches the registry's; Set alone would read as a verb.
	// Number increases with each set of the shard, from 1.
	Number uint64
	Nodes  []NodeID
	// StartPosition and EndPosition bound, inclusively, the head sizes that the set may sign.
	// EndPosition is 0 while the set is open.
	StartPosition, EndPosition uint64
	// IsRollback is true if the set cancels the change to the set before it.
	IsRollback bool
	// IsPending keeps a change to the set from starting, since readers would not accept its heads yet.
	IsPending bool
}

func (s ReplicaSet) isOpen() bool { return s.EndPosition == 0 }

func (s ReplicaSet) hasNodeOf(raftID uint64) bool { return slices.Contains(s.Nodes, getNode(raftID)) }

func (s ReplicaSet) coversSize(size uint64) bool {
	return size >= s.StartPosition && (s.isOpen() || size <= s.EndPosition)
}

// Placement is what the registry says about a shard's replicas.
type Placement struct {
	// Sets lists every replica set, oldest first. Raft membership converges to the newest open one.
	Sets []ReplicaSet
	// PreferredLeader asks for the leadership whenever it is healthy. 0 means no preference.
	PreferredLeader NodeID
	// IsOfGenesis means that the registry's genesis has created the shard. Config.IsNew may then come from an old disk
	// image, so founding it needs that from a majority.
	IsOfGenesis bool
}

// getTargetSet returns the newest open set.
func (p Placement) getTargetSet() ReplicaSet { return p.getActiveSet(math.MaxUint64) }

// hasSet reports whether the registry has reached the entry that adds the set with number.
func (p Placement) hasSet(number uint64) bool {
	return len(p.Sets) > 0 && number <= p.Sets[len(p.Sets)-1].Number
}

// getActiveSet returns the newest open set whose Number is at most maxNumber, or else the oldest open one.
func (p Placement) getActiveSet(maxNumber uint64) (active ReplicaSet) {
	for _, set := range p.Sets {
		if set.isOpen() && (active.Number == 0 || set.Number <= maxNumber) {
			active = set
		}
	}
	return active
}

// listNodes returns the nodes of the open sets, in ascending order.
func (p Placement) listNodes() []NodeID {
	var nodes []NodeID
	for _, set := range p.Sets {
		if set.isOpen() {
			nodes = append(nodes, set.Nodes...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// AssignLeaders returns a preferred leader for each shard: the candidate with the fewest
// assignments so far, or 0 if the shard has no candidate. With shards in creation order, every node
// computes the same result and a new shard moves no other leader.
func AssignLeaders(candidates [][]NodeID) []NodeID {
	leaders := make([]NodeID, len(candidates))
	shardCounts := make(map[NodeID]int)
	for shard, nodes := range candidates {
		if len(nodes) > 0 {
			leaders[shard] = slices.MinFunc(nodes, func(a, b NodeID) int { return shardCounts[a] - shardCounts[b] })
			shardCounts[leaders[shard]]++
		}
	}
	return leaders
}

func computeMajority(memberCount int) int { return memberCount/2 + 1 }

func deleteNode(nodes []NodeID, node NodeID) []NodeID {
	return slices.DeleteFunc(nodes, func(other NodeID) bool { return other == node })
}

func listNodesOnce(lists ...[]NodeID) []NodeID {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
