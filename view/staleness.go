package view

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// confirmationPollInterval is how often a read of a stale shard checks for a confirmation.
	confirmationPollInterval = 20 * time.Millisecond
	// confirmationTimeout bounds that wait. It covers one retry of the staleness.Monitor, such as
	// the first after a pause of the process.
	confirmationTimeout = 1500 * time.Millisecond
)

// SetMaxStaleness replaces Options.MaxStaleness, for example to keep serving during an outage.
func (v *View) SetMaxStaleness(limit time.Duration) error {
	err := staleness.ValidateLimit("MaxStaleness", limit)
	if err == nil && v.staleness != nil {
		v.staleness.SetLimit(limit)
	}
	return err
}

// trackStaleness assumes the highest staleness that the view's first source may have by default, so
// a view that starts without a majority serves only its own process.
func (s *shardView) trackStaleness() *staleness.Tracker {
	s.staleness = s.view.staleness.TrackShard(s.name, time.Now().Add(-staleness.DefaultLimit), s.appliedPosition.Load)
	return s.staleness
}

// waitForConfirmation returns nil once check, a method of s.staleness, succeeds.
func (s *shardView) waitForConfirmation(ctx context.Context, minPosition uint64, check func() error) error {
	if check() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	err := wait.RetryUntilSuccess(ctx, confirmationPollInterval, check)
	if err == nil {
		return nil
	}
	s.refusedReadCount.Add(1)
	return &RefusalError{Shard: s.name, MinPosition: minPosition, cause: entry.AsError(err)}
}

// addStaleness completes the status of a shard.
func (s *shardView) addStaleness(status *ShardStatus) {
	status.Staleness = s.staleness.GetStaleness()
	if err := s.staleness.CheckServing(); err != nil && status.Phase == PhaseServing {
		status.Phase, status.Reason = PhaseStale, entry.AsError(err).Message
	}
	if s.staleness.CheckLocalRead() != nil {
		status.Position = 0
	}
}
