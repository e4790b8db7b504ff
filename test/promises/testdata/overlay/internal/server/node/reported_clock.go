package node

import "os"

// getReportedClockOffset returns the microseconds by which the clock that a node reports is ahead of the machine's.
func getReportedClockOffset() int64 {
	if os.Getenv("DEFECT") == "machine-clock-ahead" {
		return -86400 * 1_000_000
	}
	return 0
}
