package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	backfillPollInterval  = 100 * time.Millisecond
	maxBackfillRetryDelay = 5 * time.Second
)

// updateBackfillStatus updates lacksBackfill. It requires verifierMutex.
func (s *Runner) updateBackfillStatus() {
	state := s.applier.GetVerifier()
	recorded := state.GetRevocations()
	s.lacksBackfill.Store(state.GetPosition() != 0 && (recorded.HasUntrackedRotations() || !recorded.HasFinalBackfill()))
	if s.lacksBackfill.Load() {
		s.backfillNeeds.Notify()
	}
}

func (s *Runner) isBackfillPending() bool {
	return s.lacksBackfill.Load() && s.env.GetRegistry().GetFeatureLevel() >= entry.FeatureLevelProvedFacts
}

func (s *Runner) appendBackfillProblem(problems []*api.Problem) []*api.Problem {
	if !s.isBackfillPending() {
		return problems
	}
	return append(problems, &api.Problem{
		Code:    keyhistory.ProblemBackfillPending,
		Message: fmt.Sprintf("%s lacks the backfill that follows `chainlog upgrade migrate`, so revocations can miss its grants that were rotated or flattened earlier", s.name),
		Remedy:  "restore the majority of each shard of the country, and open a pending port with `chainlog shard create`; the leader then records their keys, and otherwise logs why it cannot",
	})
}

// isBackfillDue is isBackfillPending, but false until a port is open.
func (s *Runner) isBackfillDue() bool {
	s.verifierMutex.Lock()
	s.updateBackfillStatus()
	isOpen := !s.applier.GetVerifier().GetInheritance().IsPending
	s.verifierMutex.Unlock()
	return isOpen && s.isBackfillPending()
}

// runBackfill appends the backfill entries that the shard lacks whenever this replica leads.
func (s *Runner) runBackfill(ctx context.Context) {
	for backoff := (retry.Backoff{MaxDelay: maxBackfillRetryDelay}); ctx.Err() == nil; {
		if isDue := s.isBackfillDue(); !s.lacksBackfill.Load() {
			select {
			case <-s.backfillNeeds:
			case <-ctx.Done():
			}
		} else if !isDue || !s.status.Load().IsLeader {
			wait.Sleep(ctx, backfillPollInterval)
		} else if err := s.appendBackfill(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("the backfill of keys failed, and will be repeated", "error", err)
			wait.Sleep(ctx, backoff.GetNextDelay(retry.ConvertError(err)))
		}
	}
}

// appendBackfill proposes one entry at a time, so that the final one cannot follow a refused one.
func (s *Runner) appendBackfill(ctx context.Context) error {
	encodings, err := s.env.BuildBackfill(ctx, s.name)
	for index := 0; index < len(encodings) && err == nil; index++ {
		err = s.proposeDerived(ctx, encodings[index:index+1])
	}
	return err
}
