package checker

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// checkViewQuery reports whether the view answered at a position of the log.
func (c *shardChecker) checkViewQuery(query history.ViewQuery) bool {
	if query.Code != "" {
		c.report.Counts["refused_view_reads"]++
		return false
	}
	if query.Position < query.MinPosition {
		c.reportViolation(ReadYourWrites, "view %s answered at position %d, below the minimum %d", query.View, query.Position, query.MinPosition)
	}
	if query.Position > c.log.getSize() {
		c.reportViolation(ExactViews, "view %s answered at position %d, beyond the log of %d entries", query.View, query.Position, c.log.getSize())
		return false
	}
	return true
}

func (c *shardChecker) checkViewReads() {
	for _, read := range c.ViewReads {
		if !c.checkViewQuery(read.ViewQuery) {
			continue
		}
		c.report.Counts["view_reads"]++
		expected, isKnown := c.computeRow(read.Key, read.Position)
		if isKnown && read.Row != expected {
			c.reportViolation(ExactViews, "view %s has %+v for %s at position %d, expected %+v", read.View, read.Row, read.Key, read.Position, expected)
		}
	}
}

// computeRow returns the state of key that the log up to position defines. It is not known if the
// recorder of the last event was killed before it stored the writer.
func (c *shardChecker) computeRow(key string, position uint64) (row history.Row, isKnown bool) {
	var last *logEvent
	events := c.log.listEvents(c.hashKey(key), position)
	// While a key has a row, its answer covers the events of its expired rows too.
	if !slices.ContainsFunc(events, func(event *logEvent) bool { return event.expiredAt == 0 || position < event.expiredAt }) {
		return row, true
	}
	for _, event := range events {
		if !event.isErasedAt(position) {
			row.EventCount++
			last = event
		}
	}
	if last == nil {
		return row, true
	}
	writer := c.writers[last.writer]
	if writer == nil {
		return row, false
	}
	sent := writer.BuildEvents(last.number)
	if last.Index >= len(sent) {
		return row, false // applyEvents has reported the entry.
	}
	row.LastPosition, row.LastType, row.LastPayload = last.Position, sent[last.Index].Type, string(sent[last.Index].Payload)
	return row, true
}

func (c *shardChecker) checkDigests() {
	firstDigests := make(map[uint64]history.Digest)
	for _, digest := range c.Digests {
		if !c.checkViewQuery(digest.ViewQuery) {
			continue
		}
		c.report.Counts["digests"]++
		if digest.RestoredFrom != 0 {
			c.report.Counts["restored_digests"]++
		}
		if expected := c.log.records[digest.Position].rowCount; digest.RowCount != uint64(expected) {
			c.reportViolation(ExactViews, "view %s has %d rows at position %d, expected %d", digest.View, digest.RowCount, digest.Position, expected)
		}
		first, found := firstDigests[digest.Position]
		if !found {
			firstDigests[digest.Position] = digest
			continue
		}
		if first.View != digest.View {
			c.report.Counts["compared_digests"]++
		}
		if first.StateDigest != digest.StateDigest {
			c.reportViolation(ExactViews, "at position %d, view %s (restored from %d) has digest %x, and view %s (restored from %d) has %x",
				digest.Position, first.View, first.RestoredFrom, first.StateDigest, digest.View, digest.RestoredFrom, digest.StateDigest)
		}
	}
}
