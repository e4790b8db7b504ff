//go:build !linux

package wait

import "time"

// SleepPrecisely is time.Sleep on this system.
func SleepPrecisely(duration time.Duration) { time.Sleep(duration) }
