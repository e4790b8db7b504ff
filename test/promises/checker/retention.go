package checker

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// retentionState follows a shard's retention policy. The retention clock is not modelled: the log's time bounds it.
type retentionState struct {
	// period is 0 without a policy.
	period time.Duration
	// sweptCount is the number of events that a cutoff has declared swept, and keptIndexes lists those that were not erased then.
	sweptCount  int
	keptIndexes []int
}

// checkEventAge checks a target of the retention tombstone at position.
func (c *shardChecker) checkEventAge(target spec.Target, position uint64, timestamp int64) {
	c.report.Counts["retention_targets"]++
	period := c.log.retention.period
	if period == 0 || target.Position == 0 || target.Position >= position || timestamp-c.log.records[target.Position].timestamp < period.Microseconds() {
		c.reportViolation(Erasure, "the retention tombstone at position %d erases position %d, which is not due under the period %s", position, target.Position, period)
	}
}

// checkCutoff checks a leader's statement that each event up to a position is erased or held.
func (c *shardChecker) checkCutoff(e *spec.Entry, position uint64) {
	l, state := &c.log, &c.log.retention
	for ; state.sweptCount < len(l.events) && l.events[state.sweptCount].Position <= e.SweptPosition; state.sweptCount++ {
		state.keptIndexes = append(state.keptIndexes, state.sweptCount)
	}
	state.keptIndexes = slices.DeleteFunc(state.keptIndexes, func(index int) bool { return l.events[index].erasedAt != 0 })
	for _, index := range state.keptIndexes {
		event := &l.events[index]
		if event.Position > e.SweptPosition {
			break
		}
		if c.report.Counts["held_due_events"]++; !l.holds.hasCoveredKeySince(event.keyHash, e.CheckedPosition) {
			c.reportViolation(Erasure, "the cutoff at position %d has swept position %d, but the event at %v is neither erased nor held", position, e.SweptPosition, event.Address)
		}
	}
}
