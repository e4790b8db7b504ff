package shard

import (
	"math/rand/v2"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// FindDestination implements commit.Target. A few streams belong on the leader, where no other node's
// failure delays them. Many are spread evenly, because one machine cannot take their packets.
func (t *commitTarget) FindDestination() string {
	current, limit := t.status.Load(), t.env.MaxLeaderStreams
	followsHealthyLeader := !current.IsLeader && current.Leader != 0 && !t.env.Monitor.GetPeer(current.Leader).DeclinesLeadership
	if followsHealthyLeader && 2*t.env.Monitor.GetPeer(current.Leader).StreamCount < limit {
		return (*Runner)(t).getNodeName(current.Leader)
	}
	ownCount := t.env.Monitor.GetPeer(t.env.Self).StreamCount
	// The leaders of many quiet shards are spread already, and forwarding would add a round to each append.
	if t.tasks.UsesSteps() {
		if followsHealthyLeader && t.env.Monitor.GetPeer(current.Leader).StreamCount <= 2*ownCount {
			return (*Runner)(t).getNodeName(current.Leader)
		}
	}
	if current.IsLeftOut {
		return t.drawOtherVoter(current, func(peer replica.Peer) bool { return peer.IsAlive && !peer.IsLeftOut && !peer.IsSlow })
	}
	if ownCount <= limit || t.tasks.UsesSteps() {
		return ""
	}
	// The counts are a ping old, so small differences are left alone.
	name, lowestCount := "", ownCount-1-max(ownCount/10, limit/4)
	for _, node := range current.Voters {
		if peer := t.env.Monitor.GetPeer(node); peer.IsAlive && !peer.DeclinesLeadership && peer.StreamCount < lowestCount && t.isCaughtUp(node) {
			name, lowestCount = (*Runner)(t).getNodeName(node), peer.StreamCount
		}
	}
	return name
}

// IsLeftOut implements commit.Target.
func (t *commitTarget) IsLeftOut() bool { return t.status.Load().IsLeftOut }

// FindFasterReplica implements commit.Target.
func (t *commitTarget) FindFasterReplica() string { return (*Runner)(t).FindFasterReplica() }

// FindFasterReplica returns the name of a random replica that is not slow if this one is or forwards late, and otherwise "".
func (s *Runner) FindFasterReplica() string {
	current := s.status.Load()
	if !current.IsSlow && !current.ForwardsLate {
		return ""
	}
	// A node that this one cannot reach may still be reachable for the writer.
	return s.drawOtherVoter(current, func(peer replica.Peer) bool { return !peer.IsSlow })
}

// drawOtherVoter returns the name of a random other voter that isEligible, or "".
func (d peerDirectory) drawOtherVoter(current *status, isEligible func(replica.Peer) bool) string {
	for _, index := range rand.Perm(len(current.Voters)) {
		if node := current.Voters[index]; node != d.env.Self && isEligible(d.env.Monitor.GetPeer(node)) {
			return d.getNodeName(node)
		}
	}
	return ""
}

func (t *commitTarget) isCaughtUp(node replica.NodeID) bool {
	const maxLagPositions = 4096
	return t.heads.collector.GetSignedSize(node)+maxLagPositions >= t.applied.Load().Position
}
