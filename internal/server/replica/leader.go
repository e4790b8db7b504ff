package replica

import (
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// heartbeatInterval applies while a live follower lacks an entry or the commit index.
	heartbeatInterval = 50 * time.Millisecond
	// unansweredHeartbeatInterval applies instead to the second half of checkQuorumHeartbeats, if the nodes of a majority
	// are alive. The leader then outlasts a round trip of up to 5 s.
	unansweredHeartbeatInterval = 500 * time.Millisecond
	// idleHeartbeatInterval applies otherwise. Failover does not depend on it.
	idleHeartbeatInterval = 5 * time.Second
	// slowDiskTimeout is how long the leader's disk may delay receipts before the leader hands over.
	slowDiskTimeout = time.Second
	// transferTimeout, plus two round trips, bounds how long proposals wait for a leadership transfer, and transferRetryDelay
	// follows it. Each transfer that elects no other leader doubles both, up to maxTransferShift times. Otherwise a
	// slow disk would fail every transfer, each at the cost of an election.
	transferTimeout    = 300 * time.Millisecond
	transferRetryDelay = time.Second
	maxTransferShift   = 3
	// maxLagBytes is how far a replica may trail the commit index and still count as caught up.
	maxLagBytes = 4 << 20
)

// leaderState tracks the followers' progress and the leader's timers. It is reset with each change of role.
type leaderState struct {
	*localState
	heartbeatAt time.Duration
	followers   []followerState
	// throttledAt is since when the leader's disk has delayed receipts without a break, or 0.
	throttledAt time.Duration
	// transferee is the target of the transfer in progress, or raft.None.
	transferee       uint64
	transferDeadline time.Duration
	// changeIndex is the index of the last membership change that this leader proposed.
	changeIndex        uint64
	hasProposedGenesis bool
	hasProposedEpoch   bool
	// proposedAt is the time of the last proposal with entries, or 0.
	proposedAt, timerProposedAt time.Duration
	// readCount is the highest number of reads that a heartbeat has asked to confirm.
	readCount uint64
}

type followerState struct {
	id uint64
	// match equals the library's Match. commit is the commit index that the follower last reported,
	// or 0 if it may have restarted or missed messages since.
	match, commit uint64
	// sentIndex is the last entry with data that the follower was sent.
	sentIndex uint64
	// unansweredIndex is the first entry of the last append, or 0 once the follower has answered it, or may have lost it.
	unansweredIndex uint64
	// mayProbe is set by a heartbeat, and cleared by an append.
	mayProbe bool
	// unansweredTickCount is the number of heartbeats since the follower's last response.
	unansweredTickCount int
	catchUp             catchUpQueue
}

func (l *leaderState) getFollower(id uint64) *followerState {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	l.followers = append(l.followers, followerState{id: id})
	return &l.followers[len(l.followers)-1]
}

// admitAppend removes the entries of m if it repeats an unanswered append, which may only be waiting in a queue. If the follower
// has dropped that one, its answer to m shows it. The library repeats a probe for each heartbeat response, and after a partition
// or a pause those arrive together, so the result is false for a second repeat before the next heartbeat.
func (l *leaderState) admitAppend(m *raftpb.Message) bool {
	follower, firstIndex := l.getFollower(m.GetTo()), m.GetIndex()+1
	isRepeated, mayProbe := follower.unansweredIndex == firstIndex, follower.mayProbe
	if follower.unansweredIndex, follower.mayProbe = firstIndex, false; isRepeated {
		m.Entries = nil
	}
	return !isRepeated || mayProbe
}

func (r *Replica) receiveFollowerResponse(m *raftpb.Message) {
	if r.isLeader() && m.GetTerm() == r.state.term && r.membership.hasMember(m.GetFrom()) {
		follower := r.leadership.getFollower(m.GetFrom())
		if follower.unansweredTickCount = 0; m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex()+1 >= follower.unansweredIndex {
			follower.unansweredIndex = 0
		}
		if m.GetReject() && m.GetIndex() <= follower.match {
			// The rejection is late, or the follower has lost entries and the next heartbeat tells it so.
			// The library would repeat the append at once, without end.
			return
		}
		if m.GetType() == raftpb.MsgHeartbeatResp && decodeReadCount(m) > r.leadership.readCount {
			return
		}
		if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			if m.GetIndex() > r.log.getLastIndex() {
				return
			}
			follower.match = max(follower.match, m.GetIndex())
		}
		follower.commit = m.GetCommit()
		if latest := r.reports.latest[getNode(follower.id)]; latest != nil && latest.id == follower.id {
			latest.isResigning = false // it has confirmed its disk after all
		}
	}
	r.step(m)
}

