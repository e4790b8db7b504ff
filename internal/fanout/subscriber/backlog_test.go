package subscriber

import (
	"testing"
	"time"
)

func TestBehindStartsAtALongLagAndEndsOnlyAtAShortOne(t *testing.T) {
	var timer backlogTimer
	// One position becomes known each millisecond. The verification follows with each step's lag, or stands still until that is reached.
	var knownPosition, verifiedPosition uint64
	for _, step := range []struct {
		lag      uint64
		isBehind bool
	}{{0, false}, {400, false}, {600, true}, {200, true}, {50, false}, {200, false}, {1500, true}, {0, false}} {
		var states []bool
		for range 3000 {
			knownPosition++
			verifiedPosition = max(verifiedPosition, knownPosition-min(knownPosition, step.lag))
			if isBehind := timer.update(verifiedPosition, knownPosition, time.UnixMilli(int64(knownPosition))); len(states) == 0 || isBehind != states[len(states)-1] {
				states = append(states, isBehind)
			}
		}
		if len(states) > 2 || states[len(states)-1] != step.isBehind {
			t.Errorf("at a lag of %d ms the states are %v, expected at most one change and then %t", step.lag, states, step.isBehind)
		}
	}
}

func TestWithdrawnPositionDoesNotKeepASubscriberBehind(t *testing.T) {
	var timer backlogTimer
	timer.update(10, 1<<40, time.UnixMilli(0))
	for position := range uint64(1000) {
		if timer.update(10+position, 20+position, time.UnixMilli(int64(position))) {
			t.Fatalf("the Subscriber is behind at position %d, with a lag of 10 ms", 10+position)
		}
	}
}
