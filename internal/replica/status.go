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
	// Leader is 0 if the replica knows of none.
	Leader                   NodeID
	IsLeader, AcceptsAppends bool
	// CanServe must be true for the node to serve this replica's records and heads.
	CanServe         bool
	Voters, Learners []NodeID
	// ActiveSet is the number of the replica set under which heads are published. It may be newer than
	// the Placement.
	ActiveSet uint64
	// WaitingFor lists the nodes whose answers an unconfirmed replica lacks.
	WaitingFor []NodeID
	// NeedsRecover is true if the shard cannot resume without [Replica.Recover].
	NeedsRecover bool
	// Problem says what is wrong and what to do. It is empty for a healthy replica.
	Problem string
}

// statusSummary holds what Effects.StatusChanged reports changes of.
type statusSummary struct {
	id, generation, term, leader, membershipVersion, activeSet uint64
	state                                                      State
	acceptsAppends, canServe, needsRecover                     bool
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
		needsRecover:      r.needsRecover(),
		answerCount:       len(r.survey.answers),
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
		Leader:          getNode(r.leader),
		IsLeader:        r.isLeader(),
		AcceptsAppends:  summary.acceptsAppends,
		CanServe:        summary.canServe,
		Voters:          listNodesOf(r.membership.voters),
		Learners:        listNodesOf(r.membership.learners),
		ActiveSet:       summary.activeSet,
		NeedsRecover:    summary.needsRecover,
	}
	if r.isUnconfirmed() {
		status.WaitingFor = r.listMissingNodes()
	}
	status.Problem = r.describeProblem(status)
	return status
}

// getActiveSetNumber takes every source of records into account: a replica that holds a position
// after a set's end must know that the set has been superseded.
func (r *Replica) getActiveSetNumber() uint64 {
	number := max(r.config.Placement.getActiveSet(0).Number, r.membership.activeSet, r.applied.membership.activeSet)
	if r.snapshot != nil {
		number = max(number, r.snapshot.point.membership.activeSet)
	}
	return number
}

func (r *Replica) getState() State {
	switch {
	case r.isUnconfirmed():
		return StateUnconfirmed
	case !r.isVoter():
		return StateStale
	}
	return StateCurrent
}

// canServe requires a current voter that has applied its own promotion and what it knew to be
// committed when it started.
func (r *Replica) canServe() bool {
	return r.raft != nil && r.isVoter() && r.state.floor == entryID{} && r.applied.Position > 0 &&
		r.applied.membership.hasVoter(r.state.id) && r.applied.id.index >= r.pipeline.recoveredIndex
}

func (r *Replica) acceptsAppends() bool {
	return r.isLeader() && r.hasEnoughVoters(r.membership) && r.hasLiveQuorum()
}

// needsRecover reports whether waiting cannot help: a replica whose answer or vote is necessary has
// answered that it lost its data, or every node has answered and none has a log.
func (r *Replica) needsRecover() bool {
	if r.leader != 0 || r.now.Monotonic-r.survey.startedAt < recoveryAdviceDelay {
		return false
	}
	reports := r.listReports()
	if slices.ContainsFunc(reports, func(p *report) bool { return p.isLeader }) {
		return false
	}
	isLost := func(id uint64) bool {
		answer := r.survey.answers[getNode(id)]
		return answer != nil && answer.id != id || getNode(id) == r.config.Node && id != r.state.id
	}
	// A shard whose nodes have all answered elects a leader at once if it can.
	if !slices.ContainsFunc(r.config.Placement.listNodes(), func(node NodeID) bool {
		return node != r.config.Node && (r.survey.answers[node] == nil || !r.getPeer(node).IsAlive)
	}) {
		return !r.hasLog() || !r.isVoter() || r.isUnconfirmed() || slices.ContainsFunc(r.membership.voters, isLost)
	}
	survivors := slices.DeleteFunc(r.membership.listReplicaVoters(), isLost)
	return r.hasLog() && len(survivors) < computeMajority(len(r.membership.voters))
}

func (r *Replica) describeProblem(status Status) string {
	switch {
	case !r.hasLog() && r.applied.isRestored() && status.Leader == 0:
		return fmt.Sprintf("restored from a backup at position %d; if no other replica has the shard, run `chainlog recover` with the newest known head", r.applied.Position)
	case status.NeedsRecover:
		return "too many replicas have lost or cannot confirm their data; run `chainlog recover` to continue from the most recent remaining log"
	case len(status.WaitingFor) > 0:
		return fmt.Sprintf("the disk is unconfirmed until nodes %v answer; start them, or run `chainlog recover` if they are gone for good", status.WaitingFor)
	case status.Leader == 0:
		return fmt.Sprintf("no leader; a majority of nodes %v must be running and connected", r.config.Placement.listNodes())
	case !r.hasLog() && r.isAheadOfLeader:
		return fmt.Sprintf("this replica holds records up to position %d, which leader %d has not reached; if the shard was recovered without them, save this disk and replace it",
			r.applied.Position, status.Leader)
	case status.State == StateStale || !status.CanServe:
		return fmt.Sprintf("catching up from node %d, at position %d", status.Leader, r.applied.Position)
	case status.IsLeader && !status.AcceptsAppends:
		return fmt.Sprintf("appends wait for a majority of nodes %v", r.config.Placement.listNodes())
	}
	return ""
}
