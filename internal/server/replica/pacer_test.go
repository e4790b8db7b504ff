package replica

import (
	"testing"
	"time"
)

func TestPacerFollowsTheMeasuredLatency(t *testing.T) {
	const depth, busyEntryCount = 2, 1000
	var pacer Pacer
	if interval := pacer.ComputeInterval(busyEntryCount, depth); interval != 0 {
		t.Errorf("the interval before the first sample is %s, expected 0", interval)
	}
	for _, latency := range []time.Duration{8 * time.Millisecond, time.Hour, time.Millisecond} {
		for range 10 * latencySmoothing {
			pacer.RecordLatency(latency)
		}
		expected := min(latency, maxPacedLatency) / depth
		if interval := pacer.ComputeInterval(busyEntryCount, depth); (interval - expected).Abs() > expected/100 {
			t.Errorf("the interval at a latency of %s is %s, expected %s", latency, interval, expected)
		}
		if interval := pacer.ComputeInterval(1, depth); interval > intervalPerEntry {
			t.Errorf("the interval after one entry at a latency of %s is %s, expected at most %s", latency, interval, intervalPerEntry)
		}
	}
}
