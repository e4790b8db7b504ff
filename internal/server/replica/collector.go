package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The query interval grows with the time since startedAt, between these bounds.
const (
	minQueryInterval = 50 * time.Millisecond
	maxQueryInterval = time.Second
)

// minQuerySpacing separates any two rounds of queries. A lost message asks for a round at once, so
// on a lossy network the rounds would otherwise multiply.
const minQuerySpacing = busyTickInterval

// reportCollector collects the other replicas' reports while this one is not part of a working group,
// and derives from them what the restart rule and a recovery need to know.
type reportCollector struct {
	*localState
	// frozenBy is the node whose recovery made this replica unconfirmed, or 0.
	frozenBy NodeID
	// lastFreezer is the node of the last recovery that froze this replica since its process started, or 0.
	lastFreezer NodeID
	// hasCurrentDisk is true if only a reconnect has made this replica unconfirmed.
	hasCurrentDisk bool
	// joinPoint is the last snapshot that this replica refused because it lacked inherited entries.
	joinPoint ApplyPoint
	nonce     uint64
	// answers holds each node's last answer with nonce, so each was built after the reportCollector began.
	answers map[NodeID]*report
	// latest holds each node's last report of any kind. It only guides membership changes.
	latest                 map[NodeID]*report
	startedAt, nextQueryAt time.Duration
	// earliestQueryAt is minQuerySpacing after the last round, even if that had another nonce.
	earliestQueryAt time.Duration
}

// discardReports discards the answers, and ignores those that are still in flight.
func (c *reportCollector) discardReports() {
	c.nonce, c.answers, c.latest = c.random.Uint64(), map[NodeID]*report{}, map[NodeID]*report{}
	c.hasCurrentDisk = false
	c.resetBackoff(0)
}

func (c *reportCollector) resetBackoff(firstDelay time.Duration) {
	c.startedAt, c.nextQueryAt = c.now.Monotonic, c.now.Monotonic+firstDelay
}

func (c *reportCollector) needsReports() bool {
	return c.leader == raft.None || !c.isVoter() || c.recovery != nil || c.isLeader() && !c.isSettled()
}

func (r *Replica) queryReports() {
	s := &r.reports
	if r.reports.needsReports() && r.now.Monotonic >= max(s.nextQueryAt, s.earliestQueryAt) {
		s.earliestQueryAt = r.now.Monotonic + minQuerySpacing
		s.nextQueryAt = r.now.Monotonic + min(max((r.now.Monotonic-s.startedAt)/4, minQueryInterval), maxQueryInterval)
		purpose := purposeQuery
		if r.recovery != nil && r.recovery.isFreezing {
			purpose = purposeFreeze
		}
		for _, node := range r.reports.listQueriedNodes() {
			if r.getPeer(node).IsAlive {
				r.reports.sendReport(node, purpose, s.nonce, s.buildInheritedRequest(), 0, false)
			}
		}
	}
	r.evaluateReports()
}

// listQueriedNodes returns the other nodes in the placement, the membership and the reported ones,
// and the FormerNodes of a recovery.
func (c *reportCollector) listQueriedNodes() []NodeID {
	ids := c.listRequiredVoters()
	if c.frozenBy != 0 {
		ids = append(ids, uint64(c.frozenBy))
	}
	for _, view := range c.peers {
		ids = append(ids, uint64(view.node))
	}
	if c.recovery != nil {
		for _, node := range c.recovery.request.FormerNodes {
			ids = append(ids, uint64(node))
		}
	}
	return deleteNode(listNodesOf(ids), c.config.Node)
}

func (s *localState) buildReport() *report {
	own := &report{
		id:            s.state.id,
		generation:    s.state.generation,
		term:          s.state.term,
		committed:     entryID{term: s.log.getTerm(s.state.commit), index: s.state.commit},
		last:          s.log.getLastID(),
		applied:       s.applied.membership.getLogVersion(s.applied.id),
		position:      s.applied.Position,
		root:          s.applied.Root,
		membership:    s.membership,
		fragmentEnd:   s.fragments.findLastProposal(),
		hasLog:        s.hasLog(),
		isNew:         s.state.isNew,
		isUnconfirmed: s.isUnconfirmed(),
		hasLostWrites: s.state.hasLostWrites,
		isRecovering:  s.recovery != nil,
		isLeader:      s.isLeader(),
	}
	unapplied := s.listUnappliedEntries()
	if count := len(unapplied); count > 0 && !own.hasLog {
		own.applied = s.applied.membership.getLogVersion(entryID{unapplied[count-1].GetTerm(), unapplied[count-1].GetIndex()})
	}
	version := own.getDataThrough(own.last)
	// An old disk image may have acknowledged the entries up to its floor.
	own.hasAcknowledgedEntries = !s.state.hasLostWrites && !s.state.hasSupersededDisk && s.state.floor == entryID{} &&
		(own.hasLog || s.state.origin != logVersion{} && !version.isBefore(dataVersion{s.state.origin, own.position}))
	if own.endPosition, own.hasEndPosition = own.position, !slices.ContainsFunc(unapplied, isProposal); s.reviewed.logVersion == version.logVersion {
		own.endPosition, own.hasEndPosition = s.reviewed.position, true
	}
	for _, e := range s.log.getRange(s.pipeline.queuedIndex, s.log.getLastIndex()) {
		if e.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		if _, next, err := decodeChange(e.GetData()); err == nil && next.generation == s.state.generation {
			own.pending = append(own.pending, next)
		}
	}
	return own
}

