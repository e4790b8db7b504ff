package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The query interval grows with the age of the survey, between these bounds.
const (
	minQueryInterval = 50 * time.Millisecond
	maxQueryInterval = time.Second
)

// minQuerySpacing separates any two rounds of queries. A lost message asks for a round at once, so
// on a lossy network the rounds would otherwise multiply.
const minQuerySpacing = busyTickInterval

// survey collects the other replicas' reports while this one is not part of a working group.
type survey struct {
	nonce uint64
	// answers holds each node's last answer with nonce, so each was built after the survey began.
	answers map[NodeID]*report
	// latest holds each node's last report of any kind. It only guides membership changes.
	latest                 map[NodeID]*report
	startedAt, nextQueryAt time.Duration
	// earliestQueryAt is minQuerySpacing after the last round, even if that was of an earlier survey.
	earliestQueryAt time.Duration
}

// restartSurvey discards the answers, and ignores those that are still in flight.
func (r *Replica) restartSurvey() {
	r.survey = survey{
		nonce:           r.random.Uint64(),
		answers:         make(map[NodeID]*report),
		latest:          make(map[NodeID]*report),
		startedAt:       r.now.Monotonic,
		nextQueryAt:     r.now.Monotonic,
		earliestQueryAt: r.survey.earliestQueryAt,
	}
}

func (r *Replica) needsSurvey() bool {
	return r.leader == raft.None || !r.isVoter() || r.recovery != nil || r.isLeader() && !r.isSettled()
}

func (r *Replica) tickSurvey() {
	s := &r.survey
	if r.needsSurvey() && r.now.Monotonic >= max(s.nextQueryAt, s.earliestQueryAt) {
		s.earliestQueryAt = r.now.Monotonic + minQuerySpacing
		s.nextQueryAt = r.now.Monotonic + min(max((r.now.Monotonic-s.startedAt)/4, minQueryInterval), maxQueryInterval)
		purpose := purposeQuery
		if r.recovery != nil && r.recovery.isFreezing {
			purpose = purposeFreeze
		}
		for _, node := range r.listSurveyNodes() {
			if r.getPeer(node).IsAlive {
				r.sendReport(node, purpose, s.nonce)
			}
		}
	}
	r.evaluateSurvey()
}

// listSurveyNodes returns the other nodes in the placement, the membership and the reported ones.
func (r *Replica) listSurveyNodes() []NodeID {
	ids := r.listRequiredVoters()
	if r.frozenBy != 0 {
		ids = append(ids, uint64(r.frozenBy))
	}
	for _, view := range r.peers {
		if view.node != r.config.Node {
			ids = append(ids, uint64(view.node))
		}
	}
	return deleteNode(listNodesOf(ids), r.config.Node)
}

func (r *Replica) buildReport() *report {
	own := &report{
		id:            r.state.id,
		generation:    r.state.generation,
		term:          r.state.term,
		committed:     entryID{term: r.log.getTerm(r.state.commit), index: r.state.commit},
		last:          r.log.getLastID(),
		applied:       r.applied.membership.getLogVersion(r.applied.id),
		position:      r.applied.Position,
		membership:    r.membership,
		hasLog:        r.hasLog(),
		isNew:         r.state.isNew,
		isUnconfirmed: r.isUnconfirmed(),
		isRecovering:  r.recovery != nil,
		isLeader:      r.isLeader(),
	}
	for _, e := range r.log.getRange(r.pipeline.queuedIndex, r.log.getLastIndex()) {
		if e.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		if _, next, err := decodeChange(e.GetData()); err == nil && next.generation == r.state.generation {
			own.pending = append(own.pending, next)
		}
	}
	return own
}

func (r *Replica) sendReport(to NodeID, purpose reportPurpose, nonce uint64) {
	own := r.buildReport()
	own.purpose, own.nonce = purpose, nonce
	own.isResigning = own.isUnconfirmed && r.now.Monotonic-r.survey.startedAt > confirmationTimeout
	r.effects.Messages = append(r.effects.Messages, Message{To: to, Parts: encodeReport(own)})
}

func (r *Replica) receiveReport(received *report) {
	node := getNode(received.id)
	if received.purpose == purposeAnswer && received.nonce != r.survey.nonce {
		return
	}
	r.survey.latest[node] = received
	if r.raft != nil && !r.isLeader() && getNode(r.leader) == node && r.contradictsLeader(received) {
		r.forgetLeader()
	}
	r.adoptCommit(received)
	switch received.purpose {
	case purposeAnswer:
		r.survey.answers[node] = received
		if received.isLeader {
			r.receiveLeaderReport(received)
		}
		r.evaluateSurvey()
	case purposeFreeze:
		r.receiveFreeze(received)
	default:
		if r.isLeader() && r.membership.hasMember(received.id) {
			r.leadership.getFollower(received.id).commit = 0 // it may have restarted; send heartbeats
		}
		// A frozen replica could confirm its disk with this answer and resume the old generation.
		if r.recovery == nil || !r.recovery.isFreezing {
			r.sendReport(node, purposeAnswer, received.nonce)
		}
	}
}

// contradictsLeader reports whether a report from the leader's node shows that no more messages will
// come from that leader.
func (r *Replica) contradictsLeader(received *report) bool {
	if received.isLeader {
		return r.isRemovedBy(received)
	}
	return received.id != r.leader || received.term >= r.state.term || received.isUnconfirmed
}

// adoptCommit applies the membership changes that a peer knows to be committed. Without a leader
// to tell it, a replica could otherwise wait forever for the vote of a removed one.
func (r *Replica) adoptCommit(received *report) {
	committed := received.committed
	if r.leader != raft.None || r.snapshot != nil || received.generation != r.state.generation || received.membership.version <= r.membership.version {
		return
	}
	// Entries of one term come from one leader, so a log that ends in that term is a prefix.
	committed.index = min(committed.index, r.log.getLastIndex())
	if committed.index <= r.pipeline.queuedIndex || r.log.getTerm(committed.index) != committed.term {
		return
	}
	isRunning := r.raft != nil
	r.stopRaft()
	r.state.commit = max(r.state.commit, committed.index)
	r.queueCommitted(r.log.getRange(r.pipeline.queuedIndex, r.state.commit))
	if isRunning {
		r.startRaft()
	}
}

// evaluateSurvey acts on the answers once they are sufficient.
func (r *Replica) evaluateSurvey() {
	switch {
	case r.recovery != nil:
		r.evaluateRecovery()
	case r.isUnconfirmed():
		r.confirmDisk()
	case !r.hasLog():
		r.foundShard()
	case r.isLeader() && r.isOutdated():
		r.suspendProvisionalVoter("another generation holds a more recent log")
	case r.state.floor != entryID{}:
		r.lowerFloor()
	}
}
