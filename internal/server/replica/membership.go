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
	// removedVoter is the voter that the latest change removed, or 0. It may not know of its
	// removal, and can win an election until one more change is committed.
	removedVoter uint64
	// targetSet is the newest replica set that a change was made for. A leader whose registry is
	// older makes no change.
	targetSet uint64
	// activeSet is the newest replica set whose nodes have been exactly the voters.
	activeSet uint64
	// isProvisional is true until the generation first has enough voters for a receipt. Until then
	// its log holds no proposal beyond origin, which is zero afterwards.
	isProvisional bool
	origin        logVersion
	// allowsConditions is true once every member has stated that it evaluates conditions.
	allowsConditions bool
}

func (m membership) hasVoter(id uint64) bool { return slices.Contains(m.voters, id) }

func (m membership) hasMember(id uint64) bool {
	return m.hasVoter(id) || slices.Contains(m.learners, id)
}

func (m membership) listMembers() []uint64 { return slices.Concat(m.voters, m.learners) }

func (m membership) isSoleVoter(id uint64) bool { return len(m.voters) == 1 && m.voters[0] == id }

// deriveNext returns the membership after one change to the member id.
func (m membership) deriveNext(change raftpb.ConfChangeType, id uint64) membership {
	next := m
	next.version++
	next.removedVoter = 0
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
	expected := m.deriveNext(change.GetChanges()[0].GetType(), change.GetChanges()[0].GetNodeId())
	return next.generation == m.generation && next.version == expected.version &&
		slices.Equal(next.voters, expected.voters) && slices.Equal(next.learners, expected.learners)
}

func appendMembership(buffer []byte, m membership) []byte {
	buffer = appendNumbers(buffer, m.generation, m.version, m.removedVoter, m.targetSet, m.activeSet)
	buffer = appendLogVersion(appendFlags(buffer, m.isProvisional, m.allowsConditions), m.origin)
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
	d.readFlags(&m.isProvisional, &m.allowsConditions)
	m.origin, m.voters, m.learners = d.readLogVersion(), d.readIDs(), d.readIDs()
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
	if changes := change.GetChanges(); len(changes) != 1 || change.GetTransition() != raftpb.ConfChangeTransitionAuto ||
		raftpb.ConfChangeType_name[int32(changes[0].GetType())] == "" {
		return nil, membership{}, fmt.Errorf("configuration change has %d parts and transition %s, expected one simple change", len(changes), change.GetTransition())
	}
	d := newDecoder(change.GetContext())
	next := d.readMembership()
	if err := d.Finish(); err != nil {
		return nil, membership{}, fmt.Errorf("decode membership: %w", err)
	}
	return change, next, nil
}
