package retention

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Clock continues a shard's recorded retention clock by one process's monotonic clock, so that no step of a
// wall clock makes events older. Time during which no replica runs is not counted. The zero value is ready for use.
type Clock struct {
	policyPosition uint64
	// offset is the retention clock minus the monotonic clock, in microseconds.
	offset int64
}

// Advance returns the retention clock for state at monotonicTime. Call it whenever state changes, since
// a recorded value counts only from its first call. The result passes wallTime only if the recorded value does.
func (c *Clock) Advance(state verifier.Retention, monotonicTime time.Duration, wallTime int64) int64 {
	if offset := state.Clock - monotonicTime.Microseconds(); state.PolicyPosition != c.policyPosition || offset > c.offset {
		c.policyPosition, c.offset = state.PolicyPosition, offset
	}
	return max(state.Clock, min(c.offset+monotonicTime.Microseconds(), wallTime))
}
