package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A program without conditions would save a conditional entry whatever its condition. So each node
// states its support in its pings, the leader commits membership.allowsConditions once all replicas
// have, and only then does a replica submit a condition. No node without support joins afterwards.
// The same holds for Condition.SpellingHashes and membership.allowsSpellings.

// listNodesWithoutConditions returns the members of m that have not stated their support, and the
// live nodes of the placement that lack it.
func (s *localState) listNodesWithoutConditions(m membership) []NodeID {
	return s.listNodesWithoutSupport(m, func(peer Peer) bool { return peer.supportsConditions })
}

func (s *localState) listNodesWithoutSupport(m membership, hasSupport func(Peer) bool) []NodeID {
	memberNodes := listNodesOf(m.listMembers())
	return slices.DeleteFunc(listNodesOnce(memberNodes, s.config.Placement.listNodes()), func(node NodeID) bool {
		peer := s.getPeer(node)
		return hasSupport(peer) || !peer.IsAlive && !slices.Contains(memberNodes, node)
	})
}

func listNodesOnce(lists ...[]NodeID) []NodeID {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// shouldAllowConditions reports whether the leader should set m.allowsConditions.
func (s *localState) shouldAllowConditions(m membership) bool {
	return !m.allowsConditions && !m.isProvisional && len(s.listNodesWithoutConditions(m)) == 0
}

// shouldAllowSpellings reports whether the leader should set m.allowsSpellings.
func (s *localState) shouldAllowSpellings(m membership) bool {
	hasSupport := func(peer Peer) bool { return peer.supportsConditions && peer.supportsSpellings }
	return !m.allowsSpellings && !m.isProvisional && len(s.listNodesWithoutSupport(m, hasSupport)) == 0
}

// removeUnsupportedSpellings clears each Condition.SpellingHashes unless the shard allows them.
// Events under those spellings then count only up to Condition.ObservedSize.
func (r *Replica) removeUnsupportedSpellings(submissions []Submission) {
	for i := 0; i < len(submissions) && !r.membership.allowsSpellings; i++ {
		if submissions[i].isConditional() {
			submissions[i].Condition.SpellingHashes = nil
		}
	}
}

// refuseConditions answers the conditional submissions unless the shard allows them, and returns the others.
func (r *Replica) refuseConditions(submissions []Submission) []Submission {
	if r.membership.allowsConditions || !slices.ContainsFunc(submissions, Submission.isConditional) {
		return submissions
	}
	err := entry.Errorf(entry.CodeNotReady, "node %d does not know yet whether all replicas support conditions", r.config.Node)
	if nodes := r.listNodesWithoutConditions(r.membership); len(nodes) > 0 && r.canServe() && r.leader != 0 && !r.membership.isProvisional {
		err = entry.Errorf(entry.CodeUnsupportedVersion, "nodes %v have not recorded their support for conditions; upgrade and start them, or replace them", nodes)
	}
	for _, submission := range submissions {
		if submission.isConditional() {
			r.failSubmission(submission.Tag, err, false)
		}
	}
	return slices.DeleteFunc(slices.Clone(submissions), Submission.isConditional)
}
