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

// isSettled reports whether the membership is the target set, with nothing left to change.
func (s *localState) isSettled() bool {
	m, target := s.membership, s.config.Placement.getTargetSet()
	if m.removedVoter != 0 || m.isJoint() || len(m.learners) > 0 {
		return false
	}
	if !s.config.Placement.hasSet(m.targetSet) {
		return true // this node's registry is behind
	}
	return m.activeSet >= target.Number && m.hasOnlyVotersOf(target)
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
			if id := p.findJoiner(node); id != raft.None && set.isOpen() && !p.membership.hasMember(id) && p.getPeer(node).IsAlive {
				return id
			}
		}
	}
	return raft.None
}

// reconcileMembership makes the leader propose the next change towards the target set
// and the Raft IDs that its nodes report.
func (r *Replica) reconcileMembership() {
	// The commit of any further change ends the deferral of inherited entries.
	needsChange := !r.membership.isProvisional && r.pipeline.isNextBatchDeferred()
	if !r.isLeader() || !r.mayAppend() || !needsChange && r.isSettled() && !slices.ContainsFunc(r.membership.voters, r.planner.isReplaced) && r.planner.findNextLearner() == raft.None {
		return
	}
	current, placement := r.membership, r.config.Placement
	target, hasCurrentRegistry := placement.getTargetSet(), placement.hasSet(current.targetSet)
	isDeferred := target.IsPending && current.targetSet < target.Number && placement.getActiveSet(0).Number < target.Number
	if isDeferred {
		target = placement.getActiveSet(0)
	}
	var change *raftpb.ConfChangeV2
	if current.isJoint() {
		change = &raftpb.ConfChangeV2{}
	} else if hasCurrentRegistry {
		change = r.planner.planChange(target)
	}
	changesMembers := change != nil
	if !changesMembers {
		change = newSingleChange(raftpb.ConfChangeUpdateNode, r.state.id)
	}
	next, _ := current.deriveAfter(change)
	if !next.hasVoter(r.state.id) {
		r.handOver()
		return
	}
	next.targetSet = max(next.targetSet, target.Number)
	if hasCurrentRegistry && !isDeferred && placement.canActivateTarget(next) {
		next.activeSet = max(next.activeSet, target.Number)
	}
	if placement.hasEnoughVoters(next) {
		next.isProvisional, next.origin, next.originCommit = false, logVersion{}, logVersion{}
	}
	if !changesMembers && !needsChange && current.removedVoter == 0 && next.targetSet == current.targetSet && next.activeSet == current.activeSet &&
		next.isProvisional == current.isProvisional {
		return
	}
	change.Context = appendMembership([]byte{formatVersion}, next)
	if err := r.raft.ProposeConfChange(change); err == nil {
		r.drainReady()
		r.leadership.changeIndex = r.log.getLastIndex()
	}
}

// canActivateTarget reports whether every quorum of members is a majority of the target set, and so can sign
// its heads. Activating a set lets the operator delete the old replica, so nobody may still need its answer.
func (p Placement) canActivateTarget(members membership) bool {
	target := p.getTargetSet()
	members.activeSet = target.Number
	return members.removedVoter == 0 && members.findVoterOutside(target) == raft.None && p.hasEnoughVoters(members)
}

func (m membership) findVoterOutside(set ReplicaSet) uint64 {
	for _, id := range m.voters {
		if !isPlaceholder(id) && !set.hasNodeOf(id) {
			return id
		}
	}
	return raft.None
}

