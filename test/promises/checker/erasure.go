package checker

import (
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// checkStub checks that the tombstone which a stub cites covers its event.
func (c *shardChecker) checkStub(source string, stub history.Stub) {
	event := c.log.findEvent(stub.Address)
	isCovered := event != nil && slices.ContainsFunc(c.log.tombstones[stub.ErasedBy], func(target spec.Target) bool {
		return target.Covers(stub.ErasedBy, stub.Position, stub.Index, event.keyHash)
	})
	if !isCovered {
		c.reportViolation(Erasure, "%s has a stub at %v that cites position %d, where no tombstone covers it", source, stub.Address, stub.ErasedBy)
	}
}

// checkErasures checks the tombstones' receipts, and that the final log lacks exactly their content.
func (c *shardChecker) checkErasures() {
	for _, erasure := range c.Erasures {
		isInLog := c.log.hasReceipt(erasure.Result) && slices.Contains(c.log.tombstones[erasure.Position], erasure.Target)
		if erasure.Code == "legal_hold" {
			c.report.Counts["erasures_refused_by_holds"]++
		}
		if erasure.Outcome == history.Saved && !isInLog {
			c.reportViolation(DurableReceipt, "the log has no tombstone for %x with the receipt (%d, %x)", erasure.Target.KeyHash, erasure.Position, erasure.ChainHash)
		}
	}
	for _, change := range c.Changes {
		if change.Outcome == history.Saved && !c.log.hasReceipt(change) {
			c.reportViolation(DurableReceipt, "the log has no legal hold, release or revocation with the receipt (%d, %x)", change.Position, change.ChainHash)
		}
	}
	for _, event := range c.log.events {
		if event.stubErasedBy != 0 {
			c.report.Counts["erased_events"]++
			c.checkStub("the final log", history.Stub{Address: event.Address, ErasedBy: event.stubErasedBy})
		} else if event.isErasedAt(c.final.CompactedPosition) {
			c.reportViolation(Erasure, "the event at %v has its body after tombstone %d was compacted", event.Address, event.erasedAt)
		}
	}
}

func (c *shardChecker) checkKeyReads() {
	for _, read := range c.KeyReads {
		c.report.Counts["key_reads"]++
		expected := c.log.listEvents(c.hashKey(read.Key), read.ToPosition)
		if !slices.EqualFunc(read.Events, expected, func(a history.Stub, b *logEvent) bool { return a.Address == b.Address }) {
			c.reportViolation(SingleOrder, "the history of %s up to position %d has the events %v, which differ from the log's %d",
				read.Key, read.ToPosition, read.Events, len(expected))
			continue
		}
		for index, event := range read.Events {
			if event.ErasedBy != 0 {
				c.checkStub("the history of "+read.Key, event)
			} else if expected[index].isErasedAt(read.ToPosition) {
				c.reportViolation(Erasure, "the history of %s up to position %d has the body at %v, which tombstone %d erased",
					read.Key, read.ToPosition, event.Address, expected[index].erasedAt)
			}
		}
	}
}

// checkScans checks that files hold no erased or foreign content. That replicas hold all other
// content shows that the search can find it.
func (c *shardChecker) checkScans() {
	for _, scan := range c.Scans {
		c.report.Counts["scanned_markers"] += len(scan.Markers)
		if len(scan.Markers) > 0 && !strings.HasPrefix(c.report.Shard, scan.Country) {
			c.reportViolation(Residency, "%s, in country %s, holds %d of the shard's events", scan.Location, scan.Country, len(scan.Markers))
		}
		isFound := make(map[history.EventID]bool, len(scan.Markers))
		for _, id := range scan.Markers {
			isFound[id] = true
		}
		for _, event := range c.log.events {
			switch id := (history.EventID{Writer: event.writer, Number: event.number, Index: event.Index}); {
			case isFound[id] && event.isErasedAt(scan.CompactedPosition):
				c.reportViolation(Erasure, "%s holds the content at %v (marker %x:%x:%x) after tombstone %d was compacted",
					scan.Location, event.Address, id.Writer, id.Number, id.Index, event.erasedAt)
			case !isFound[id] && scan.IsReplica && event.erasedAt == 0 && event.writer != 0 && !c.isRouted(event.writer) && event.Position <= scan.CompactedPosition:
				c.reportViolation(DurableReceipt, "replica %s lacks the content at %v, which is not erased", scan.Location, event.Address)
			}
		}
	}
}
