package checker

import (
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

var outcomeNames = map[history.Outcome]string{history.Saved: "saved", history.Refused: "refused", history.Unknown: "unknown"}

// checkAppends compares each outcome with the final log.
func (c *shardChecker) checkAppends() {
	appendCounts := make(map[uint64]uint64)
	for _, a := range c.Appends {
		appendCounts[a.Writer]++
		position, isInLog := c.log.positions[appendID{a.Writer, a.Number}]
		if forgery := c.writers[a.Writer].Forgery; forgery != "" {
			c.report.Counts["forgeries"]++
			if isInLog || a.Outcome == history.Saved {
				c.reportViolation(Authority, "an entry with %s is %s, and at position %d of the log", forgery, outcomeNames[a.Outcome], position)
			}
			continue
		}
		c.report.Counts[outcomeNames[a.Outcome]]++
		switch {
		case a.Outcome == history.Saved && (position != a.Position || !c.log.hasReceipt(a.Result)):
			c.reportViolation(DurableReceipt, "append %x/%d has the receipt (%d, %x), which the log of %d entries does not match; its position there is %d",
				a.Writer, a.Number, a.Position, a.ChainHash, c.log.getSize(), position)
		case a.Outcome == history.Refused && isInLog:
			c.reportViolation(ExactlyOnce, "append %x/%d was refused with %s, and is at position %d", a.Writer, a.Number, a.Code, position)
		}
	}
	isClosed := make(map[uint64]bool)
	for _, writer := range c.ClosedWriters {
		isClosed[writer] = true
	}
	nextNumbers := make(map[uint64]uint64)
	for _, event := range c.log.events {
		if event.Index > 0 || c.writers[event.writer] == nil {
			continue
		}
		if isClosed[event.writer] && event.number >= appendCounts[event.writer] {
			c.reportViolation(ExactlyOnce, "position %d holds append %x/%d, which was never sent", event.Position, event.writer, event.number)
		}
		if event.number+1 < nextNumbers[event.writer] {
			c.reportViolation(RealTimeOrder, "append %x/%d is at position %d, after the writer's append %d",
				event.writer, event.number, event.Position, nextNumbers[event.writer]-1)
		}
		nextNumbers[event.writer] = event.number + 1
	}
}

// checkAppendTimes checks the promises that compare the times of one recorder's receipts.
func (c *shardChecker) checkAppendTimes() {
	savedByClock := make(map[uint64][]*history.Append)
	for index := range c.Appends {
		if a := &c.Appends[index]; a.Outcome == history.Saved {
			clock := c.writers[a.Writer].Clock
			savedByClock[clock] = append(savedByClock[clock], a)
		}
	}
	for _, saved := range savedByClock {
		c.checkRealTimeOrder(saved)
		c.measureReceiptGap(saved)
	}
	for _, outage := range c.Outages {
		c.report.Counts["outages"]++
		for _, a := range savedByClock[outage.Clock] {
			if a.SentAt > outage.From && a.DoneAt < outage.To {
				c.reportViolation(MajorityOnly, "append %x/%d was sent and saved at position %d while the shard had no majority", a.Writer, a.Number, a.Position)
			}
		}
	}
}

func (c *shardChecker) checkRealTimeOrder(saved []*history.Append) {
	slices.SortFunc(saved, func(a, b *history.Append) int { return cmp.Compare(a.Position, b.Position) })
	lastSent := saved[0]
	for _, a := range saved {
		if a.DoneAt < lastSent.SentAt {
			c.reportViolation(RealTimeOrder, "position %d was acknowledged %d µs before the append at position %d was sent",
				a.Position, lastSent.SentAt-a.DoneAt, lastSent.Position)
		}
		if a.SentAt > lastSent.SentAt {
			lastSent = a
		}
	}
}

func (c *shardChecker) measureReceiptGap(saved []*history.Append) {
	slices.SortFunc(saved, func(a, b *history.Append) int { return cmp.Compare(a.DoneAt, b.DoneAt) })
	firstSentAt := saved[len(saved)-1].SentAt
	for index := len(saved) - 1; index > 0; index-- {
		firstSentAt = min(firstSentAt, saved[index].SentAt)
		gap := saved[index].DoneAt - max(firstSentAt, saved[index-1].DoneAt)
		c.report.MaxReceiptGapMilliseconds = max(c.report.MaxReceiptGapMilliseconds, gap/1000)
	}
}
