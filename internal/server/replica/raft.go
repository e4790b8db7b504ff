package replica

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 16 << 20
	// checkQuorumHeartbeats is how many heartbeats a leader sends between two checks that a majority
	// answers. Only leaders tick the library; followers use the Monitor and seeded timers.
	checkQuorumHeartbeats = 20
)

// raftLogger keeps the library's panics and errors. The Replica logs state changes itself.
type raftLogger struct {
	*raft.DefaultLogger
}

func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warningf(string, ...any) {}

// startRaft creates the RawNode from the Replica's state, as a follower without a leader.
func (r *Replica) startRaft() {
	r.stopRaft()
	logger := slog.NewLogLogger(r.config.Logger.Handler(), slog.LevelError)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.state.id,
		Storage:                   raftStorage{r.localState},
		Applied:                   r.pipeline.queuedIndex,
		HeartbeatTick:             1,
		ElectionTick:              checkQuorumHeartbeats,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxUnstoredBytes,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: logger}},
	})
	if err != nil {
		panic(fmt.Sprintf("create Raft node %x: %v", r.state.id, err))
	}
	r.raft, r.pipeline.loggedIndex = node, r.pipeline.queuedIndex
	r.election = electionTimer{localState: r.localState, campaignAt: r.now.Monotonic, slowDiskAt: r.election.slowDiskAt}
	if len(r.membership.voters) != 1 {
		r.election.campaignAt += startupDelay + r.election.getCampaignDelay()
	}
}

// stopRaft discards the RawNode with everything that waits for it.
func (r *Replica) stopRaft() {
	r.raft = nil
	r.disk.discardMessages()
	r.setRole(raft.StateFollower, raft.None)
	r.reads.failReads()
	r.failSubmissions()
}

// receiveRaftMessage applies the restart rule to a peer's message and steps it if it passes.
func (r *Replica) receiveRaftMessage(generation uint64, m *raftpb.Message) error {
	if r.raft == nil || m.GetTo() != r.state.id || generation == 0 {
		return nil
	}
	messageType := m.GetType()
	isFromLeader := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap
	if r.state.generation == 0 && isFromLeader {
		r.state.generation = generation
	}
	if generation != r.state.generation {
		return nil
	}
	if isFromLeader && m.GetTerm() >= r.state.term {
		return r.receiveLeaderMessage(m)
	}
	switch messageType {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.receiveVoteRequest(m)
	case raftpb.MsgVoteResp:
		r.receiveVoteResponse(m)
	case raftpb.MsgTimeoutNow:
		if r.mayCampaign() {
			r.step(m)
			// The former leader's vote may be needed.
			r.election.campaignAt += r.getTransferRoundTrip(m.GetFrom())
		}
	case raftpb.MsgTransferLeader:
		r.receiveTransferRequest(m.GetFrom())
	case raftpb.MsgReadIndex:
		if r.isLeader() && r.reads.isServingReads() {
			r.step(m)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.receiveFollowerResponse(m)
	case raftpb.MsgSnap:
	default:
		r.step(m)
	}
	return nil
}

// receiveLeaderMessage handles an append, heartbeat or snapshot of the current or a later term.
func (r *Replica) receiveLeaderMessage(m *raftpb.Message) error {
	if r.leader == raft.None && (r.getPeer(getNode(m.GetFrom())).suspectsUs || r.election.isAwaitingSuccessor(m.GetFrom())) && m.GetTerm() == r.state.term &&
		r.hasLiveQuorum() {
		// A leader that is slow or cannot hear this node must not interrupt the election of its successor.
		return nil
	}
	r.election.leaderHeardAt = r.now.Monotonic
	switch m.GetType() {
	case raftpb.MsgSnap:
		return r.receiveSnapshot(m)
	case raftpb.MsgHeartbeat:
		match := entryID{term: m.GetLogTerm(), index: m.GetIndex()}
		if !r.hasAcknowledged(match) {
			if r.hasLog() && !r.state.hasSupersededDisk {
				r.state.hasSupersededDisk = true
				r.disk.writeState()
			}
			r.rejoinOnceStored(fmt.Sprintf("the log lacks entry %d, which the leader counts as acknowledged", match.index))
			return nil
		}
		if r.snapshot != nil || match.term == 0 || m.GetCommit() > match.index {
			m.Commit = nil
		}
	case raftpb.MsgApp:
		// The leader sends an empty append after each heartbeat, and repeats a dropped one once that is answered.
		if r.snapshot != nil || r.log.countBytes(r.pipeline.storedIndex, r.state.commit) > maxUnstoredBytes {
			return nil
		}
		if err := r.checkAppendedHeads(m.GetEntries()); err != nil {
			return err
		}
	}
	r.step(m)
	return nil
}

// hasAcknowledged reports whether the log can contain match, whose term is 0 if the leader no
// longer knows it.
func (r *Replica) hasAcknowledged(match entryID) bool {
	return match.index <= r.log.getLastIndex() &&
		(match.term == 0 || match.index <= r.log.base.index || r.log.getTerm(match.index) == match.term)
}

func (r *Replica) step(m *raftpb.Message) {
	// The only errors are for a response from a non-member and a dropped proposal; both are routine.
	_ = r.raft.Step(m)
	r.drainReady()
}

// drainReady processes the RawNode's output. It follows every call into the RawNode, so that
// r.state, r.log and r.role always equal the RawNode's.
func (r *Replica) drainReady() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		var storageMessage, applyMessage *raftpb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				storageMessage = m
			case raftpb.MsgStorageApply:
				applyMessage = m
			}
		}
		if storageMessage != nil {
			r.persist(storageMessage)
		}
		if ready.SoftState != nil {
			r.setRole(ready.RaftState, ready.Lead)
		}
		for _, m := range ready.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				r.sendWhenTermIsDurable(m)
			}
		}
		if applyMessage != nil {
			entries := applyMessage.GetEntries()
			r.pipeline.loggedIndex = entries[len(entries)-1].GetIndex()
			r.queueCommitted(entries)
			r.deliverResponses(applyMessage.GetResponses())
		}
		if storageMessage != nil {
			r.deliverWhenDurable(storageMessage.GetResponses())
		}
		for _, readState := range ready.ReadStates {
			r.reads.receiveReadState(readState)
		}
	}
	r.queueAheadOfDisk()
}

