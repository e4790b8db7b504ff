package checker

import (
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// findLastEvent returns the position of a key's latest event at or before position, erased or not, or 0.
func (l *log) findLastEvent(keyHash spec.KeyHash, position uint64) uint64 {
	if key := l.keys[keyHash]; key != nil {
		count, _ := slices.BinarySearchFunc(key.eventIndexes, position+1, func(index int, target uint64) int { return cmp.Compare(l.events[index].Position, target) })
		if count > 0 {
			return l.events[key.eventIndexes[count-1]].Position
		}
	}
	return 0
}

// checkConditions evaluates each condition on the final log.
func (c *shardChecker) checkConditions() {
	// previousPositions holds each writer's latest saved position. Its appends are recorded in call order.
	previousPositions := map[uint64]uint64{}
	for _, a := range c.Appends {
		writer := c.writers[a.Writer]
		if !writer.IsConditional {
			continue
		}
		keyHash := c.hashKey(writer.BuildEvents(a.Number)[0].Key)
		if position, isInLog := c.log.positions[appendID{a.Writer, a.Number}]; isInLog {
			c.report.Counts["met_conditions"]++
			if actual := c.log.findLastEvent(keyHash, position-1); actual != a.IfLastPosition {
				c.reportViolation(Conditions, "append %x/%d with condition %d is at position %d, where the key's latest event is at %d", a.Writer, a.Number, a.IfLastPosition, position, actual)
			}
			previousPositions[a.Writer] = position
		} else if a.Outcome == history.Refused && a.Code == "condition_failed" {
			c.report.Counts["failed_conditions"]++
			// The recorder takes a condition from an earlier result, so the key had reached it already.
			isCurrent := a.ActualPosition > a.IfLastPosition && a.ActualPosition >= c.log.findLastEvent(keyHash, previousPositions[a.Writer])
			if !isCurrent || c.log.findLastEvent(keyHash, a.ActualPosition) != a.ActualPosition {
				c.reportViolation(Conditions, "append %x/%d with condition %d was refused with position %d, which was not that of the key's latest event", a.Writer, a.Number, a.IfLastPosition, a.ActualPosition)
			}
		}
	}
}
