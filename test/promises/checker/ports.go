package checker

func (c *shardChecker) isRouted(writer uint64) bool {
	return c.writers[writer] != nil && c.writers[writer].RoutedPort != ""
}

// checkRoutedWriters checks the writers that ran while this port was split from country, which may be nil.
// Each one's entries are in the country's shard before the split, and then in the port.
func (c *shardChecker) checkRoutedWriters(country *shardChecker) {
	if country == nil || country == c {
		return
	}
	split, nextNumbers := country.log.splits[c.report.Shard], make(map[uint64]uint64)
	for id, position := range country.log.positions {
		if country.writers[id.writer].RoutedPort != c.report.Shard {
			continue
		}
		c.report.Counts["routed_before_split"]++
		nextNumbers[id.writer] = max(nextNumbers[id.writer], id.number+1)
		if position > split {
			c.reportViolation(SingleOrder, "append %x/%d is at position %d of the country's shard, after the split at %d", id.writer, id.number, position, split)
		}
	}
	for id, position := range c.log.positions {
		if !c.isRouted(id.writer) {
			continue
		}
		c.report.Counts["routed_after_split"]++
		if earlier, found := country.log.positions[id]; found {
			c.reportViolation(ExactlyOnce, "append %x/%d is at position %d, and at position %d of the country's shard", id.writer, id.number, position, earlier)
		} else if id.number < nextNumbers[id.writer] {
			c.reportViolation(RealTimeOrder, "append %x/%d is in the port, but the writer's append %d is in the country's shard", id.writer, id.number, nextNumbers[id.writer]-1)
		}
	}
}
