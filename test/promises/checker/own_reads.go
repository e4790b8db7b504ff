package checker

import "slices"

// checkOwnReads checks that a key with read-own got all of its own events and nothing else.
func (c *shardChecker) checkOwnReads() {
	l := &c.log
	for _, read := range c.OwnReads {
		isOwn := func(position uint64) bool {
			return position <= l.getSize() && slices.Contains(read.Grants, l.records[position].grant)
		}
		if read.Code == "permission_denied" {
			c.report.Counts["denied_reads"]++
		}
		for _, position := range read.Positions {
			if c.report.Counts["own_records"]++; !isOwn(position) {
				c.reportViolation(Residency, "%s gave position %d to a key with read-own for the grants %v", read.Operation, position, read.Grants)
			}
		}
		for position := max(read.From, 1); position <= min(read.To, l.getSize()); position++ {
			hasEvents := l.records[position].eventEnd > l.records[position-1].eventEnd
			if hasEvents && isOwn(position) && !slices.Contains(read.Positions, position) {
				c.reportViolation(SingleOrder, "%s of positions %d to %d omitted the own position %d", read.Operation, read.From, read.To, position)
			}
		}
	}
}
