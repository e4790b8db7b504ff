package checker

import "github.com/ridgeway-exchange/chainlog/test/promises/spec"

// applyEpoch checks that an epoch names the records before it, and orders its history after the earlier ones.
func (c *shardChecker) applyEpoch(epoch spec.Epoch, position uint64) {
	l := &c.log
	if epoch.BaseSize != position-1 || !l.hasRoot(epoch.BaseSize, epoch.BaseRoot) {
		c.reportViolation(SingleOrder, "the epoch at position %d has the base (%d, %x), which is not the log before it", position, epoch.BaseSize, epoch.BaseRoot)
	}
	if count := len(l.epochs); count > 0 && epoch.Number <= l.epochs[count-1].Number {
		c.reportViolation(SingleOrder, "the epoch at position %d has number %d, after %d", position, epoch.Number, l.epochs[count-1].Number)
	}
	l.epochs = append(l.epochs, epoch)
	c.report.Counts["epochs"]++
}

// checkLosses checks that each recovery has an epoch, and kept exactly the records that it named.
func (c *shardChecker) checkLosses() {
	for index, loss := range c.Losses {
		c.report.Counts["abandoned_receipts"] += loss.ReceiptCount
		if index >= len(c.log.epochs) || c.log.epochs[index].BaseSize != loss.Position {
			c.reportViolation(DurableReceipt, "recovery %d accepted the loss after position %d, but the log has the epochs %x", index, loss.Position, c.log.epochs)
		}
	}
}
