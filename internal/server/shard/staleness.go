package shard

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// trackStaleness continues from the stored currentAt, in Unix microseconds, so that a restart does
// not extend the limit. A registry is public and has no limit.
func (s *Runner) trackStaleness(currentAt int64) {
	if !s.name.IsRegistry() {
		if s.env.MayHaveClockRegressed && s.store.GetPosition() > 0 && currentAt <= time.Now().UnixMicro() { // TrackShard discards a future time
			currentAt = min(currentAt, s.env.Staleness.GetExpiredTime().UnixMicro())
		}
		s.staleness = s.env.Staleness.TrackShard(s.name, time.UnixMicro(currentAt), func() uint64 { return s.GetApplied().Position })
	}
}

// GetReportedPosition returns a position that covers every head that this replica has signed, or 0.
// A replica without a leader reports none: it may have been retired, or not have reapplied its log.
func (s *Runner) GetReportedPosition() uint64 {
	if current := s.status.Load(); !current.CanServe || current.Leader == 0 {
		return 0
	}
	return s.GetApplied().Position
}

// GetLastRestriction returns a position after which no entry up to position erases content or withdraws a permission.
func (s *Runner) GetLastRestriction(position uint64) uint64 {
	return s.restrictions.getLastRestriction(position)
}

func (s *Runner) appendStalenessProblem(problems []*api.Problem) []*api.Problem {
	if s.staleness.CheckServing() == nil {
		return problems
	}
	return append(problems, &api.Problem{
		Code:    "staleness_exceeded",
		Message: "no majority has confirmed this replica within max_staleness, so it serves clients no records",
		Remedy:  "start or reconnect a majority of the shard's replicas; to read during the outage, raise max_staleness in this node's configuration file",
	})
}
