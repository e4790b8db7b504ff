package wait

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely blocks its thread for duration, where the Go timers of an idle process round up to
// a millisecond. It may return early.
func SleepPrecisely(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil)
}
