package replica

import "slices"

// Raft counts its quorums in voters, but the disks that may be lost are counted in nodes of the replica
// set. The two differ while some nodes do not vote, or vote under two Raft IDs. So a membership takes
// proposals only if each of its quorums spans as many nodes as a majority of the set, and a leader never
// changes such a membership into one with a smaller quorum. journal/bugs/restart-rule.md gives the argument.

// isPlaceholder reports whether id is a voter that belongs to no node. It never votes or acknowledges,
// so it only raises the quorum: three replicas and a placeholder need all three replicas.
func isPlaceholder(id uint64) bool { return id != 0 && getNode(id) == 0 && id>>63 == 0 }

// derivePlaceholderID returns a placeholder ID that no earlier change in m's generation has added.
func (m membership) derivePlaceholderID() uint64 { return (m.version + 1) << 16 }

// listReplicaVoters returns the voters that are not placeholders.
func (m membership) listReplicaVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(m.voters), isPlaceholder)
}

// countVoterNodes returns how many nodes have a voter, and how many further voters those nodes have.
func (m membership) countVoterNodes() (nodeCount, duplicateCount int) {
	for i, id := range m.voters {
		switch {
		case isPlaceholder(id):
		case slices.ContainsFunc(m.voters[:i], func(other uint64) bool { return getNode(other) == getNode(id) }):
			duplicateCount++
		default:
			nodeCount++
		}
	}
	return nodeCount, duplicateCount
}

func (m membership) getQuorumSize() int {
	if m.isJoint() {
		return computeMajority(len(m.voters) - 1)
	}
	return computeMajority(len(m.voters))
}

// hasQuorumOf reports whether isCounted holds for a quorum of the voters.
func (m membership) hasQuorumOf(isCounted func(id uint64) bool) bool {
	count := 0
	for _, id := range m.voters {
		// A joint quorum needs both majorities, so the two voters that they differ in count only together.
		if id != m.outgoingVoter && isCounted(id) && (id != m.incomingVoter || isCounted(m.outgoingVoter)) {
			count++
		}
	}
	return count >= m.getQuorumSize()
}

// getSetSize returns the size of the replica set, or of the smaller one during a change.
func (p Placement) getSetSize(members membership) int {
	return min(len(p.getActiveSet(members.activeSet).Nodes), len(p.getTargetSet().Nodes))
}

// hasMinorityQuorum reports whether less than a majority of the replica set can hold a quorum of members,
// as with three voters of four or five.
func (p Placement) hasMinorityQuorum(members membership) bool {
	_, duplicateCount := members.countVoterNodes()
	return members.getQuorumSize()-duplicateCount < computeMajority(p.getSetSize(members))
}

// hasMajorityOfSet reports whether as many nodes vote in members as make a majority of the replica set.
func (p Placement) hasMajorityOfSet(members membership) bool {
	nodeCount, _ := members.countVoterNodes()
	return nodeCount >= computeMajority(p.getSetSize(members))
}

// hasEnoughVoters reports whether an entry that members commits survives the loss of any minority of the
// replica set. It is false between a founding or recovery and the promotion of the other replicas.
func (p Placement) hasEnoughVoters(members membership) bool {
	return p.hasMajorityOfSet(members) && !p.hasMinorityQuorum(members)
}