// deliverResponses sends messages whose precondition holds. The caller drains the RawNode.
func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == r.state.id {
			_ = r.raft.Step(m) // fails only if this replica has been removed from the group
		} else {
			r.sendRaftMessage(m)
		}
	}
}

// annotateMessage fills the fields that encodeRaftMessage describes for a leader's messages.
func (r *Replica) annotateMessage(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		match := r.leadership.getFollower(m.GetTo()).match
		m.Index, m.LogTerm = new(match), new(r.log.getTerm(match))
		r.leadership.readCount = max(r.leadership.readCount, decodeReadCount(m))
	case raftpb.MsgSnap:
		m.Index, m.Context = new(r.log.base.index), m.GetSnapshot().GetData()
		m.Commit = new(min(uint64(r.applied.minTimestamp), maxCounter))
		// A snapshot is a few bytes, so the leader repeats it after each heartbeat instead of
		// tracking the follower's progress with it.
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

func (r *Replica) sendRaftMessage(m *raftpb.Message) {
	if isPlaceholder(m.GetTo()) {
		return
	}
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		m.Commit = new(r.state.commit)
	}
	isOwnAppend := m.GetType() == raftpb.MsgApp && r.isLeader()
	if isOwnAppend && len(m.GetEntries()) > 0 && !r.leadership.admitAppend(m) {
		return
	}
	parts := encodeRaftMessage(r.state.generation, m)
	if isOwnAppend && len(m.GetEntries()) > 0 {
		parts = r.replaceBundles(m, parts)
	}
	message := Message{To: getNode(m.GetTo()), Parts: parts, CanWait: r.recordAcknowledgement(m)}
	if isOwnAppend {
		r.leadership.sendAppend(m.GetTo(), m.GetIndex(), message)
	} else {
		r.effects.Messages = append(r.effects.Messages, message)
	}
}

// recordAcknowledgement reports whether m repeats the previous acknowledgement, as the answer to a new commit index does.
func (r *Replica) recordAcknowledgement(m *raftpb.Message) (isRepeated bool) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return false
	}
	previous := r.acknowledged
	r.acknowledged = entryID{term: m.GetTerm(), index: m.GetIndex()}
	return r.acknowledged == previous
}

func (r *Replica) setRole(role raft.StateType, leader uint64) {
	wasLeader, previousLeader := r.isLeader(), r.leader
	r.role, r.leader = role, leader
	if leader != previousLeader {
		r.config.Logger.Info("leader changed", "leader", getNode(leader), "term", r.state.term)
		if previousLeader != raft.None {
			// That leader may have acted on later reports. A replica that still waits for a change reports again.
			clear(r.reports.latest)
		}
		if leader == raft.None {
			r.reports.resetBackoff(startupDelay)
		} else {
			r.election.handleNewLeader()
			r.reads.retryAt = r.now.Monotonic
		}
	}
	if wasLeader != r.isLeader() {
		r.leadership = leaderState{localState: r.localState, heartbeatAt: r.now.Monotonic}
	}
	if wasLeader && !r.isLeader() {
		r.stopProposing()
	}
}
