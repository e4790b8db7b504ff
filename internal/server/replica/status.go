package replica

import (
	"fmt"
	"slices"
	"time"
)

// recoveryAdviceDelay is how long a shard has no leader before Status may advise recovery.
const recoveryAdviceDelay = 3 * time.Second

// State says how far a replica's disk can be trusted.
type State uint8

const (
	// StateCurrent is a voter whose disk holds all that it has acknowledged, or whose peers have
	// bounded what it may lack.
	StateCurrent State = iota
	// StateUnconfirmed is a replica whose disk may be an old image. It waits for its peers.
	StateUnconfirmed
	// StateStale is a replica that is not a voter: it is new, removed, or rejoining after a loss.
	StateStale
)

// String returns "current", "unconfirmed" or "stale".
func (s State) String() string {
	return [...]string{"current", "unconfirmed", "stale"}[s]
}

// Status describes a replica.
type Status struct {
	State                    State
	RaftID, Generation, Term uint64
	CommitIndex, LastIndex   uint64
	AppliedPosition          uint64
	// EpochNumber is that of the generation's Epoch, which may have no record yet, or 0.
	EpochNumber uint64
	// Leader is 0 if the replica knows of none.
	Leader                   NodeID
	IsLeader, AcceptsAppends bool
	// IsLeftOut is true while a majority of the other replicas would answer appends sooner.
	IsLeftOut bool
	// IsSlow is true while they would do so even for the appends that are pending here.
	IsSlow bool
	// ForwardsLate is true while they would because this replica's link to the leader is late.
	ForwardsLate bool
	// CanServe must be true for the node to serve this replica's records and heads.
	CanServe         bool
	Voters, Learners []NodeID
	// ActiveSet is the number of the replica set under which heads are published. It may be newer than
	// the Placement.
	ActiveSet uint64
	// WaitingFor lists the nodes whose answers an unconfirmed replica lacks.
	WaitingFor []NodeID
	// HasNeverJoined is true while Config.IsNew holds for a replica without a log or records, which has thus acknowledged nothing.
	HasNeverJoined bool
	// NeedsRecover is true if the shard cannot resume without [Replica.Recover].
	NeedsRecover bool
	// HasAbandonedRecords is true if the shard was recovered at a position below AppliedPosition, and is still below it.
	HasAbandonedRecords bool
	// Problem says what is wrong and what to do. It is empty for a healthy replica.
	Problem string
}

// statusSummary holds what Effects.StatusChanged reports changes of.
type statusSummary struct {
	id, generation, term, leader, membershipVersion, activeSet uint64
	state                                                      State
	acceptsAppends, canServe, needsRecover, isSlow             bool
	forwardsLate, isLeftOut, hasNeverJoined                    bool
	answerCount                                                int
}

func (r *Replica) summarizeStatus() statusSummary {
	return statusSummary{
		id:                r.state.id,
		generation:        r.state.generation,
		term:              r.state.term,
		leader:            r.leader,
		membershipVersion: r.membership.version,
		activeSet:         r.getActiveSetNumber(),
		state:             r.getState(),
		acceptsAppends:    r.acceptsAppends(),
		canServe:          r.canServe(),
		needsRecover:      r.reports.needsRecover(),
		isSlow:            r.shedsWriters(),
		forwardsLate:      r.forwardsLate(),
		isLeftOut:         r.standing.isLeftOut,
		hasNeverJoined:    r.state.isNew && !r.hasLog() && r.applied.Position == 0,
		answerCount:       len(r.reports.answers),
	}
}

// GetStatus describes the replica.
func (r *Replica) GetStatus() Status {
	summary := r.summarizeStatus()
	status := Status{
		State:           summary.state,
		RaftID:          summary.id,
		Generation:      summary.generation,
		Term:            summary.term,
		CommitIndex:     r.state.commit,
		LastIndex:       r.log.getLastIndex(),
		AppliedPosition: r.applied.Position,
		EpochNumber:     r.membership.epoch.getNumber(),
		Leader:          getNode(r.leader),
		IsLeader:        r.isLeader(),
		AcceptsAppends:  summary.acceptsAppends,
		CanServe:        summary.canServe,
		Voters:          listNodesOf(r.membership.voters),
		Learners:        listNodesOf(r.membership.learners),
		ActiveSet:       summary.activeSet,
		IsLeftOut:       summary.isLeftOut,
		IsSlow:          summary.isSlow,
		ForwardsLate:    summary.forwardsLate,
		NeedsRecover:    summary.needsRecover,
		HasNeverJoined:  summary.hasNeverJoined,
	}
	if status.State == StateUnconfirmed {
		status.WaitingFor = r.reports.listMissingNodes()
	}
	// A leader's applied version has its own generation once it has applied the log that it inherited.
	status.HasAbandonedRecords = slices.ContainsFunc(r.reports.listReports(), func(p *report) bool {
		return p.isLeader && p.applied.generation == p.generation && p.generation > r.applied.membership.generation && p.position < r.applied.Position
	})
	status.Problem = r.describeProblem(status)
	return status
}

