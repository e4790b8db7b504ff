package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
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
		s.waitUntilState(s.a, replica.StateCurrent)
		s.b.kill()
		s.network.isolateNode(s.b)
		s.requireNoElection(s.a, s.c)
		s.a.kill()
		s.a.start()
		s.requireNoElection(s.a, s.c)
		s.requireRecovery()
	})
}

func TestDeposedLeaderGetsNoAcknowledgementFromRolledBackVoter(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		image := s.a.disk
		s.network.isolateNode(s.b)
		s.b.pause(time.Hour)
		s.appendEntry()
		s.a.cutPower()
		s.a.replaceDisk(image)
		s.network.isolateNode(s.c)
		s.network.connectPair(s.a, s.b)
		s.a.start()
		s.b.resume()
		s.require(s.b.getStatus().IsLeader, "B must still believe that it leads")
		s.runFor(200 * time.Millisecond)
		s.requireNever("B issued a receipt", s.b.submitEntry(0, 0, func(response) {}).isSuccessful)
		s.requireRecovery()
	})
}

func TestOldImageFollowsMembershipBeyondRetiredPeers(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 2, preferredLeader: 1}, func(s *transcript) {
		image, d, e := s.a.disk, s.getNode(4), s.getNode(5)
		for _, step := range []struct {
			retired *node
			nodes   []replica.NodeID
		}{{s.b, []replica.NodeID{1, 3, 4}}, {s.c, []replica.NodeID{1, 4, 5}}} {
			s.addReplicaSet(step.nodes...)
			s.waitUntil("the voter is removed", func() bool { return !slices.Contains(s.a.getStatus().Voters, step.retired.id) })
			step.retired.kill()
			s.waitUntilConverged()
		}
		s.network.isolateNode(e)
		s.appendEntry()
		s.a.cutPower()
		s.a.replaceDisk(image)
		s.network.restoreAllLinks()
		s.network.isolateNode(d)
		// A, B and C do not reach the registry, so B and C keep their replicas and answer.
		for _, n := range []*node{s.a, s.b, s.c} {
			n.isRegistryFrozen = true
			n.start()
		}
		s.requireNoElection(s.a, s.b, s.c, e)
		s.require(slices.Contains(s.a.getStatus().WaitingFor, d.id), "A must wait for D")
		s.a.isRegistryFrozen = false
		s.requireRecovery()
	})
}

// With five replicas, three peers intersect every majority. That is not enough: the leader can use
// the forgotten acknowledgement after those three have answered.
func TestForgottenAcknowledgementCannotCompleteALostMajority(t *testing.T) {
	runWithLeader(t, options{replicaCount: 5, preferredLeader: 3}, func(s *transcript) {
		image, d, e := s.a.disk, s.getNode(4), s.getNode(5)
		s.network.holdLink(s.c, s.b)
		s.network.blockLink(s.c, d)
		s.network.blockLink(s.c, e)
		pending := s.submitNext(s.c)
		s.runFor(10 * time.Millisecond)
		s.a.cutPower()
		s.a.replaceDisk(image)
		s.network.disconnectPair(s.a, s.c)
		s.a.start()
		s.waitUntil("only C's answer is missing", func() bool { return len(s.a.getStatus().WaitingFor) == 1 || s.a.getStatus().CanServe })
		s.network.restoreLink(s.c, s.b)
		s.require(s.waitForResponse(pending).err == nil, "A's and B's acknowledgements must commit the entry")
		s.savedCount++
		s.network.isolateNode(s.b)
		s.network.isolateNode(s.c)
		s.requireNoElection(s.a, d, e)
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

func TestRecoverResumesShardAfterRebootWithCorruptWAL(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.network.isolateNode(s.a)
		s.appendEntry()
		s.c.corruptWAL()
		s.network.restoreAllLinks()
		s.rebootAll()
		s.requireNoElection(s.nodes...)
		s.requireRefusal(s.submitNext(s.b), entry.CodeNoQuorum)
		for _, n := range s.nodes {
			s.require(n.getStatus().NeedsRecover && strings.Contains(n.getStatus().Problem, "recover"), "node %d must name recover", n.id)
		}
		s.require(s.waitForResponse(s.a.requestRecovery(nil)).bestNode == s.b.id, "the lagging A must refer to B")
		s.requireRecovery()
	})
}

func TestRecoverResumesShardWhosePeerIsGoneForGood(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.rebootAll()
		s.c.cutPower()
		s.requireNoElection(s.a, s.b)
		s.require(strings.Contains(s.a.getStatus().Problem, "nodes [3]"), "A must name the missing node")
		s.require(s.waitForResponse(s.a.requestRecovery(nil)).err == nil, "recover must succeed")
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestRecoverIsRefusedWithALeaderOrWithoutAMajority(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		generation := s.a.getStatus().Generation
		s.requireRefusal(s.a.requestRecovery(nil), entry.CodeAlreadyExists)
		s.requireRefusal(s.b.requestRecovery(nil), entry.CodeAlreadyExists)
		s.network.isolateNode(s.a)
		s.runFor(time.Second)
		s.requireRefusal(s.a.requestRecovery(nil), entry.CodeNoQuorum)
		s.require(s.a.getStatus().State == replica.StateCurrent, "a refused recovery must change nothing")
		s.requireRecovery()
		s.require(s.a.getStatus().Generation == generation, "the generation must not change")
	})
}

