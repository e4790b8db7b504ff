package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// campaignStagger separates the first campaigns of the surviving voters, to avoid a split vote.
	campaignStagger = 30 * time.Millisecond
	// preVoteTimeout and voteTimeout double with each failed attempt, up to maxBackoffShift times.
	// A vote takes two fsyncs; a pre-vote takes none.
	preVoteTimeout  = 20 * time.Millisecond
	voteTimeout     = 250 * time.Millisecond
	maxBackoffShift = 5
	// startupDelay gives an existing leader time to reach a replica that has just started.
	startupDelay = 100 * time.Millisecond
	// leaderSilenceTimeout replaces a leader whose node is alive while its replica is not.
	leaderSilenceTimeout = 3 * idleHeartbeatInterval
	// preferenceDelay is how long a preferred leader follows another one before it asks to lead.
	preferenceDelay = 2 * time.Second
	// busyPreferenceDelay applies instead while the log grows by more than busyBytesPerSecond. A transfer
	// pauses the proposals, which should not add to the backlog of a failover.
	busyPreferenceDelay = 30 * time.Second
	busyBytesPerSecond  = 1 << 20
	// foundingTerm is the term of a new shard's first leader, which hands over without that delay.
	foundingTerm = 2
	// After a Write that took slowWriteDuration, a preferred leader does not ask to lead for slowDiskPenalty.
	slowWriteDuration = 250 * time.Millisecond
	slowDiskPenalty   = 30 * time.Second
	// Pings do not show whether the others can elect a successor of a slow leader. A follower therefore ignores that
	// leader for at most successorTimeout, and follows it for slowLeaderRetention if it still leads or has won again.
	successorTimeout    = 500 * time.Millisecond
	slowLeaderRetention = 32 * time.Second
)

// electionTimer decides when a follower campaigns or asks for the leadership.
type electionTimer struct {
	*localState
	campaignAt              time.Duration
	preVoteCount, termCount int
	leaderHeardAt           time.Duration
	// termStartedAt is that of the last postponeCampaign. lateVoteDelay is how long after it a vote missed its timeout, or 0.
	termStartedAt, lateVoteDelay time.Duration
	nextTransferRequestAt        time.Duration
	// followedAt and followedOffset are the time and the committed bytes at the last change of leader.
	// isUnfit is the argument of the last YieldLeadership, or nil.
	isUnfit func() bool
	// followedAt is 0 if busyPreferenceDelay does not apply.
	followedAt     time.Duration
	followedOffset uint64
	// slowDiskAt is when a Write last took longer than slowWriteDuration, or 0.
	slowDiskAt time.Duration
	// forgottenTerm and forgottenAt are those of the last forgetLeader.
	forgottenTerm uint64
	forgottenAt   time.Duration
	// Until retainedUntil, the leader of retainedTerm is followed even if it is slow.
	retainedTerm  uint64
	retainedUntil time.Duration
	// nextTransferAt and transferShift are the backoff of this replica's transfers. It lasts until another replica leads.
	nextTransferAt time.Duration
	transferShift  int
}

// mayCampaign reports whether the restart rule and the replica's state allow an election.
func (s *localState) mayCampaign() bool {
	return s.isVoter() && s.state.floor == entryID{} && s.snapshot == nil
}

// getCampaignDelay staggers the live voters: the preferred leader first, then in cyclic order from
// it. The direction depends on the shard, so that a dead node's shards go to more than one survivor.
// Nodes that decline come last.
func (e *electionTimer) getCampaignDelay() time.Duration {
	computeDistance := func(node NodeID) NodeID {
		if e.config.ShardID[0]%2 == 1 {
			return node - e.config.Placement.PreferredLeader
		}
		return e.config.Placement.PreferredLeader - node
	}
	rank := 0
	for _, node := range listNodesOf(e.membership.voters) {
		if peer := e.getPeer(node); peer.IsAlive && !peer.DeclinesLeadership && computeDistance(node) < computeDistance(e.config.Node) {
			rank++
		}
	}
	if e.getPeer(e.config.Node).DeclinesLeadership {
		rank = len(e.membership.voters)
	}
	return time.Duration(rank) * campaignStagger
}

func (e *electionTimer) handleNewLeader() {
	e.preVoteCount, e.termCount, e.lateVoteDelay = 0, 0, 0
	if !e.isLeader() {
		e.nextTransferAt, e.transferShift = 0, 0
	}
	if e.isTooSlowToLead(e.leader) {
		e.retainedTerm, e.retainedUntil = e.state.term, e.now.Monotonic+slowLeaderRetention
	}
	if e.state.term > foundingTerm {
		e.nextTransferRequestAt = e.now.Monotonic + e.drawTimeout(preferenceDelay)
		e.followedAt, e.followedOffset = e.now.Monotonic, e.log.getOffset(e.state.commit)
	}
}

// shouldReplaceSlowLeader reports whether id, which leads the current term, is slow and is not retained.
func (e *electionTimer) shouldReplaceSlowLeader(id uint64) bool {
	return (e.retainedTerm != e.state.term || e.now.Monotonic >= e.retainedUntil) && e.isTooSlowToLead(id)
}

// isAwaitingSuccessor reports whether this follower ignores id, which leads the current term, because it is slow.
func (e *electionTimer) isAwaitingSuccessor(id uint64) bool {
	return e.forgottenTerm == e.state.term && e.now.Monotonic-e.forgottenAt < successorTimeout && e.shouldReplaceSlowLeader(id)
}