// decodeReadCount returns the number of reads that the library put in a heartbeat's context, and that
// the response repeats. The library does not check it.
func decodeReadCount(m *raftpb.Message) uint64 {
	if len(m.GetContext()) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(m.GetContext())
}

// probeFollower makes the leader find out what the members on node have received. Without hasLoss the earlier appends
// are still on their way, and the rejection of a later one shows if the follower has ignored any.
func (r *Replica) probeFollower(node NodeID, hasLoss bool) {
	for _, id := range r.membership.listMembers() {
		if getNode(id) == node && id != r.state.id {
			follower := r.leadership.getFollower(id)
			if follower.commit = 0; hasLoss {
				follower.unansweredIndex = 0
				r.raft.ReportUnreachable(id)
			}
		}
	}
}

// needsHeartbeat reports whether the shard is not idle: something is unconfirmed by a live
// follower, or the leader has to find out that it has lost its majority.
func (l *leaderState) needsHeartbeat() bool {
	lastIndex := l.log.getLastIndex()
	for _, members := range [][]uint64{l.membership.voters, l.membership.learners} {
		for _, id := range members {
			if id != l.state.id && l.getPeer(getNode(id)).IsAlive && l.getFollower(id).commit < lastIndex {
				return true
			}
		}
	}
	return l.pipeline.queuedIndex < lastIndex || l.transferee != raft.None || !l.hasLiveQuorum()
}

// isAwaitingLiveQuorum reports whether unansweredHeartbeatInterval applies.
func (r *Replica) isAwaitingLiveQuorum() bool {
	return !r.membership.hasQuorumOf(func(id uint64) bool {
		return id == r.state.id || !isPlaceholder(id) && r.leadership.getFollower(id).unansweredTickCount < checkQuorumHeartbeats/2
	}) && r.membership.hasQuorumOf(func(id uint64) bool { return r.getPeer(getNode(id)).IsAlive && !r.planner.isReplaced(id) })
}

func (r *Replica) tickLeader() {
	l := &r.leadership
	if l.transferee != raft.None && r.now.Monotonic >= l.transferDeadline {
		l.transferee = raft.None
		r.raft.TransferLeader(r.state.id) // aborts the transfer
	}
	if r.leadership.isDiskTooSlow(r.disk.getDelay()) || l.shouldHandOver() {
		r.handOver()
	}
	r.proposeCheckpointTimer()
	elapsed := r.now.Monotonic - l.heartbeatAt
	if elapsed >= idleHeartbeatInterval || elapsed >= heartbeatInterval && l.needsHeartbeat() && (elapsed >= unansweredHeartbeatInterval && !l.hasLateMajority() || !r.isAwaitingLiveQuorum()) {
		l.heartbeatAt = r.now.Monotonic
		for i := range l.followers {
			l.followers[i].unansweredTickCount++
			l.followers[i].mayProbe = true
		}
		r.raft.Tick()
		r.drainReady()
	}
}

// isDiskTooSlow reports whether, for slowDiskTimeout, this disk has trailed the majority's while
// committed entries waited for it or piled up. Trailing alone delays nobody, and on a saturated machine
// some disk always does. Nothing piles up behind a membership change or the first entry of a term,
// since those stop proposals.
func (l *leaderState) isDiskTooSlow(diskDelay time.Duration) bool {
	isDelaying := l.pipeline.queuedIndex < l.state.commit || l.isApplierLagging()
	isDelaying = isDelaying && l.state.commit > l.pipeline.loggedIndex || l.config.Placement.needsDurableCommit() && l.pipeline.durableCommit < l.state.commit
	if !isDelaying || diskDelay < heartbeatInterval {
		l.throttledAt = 0
		return false
	}
	l.throttledAt = cmp.Or(l.throttledAt, l.now.Monotonic)
	return l.now.Monotonic-l.throttledAt >= slowDiskTimeout
}

