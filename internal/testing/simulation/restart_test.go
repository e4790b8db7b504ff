package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

var threeLedByB = options{replicaCount: 3, preferredLeader: 2}

// commitWithoutC commits an entry on A and B only, applies loseData to A, and leaves A alone with
// the lagging C. loseData receives an image of A's disk from before the entry.
func (s *transcript) commitWithoutC(loseData func(image disk)) {
	image := s.a.disk
	s.network.isolateNode(s.c)
	s.appendEntry()
	loseData(image)
	s.network.isolateNode(s.b)
	s.network.connectPair(s.a, s.c)
	s.a.start()
}

func TestReplicaThatLostDataElectsNoLaggingPeer(t *testing.T) {
	for name, test := range map[string]struct {
		loseData func(*node, disk)
		state    replica.State
	}{
		"wiped":                 {func(n *node, _ disk) { n.wipeDisk() }, replica.StateStale},
		"wiped and rebooted":    {func(n *node, _ disk) { n.cutPower(); n.wipeDisk() }, replica.StateStale},
		"corrupt WAL":           {func(n *node, _ disk) { n.corruptWAL() }, replica.StateStale},
		"old image with marker": {(*node).replaceDisk, replica.StateStale},
		"old image and reboot":  {func(n *node, image disk) { n.cutPower(); n.replaceDisk(image) }, replica.StateUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				s.commitWithoutC(func(image disk) { test.loseData(s.a, image) })
				s.requireNoElection(s.a, s.c)
				status := s.a.getStatus()
				s.require(status.State == test.state && !status.CanServe, "A must be %s and serve nothing", test.state)
				s.requireRecovery()
			})
		})
	}
}

func TestUnconfirmedReplicaStaysUnconfirmedAcrossRestart(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.commitWithoutC(func(image disk) { s.a.cutPower(); s.a.replaceDisk(image) })
		s.runFor(time.Second)
		s.a.process.run(s.a.process.replica.Rewrite)
		s.runFor(time.Second)
		s.a.kill()
		s.a.start()
		s.requireNoElection(s.a, s.c)
		s.require(slices.Equal(s.a.getStatus().WaitingFor, []replica.NodeID{s.b.id}), "A must wait for B")
		s.requireRecovery()
	})
}

func TestConfirmedReplicaDoesNotCampaignOrVoteBelowItsFloor(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.commitWithoutC(func(image disk) { s.a.cutPower(); s.a.replaceDisk(image) })
		s.network.connectPair(s.a, s.b)
		s.waitUntilCurrent(s.a)
		s.b.kill()
		s.network.isolateNode(s.b)
		s.requireNoElection(s.a, s.c)
		s.a.kill()
		s.a.start()
		s.requireNoElection(s.a, s.c)
		s.requireRecovery()
	})
}

func TestRebootedReplicaOfFiveRejoinsWhileAnotherIsDown(t *testing.T) {
	runWithLeader(t, options{replicaCount: 5, preferredLeader: 3}, func(s *transcript) {
		s.b.cutPower()
		s.a.cutPower()
		s.a.start()
		s.waitUntil("A serves", func() bool { return s.a.getStatus().CanServe })
		s.requireRecovery()
	})
}

func TestRestartedProcessResumesAppendsWithoutThirdReplica(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.kill()
		s.c.kill()
		s.runFor(10 * time.Millisecond)
		s.requireRefusal(s.submitNext(s.b), entry.CodeNoQuorum)
		s.runFor(observationPeriod)
		s.requireRefusal(s.submitNext(s.b), entry.CodeNoQuorum)
		s.require(!s.b.getStatus().NeedsRecover, "stopped processes are no reason to recover")
		s.a.start()
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestPowerLossOnAllNodesKeepsEveryReceipt(t *testing.T) {
	for replicaCount := 1; replicaCount <= 7; replicaCount++ {
		runWithLeader(t, options{replicaCount: replicaCount, preferredLeader: 1}, func(s *transcript) {
			s.startWriter(time.Millisecond).limit = 40
			for range 3 {
				s.appendEntry()
				s.rebootAll()
			}
			s.requireRecovery()
		})
	}
}
