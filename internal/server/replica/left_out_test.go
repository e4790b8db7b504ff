package replica

import (
	"testing"
	"time"
)

func TestOnlyAMinorityIsTreatedAsSlow(t *testing.T) {
	for _, slowCount := range []NodeID{1, 2, 3} {
		g := newInstantGroup(t)
		leader, follower := g.replicas[1], g.replicas[3]
		for _, member := range []*Replica{leader, follower} {
			for index := range member.peers {
				member.peers[index].IsSlow = member.peers[index].node <= slowCount
			}
		}
		leader.setStanding(standing{isLeftOut: true, isSlow: true})
		if sheds, isDeposed := leader.shedsWriters(), follower.isTooSlowToLead(leader.state.id); sheds != (slowCount == 1) || isDeposed != sheds {
			t.Errorf("with %d slow nodes, shedsWriters is %t and isTooSlowToLead is %t, expected %t", slowCount, sheds, isDeposed, slowCount == 1)
		}
	}
}

func TestEachRelapseMultipliesTheTimeWithoutLeadership(t *testing.T) {
	var now time.Duration
	monitor := NewMonitor(1, func() Time { return Time{Monotonic: now} })
	for _, expected := range []time.Duration{minSlowHold, 4 * minSlowHold, maxSlowHold, maxSlowHold} {
		monitor.replaceStanding(standing{}, standing{isLeftOut: true}, now)
		now += time.Minute
		monitor.Tick()
		monitor.replaceStanding(standing{isLeftOut: true}, standing{}, now)
		recoveredAt := now
		for monitor.GetPeer(1).DeclinesLeadership {
			now += PingInterval
			monitor.Tick()
		}
		if now-recoveredAt != expected {
			t.Errorf("the node declined leadership for %s after its recovery, expected %s", now-recoveredAt, expected)
		}
	}
}
