package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/server/retention"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	retentionPollInterval  = 250 * time.Millisecond
	maxRetentionRetryDelay = 30 * time.Second
	// maxSweepAttempts bounds the consecutive sweeps whose state a concurrent entry outdates.
	maxSweepAttempts = 8
	// retentionTargetsPerSecond leaves replicas and views time for events between tombstones.
	retentionTargetsPerSecond = 50_000
	// maxRetentionBacklog is the number of uncompacted targets at which a sweep waits for compaction.
	maxRetentionBacklog = 4 * maxBacklogTargets
	// maxRetentionClockLag is how far the retention clock may be behind the replicas' clocks without a problem.
	maxRetentionClockLag = 24 * time.Hour
)

// monotonicOrigin is the origin of the monotonic time of every retention.Clock.
var monotonicOrigin = time.Now()

// getRetentionState requires verifierMutex, which the result's Holds need too.
func (s *Runner) getRetentionState() retention.State {
	v := s.applier.GetVerifier()
	state := retention.State{Position: v.GetPosition(), Retention: v.GetRetention(), Holds: v.GetLegalHolds(),
		IsSuspended: v.IsRetentionSuspended(), Progress: s.retentionProgress}
	if state.Retention.EraseAfter != 0 {
		state.Clock = s.retentionClock.Advance(state.Retention, time.Since(monotonicOrigin), s.getClock().GetTime())
	}
	return state
}

func (s *Runner) isSweepDue() bool {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	state := s.getRetentionState()
	return state.IsSweepDue()
}

// runRetention applies the retention policy whenever this replica leads. A follower only keeps its retention clock running.
func (s *Runner) runRetention(ctx context.Context) {
	for backoff := (retry.Backoff{MaxDelay: maxRetentionRetryDelay}); !s.name.IsRegistry() && wait.Sleep(ctx, retentionPollInterval); {
		var err error
		if s.isSweepDue() && s.status.Load().IsLeader {
			err = s.ApplyRetention(ctx)
		}
		if code := entry.GetCode(err); err == nil || code == entry.CodeNotLeader || code == entry.CodeNoQuorum {
			backoff = retry.Backoff{MaxDelay: maxRetentionRetryDelay}
			s.problems.setError(problemRetentionFailed, nil)
		} else {
			s.problems.setError(problemRetentionFailed, err)
			wait.Sleep(ctx, backoff.GetNextDelay(retry.ConvertError(err)))
		}
	}
}

// ApplyRetention returns once the log has a tombstone for every event that is due under the policy that was
// acknowledged before the call. If there is one, only the leader can.
func (s *Runner) ApplyRetention(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if err := s.retentionSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.retentionSlot.Release(1)
	for range maxSweepAttempts {
		if err = s.sweepOnce(ctx); entry.GetCode(err) != entry.CodeInvalidTarget && entry.GetCode(err) != entry.CodeLegalHold {
			return err
		}
	}
	return entry.Errorf(entry.CodeNotReady, "%d retention sweeps of shard %s were refused: %v", maxSweepAttempts, s.name, err)
}

func (s *Runner) sweepOnce(ctx context.Context) error {
	if _, err := s.ConfirmPosition(ctx); err != nil {
		return err
	}
	s.verifierMutex.Lock()
	state := s.getRetentionState()
	state.Holds = state.Holds.Clone()
	s.verifierMutex.Unlock()
	if !state.IsActive() || s.name.IsRegistry() {
		return nil
	}
	if err := s.checkRetentionLeader(); err != nil {
		return err
	}
	if err := wait.PollUntil(ctx, positionPollInterval, func() bool { return s.applied.Load().Position >= state.Position }); err != nil {
		return err
	}
	progress, err := retention.Sweep(ctx, retentionLog{s.store, s}, state)
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	s.retentionProgress = progress
	return err
}

func (s *Runner) checkRetentionLeader() error {
	if !s.status.Load().IsLeader {
		return entry.Errorf(entry.CodeNotLeader, "only the leader of shard %s applies its retention policy", s.name)
	}
	return nil
}

// retentionLog implements retention.Log.
type retentionLog struct {
	*storage.ShardStore
	runner *Runner
}

func (l retentionLog) ProveRecord(record entry.Record) (verifier.ProvedRecord, uint64, error) {
	size := l.runner.applied.Load().Position
	proved, err := l.NewProver(size).ProveRecord(record)
	return proved, size, err
}

func (l retentionLog) FindErasedHolds(ctx context.Context, targets []entry.Target) ([]client.ErasedHold, error) {
	logClient, err := l.runner.env.GetLogClient()
	if err != nil {
		return nil, err
	}
	report, err := logClient.FindErasedHolds(ctx, l.runner.name, targets, 0)
	if err != nil {
		return nil, entry.Errorf(entry.CodeNotReady, "the customs holds of containers in shard %s cannot be read: %v", l.runner.name, err)
	}
	return report.Holds, nil
}

func (l retentionLog) AppendEntry(ctx context.Context, derived *entry.Entry) (uint64, error) {
	if err := l.runner.checkRetentionLeader(); err != nil {
		return 0, err
	}
	var targetCount int
	if derived.Tombstone != nil {
		targetCount = len(derived.Tombstone.Targets)
		if err := wait.PollUntil(ctx, retentionPollInterval, func() bool { return l.GetErasureBacklog().TargetCount < maxRetentionBacklog }); err != nil {
			return 0, err
		}
	}
	nextTime := time.Now().Add(time.Duration(targetCount) * time.Second / retentionTargetsPerSecond)
	position, err := l.runner.proposeDerived(ctx, [][]byte{derived.Encode()})
	wait.Sleep(ctx, time.Until(nextTime))
	return position, err
}

// appendRetentionProblem reports, on the leader, a suspended policy, or a retention clock that has missed an outage or a step of the wall clocks.
func (s *Runner) appendRetentionProblem(problems []*api.Problem) []*api.Problem {
	s.verifierMutex.Lock()
	state := s.getRetentionState()
	s.verifierMutex.Unlock()
	switch {
	case state.Retention.EraseAfter == 0 || !s.status.Load().IsLeader:
		return problems
	case state.IsSuspended:
		return append(problems, &api.Problem{
			Code:    "retention_suspended",
			Message: fmt.Sprintf("a recovery of %s may have lost legal holds or a later retention policy, so no event is erased by age", s.name),
			Remedy:  fmt.Sprintf("add any hold that `chainlog legal-hold list %s` lacks. Then run `chainlog retention set %[1]s --erase-after %s`, if that period is still right", s.name, state.Retention.EraseAfter),
		})
	case s.getClock().GetTime()-state.Clock <= maxRetentionClockLag.Microseconds():
		return problems
	}
	return append(problems, &api.Problem{
		Code:    "retention_clock_behind",
		Message: fmt.Sprintf("the retention clock of %s is at %s, over a day behind the replicas' clocks, so events are erased late", s.name, entry.FormatTimestamp(state.Clock)),
		Remedy:  fmt.Sprintf("check the nodes' clocks. If they are right, run `chainlog retention set %s --erase-after %s` on a machine whose clock is right too", s.name, state.Retention.EraseAfter),
	})
}
