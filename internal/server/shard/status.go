package shard

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// The values of api.ReplicaStatus.State beside those of replica.State.
const (
	stateLeader      = "leader"
	stateFollower    = "follower"
	stateCandidate   = "candidate"
	stateLearner     = "learner"
	stateCatchingUp  = "catching_up"
	stateUnreachable = "unreachable"
)

// status is an immutable replica.Status.
type status struct {
	replica.Status
	// replaced is closed when a newer status is published.
	replaced chan struct{}
}

// publishStatus runs on the raft goroutine.
func (s *Runner) publishStatus() {
	current := &status{Status: s.replica.GetStatus(), replaced: make(chan struct{})}
	previous := s.status.Swap(current)
	close(previous.replaced)
	if current.ActiveSet != previous.ActiveSet {
		s.heads.calls.post(s.updateHeadPlacement)
	}
}

// waitForStatus returns the first status that satisfies condition, or the latest one and false.
func (s *Runner) waitForStatus(ctx context.Context, condition func(*status) bool) (*status, bool) {
	for {
		current := s.status.Load()
		if condition(current) {
			return current, true
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return current, false
		case <-s.ctx.Done():
			return current, false
		}
	}
}

// WaitForLeader returns the leader once one of a term above afterTerm is known, or the present
// belief when ctx ends.
func (s *Runner) WaitForLeader(ctx context.Context, afterTerm uint64) *api.LeaderHint {
	current, _ := s.waitForStatus(ctx, func(current *status) bool { return current.Leader != 0 && current.Term > afterTerm })
	return s.buildLeaderHint(current)
}

// WaitUntilLedBy reports whether node leads the shard before ctx ends.
func (s *Runner) WaitUntilLedBy(ctx context.Context, node replica.NodeID) bool {
	_, isLed := s.waitForStatus(ctx, func(current *status) bool { return current.Leader == node })
	return isLed
}

// WaitUntilHandedOver returns once this replica does not lead, no live voter could take over, or ctx ends.
func (s *Runner) WaitUntilHandedOver(ctx context.Context) {
	canTakeOver := func(node replica.NodeID) bool {
		state := s.env.Monitor.GetPeer(node)
		return state.IsAlive && !state.DeclinesLeadership
	}
	// The successor needs this replica's vote if the third replica is down.
	isHandedOver := func(current *status) bool { return !current.IsLeader && current.Leader != 0 }
	// The peers are polled, because they may begin to stop too.
	for isDone := !s.status.Load().IsLeader; !isDone && ctx.Err() == nil && slices.ContainsFunc(s.status.Load().Voters, canTakeOver); {
		pollContext, cancel := context.WithTimeout(ctx, replica.PingInterval)
		_, isDone = s.waitForStatus(pollContext, isHandedOver)
		cancel()
	}
}

// IsReady reports whether the replica serves reads, knows a leader, and holds the whole history
// without known damage.
func (s *Runner) IsReady() bool {
	current := s.status.Load()
	headSize, _ := s.GetHead()
	if s.problems.hasCode(problemCorruptData) || s.store.GetFirstPosition() > entry.GenesisPosition {
		return false
	}
	return current.CanServe && current.Leader != 0 && headSize > 0 && !s.isCatchingUp.Load() && s.compactions.CheckServing() == nil && s.staleness.CheckServing() == nil
}

// refreshStatus also updates the fields that depend on positions and timers, whose changes are not published.
func (s *Runner) refreshStatus() replica.Status {
	refreshed := make(chan replica.Status, 1)
	if s.raftCalls.post(func() { refreshed <- s.replica.GetStatus() }) {
		return <-refreshed
	}
	return s.status.Load().Status
}

// HasAbandonedRecords returns replica.Status.HasAbandonedRecords.
func (s *Runner) HasAbandonedRecords() bool { return s.refreshStatus().HasAbandonedRecords }

// ListUnappliedKeys returns the result of replica.Replica.ListUnappliedKeys, or false if the replica has stopped.
func (s *Runner) ListUnappliedKeys() (keys []string, isRunning bool) {
	result := make(chan []string, 1)
	if !s.raftCalls.post(func() { result <- s.replica.ListUnappliedKeys() }) {
		return nil, false
	}
	return <-result, true
}

