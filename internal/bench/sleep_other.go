//go:build !linux

package bench

import "time"

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
