package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A replica that is left out (slowness.go) transfers the leadership of a shard that is written, and asks its writers
// to move once their entries are answered. If its links are also late, neither can wait for its backlog: the
// replica is slow, the others elect a successor, and its writers resend at once.
const (
	// A node declines leadership and writers for minSlowHold after it was left out, and slowHoldFactor times as long,
	// up to maxSlowHold, after each relapse within maxSlowHold. A node that is fast only without load thus rarely gets any.
	minSlowHold    = 2 * time.Second
	maxSlowHold    = 32 * time.Second
	slowHoldFactor = 4
	// lateLinkTimeout is how long a message may take over a late link, where it waits in a queue and is not lost.
	lateLinkTimeout = time.Minute
)

// standing is a replica's verdict on itself. isSlow implies isLeftOut.
type standing struct{ isLeftOut, isSlow bool }

// holdState sums the standings of a node's replicas.
type holdState struct {
	leftOutCount, slowCount int
	// The node declines leadership while isHeld, which ends at heldUntil if no replica is left out.
	isHeld                  bool
	heldUntil, holdDuration time.Duration
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// replaceStanding records that one replica has changed from previous to current, and restarts the hold.
func (m *Monitor) replaceStanding(previous, current standing, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s, before := &m.hold, m.describeSelf()
	if !s.isHeld {
		if now-s.heldUntil > maxSlowHold {
			s.holdDuration = 0
		}
		s.isHeld, s.holdDuration = true, min(max(slowHoldFactor*s.holdDuration, minSlowHold), maxSlowHold)
	}
	s.leftOutCount += countIf(current.isLeftOut) - countIf(previous.isLeftOut)
	s.slowCount += countIf(current.isSlow) - countIf(previous.isSlow)
	if s.heldUntil = now + s.holdDuration; m.describeSelf() != before {
		m.changes.Notify()
	}
}

func (s *localState) setStanding(current standing) {
	if current != s.standing {
		s.config.Monitor.replaceStanding(s.standing, current, s.now.Monotonic)
	}
	s.standing = current
}

// updateStanding reads the Monitor's verdicts on the voters.
func (s *localState) updateStanding() {
	s.verdicts = s.config.Monitor.listVerdicts(listNodesOf(s.membership.voters))
	isLeftOut := s.isVoter() && s.trailsMajority(s.config.Node)
	s.setStanding(standing{isLeftOut: isLeftOut || s.forwardsLate(), isSlow: isLeftOut && s.hasLateMajority()})
}

// trailsMajority reports whether a quorum of the voters finds node slow.
func (s *localState) trailsMajority(node NodeID) bool {
	return s.membership.hasQuorumOf(func(id uint64) bool { return slices.Contains(s.verdicts[node], getNode(id)) })
}

// forwardsLate reports whether this replica's link to the leader is slow and late. That link alone carries
// the entries of its writers, so it can be late for long before the other links are.
func (s *localState) forwardsLate() bool {
	leader := getNode(s.leader)
	return s.getPeer(leader).isLate && slices.Contains(s.verdicts[s.config.Node], leader)
}

// hasLateMajority reports whether this voter has a late link to a voter, and late or dead ones to a majority.
func (s *localState) hasLateMajority() bool {
	isLate := func(id uint64) bool { return s.getPeer(getNode(id)).isLate }
	return s.isVoter() && slices.ContainsFunc(s.membership.voters, isLate) &&
		s.membership.hasQuorumOf(func(id uint64) bool { return isLate(id) || !s.getPeer(getNode(id)).IsAlive })
}

// shedsWriters reports whether this replica is slow and a majority is not, even in the nodes' other shards.
func (s *localState) shedsWriters() bool {
	return s.standing.isSlow && s.membership.hasQuorumOf(func(id uint64) bool { return getNode(id) != s.config.Node && !s.getPeer(getNode(id)).IsSlow })
}

// shouldHandOver reports whether the leader's node declines leadership. The leadership of an idle shard delays
// nobody, so a mere hold moves it only with the next proposal.
func (l *leaderState) shouldHandOver() bool {
	own := l.getPeer(l.config.Node)
	return own.isUnavailable || own.IsSlow || own.DeclinesLeadership && l.proposedAt != 0 && l.now.Monotonic-l.proposedAt < minSlowHold
}

// isTooSlowToLead reports whether the node of id is slow and a live majority is not. That majority then elects
// a leader as if the node were dead, because a transfer would have to wait for the slow node's backlog.
func (s *localState) isTooSlowToLead(id uint64) bool {
	node := getNode(id)
	suspect := s.getPeer(node)
	// The node's own verdict may still be on its slow link.
	return (suspect.IsSlow || suspect.isLate && s.trailsMajority(node)) && s.membership.hasQuorumOf(func(voter uint64) bool {
		peer := s.getPeer(getNode(voter))
		return getNode(voter) != node && peer.IsAlive && !peer.IsSlow
	}) && slices.ContainsFunc(s.membership.voters, func(voter uint64) bool {
		peer := s.getPeer(getNode(voter))
		return getNode(voter) != node && peer.IsAlive && !peer.DeclinesLeadership
	})
}

// extendTimeout returns how long to wait for a message from id that normally takes at most timeout.
func (s *localState) extendTimeout(id uint64, timeout time.Duration) time.Duration {
	if id != raft.None && s.getPeer(getNode(id)).isLate {
		return lateLinkTimeout
	}
	return timeout
}
