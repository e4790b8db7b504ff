package replica

import (
	"testing"
	"time"
)

func TestCatchUpYieldsUntilTheFollowerIsNeeded(t *testing.T) {
	for name, isNeeded := range map[string]bool{"majority without it": false, "no majority without it": true} {
		t.Run(name, func(t *testing.T) {
			g := newInstantGroup(t)
			leader, follower := g.replicas[1], g.replicas[3]
			getGapBytes := func() float64 {
				return float64(leader.log.countBytes(follower.log.getLastIndex(), leader.state.commit))
			}
			g.isolatedNode = 3
			for getGapBytes() < CatchUpBytesPerSecond {
				g.runLoad(busyTickInterval)
			}
			g.isolatedNode = 0
			leader.config.Monitor.ReportLoss(3)
			g.runLoad(2 * heartbeatInterval)
			startGapBytes := getGapBytes()
			g.runLoad(time.Second / 4)
			if rate := 4 * (startGapBytes - getGapBytes()); rate < 0.75*CatchUpBytesPerSecond || rate > 1.25*CatchUpBytesPerSecond {
				t.Fatalf("the gap shrinks by %.0f bytes a second, expected %d", rate, CatchUpBytesPerSecond)
			}
			remainingTime := time.Second
			if isNeeded {
				leader.config.Monitor.ReportDisconnect(2)
				g.isolatedNode, remainingTime = 2, 2*busyTickInterval
			}
			if g.runLoad(remainingTime); getGapBytes() > 0 || g.snapshotCount > 2 {
				t.Errorf("the gap has %.0f bytes after %s and %d snapshots, expected none after those of the founding", getGapBytes(), remainingTime, g.snapshotCount)
			}
		})
	}
}