// isCaughtUp reports whether a live follower has acknowledged nearly all committed entries.
func (l *leaderState) isCaughtUp(id uint64) bool {
	follower := l.getFollower(id)
	return l.getPeer(getNode(id)).IsAlive && follower.commit > 0 &&
		follower.match >= l.log.base.index && l.log.countBytes(follower.match, l.state.commit) <= maxLagBytes
}

// findLowestFollowerIndex returns the lowest index from which a follower may continue with this
// replica's log. A live follower behind the log will, from the snapshot that it is installing.
func (l *leaderState) findLowestFollowerIndex() uint64 {
	lowest := l.log.getLastIndex()
	if !l.isLeader() {
		return lowest
	}
	for _, id := range l.membership.listMembers() {
		if id == l.state.id || isPlaceholder(id) {
			continue
		}
		// A follower that has not answered in this term, such as the last leader, may hold all earlier terms.
		match := l.getFollower(id).match
		if match >= l.log.base.index || match == 0 && l.log.base.term < l.state.term || l.getPeer(getNode(id)).IsAlive {
			lowest = min(lowest, match)
		}
	}
	return lowest
}

func (l *leaderState) canLead(id uint64) bool {
	return id != l.state.id && l.membership.hasVoter(id) && l.isCaughtUp(id) && !l.getPeer(getNode(id)).DeclinesLeadership
}

// handOver transfers the leadership to the most advanced follower that can lead, if there is one.
func (r *Replica) handOver() {
	var best followerState
	for _, id := range r.membership.voters {
		if !r.leadership.canLead(id) {
			continue
		}
		follower := *r.leadership.getFollower(id)
		if follower.match > best.match || follower.match == best.match && getNode(id) == r.config.Placement.PreferredLeader {
			best = follower
		}
	}
	if best.id != raft.None {
		r.transferLeadership(best.id)
	}
}

// YieldLeadership transfers the leadership to node if that can lead. The replica then does not ask for
// it again while isUnfit, which must not block, returns true.
func (r *Replica) YieldLeadership(node NodeID, isUnfit func() bool) {
	r.now = r.config.Clock()
	for _, id := range r.membership.voters {
		if !r.isClosed && r.isLeader() && getNode(id) == node && r.leadership.canLead(id) {
			r.election.isUnfit = isUnfit
			r.transferLeadership(id)
		}
	}
}

func (r *Replica) receiveTransferRequest(from uint64) {
	if r.isLeader() && r.leadership.canLead(from) {
		r.transferLeadership(from)
	}
}

func (r *Replica) transferLeadership(to uint64) {
	l, e := &r.leadership, &r.election
	if l.transferee != raft.None || r.now.Monotonic < e.nextTransferAt {
		return
	}
	if r.now.Monotonic-e.nextTransferAt > transferRetryDelay<<maxTransferShift {
		e.transferShift = 0
	}
	r.config.Logger.Info("transferring leadership", "to", getNode(to), "disk_delay", r.disk.getDelay())
	l.transferee, l.transferDeadline = to, r.now.Monotonic+transferTimeout<<e.transferShift+2*r.getTransferRoundTrip(to)
	e.nextTransferAt, e.transferShift = l.transferDeadline+transferRetryDelay<<e.transferShift, min(e.transferShift+1, maxTransferShift)
	r.raft.TransferLeader(to)
	r.drainReady()
}

// getTransferRoundTrip returns the round trip to id, up to transferTimeout. A longer one is a queue, which may not end.
func (s *localState) getTransferRoundTrip(id uint64) time.Duration {
	return min(s.config.Monitor.GetPeer(getNode(id)).roundTrip, transferTimeout)
}

// hasCommittedInTerm reports whether the leader has queued an entry of its own term, and so knows
// everything that earlier leaders committed.
func (s *localState) hasCommittedInTerm() bool {
	return s.log.getTerm(s.pipeline.queuedIndex) == s.state.term
}