// postponeCampaign lets the election of a new term finish.
func (e *electionTimer) postponeCampaign() {
	e.campaignAt = e.now.Monotonic + e.drawTimeout(voteTimeout<<min(e.termCount/2, maxBackoffShift)) + min(2*e.lateVoteDelay, voteTimeout<<maxBackoffShift)
	e.termStartedAt, e.lateVoteDelay = e.now.Monotonic, 0
	e.termCount++
}

// receiveVoteResponse lets the next term wait for the first voter whose grant of this one has come too late.
func (r *Replica) receiveVoteResponse(m *raftpb.Message) {
	if e := &r.election; r.role == raft.StatePreCandidate && m.GetTerm() == r.state.term && !m.GetReject() && e.termCount > 0 && e.lateVoteDelay == 0 {
		e.lateVoteDelay = r.now.Monotonic - e.termStartedAt
	}
	r.step(m)
}

func (e *electionTimer) resetBackoff() {
	if e.preVoteCount > 0 && e.role == raft.StatePreCandidate {
		e.campaignAt = min(e.campaignAt, e.now.Monotonic+preVoteTimeout+e.getCampaignDelay())
	}
	e.preVoteCount = 0
}

func (r *Replica) tickFollower() {
	e := &r.election
	r.forgetFailedLeader()
	switch {
	case r.election.shouldRequestLeadership(r.disk.getDelay()):
		e.nextTransferRequestAt = r.now.Monotonic + r.drawTimeout(preferenceDelay)
		r.raft.TransferLeader(r.state.id)
		r.drainReady()
	case r.leader != raft.None || !r.mayCampaign():
	case !r.hasLiveQuorum():
		e.campaignAt = max(e.campaignAt, r.now.Monotonic+r.election.getCampaignDelay())
	case r.role == raft.StateCandidate && !r.disk.isTermDurable() && r.now.Monotonic-e.termStartedAt > voteTimeout/2:
		// The requests for votes wait for a slow sync.
		e.campaignAt = max(e.campaignAt, r.now.Monotonic+voteTimeout)
	case r.now.Monotonic >= e.campaignAt && r.disk.isTermDurable():
		e.campaignAt = r.now.Monotonic + r.drawTimeout(preVoteTimeout<<min(e.preVoteCount/2, maxBackoffShift))
		e.preVoteCount++
		_ = r.raft.Campaign() // never fails for a voter
		r.drainReady()
	}
}

func (r *Replica) forgetFailedLeader() {
	if r.leader != raft.None && !r.isLeader() &&
		(!r.config.Monitor.GetPeer(getNode(r.leader)).IsAlive || r.election.shouldReplaceSlowLeader(r.leader) || r.now.Monotonic-r.election.leaderHeardAt > r.extendTimeout(r.leader, leaderSilenceTimeout)) {
		r.forgetLeader()
	}
}

// forgetLeader ends the lease that makes this follower ignore candidates.
func (r *Replica) forgetLeader() {
	r.election.forgottenTerm, r.election.forgottenAt = r.state.term, r.now.Monotonic
	r.election.campaignAt = r.now.Monotonic + r.election.getCampaignDelay()
	_ = r.raft.ForgetLeader() // never fails for a follower
	r.drainReady()
}

// shouldRequestLeadership reports whether this follower is the preferred leader and is healthy.
func (e *electionTimer) shouldRequestLeadership(diskDelay time.Duration) bool {
	return e.config.Placement.PreferredLeader == e.config.Node && e.leader != raft.None && !e.isLeader() &&
		e.now.Monotonic >= e.nextTransferRequestAt && !e.isBusyAfterLeaderChange() && e.mayCampaign() && e.isSettled() &&
		!e.getPeer(e.config.Node).DeclinesLeadership && diskDelay <= slowWriteDuration &&
		(e.slowDiskAt == 0 || e.now.Monotonic-e.slowDiskAt >= slowDiskPenalty) && (e.isUnfit == nil || !e.isUnfit()) &&
		!e.isApplierLagging()
}

func (e *electionTimer) isBusyAfterLeaderChange() bool {
	elapsed := e.now.Monotonic - e.followedAt
	return e.followedAt != 0 && elapsed < busyPreferenceDelay &&
		float64(e.log.getOffset(e.state.commit)-e.followedOffset) > busyBytesPerSecond*elapsed.Seconds()
}

func (r *Replica) receiveVoteRequest(m *raftpb.Message) {
	candidateLast := entryID{term: m.GetLogTerm(), index: m.GetIndex()}
	if !r.hasLog() || candidateLast.isBefore(r.state.floor) {
		return
	}
	r.forgetFailedLeader()
	if m.GetFrom() == r.leader && m.GetType() == raftpb.MsgPreVote && m.GetTerm() > r.state.term {
		r.forgetLeader()
	}
	e := &r.election
	switch {
	case m.GetType() == raftpb.MsgVote && m.GetTerm() == r.state.term && r.role == raft.StateCandidate && e.termCount < 3:
		// The vote is split. Waiting for voteTimeout would multiply the failover time.
		e.campaignAt = r.now.Monotonic + preVoteTimeout + r.election.getCampaignDelay()
	case m.GetType() == raftpb.MsgPreVote && !candidateLast.isBefore(r.log.getLastID()):
		e.campaignAt = max(e.campaignAt, r.now.Monotonic+campaignStagger/2)
	}
	r.step(m)
}
