package replica

import (
	"math"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSilenceTimeoutFollowsThePeersJitter(t *testing.T) {
	for ticksPerPing, expected := range map[int]time.Duration{1: minSilenceTimeout, 6: minSilenceTimeout + 2*maxJitter} {
		var now time.Duration
		monitor := NewMonitor(1, func() Time { return Time{Monotonic: now} })
		peer := NewMonitor(2, monitor.clock)
		testutil.RequireNoError(t, peer.ReceivePing(1, monitor.EncodePing(2)))
		for tick := range 1201 {
			now += PingInterval
			if monitor.Tick(); tick > 0 && !monitor.GetPeer(2).IsAlive {
				t.Fatalf("a peer that pings every %d ticks counts as dead at %s", ticksPerPing, now)
			}
			if tick%ticksPerPing == 0 {
				testutil.RequireNoError(t, monitor.ReceivePing(2, peer.EncodePing(1)))
			}
		}
		lastPingAt := now
		for monitor.GetPeer(2).IsAlive {
			now += PingInterval
			monitor.Tick()
		}
		if actual := now - lastPingAt; actual != expected {
			t.Errorf("a peer that pings every %d ticks counts as dead after %s, expected %s", ticksPerPing, actual, expected)
		}
	}
}

func TestLatestTimeIsUnboundedWithoutAMajorityOfClocks(t *testing.T) {
	nodes := []NodeID{1, 2, 3}
	monitor, peer := NewMonitor(1, func() Time { return Time{Wall: 100} }), NewMonitor(2, func() Time { return Time{Wall: 900} })
	if actual := monitor.GetLatestTime(nodes); actual != math.MaxInt64 {
		t.Errorf("one clock of three bounds the time at %d", actual)
	}
	testutil.RequireNoError(t, peer.ReceivePing(1, monitor.EncodePing(2)))
	testutil.RequireNoError(t, monitor.ReceivePing(2, peer.EncodePing(1)))
	if actual := monitor.GetLatestTime(nodes); actual != 900 {
		t.Errorf("two clocks of three bound the time at %d, expected 900", actual)
	}
}

// reservedFlagMask selects the flag that ReceivePing requires.
const reservedFlagMask = 1 << 5

func TestNodeThatCannotEvaluateConditionsIsNeverAlive(t *testing.T) {
	const flagsOffset = 1
	monitor := NewMonitor(1, func() Time { return Time{} })
	peer := NewMonitor(2, monitor.clock)
	testutil.RequireNoError(t, peer.ReceivePing(1, monitor.EncodePing(2)))
	ping := peer.EncodePing(1)
	ping[flagsOffset] &^= reservedFlagMask
	if err := monitor.ReceivePing(2, ping); err == nil || monitor.GetPeer(2).IsAlive {
		t.Errorf("the ping has error %v and its node the state %+v, expected a refusal", err, monitor.GetPeer(2))
	}
}
