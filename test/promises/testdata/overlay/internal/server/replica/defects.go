package replica

import "os"

var (
	hasEarlyReceipts = os.Getenv("DEFECT") == "receipt-before-commit"
	hasRestartRule   = os.Getenv("DEFECT") != "no-restart-rule"
	hasStaleLookups  = os.Getenv("DEFECT") == "stale-lookup"
)

// applyEarlyIfDefective makes the leader apply, and so acknowledge, what it has only proposed.
func (r *Replica) applyEarlyIfDefective() {
	if hasEarlyReceipts {
		r.queueCommitted(r.log.getRange(r.pipeline.queuedIndex, r.log.getLastIndex()))
	}
}

// hideIfDefective hides the position of an event that follows a condition's lookup.
func hideIfDefective(position uint64) uint64 {
	if hasStaleLookups {
		return 0
	}
	return position
}

// getClockOffset returns the microseconds by which every proposal's timestamp is ahead.
func getClockOffset() int64 {
	if os.Getenv("DEFECT") == "clocks-ahead" {
		return 60 * 86400 * 1_000_000
	}
	return 0
}
