package client

import (
	"testing"
	"time"
)

func TestOnlyASourceThatLosesGroundWhileTheConsumerWaitsIsSlow(t *testing.T) {
	// A step of 10 ms brings receivedCount records, while the shard grows by 100.
	const step = 10 * time.Millisecond
	for _, test := range []struct {
		name                   string
		backlog, receivedCount uint64
		waitDuration           time.Duration
		expectedChangeCount    int
	}{
		{"live", 0, 100, step, 0},
		{"catching up over a slow link", 1_000_000, 110, step, 0},
		{"slow consumer", 10_000, 50, step / 10, 0},
		{"slow link, with windows of 0.3, 0.6, 1.2, 2.4 and 4.8 s", 10_000, 50, step, 5},
	} {
		var meter backlogMeter
		now, position, backlog, changeCount := time.Unix(0, 0), uint64(0), test.backlog, 0
		for range 1000 {
			now, position, backlog = now.Add(step), position+test.receivedCount, backlog+100-test.receivedCount
			if meter.isFallingBehind(300*time.Millisecond, now.Add(-test.waitDuration), now, position, backlog) {
				changeCount++
				meter.restart()
			}
		}
		if changeCount != test.expectedChangeCount {
			t.Errorf("%s: %d changes of source, expected %d", test.name, changeCount, test.expectedChangeCount)
		}
	}
}
