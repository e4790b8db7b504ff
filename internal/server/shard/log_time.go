package shard

import (
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// maxLogTimeLead is how far the log's time may be ahead of this node's clock without a problem. It
// is far above the offset of synchronized clocks.
const maxLogTimeLead = 5 * time.Minute

// appendLogTimeProblem reports a log whose time, which never decreases, is ahead of this node's clock.
func (s *Runner) appendLogTimeProblem(problems []*api.Problem) []*api.Problem {
	s.verifierMutex.Lock()
	logTime := s.applier.GetVerifier().GetTimestamp()
	s.verifierMutex.Unlock()
	if logTime <= time.Now().Add(maxLogTimeLead).UnixMicro() {
		return problems
	}
	return append(problems, &api.Problem{
		Code:    "log_time_ahead",
		Message: fmt.Sprintf("the log time of %s is %s, which is ahead of this node's clock", s.name, entry.FormatTimestamp(logTime)),
		Remedy:  "check the nodes' clocks. If they are right, log time stands still until they reach it: give new grants a later expiry, and reissue those that have expired",
	})
}
