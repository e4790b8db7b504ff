package replica

import "os"

var (
	hasEarlyReceipts = os.Getenv("DEFECT") == "receipt-before-commit"
	hasRestartRule   = os.Getenv("DEFECT") != "no-restart-rule"
)

// applyEarlyIfDefective makes the leader apply, and so acknowledge, what it has only proposed.
func (r *Replica) applyEarlyIfDefective() {
	if hasEarlyReceipts {
		r.queueCommitted(r.log.getRange(r.pipeline.queuedIndex, r.log.getLastIndex()))
	}
}
