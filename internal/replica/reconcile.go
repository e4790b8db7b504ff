package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// isSettled reports whether the membership is the newest replica set, with nothing left to change.
func (r *Replica) isSettled() bool {
	m, target := r.membership, r.config.Placement.getTargetSet()
	if m.removedVoter != 0 || len(m.learners) > 0 {
		return false
	}
	if target.Number < m.targetSet {
		return true // this node's registry is behind
	}
	return m.activeSet == target.Number && m.hasOnlyVotersOf(target)
}

// hasOnlyVotersOf reports whether m has one voter on each node of set and no other voter.
func (m membership) hasOnlyVotersOf(set ReplicaSet) bool {
	return len(m.voters) == len(set.Nodes) && !slices.ContainsFunc(set.Nodes, func(node NodeID) bool {
		return !slices.ContainsFunc(m.voters, func(id uint64) bool { return getNode(id) == node })
	})
}

// isReplaced reports whether the node of member id now runs under another Raft ID.
func (r *Replica) isReplaced(id uint64) bool {
	current := r.findJoinableID(getNode(id))
	return current != raft.None && current != id
}

// findJoinableID returns the Raft ID that node last reported, if this generation may add it.
func (r *Replica) findJoinableID(node NodeID) uint64 {
	if node == r.config.Node {
		return r.state.id
	}
	latest := r.survey.latest[node]
	if latest == nil || latest.isUnconfirmed || latest.generation != 0 && latest.generation != r.state.generation {
		return raft.None
	}
	return latest.id
}

// reconcileMembership makes the leader propose the next single change towards the newest replica
// set and the Raft IDs that its nodes report.
func (r *Replica) reconcileMembership() {
	if !r.isLeader() || !r.mayAppend() || r.isSettled() && !slices.ContainsFunc(r.membership.voters, r.isReplaced) {
		return
	}
	target := r.config.Placement.getTargetSet()
	changeType, id := raftpb.ConfChangeUpdateNode, r.state.id
	if target.Number >= r.membership.targetSet {
		changeType, id = r.planChange(target)
	}
	if changeType == raftpb.ConfChangeRemoveNode && id == r.state.id {
		r.handOver()
		return
	}
	next := r.membership.deriveNext(changeType, id)
	next.targetSet = max(next.targetSet, target.Number)
	// Activating a set lets the operator delete the old replica, so nobody may still need its answer.
	if next.targetSet == target.Number && next.removedVoter == 0 && next.hasOnlyVotersOf(target) {
		next.activeSet = target.Number
	}
	if changeType == raftpb.ConfChangeUpdateNode && r.membership.removedVoter == 0 && next.activeSet == r.membership.activeSet {
		return
	}
	err := r.raft.ProposeConfChange(&raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: &id}},
		Context: appendMembership([]byte{formatVersion}, next),
	})
	if err == nil {
		r.drainReady()
		r.leadership.changeIndex = r.log.getLastIndex()
	}
}

// planChange returns the most urgent change, or ConfChangeUpdateNode if none is possible now.
func (r *Replica) planChange(target ReplicaSet) (raftpb.ConfChangeType, uint64) {
	m := r.membership
	isInTarget := func(id uint64) bool { return slices.Contains(target.Nodes, getNode(id)) }
	// A replaced voter goes first: until then, no rebooted replica can confirm its disk.
	for _, id := range m.voters {
		if r.isReplaced(id) && r.hasEnoughVoters(m.deriveNext(raftpb.ConfChangeRemoveNode, id)) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	for _, id := range m.learners {
		if r.isReplaced(id) || !isInTarget(id) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	for _, node := range target.Nodes {
		if id := r.findJoinableID(node); id != raft.None && !m.hasMember(id) && r.getPeer(node).IsAlive {
			return raftpb.ConfChangeAddLearnerNode, id
		}
	}
	for _, id := range m.learners {
		if r.isCaughtUp(id) {
			return raftpb.ConfChangeAddNode, id
		}
	}
	// A voter outside the target stays until every node of the target votes.
	if extra := slices.IndexFunc(m.voters, func(id uint64) bool { return !isInTarget(id) }); extra >= 0 {
		voterNodes := listNodesOf(m.voters)
		if !slices.ContainsFunc(target.Nodes, func(node NodeID) bool { return !slices.Contains(voterNodes, node) }) &&
			r.canCommitWithout(getNode(m.voters[extra])) {
			return raftpb.ConfChangeRemoveNode, m.voters[extra]
		}
	}
	return raftpb.ConfChangeUpdateNode, r.state.id
}

// canCommitWithout reports whether the voters on other nodes would have a caught-up majority.
func (r *Replica) canCommitWithout(node NodeID) bool {
	remainingCount, healthyCount := r.countVotersWithout(node)
	return healthyCount >= computeMajority(remainingCount)
}

// countVotersWithout counts the voters on other nodes, and those of them that are caught up.
func (r *Replica) countVotersWithout(node NodeID) (remainingCount, healthyCount int) {
	for _, id := range r.membership.voters {
		if getNode(id) == node {
			continue
		}
		remainingCount++
		if id == r.state.id || r.isCaughtUp(id) && !r.isReplaced(id) {
			healthyCount++
		}
	}
	return remainingCount, healthyCount
}