// getActiveSetNumber takes every source of records into account: a replica that holds a position
// after a set's end must know that the set has been superseded.
func (s *localState) getActiveSetNumber() uint64 {
	number := max(s.config.Placement.getActiveSet(0).Number, s.membership.activeSet, s.applied.membership.activeSet)
	if s.snapshot != nil {
		number = max(number, s.snapshot.point.membership.activeSet)
	}
	if s.config.Placement.hasSet(number) {
		return s.config.Placement.getActiveSet(number).Number // the registry may have ended that set
	}
	return number
}

func (s *localState) getState() State {
	switch {
	case s.state.hasLostWrites:
		return StateStale
	case s.isUnconfirmed():
		return StateUnconfirmed
	case !s.isVoter():
		return StateStale
	}
	return StateCurrent
}

// canServe requires a current voter that has applied its own promotion and what it knew to be
// committed when it started.
func (r *Replica) canServe() bool {
	return r.raft != nil && r.isVoter() && r.state.floor == entryID{} && r.applied.Position > 0 &&
		r.applied.membership.hasVoter(r.state.id) && (r.applied.id.index >= r.pipeline.recoveredIndex || r.pipeline.isNextBatchDeferred())
}

func (s *localState) acceptsAppends() bool {
	return s.isLeader() && s.config.Placement.hasEnoughVoters(s.membership) && s.hasLiveQuorum()
}

// needsRecover reports whether waiting cannot help: a replica whose answer or vote is necessary has
// answered that it lost its data, or every node has answered and none has a log.
func (c *reportCollector) needsRecover() bool {
	if c.leader != 0 || c.now.Monotonic-c.startedAt < recoveryAdviceDelay {
		return false
	}
	reports := c.listReports()
	if slices.ContainsFunc(reports, func(p *report) bool { return p.isLeader }) {
		return false
	}
	isLost := func(id uint64) bool {
		answer := c.answers[getNode(id)]
		return answer != nil && (answer.id != id || answer.hasLostWrites) || getNode(id) == c.config.Node && (id != c.state.id || c.state.hasLostWrites)
	}
	// A shard whose nodes have all answered elects a leader at once if it can.
	if !slices.ContainsFunc(c.config.Placement.listNodes(), func(node NodeID) bool {
		return node != c.config.Node && (c.answers[node] == nil || !c.getPeer(node).IsAlive)
	}) {
		if !c.hasLog() || !c.isVoter() {
			// The voters may only be cut off from each other, which they alone can tell.
			return !slices.ContainsFunc(reports, func(p *report) bool {
				return p.hasLog && p.membership.hasVoter(p.id) && (!p.isUnconfirmed || !slices.ContainsFunc(p.membership.voters, isLost))
			})
		}
		return c.isUnconfirmed() || slices.ContainsFunc(c.membership.voters, isLost)
	}
	return c.hasLog() && !c.membership.hasQuorumOf(func(id uint64) bool { return !isPlaceholder(id) && !isLost(id) })
}

func (s *localState) describeProblem(status Status) string {
	switch {
	case !s.hasLog() && s.applied.isRestored() && status.Leader == 0:
		return fmt.Sprintf("restored from a backup at position %d; if no other replica has the shard, run `chainlog recover` with the newest known head", s.applied.Position)
	case status.NeedsRecover:
		return "too many replicas have lost or cannot confirm their data; start every node, and run `chainlog recover` to continue from the most recent remaining log"
	case len(status.WaitingFor) > 0:
		return fmt.Sprintf("the disk is unconfirmed until nodes %v answer; start them, or run `chainlog recover` with --lost-node if they are gone for good", status.WaitingFor)
	case status.Leader == 0:
		return fmt.Sprintf("no leader; a majority of nodes %v must be running and connected", s.config.Placement.listNodes())
	case !s.hasLog() && s.isAheadOfLeader:
		return fmt.Sprintf("this replica holds records up to position %d, which leader %d has not reached; if the shard was recovered without them, save this disk and replace it",
			s.applied.Position, status.Leader)
	case status.State == StateStale || !status.CanServe:
		return fmt.Sprintf("catching up from node %d, at position %d", status.Leader, s.applied.Position)
	case status.IsLeader && !status.AcceptsAppends:
		return fmt.Sprintf("appends wait for a majority of nodes %v", s.config.Placement.listNodes())
	}
	return ""
}