// planChange returns the most urgent change, or nil if none is possible now.
func (p membershipPlanner) planChange(target ReplicaSet) *raftpb.ConfChangeV2 {
	m := p.membership
	// A replaced voter goes first: until then, no rebooted replica can confirm its disk.
	for _, id := range m.voters {
		if p.isReplaced(id) && p.canRemoveVoter(m, id) {
			return newSingleChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	// If the remaining voters would have too small a quorum, a placeholder is added before the removal.
	placeholder := m.derivePlaceholderID()
	padded := m.deriveNext(raftpb.ConfChangeAddNode, placeholder)
	if slices.ContainsFunc(m.voters, func(id uint64) bool { return p.isReplaced(id) && p.canRemoveVoter(padded, id) }) &&
		p.hasHealthyQuorum(padded) {
		return newSingleChange(raftpb.ConfChangeAddNode, placeholder)
	}
	for _, id := range m.learners {
		// An outgoing replica keeps its records until its set ends, and must follow the tombstones meanwhile.
		if p.isReplaced(id) || !slices.Contains(p.config.Placement.listNodes(), getNode(id)) {
			return newSingleChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	if id := p.findNextLearner(); id != raft.None {
		return newSingleChange(raftpb.ConfChangeAddLearnerNode, id)
	}
	for _, id := range m.learners {
		if change := p.planPromotion(target, id); change != nil {
			return change
		}
	}
	// Appends do not wait for further learners, which may be slow or down.
	if p.config.Placement.hasMajorityOfSet(m) && p.config.Placement.hasMinorityQuorum(m) && p.hasHealthyQuorum(padded) {
		return newSingleChange(raftpb.ConfChangeAddNode, placeholder)
	}
	switch outgoing := p.findOutgoingVoter(m, target); {
	case outgoing == raft.None:
	case p.canRemoveVoter(m, outgoing):
		return newSingleChange(raftpb.ConfChangeRemoveNode, outgoing)
	case p.canRemoveVoter(padded, outgoing) && p.hasHealthyQuorum(padded):
		return newSingleChange(raftpb.ConfChangeAddNode, placeholder)
	}
	if index := slices.IndexFunc(m.voters, isPlaceholder); index >= 0 && p.canRemoveVoter(m, m.voters[index]) {
		return newSingleChange(raftpb.ConfChangeRemoveNode, m.voters[index])
	}
	return nil
}

// planPromotion returns the change that makes learner a voter, or nil if it must wait. It replaces an
// outgoing voter in one joint change: as two ordinary voters they could give one failure domain half the votes.
func (p membershipPlanner) planPromotion(target ReplicaSet, learner uint64) *raftpb.ConfChangeV2 {
	m, placement := p.membership, p.config.Placement
	// A recovery may have reached a majority only of the set that the shard is leaving.
	needsOutgoingNodes := m.isProvisional && !p.hasLiveMajority(target)
	// A learner from an earlier set may have deleted its replica since, so it must first apply a change for target.
	if m.targetSet < target.Number || !target.hasNodeOf(learner) && !needsOutgoingNodes || !p.canPromote(learner) {
		return nil
	}
	if placement.hasEnoughVoters(m) {
		promoted := m.deriveNext(raftpb.ConfChangeAddNode, learner)
		if !placement.hasEnoughVoters(promoted) {
			return nil
		}
		if outgoing := p.findOutgoingVoter(promoted, target); outgoing != raft.None && p.canRemoveVoter(promoted, outgoing) {
			return newJointChange(learner, outgoing)
		}
	}
	return newSingleChange(raftpb.ConfChangeAddNode, learner)
}

func (p membershipPlanner) hasLiveMajority(set ReplicaSet) bool {
	liveNodes := slices.DeleteFunc(slices.Clone(set.Nodes), func(node NodeID) bool { return !p.getPeer(node).IsAlive })
	return len(liveNodes) >= computeMajority(len(set.Nodes))
}

// findOutgoingVoter returns a voter outside target, once every node that target adds has a voter in members.
// A rollback does not wait for that if either node is down, so that every change of sets can end.
func (p membershipPlanner) findOutgoingVoter(members membership, target ReplicaSet) uint64 {
	outgoing, previous := members.findVoterOutside(target), p.config.Placement.getActiveSet(0)
	if outgoing == raft.None {
		return raft.None
	}
	voterNodes := listNodesOf(members.voters)
	for _, node := range target.Nodes {
		isMissing := !slices.Contains(previous.Nodes, node) && !slices.Contains(voterNodes, node)
		if isMissing && (!target.IsRollback || p.getPeer(node).IsAlive && p.getPeer(getNode(outgoing)).IsAlive) {
			return raft.None
		}
	}
	return outgoing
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
