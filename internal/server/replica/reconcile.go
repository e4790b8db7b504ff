package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// membershipPlanner chooses a leader's next membership change.
type membershipPlanner struct {
	*localState
	reports    *reportCollector
	leadership *leaderState
}

// isSettled reports whether the membership is the newest replica set, with nothing left to change.
func (s *localState) isSettled() bool {
	m, target := s.membership, s.config.Placement.getTargetSet()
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
func (p membershipPlanner) isReplaced(id uint64) bool {
	if getNode(id) == p.config.Node {
		return id != p.state.id
	}
	latest := p.reports.latest[getNode(id)]
	if latest != nil && latest.id == id {
		return latest.isResigning
	}
	return latest != nil && (p.membership.hasMember(latest.id) || p.findJoiner(getNode(id)) != raft.None)
}

// findJoiner returns the Raft ID under which node waits to be added. An ID with a log is never added:
// it has been a member, and its old acknowledgements may still be in flight.
func (p membershipPlanner) findJoiner(node NodeID) uint64 {
	latest := p.reports.latest[node]
	if latest == nil || latest.hasLog || latest.generation != 0 && latest.generation != p.state.generation {
		return raft.None
	}
	return latest.id
}

// findNextLearner returns a Raft ID under which a live node of an open set waits to be added.
func (p membershipPlanner) findNextLearner() uint64 {
	for _, set := range slices.Backward(p.config.Placement.Sets) {
		for _, node := range set.Nodes {
			if id := p.findJoiner(node); id != raft.None && set.isOpen() && !p.membership.hasMember(id) && p.canJoin(node) {
				return id
			}
		}
	}
	return raft.None
}

func (p membershipPlanner) canJoin(node NodeID) bool {
	peer := p.getPeer(node)
	return peer.IsAlive && (peer.supportsConditions || !p.membership.allowsConditions)
}

// reconcileMembership makes the leader propose the next single change towards the newest replica
// set and the Raft IDs that its nodes report.
func (r *Replica) reconcileMembership() {
	if !r.isLeader() || !r.mayAppend() || r.isSettled() && !slices.ContainsFunc(r.membership.voters, r.planner.isReplaced) && r.planner.findNextLearner() == raft.None &&
		!r.shouldAllowConditions(r.membership) {
		return
	}
	target := r.config.Placement.getTargetSet()
	changeType, id := raftpb.ConfChangeUpdateNode, r.state.id
	if target.Number >= r.membership.targetSet {
		changeType, id = r.planner.planChange(target)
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
	if r.config.Placement.hasEnoughVoters(next) {
		next.isProvisional, next.origin = false, logVersion{}
	}
	next.allowsConditions = next.allowsConditions || r.shouldAllowConditions(next)
	if changeType == raftpb.ConfChangeUpdateNode && r.membership.removedVoter == 0 && next.activeSet == r.membership.activeSet &&
		next.isProvisional == r.membership.isProvisional && next.allowsConditions == r.membership.allowsConditions {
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
func (p membershipPlanner) planChange(target ReplicaSet) (raftpb.ConfChangeType, uint64) {
	m := p.membership
	isInTarget := func(id uint64) bool { return slices.Contains(target.Nodes, getNode(id)) }
	// A replaced voter goes first: until then, no rebooted replica can confirm its disk.
	for _, id := range m.voters {
		if p.isReplaced(id) && p.canRemoveVoter(m, id) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	// If the remaining voters would have too small a quorum, a placeholder is added before the removal.
	placeholder := m.derivePlaceholderID()
	padded := m.deriveNext(raftpb.ConfChangeAddNode, placeholder)
	if slices.ContainsFunc(m.voters, func(id uint64) bool { return p.isReplaced(id) && p.canRemoveVoter(padded, id) }) &&
		p.hasHealthyQuorum(padded) {
		return raftpb.ConfChangeAddNode, placeholder
	}
	for _, id := range m.learners {
		// An outgoing replica keeps its records until its set ends, and must follow the tombstones meanwhile.
		if p.isReplaced(id) || !slices.Contains(p.config.Placement.listNodes(), getNode(id)) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	if id := p.findNextLearner(); id != raft.None {
		return raftpb.ConfChangeAddLearnerNode, id
	}
	for _, id := range m.learners {
		if isInTarget(id) && p.canPromote(id) && (!p.config.Placement.hasEnoughVoters(m) || p.config.Placement.hasEnoughVoters(m.deriveNext(raftpb.ConfChangeAddNode, id))) {
			return raftpb.ConfChangeAddNode, id
		}
	}
	// Appends do not wait for further learners, which may be slow or down.
	if p.config.Placement.hasMajorityOfSet(m) && p.config.Placement.hasMinorityQuorum(m) && p.hasHealthyQuorum(padded) {
		return raftpb.ConfChangeAddNode, placeholder
	}
	if index := slices.IndexFunc(m.voters, isPlaceholder); index >= 0 && p.canRemoveVoter(m, m.voters[index]) {
		return raftpb.ConfChangeRemoveNode, m.voters[index]
	}
	// A voter outside the target stays until every node of the target votes.
	if extra := slices.IndexFunc(m.voters, func(id uint64) bool { return !isInTarget(id) }); extra >= 0 {
		voterNodes := listNodesOf(m.voters)
		if !slices.ContainsFunc(target.Nodes, func(node NodeID) bool { return !slices.Contains(voterNodes, node) }) &&
			p.canRemoveVoter(m, m.voters[extra]) {
			return raftpb.ConfChangeRemoveNode, m.voters[extra]
		}
	}
	return raftpb.ConfChangeUpdateNode, p.state.id
}

// canPromote reports whether a learner is caught up and has applied the current membership. An older
// one would let a delayed report convince it that it has been removed.
func (p membershipPlanner) canPromote(id uint64) bool {
	follower := p.leadership.getFollower(id)
	appliedIndex := min(follower.match, follower.commit)
	return p.leadership.isCaughtUp(id) && appliedIndex >= p.leadership.changeIndex && p.log.getTerm(appliedIndex) == p.state.term
}

// canRemoveVoter reports whether the other voters of members are enough for receipts, and can commit.
// A provisional membership has issued no receipt, so any of its replicas may leave.
func (p membershipPlanner) canRemoveVoter(members membership, removed uint64) bool {
	next := members.deriveNext(raftpb.ConfChangeRemoveNode, removed)
	return (p.config.Placement.hasEnoughVoters(next) || members.isProvisional && !isPlaceholder(removed)) && p.hasHealthyQuorum(next)
}

// hasHealthyQuorum reports whether a majority of the voters of members is caught up.
func (p membershipPlanner) hasHealthyQuorum(members membership) bool {
	return members.hasQuorumOf(func(id uint64) bool { return id == p.state.id || p.leadership.isCaughtUp(id) && !p.isReplaced(id) })
}
