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

// isReplaced reports whether the node of member id runs, or asks to run, under another Raft ID.
func (r *Replica) isReplaced(id uint64) bool {
	if getNode(id) == r.config.Node {
		return id != r.state.id
	}
	latest := r.survey.latest[getNode(id)]
	if latest != nil && latest.id == id {
		return latest.isResigning
	}
	return latest != nil && (r.membership.hasMember(latest.id) || r.findJoiner(getNode(id)) != raft.None)
}

// findJoiner returns the Raft ID under which node waits to be added. An ID with a log is never added:
// it has been a member, and its old acknowledgements may still be in flight.
func (r *Replica) findJoiner(node NodeID) uint64 {
	latest := r.survey.latest[node]
	if latest == nil || latest.hasLog || latest.generation != 0 && latest.generation != r.state.generation {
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
	if r.hasEnoughVoters(next) {
		next.isProvisional, next.origin = false, logVersion{}
	}
	if changeType == raftpb.ConfChangeUpdateNode && r.membership.removedVoter == 0 && next.activeSet == r.membership.activeSet &&
		next.isProvisional == r.membership.isProvisional {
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
		if r.isReplaced(id) && r.canRemoveVoter(m, id) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	// If the remaining voters would have too small a quorum, a placeholder is added before the removal.
	placeholder := m.derivePlaceholderID()
	padded := m.deriveNext(raftpb.ConfChangeAddNode, placeholder)
	if slices.ContainsFunc(m.voters, func(id uint64) bool { return r.isReplaced(id) && r.canRemoveVoter(padded, id) }) &&
		r.hasHealthyQuorum(padded) {
		return raftpb.ConfChangeAddNode, placeholder
	}
	for _, id := range m.learners {
		if r.isReplaced(id) || !isInTarget(id) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	for _, node := range target.Nodes {
		if id := r.findJoiner(node); id != raft.None && !m.hasMember(id) && r.getPeer(node).IsAlive {
			return raftpb.ConfChangeAddLearnerNode, id
		}
	}
	for _, id := range m.learners {
		if r.canPromote(id) && (!r.hasEnoughVoters(m) || r.hasEnoughVoters(m.deriveNext(raftpb.ConfChangeAddNode, id))) {
			return raftpb.ConfChangeAddNode, id
		}
	}
	// Appends do not wait for further learners, which may be slow or down.
	if r.hasMajorityOfSet(m) && r.hasMinorityQuorum(m) && r.hasHealthyQuorum(padded) {
		return raftpb.ConfChangeAddNode, placeholder
	}
	if index := slices.IndexFunc(m.voters, isPlaceholder); index >= 0 && r.canRemoveVoter(m, m.voters[index]) {
		return raftpb.ConfChangeRemoveNode, m.voters[index]
	}
	// A voter outside the target stays until every node of the target votes.
	if extra := slices.IndexFunc(m.voters, func(id uint64) bool { return !isInTarget(id) }); extra >= 0 {
		voterNodes := listNodesOf(m.voters)
		if !slices.ContainsFunc(target.Nodes, func(node NodeID) bool { return !slices.Contains(voterNodes, node) }) &&
			r.canRemoveVoter(m, m.voters[extra]) {
			return raftpb.ConfChangeRemoveNode, m.voters[extra]
		}
	}
	return raftpb.ConfChangeUpdateNode, r.state.id
}

// canPromote reports whether a learner is caught up and has applied the current membership. An older
// one would let a delayed report convince it that it has been removed.
func (r *Replica) canPromote(id uint64) bool {
	follower := r.leadership.getFollower(id)
	appliedIndex := min(follower.match, follower.commit)
	return r.isCaughtUp(id) && appliedIndex >= r.leadership.changeIndex && r.log.getTerm(appliedIndex) == r.state.term
}

// canRemoveVoter reports whether the other voters of members are enough for receipts, and can commit.
// A provisional membership has issued no receipt, so any of its replicas may leave.
func (r *Replica) canRemoveVoter(members membership, removed uint64) bool {
	next := members.deriveNext(raftpb.ConfChangeRemoveNode, removed)
	return (r.hasEnoughVoters(next) || members.isProvisional && !isPlaceholder(removed)) && r.hasHealthyQuorum(next)
}

// hasHealthyQuorum reports whether a majority of the voters of members is caught up.
func (r *Replica) hasHealthyQuorum(members membership) bool {
	healthyCount := 0
	for _, id := range members.voters {
		if id == r.state.id || r.isCaughtUp(id) && !r.isReplaced(id) {
			healthyCount++
		}
	}
	return healthyCount >= computeMajority(len(members.voters))
}
