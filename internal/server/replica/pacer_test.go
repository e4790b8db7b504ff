package replica

import (
	"testing"
	"time"
)

func TestPacerWaitsOnlyForBundlesOfTheSameRound(t *testing.T) {
	const tick, periodTicks, roundCount = 100 * time.Microsecond, 30, 100
	for name, test := range map[string]struct {
		// offsets holds the tick within a round at which each origin's bundle arrives.
		offsets                                         []int
		entryCount, proposalsPerRound, longestWaitTicks int
	}{
		"one origin":    {[]int{0}, 40, 1, 0},
		"aligned":       {[]int{0, 2, 3}, 40, 1, 3},
		"a long hop":    {[]int{0, 11, 13}, 40, 1, 13},
		"a longer hop":  {[]int{0, 22, 24}, 40, 1, 8},
		"wrong clocks":  {[]int{0, 1, 16}, 40, 2, 15},
		"small bundles": {[]int{0, 2, 3}, minPeriodicEntries - 1, 3, 0},
	} {
		var p pacer
		proposalCount, longestWaitTicks, queuedTick := 0, 0, -1
		for now := range 2 * roundCount * periodTicks {
			if now == roundCount*periodTicks {
				proposalCount, longestWaitTicks = 0, 0
			}
			for index, offset := range test.offsets {
				if now%periodTicks == offset {
					if p.recordArrival(&bundle{origin: NodeID(index + 1), entryCount: test.entryCount}, time.Duration(now)*tick); queuedTick < 0 {
						queuedTick = now
					}
				}
			}
			if queuedTick >= 0 && p.computeDeadline(time.Duration(queuedTick)*tick) <= time.Duration(now)*tick {
				proposalCount, longestWaitTicks, queuedTick = proposalCount+1, max(longestWaitTicks, now-queuedTick), -1
			}
		}
		if proposalCount < roundCount || proposalCount > test.proposalsPerRound*roundCount || longestWaitTicks > test.longestWaitTicks {
			t.Errorf("%s: %d proposals with a longest wait of %d ticks, expected %d to %d with at most %d", name, proposalCount, longestWaitTicks, roundCount, test.proposalsPerRound*roundCount, test.longestWaitTicks)
		}
		if queuedAt := (2*roundCount + 2) * periodTicks * tick; p.computeDeadline(queuedAt) != queuedAt {
			t.Errorf("%s: a bundle waits for origins that have missed two rounds", name)
		}
	}
}
