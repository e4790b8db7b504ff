package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// stopRepeatedly pauses n for 20 to 50 ms at a time, for half of duration, as another tenant of its machine does.
func (n *node) stopRepeatedly(duration time.Duration) {
	c := n.cluster
	c.tracef("node %d is stopped repeatedly for %s", n.id, duration)
	for delay := time.Duration(0); delay < duration; delay += c.drawDuration(20*time.Millisecond, 50*time.Millisecond) {
		stopTime := c.drawDuration(20*time.Millisecond, 50*time.Millisecond)
		c.schedule(delay, func() { n.pausedUntil = max(n.pausedUntil, c.now+stopTime) })
		delay += stopTime
	}
}

// selectSlowFaults adds, to the faults of a general run, as many that make a machine slow.
func (f *faultInjector) selectSlowFaults() {
	f.selectGeneralFaults()
	for range len(f.faults) {
		f.faults = append(f.faults, drawElement(f.cluster, []func(*node){f.slowDownCPU, f.slowDownLinks}))
	}
}

func (f *faultInjector) slowDownCPU(n *node) {
	n.stopRepeatedly(f.cluster.drawDuration(time.Second, maxFaultDuration))
}

func (f *faultInjector) slowDownLinks(n *node) {
	c := f.cluster
	n.linkDelay = drawElement(c, []time.Duration{7 * time.Millisecond, 40 * time.Millisecond, lateLinkDelay})
	c.tracef("node %d's links take %s longer", n.id, n.linkDelay)
	c.schedule(c.drawDuration(time.Second, maxFaultDuration), func() { n.linkDelay = 0 })
}

func TestRandomFaultsWhileMachinesAreSlow(t *testing.T) {
	requireNoViolation(t, func(o *options) { o.replicaCount, o.slowsMachines = max(o.replicaCount, 3), true })
}

func (s *transcript) listLeftOutNodes() (nodes []replica.NodeID) {
	for _, n := range s.nodes {
		if n.getStatus().IsLeftOut {
			nodes = append(nodes, n.id)
		}
	}
	return nodes
}

func TestMildlySlowLeaderHandsOverOnceAndReturns(t *testing.T) {
	for name, slowDown := range map[string]func(*node){
		"stops":      func(n *node) { n.stopRepeatedly(3*time.Second + observationPeriod) },
		"round trip": func(n *node) { n.linkDelay = 7 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				s.startWriter(time.Second)
				termCount := len(s.checker.leaders)
				slowDown(s.b)
				isReplaced := s.runUntil(3*time.Second, func() bool { return s.findLeader() != nil && s.findLeader() != s.b })
				s.require(isReplaced, "no successor leads after 3 s")
				s.requireNever("the verdict or the leader changes again", func() bool {
					return len(s.checker.leaders) != termCount+1 || len(s.listLeftOutNodes()) != 1 || s.b.getStatus().IsSlow
				})
				s.b.linkDelay = 0
				s.waitUntilLeads(s.b)
			})
		})
	}
}

func TestNodeThatIsSlowOnlyAsALeaderRarelyLeads(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.startWriter(time.Second)
		termCount := len(s.checker.leaders)
		s.runUntil(45*time.Second, func() bool {
			if s.b.linkDelay = 0; s.findLeader() == s.b {
				s.b.linkDelay = 7 * time.Millisecond
			}
			return false
		})
		changeCount := len(s.checker.leaders) - termCount
		s.require(changeCount == 5, "the leader changed %d times in 45 s, expected three handovers and two returns", changeCount)
	})
}

func TestSlowLeaderKeepsAnIdleShard(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(3 * time.Second)
		s.b.linkDelay = 7 * time.Millisecond
		s.requireNever("the leader changes", func() bool { return s.findLeader() != s.b })
		s.require(s.b.getStatus().IsLeftOut, "B is not left out")
		s.appendEntry()
		s.require(s.runUntil(1500*time.Millisecond, func() bool { return s.findLeader() != s.b }), "B still leads after an append")
	})
}

func TestEquallySlowMachinesChangeNothing(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.startWriter(time.Second)
		termCount := len(s.checker.leaders)
		for _, n := range s.nodes {
			n.stopRepeatedly(observationPeriod)
		}
		s.requireNever("a replica is left out, or the leader changes", func() bool { return len(s.checker.leaders) != termCount || len(s.listLeftOutNodes()) > 0 })
	})
}

func TestReplicaThatIsLeftOutLeadsIfNoOtherCan(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.linkDelay = 7 * time.Millisecond
		s.waitUntil("A is left out", func() bool { return s.a.getStatus().IsLeftOut })
		// Only A and the leader have the next entry.
		s.network.disconnectPair(s.b, s.c)
		s.appendEntry()
		s.network.connectPair(s.b, s.c)
		gap := s.measureReceiptGap(s.b.kill)
		s.require(gap < 300*time.Millisecond, "the receipt gap is %s, expected less than 300 ms", gap)
		s.a.linkDelay = 0
		s.requireRecovery()
	})
}

func TestReturningReplicaIsLeftOutUntilItIsCurrent(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.startWriter(300 * time.Millisecond)
		s.b.kill()
		s.runFor(2 * time.Second)
		s.b.start()
		s.b.process.isApplierStalled = true
		s.require(s.runUntil(time.Second, func() bool { return s.b.getStatus().IsLeftOut }), "B is not left out 1 s after its return")
		s.require(!s.runUntil(6*time.Second, func() bool { return s.findLeader() == s.b || !s.b.getStatus().IsLeftOut }), "B is taken back while it is behind")
		s.b.process.isApplierStalled = false
		s.b.process.run(s.b.process.applyBatches)
		s.waitUntilLeads(s.b)
	})
}

func TestLateLeaderOfFiveLeavesOutNoFastFollower(t *testing.T) {
	for name, hasSlowFollower := range map[string]bool{"alone": false, "beside a slow follower": true} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, options{replicaCount: 5, preferredLeader: 2}, func(s *transcript) {
				s.startWriter(time.Second)
				if hasSlowFollower {
					s.a.stopRepeatedly(time.Minute)
					s.runFor(3 * time.Second)
				}
				termCount := len(s.checker.leaders)
				s.b.linkDelay = lateLinkDelay
				isFastNode := func(id replica.NodeID) bool { return id != s.b.id && (id != s.a.id || !hasSlowFollower) }
				isWrong := s.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(s.listLeftOutNodes(), isFastNode) })
				s.require(!isWrong, "the nodes %v are left out, expected only slow ones", s.listLeftOutNodes())
				s.require(s.findLeader() != nil && isFastNode(s.findLeader().id), "no fast node leads after 5 s")
				s.require(len(s.checker.leaders) == termCount+1, "%d leaders were elected, expected 1", len(s.checker.leaders)-termCount)
			})
		})
	}
}
