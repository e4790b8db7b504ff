package shard

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// updateCopyProblem updates copyProblem, and starts any comparison that is due. It requires verifierMutex.
func (s *Runner) updateCopyProblem() {
	err := s.copies.CheckCopies(s.applier.GetVerifier(), s.getExpiryTime())
	if err == nil {
		s.copyProblem.Store(nil)
		return
	}
	s.copyProblem.Store(new(err.Error()))
	s.copyComparisons.Notify()
}

func (s *Runner) appendCopyProblem(problems []*api.Problem) []*api.Problem {
	message := s.copyProblem.Load()
	if message == nil {
		return problems
	}
	return append(problems, &api.Problem{
		Code: "revocation_incomplete", Message: *message,
		Remedy: "restore the majority of each shard of the country; if grants are listed, run `chainlog revoke` again for the key, or with --grant for each position",
	})
}

// runCopyComparisons finds the flattened copies that a revocation missed because it lacks another shard's rotations.
// Every replica does so, since a new leader would otherwise report the problem again.
func (s *Runner) runCopyComparisons(ctx context.Context) {
	for {
		select {
		case <-s.copyComparisons:
		case <-ctx.Done():
			return
		}
		for backoff := (retry.Backoff{MaxDelay: maxBackfillRetryDelay}); ; {
			err := s.compareCopies(ctx)
			if err == nil || ctx.Err() != nil {
				break
			}
			s.logger.Warn("the search for flattened copies below revoked keys failed, and will be repeated", "error", err)
			wait.Sleep(ctx, backoff.GetNextDelay(retry.ConvertError(err)))
		}
	}
}

func (s *Runner) compareCopies(ctx context.Context) error {
	s.verifierMutex.Lock()
	comparison := s.copies.GetPendingComparison()
	s.verifierMutex.Unlock()
	if len(comparison.Revocations) == 0 {
		return nil
	}
	missed, err := s.env.FindMissedCopies(ctx, s.name, comparison.Revocations)
	if err != nil {
		return err
	}
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	s.copies.RecordComparison(comparison, missed)
	s.permissions.Store(&sync.Map{})
	s.updateCopyProblem()
	return nil
}