func TestShardIsFoundedOnlyWhenEveryNodeHasAnswered(t *testing.T) {
	runTranscript(t, options{replicaCount: 3}, func(s *transcript) {
		s.c.kill()
		s.requireNoElection(s.a, s.b)
		s.requireRecovery()
	})
}

func TestWipedShardIsNotFoundedAgain(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runWithLeader(t, options{replicaCount: replicaCount, preferredLeader: 1}, func(s *transcript) {
			for _, n := range s.nodes {
				n.wipeDisk()
			}
			s.rebootAll()
			s.requireNoElection(s.nodes...)
			s.require(s.a.getStatus().NeedsRecover, "status must ask for an operator")
		})
	}
}

func TestRestoredBackupServesNothingUntilReconciled(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		backup := disk{
			stored:     s.a.process.records,
			applyState: replica.EncodeRestoredState(s.a.process.applier.GetVerifier()),
			placement:  s.placement,
		}
		s.a.replaceDisk(backup)
		s.b.wipeDisk()
		s.c.wipeDisk()
		s.rebootAll()
		s.requireNever("a restored replica served", func() bool { return s.a.getStatus().CanServe })
		s.requireRefusal(s.a.requestRecovery(nil), entry.CodeNotReady)

		p, size := s.a.process, s.checker.getSize()
		_, err := p.applier.Reconcile(size+1, entry.Hash{}, p)
		s.require(entry.GetCode(err) == entry.CodeTruncated, "a newer head gave %v", err)
		_, err = p.applier.Reconcile(size, entry.Hash{1}, p)
		s.require(entry.GetCode(err) == entry.CodeForkDetected, "a different head gave %v", err)
		reconciliation, err := p.applier.Reconcile(size, s.checker.roots[size-1], p)
		s.require(err == nil, "the newest head gave %v", err)
		s.require(s.waitForResponse(s.a.requestRecovery(reconciliation)).err == nil, "recover must succeed")
		s.requireRecovery()
	})
}

func TestRestoredBackupRejoinsALiveShard(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		p := s.a.process
		backup := disk{stored: slices.Clip(p.records), applyState: replica.EncodeRestoredState(p.applier.GetVerifier()), placement: s.placement}
		receipt := s.appendEntry()
		s.a.replaceDisk(backup)
		s.a.start()
		s.waitUntil("A serves", func() bool { return s.a.getStatus().CanServe })
		s.require(s.a.getStatus().AppliedPosition >= receipt.position, "A served before it had caught up")
	})
}
