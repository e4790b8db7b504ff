package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// generateRaftID returns a Raft ID with node in the low 16 bits and a random incarnation above.
// The top bit is 0, which avoids the IDs that the Raft library reserves.
func generateRaftID(node NodeID, random *rand.Rand) uint64 {
	return random.Uint64()>>17<<16 | uint64(node)
}

func isInvalidRaftID(id uint64) bool { return getNode(id) == 0 || id>>63 != 0 }

func getNode(raftID uint64) NodeID { return NodeID(raftID) }

// listNodesOf returns the distinct nodes of raftIDs in ascending order. A placeholder has none.
func listNodesOf(raftIDs []uint64) []NodeID {
	nodes := make([]NodeID, 0, len(raftIDs))
	for _, id := range raftIDs {
		if !isPlaceholder(id) {
			nodes = append(nodes, getNode(id))
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// membership is one configuration of the Raft group. Its slices are immutable. Each configuration
// change entry carries the whole resulting membership, so it can be replayed without a RawNode.
type membership struct {
	// generation identifies the founding or recovery that the group descends from. It is 0 for a
	// replica without a log.
	generation uint64
	// version counts the changes within the generation.
	version uint64
	// voters may include placeholders.
	voters, learners []uint64
	// incomingVoter and outgoingVoter are both among the voters while one replaces the other, and
	// otherwise 0. The membership is then joint: a quorum is a majority of the voters without the one,
	// and of the voters without the other.
	incomingVoter, outgoingVoter uint64
	// removedVoter is the voter that the latest change removed, or 0. It may not know of its
	// removal, and can win an election until one more change is committed.
	removedVoter uint64
	// targetSet is the newest replica set that a change was made for. A leader whose registry is
	// older makes no change.
	targetSet uint64
	// activeSet is the newest replica set that has held all the voters, and enough of them for a receipt.
	activeSet uint64
	// isProvisional is true until the generation first has enough voters for a receipt. Until then
	// its log holds no proposal beyond origin, which is zero afterwards.
	isProvisional bool
	origin        logVersion
	// originCommit is the prefix of origin that is known to be committed by a majority, or zero if no
	// proposal is deferred.
	originCommit logVersion
	// epoch is that of the recovery that the generation descends from, or nil.
	epoch *Epoch
}

func (m membership) hasVoter(id uint64) bool { return slices.Contains(m.voters, id) }

func (m membership) hasMember(id uint64) bool {
	return m.hasVoter(id) || slices.Contains(m.learners, id)
}

func (m membership) listMembers() []uint64 { return slices.Concat(m.voters, m.learners) }

func (m membership) isSoleVoter(id uint64) bool { return len(m.voters) == 1 && m.voters[0] == id }

func (m membership) isJoint() bool { return m.outgoingVoter != 0 }

func (m membership) listVotersWithout(excluded uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(m.voters), func(id uint64) bool { return id == excluded })
}

func (m membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: m.listVotersWithout(m.outgoingVoter), Learners: m.learners, AutoLeave: new(false)}
	if m.isJoint() {
		state.VotersOutgoing = m.listVotersWithout(m.incomingVoter)
	}
	return state
}

func newSingleChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: &id}}}
}

// newJointChange returns the change that starts to replace a voter by a learner. An empty change completes it.
func newJointChange(incoming, outgoing uint64) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &outgoing},
	}}
}

// deriveAfter returns the membership after change. isValid is false if no leader proposes change in m.
func (m membership) deriveAfter(change *raftpb.ConfChangeV2) (next membership, isValid bool) {
	parts, isSimple := change.GetChanges(), change.GetTransition() == raftpb.ConfChangeTransitionAuto
	switch len(parts) {
	case 0:
		return m.deriveNext(raftpb.ConfChangeRemoveNode, m.outgoingVoter), isSimple && m.isJoint()
	case 1:
		return m.deriveNext(parts[0].GetType(), parts[0].GetNodeId()), isSimple && !m.isJoint()
	}
	incoming, outgoing := parts[0].GetNodeId(), parts[1].GetNodeId()
	next = m.deriveNext(raftpb.ConfChangeAddNode, incoming)
	next.incomingVoter, next.outgoingVoter = incoming, outgoing
	expected := newJointChange(incoming, outgoing)
	expected.Context = change.Context
	return next, proto.Equal(change, expected) && !m.isJoint() && slices.Contains(m.learners, incoming) && m.hasVoter(outgoing)
}