func (r *Replica) sendAnswer(query *report) {
	var continuation logFragment
	if query.acceptsFragments() && !r.isLeader() {
		sources := r.disk.fragments
		if query.hasLostWrites {
			sources = append(slices.Clip(sources), logFragment{r.state.generation, r.log})
		}
		if continuation = sources.findContinuation(query.generation, query.last); len(continuation.log.entries) == 0 {
			continuation = r.disk.fragments.findReplacement(query)
		}
	} else if request := query.continuation; r.isLeader() {
		continuation = fragmentSet{{r.state.generation, r.log}}.findContinuation(request.generation, request.log.base)
	}
	var salvagedPosition uint64
	if query.acceptsSalvagedPosition && r.config.GetSalvagedPosition != nil {
		salvagedPosition = r.config.GetSalvagedPosition()
	}
	r.reports.sendReport(getNode(query.id), purposeAnswer, query.nonce, continuation, salvagedPosition, query.acceptsLastFreezer)
}

func (c *reportCollector) sendReport(to NodeID, purpose reportPurpose, nonce uint64, continuation logFragment, salvagedPosition uint64, hasLastFreezer bool) {
	own := c.buildReport()
	own.purpose, own.nonce, own.continuation = purpose, nonce, continuation
	own.acceptsSalvagedPosition, own.hasSalvagedPosition, own.salvagedPosition = true, salvagedPosition > 0, salvagedPosition
	own.acceptsLastFreezer, own.hasLastFreezer, own.lastFreezer = true, hasLastFreezer, c.lastFreezer
	own.isResigning = own.isUnconfirmed && c.now.Monotonic-c.startedAt > confirmationTimeout
	c.effects.Messages = append(c.effects.Messages, Message{To: to, Parts: encodeReport(own)})
}

func (r *Replica) receiveReport(received *report) {
	node := getNode(received.id)
	if received.purpose == purposeAnswer && received.nonce != r.reports.nonce {
		return
	}
	r.reports.latest[node] = received
	if r.raft != nil && !r.isLeader() && getNode(r.leader) == node && r.contradictsLeader(received) {
		r.forgetLeader()
	}
	r.adoptCommit(received)
	switch received.purpose {
	case purposeAnswer:
		continuation := received.continuation
		received.continuation = logFragment{}
		if len(continuation.log.entries) > 0 && r.snapshot == nil && r.buildReport().acceptsFragments() && r.mergeFragment(continuation) {
			r.reports.discardReports() // any peer may hold further entries
			return
		}
		r.storeInheritedEntries(continuation)
		r.reports.answers[node] = received
		if received.isLeader {
			r.receiveLeaderReport(received)
		}
		r.evaluateReports()
	case purposeFreeze:
		r.receiveFreeze(received)
	default:
		if r.isLeader() && r.membership.hasMember(received.id) {
			r.leadership.getFollower(received.id).commit = 0 // it may have restarted; send heartbeats
		}
		// A frozen replica could confirm its disk with this answer and resume the old generation.
		if r.recovery == nil || !r.recovery.isFreezing {
			r.sendAnswer(received)
		}
	}
}

// contradictsLeader reports whether a report from the leader's node shows that no more messages will
// come from that leader.
func (s *localState) contradictsLeader(received *report) bool {
	if received.isLeader {
		return s.isRemovedBy(received)
	}
	return received.id != s.leader || received.term >= s.state.term || received.isUnconfirmed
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

// evaluateReports acts on the answers once they are sufficient.
func (r *Replica) evaluateReports() {
	switch {
	case r.recovery != nil:
		r.evaluateRecovery()
	case r.isUnconfirmed():
		r.confirmDisk()
	case !r.hasLog():
		r.foundShard()
	case r.isLeader() && r.reports.isOutdated():
		r.suspendProvisionalVoter("another generation holds a more recent log")
	case r.state.floor != entryID{}:
		r.lowerFloor()
	}
}
