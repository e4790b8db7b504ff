package replica

import (
	"testing"
	"time"
)

func TestClockThatIsSetBackIsNoPingDelay(t *testing.T) {
	var link linkDelay
	receivePing := func(sendTime, arrivalTime, expected time.Duration) {
		t.Helper()
		if link.recordPing(sendTime.Microseconds(), (sendTime - arrivalTime).Microseconds()); link.pingDelay != expected {
			t.Errorf("the ping delay is %s, expected %s", link.pingDelay, expected)
		}
	}
	receivePing(time.Hour, 0, 0)
	receivePing(time.Minute, PingInterval, 0)
	receivePing(time.Minute+PingInterval, 2*PingInterval+time.Second, time.Second)
}

func TestOnlyAMinorityIsTreatedAsSlow(t *testing.T) {
	for _, slowCount := range []NodeID{1, 2, 3} {
		g := newInstantGroup(t)
		leader, follower := g.replicas[1], g.replicas[3]
		for _, member := range []*Replica{leader, follower} {
			for index := range member.peers {
				member.peers[index].IsSlow = member.peers[index].node <= slowCount
			}
		}
		leader.setSlow(true)
		if sheds, isDeposed := leader.shedsWriters(), follower.isTooSlowToLead(leader.state.id); sheds != (slowCount == 1) || isDeposed != sheds {
			t.Errorf("with %d slow nodes, shedsWriters is %t and isTooSlowToLead is %t, expected %t", slowCount, sheds, isDeposed, slowCount == 1)
		}
	}
}

func TestEachRelapseDoublesTheTimeWithoutLeadership(t *testing.T) {
	var now time.Duration
	monitor := NewMonitor(1, func() Time { return Time{Monotonic: now} })
	for _, expected := range []time.Duration{minSlowHold, 2 * minSlowHold, 4 * minSlowHold, 8 * minSlowHold, maxSlowHold, maxSlowHold} {
		monitor.addSlowReplicas(1, now)
		now += time.Minute
		monitor.Tick()
		monitor.addSlowReplicas(-1, now)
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