// deriveNext returns the membership after one change to the member id.
func (m membership) deriveNext(change raftpb.ConfChangeType, id uint64) membership {
	next := m
	next.version++
	next.removedVoter, next.incomingVoter, next.outgoingVoter = 0, 0, 0
	if change == raftpb.ConfChangeUpdateNode {
		return next
	}
	isChanged := func(member uint64) bool { return member == id }
	next.voters = slices.DeleteFunc(slices.Clone(m.voters), isChanged)
	next.learners = slices.DeleteFunc(slices.Clone(m.learners), isChanged)
	switch {
	case change == raftpb.ConfChangeAddNode:
		next.voters = append(next.voters, id)
	case change == raftpb.ConfChangeAddLearnerNode:
		next.learners = append(next.learners, id)
	case m.hasVoter(id) && !isPlaceholder(id):
		next.removedVoter = id
	}
	return next
}

// isFollowedBy reports whether next is the result of change, a result of decodeChange, on m.
func (m membership) isFollowedBy(change *raftpb.ConfChangeV2, next membership) bool {
	expected, isValid := m.deriveAfter(change)
	return isValid && next.generation == m.generation && next.version == expected.version &&
		next.incomingVoter == expected.incomingVoter && next.outgoingVoter == expected.outgoingVoter &&
		slices.Equal(next.voters, expected.voters) && slices.Equal(next.learners, expected.learners)
}

func appendMembership(buffer []byte, m membership) []byte {
	buffer = appendNumbers(buffer, m.generation, m.version, m.removedVoter, m.targetSet, m.activeSet)
	buffer = appendLogVersion(appendFlags(buffer, m.isProvisional, reservedFlag, m.isJoint(), reservedFlag, m.epoch != nil, m.originCommit != logVersion{}), m.origin)
	buffer = appendOptionalLogVersion(appendEpoch(buffer, m.epoch), m.originCommit)
	if m.isJoint() {
		buffer = appendNumbers(buffer, m.incomingVoter, m.outgoingVoter)
	}
	return appendIDs(appendIDs(buffer, m.voters), m.learners)
}

func (d *decoder) readMembership() membership {
	m := membership{
		generation:   d.ReadUvarint(),
		version:      d.ReadUvarint(),
		removedVoter: d.ReadUvarint(),
		targetSet:    d.ReadUvarint(),
		activeSet:    d.ReadUvarint(),
	}
	var isJoint, hasEpoch, hasOriginCommit bool
	d.readFlags(&m.isProvisional, new(bool), &isJoint, new(bool), &hasEpoch, &hasOriginCommit)
	if m.origin, m.epoch, m.originCommit = d.readLogVersion(), d.readEpoch(hasEpoch), d.readOptionalLogVersion(hasOriginCommit); isJoint {
		m.incomingVoter, m.outgoingVoter = d.ReadUvarint(), d.ReadUvarint()
	}
	m.voters, m.learners = d.readIDs(), d.readIDs()
	if isJoint && (!m.hasVoter(m.incomingVoter) || !m.hasVoter(m.outgoingVoter) || m.incomingVoter == m.outgoingVoter) {
		d.Fail("incoming voter %x and outgoing voter %x are not two of the voters %x", m.incomingVoter, m.outgoingVoter, m.voters)
	}
	members := m.listMembers()
	slices.Sort(members)
	if replicaVoters := m.listReplicaVoters(); len(replicaVoters) == 0 && m.generation != 0 ||
		slices.ContainsFunc(append(replicaVoters, m.learners...), isInvalidRaftID) || len(slices.Compact(members)) < len(members) {
		d.Fail("voters %x and learners %x are not distinct Raft IDs with at least one voter", m.voters, m.learners)
	}
	return m
}

// decodeChange returns the Raft change and the resulting membership in a configuration entry.
func decodeChange(data []byte) (*raftpb.ConfChangeV2, membership, error) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, membership{}, fmt.Errorf("decode configuration change: %w", err)
	}
	if parts := change.GetChanges(); len(parts) > 2 || len(parts) == 1 && raftpb.ConfChangeType_name[int32(parts[0].GetType())] == "" {
		return nil, membership{}, fmt.Errorf("configuration change has %d parts, expected at most 2 of known types", len(parts))
	}
	d := newDecoder(change.GetContext())
	next := d.readMembership()
	if err := d.Finish(); err != nil {
		return nil, membership{}, fmt.Errorf("decode membership: %w", err)
	}
	return change, next, nil
}