// GetStatus describes the replica and what it knows of the others. It never waits for the disk.
func (s *Runner) GetStatus() *api.ShardStatus {
	current := s.refreshStatus()
	headSize, _ := s.GetHead()
	applied := s.applied.Load()
	result := &api.ShardStatus{
		Shard: string(s.name), Term: current.Term, Position: applied.Position, ChainHash: applied.ChainHash[:], HeadPosition: headSize,
		State: s.describeOwnState(current), ActiveSetIndex: uint32(current.ActiveSet - 1),
		CompactedPosition: s.store.GetCompactedPosition(), FirstPosition: s.store.GetFirstPosition(),
		Voters: s.listNodeNames(current.Voters), Problems: s.listProblems(current), SalvagedPosition: new(s.store.GetSalvagedPosition()),
		HasHoldRule: s.hasHoldRule.Load(), LegalHolds: s.legalHolds.Load(),
	}
	result.Epoch = s.GetEpochNumber()
	result.Overload = s.queue.DescribeOverload()
	if current.Leader != 0 {
		result.Leader = s.getNodeName(current.Leader)
	}
	for _, node := range s.env.GetRegistry().ListReplicaNodes(s.name) {
		member := &api.ReplicaStatus{Name: node.Name, State: result.State}
		if node.Number != s.env.Self {
			member.State = s.describePeerState(current, node.Number)
			member.Lag = applied.Position - min(applied.Position, s.heads.collector.GetSignedSize(node.Number))
		}
		result.Replicas = append(result.Replicas, member)
	}
	return result
}

func (s *Runner) describeOwnState(current replica.Status) string {
	switch {
	case current.State == replica.StateUnconfirmed:
		return current.State.String()
	case s.isCatchingUp.Load():
		return stateCatchingUp
	case slices.Contains(current.Learners, s.env.Self) && current.State == replica.StateStale:
		return stateLearner
	case current.State == replica.StateStale:
		return current.State.String()
	case current.IsLeader:
		return stateLeader
	case current.Leader == 0:
		return stateCandidate
	case !current.CanServe:
		return stateCatchingUp
	}
	return stateFollower
}

func (s *Runner) listProblems(current replica.Status) []*api.Problem {
	var problems []*api.Problem
	if current.Problem != "" {
		problem := &api.Problem{Code: "not_ready", Message: current.Problem, Remedy: "wait; the replica catches up by itself"}
		switch {
		case current.NeedsRecover:
			problem.Code, problem.Remedy = "needs_recover", fmt.Sprintf("start every node that can start, and run `chainlog recover %s`", s.name)
		case current.State == replica.StateUnconfirmed:
			problem.Code = "unconfirmed"
			if names := s.listNodeNames(current.WaitingFor); len(names) > 0 {
				problem.Remedy = fmt.Sprintf("start nodes %v; if they are gone for good, `chainlog recover %s --lost-node %s` accepts the loss of any receipt that only they hold",
					names, s.name, strings.Join(names, ","))
			}
		case current.Leader == 0 || current.IsLeader:
			// The names come from the registry, because a replica with an empty disk knows no voters.
			var names []string
			for _, node := range s.env.GetRegistry().ListReplicaNodes(s.name) {
				names = append(names, node.Name)
			}
			problem.Code, problem.Remedy = "no_quorum", fmt.Sprintf("start or reconnect a majority of nodes %v", names)
		}
		problems = append(problems, problem)
	}
	if current.IsSlow {
		problems = append(problems, &api.Problem{
			Code:    "slow_replica",
			Message: fmt.Sprintf("the replica of %s on node %s trails the majority, so it passes its writers and the leadership to the others", s.name, s.getNodeName(s.env.Self)),
			Remedy:  "check this node's CPU, disk and links; it takes writers again once it keeps up",
		})
	}
	if salvaged := s.store.GetSalvagedPosition(); current.Leader == 0 && salvaged > current.AppliedPosition {
		problems = append(problems, &api.Problem{
			Code:    "store_damaged",
			Message: fmt.Sprintf("the replica of %s has set aside its damaged records up to position %d", s.name, salvaged),
			Remedy:  fmt.Sprintf("start the other replicas, from which it catches up; if they lack those records, run `chainlog recover %s`", s.name),
		})
	}
	if first := s.store.GetFirstPosition(); first > entry.GenesisPosition {
		problems = append(problems, &api.Problem{
			Code:    "incomplete_history",
			Message: fmt.Sprintf("the replica of %s is still copying positions 1 to %d", s.name, first-1),
			Remedy:  "wait for it before you stop another node or replace another disk",
		})
	}
	problems = s.appendLogTimeProblem(s.appendStalenessProblem(s.appendHeadProblem(problems, current)))
	if s.compactions.IsOverdue() {
		problems = append(problems, &api.Problem{
			Code:    "erasure_overdue",
			Message: fmt.Sprintf("no majority was reached within the erasure deadline of %s, so this replica serves no records", s.env.ErasureDeadline),
			Remedy:  "start or reconnect a majority of the shard's replicas",
		})
	}
	return s.problems.appendTo(s.migration.appendProblem(s.appendBackfillProblem(problems)))
}
