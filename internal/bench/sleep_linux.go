package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepPrecisely avoids the Go timers, which round up to a millisecond in an idle
// process; that delay would count as latency. It may return early.
func sleepPrecisely(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil)
}
