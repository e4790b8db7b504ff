package main

import (
	"fmt"
	"os"
	"time"
)

const (
	pressurePath           = "/proc/pressure/cpu"
	pressureSampleInterval = 250 * time.Millisecond
	// maxPressure is the fraction of time for which the average processor may have a waiting thread.
	maxPressure = 0.5
)

// pressureGauge samples Linux's pressure stall information.
type pressureGauge struct {
	path      string
	sampledAt time.Time
	stallTime time.Duration
	pressure  float64
}

// isSaturated reports whether the pressure between the last two samples exceeds maxPressure. It is false if path is unreadable.
func (g *pressureGauge) isSaturated() bool {
	if elapsed := time.Since(g.sampledAt); elapsed >= pressureSampleInterval {
		stallTime, err := readStallTime(g.path)
		if err != nil {
			return false
		}
		g.pressure = (stallTime - g.stallTime).Seconds() / elapsed.Seconds()
		g.sampledAt, g.stallTime = time.Now(), stallTime
	}
	return g.pressure > maxPressure
}

func readStallTime(path string) (time.Duration, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var average string
	var microseconds int64
	_, err = fmt.Sscanf(string(content), "some %s %s %s total=%d", &average, &average, &average, &microseconds)
	return time.Duration(microseconds) * time.Microsecond, err
}
