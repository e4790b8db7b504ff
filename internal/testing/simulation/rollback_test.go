package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// Each test in this file fails if one clause of the restart rule is removed.

func (n *node) rebootFromImage(image disk) {
	n.cutPower()
	n.replaceDisk(image)
	n.start()
}

// waitUntilWaitsFor waits until the answer of missing is the only one that n lacks.
func (s *transcript) waitUntilWaitsFor(n, missing *node) {
	s.waitUntil("one answer is missing", func() bool { return slices.Equal(n.getStatus().WaitingFor, []replica.NodeID{missing.id}) })
}

func TestDeposedLeaderGetsNoAcknowledgementFromRolledBackVoter(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		image := s.a.disk
		s.network.isolateNode(s.b)
		s.b.pause(time.Hour)
		s.appendEntry()
		s.a.rebootFromImage(image)
		s.waitUntilWaitsFor(s.a, s.b)
		s.network.isolateNode(s.c)
		s.network.connectPair(s.a, s.b)
		s.b.resume()
		s.waitUntilCurrent(s.a)
		s.require(s.b.getStatus().IsLeader, "B must still believe that it leads")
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

func TestRolledBackVoterDoesNotVoteTwiceInATerm(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		image, term := s.a.disk, s.a.getStatus().Term
		s.b.kill()
		s.waitUntil("C campaigns", func() bool { return s.c.getStatus().Term > term })
		s.network.holdLink(s.a, s.c)
		s.runFor(10 * time.Millisecond)
		toC := &s.network.links[s.a.id][s.c.id]
		delayedVote := toC.held
		*toC = link{}

		s.network.isolateNode(s.b)
		s.a.rebootFromImage(image)
		s.waitUntilWaitsFor(s.a, s.b)
		s.c.pause(time.Hour)
		s.require(s.c.getStatus().Term == term+1 && !s.c.getStatus().IsLeader, "C must still be a candidate")
		for _, deliver := range delayedVote {
			deliver()
		}
		s.network.isolateNode(s.c)
		s.network.connectPair(s.a, s.b)
		s.b.start()
		s.a.process.monitor.SetDeclinesLeadership(true)
		s.waitUntil("there is a leader", func() bool { return s.findLeader() != nil })
		s.require(s.findLeader().getStatus().Term > term+1, "A voted again in the term of its delayed vote")
		s.requireRecovery()
	})
}

func TestRolledBackLogWithOtherEntriesIsNotCommittedByHeartbeat(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, preferredLeader: 1}, func(s *transcript) {
		s.network.isolateNode(s.a)
		s.a.submitEntry(0, 0, func(response) {})
		s.a.submitEntry(0, 1, func(response) {})
		s.runFor(10 * time.Millisecond)
		image := s.a.disk
		s.waitUntilLeads(s.b)
		s.appendEntry()
		s.network.restoreAllLinks()
		s.waitUntilConverged()
		raftID := s.a.getStatus().RaftID
		s.a.rebootFromImage(image)
		s.waitUntil("A takes a new Raft ID", func() bool { return !slices.Contains([]uint64{0, raftID}, s.a.getStatus().RaftID) })
		s.requireRecovery()
	})
}

func TestOldImageWaitsForVotersThatWereAddedSince(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 2, preferredLeader: 1}, func(s *transcript) {
		image, d, e := s.a.disk, s.getNode(4), s.getNode(5)
		s.addReplicaSet(1, 2, 3, 4)
		s.waitUntilConverged()
		s.addReplicaSet(1, 2, 3, 4, 5)
		s.waitUntilConverged()
		s.network.isolateNode(s.b)
		s.network.isolateNode(s.c)
		s.appendEntry()
		s.network.restoreAllLinks()
		s.network.isolateNode(d)
		s.network.isolateNode(e)
		s.a.rebootFromImage(image)
		s.requireNoElection(s.a, s.b, s.c)
		s.requireRecovery()
	})
}

func TestOldImageWaitsForAVoterWhosePromotionNoPeerHasApplied(t *testing.T) {
	runWithLeader(t, options{replicaCount: 2, spareCount: 1, preferredLeader: 1}, func(s *transcript) {
		image := s.a.disk
		s.addReplicaSet(1, 2, 3)
		s.waitUntil("B holds C's promotion", func() bool {
			status := s.b.getStatus()
			return len(status.Learners) == 1 && status.LastIndex > status.CommitIndex
		})
		s.network.blockLink(s.a, s.b)
		s.appendEntry()
		s.a.cutPower()
		s.network.restoreAllLinks()
		s.network.isolateNode(s.c)
		s.a.rebootFromImage(image)
		s.requireNoElection(s.a, s.b)
		s.requireRecovery()
	})
}

func TestRebootedReplicaWaitsForAVoterThatMayNotKnowOfItsRemoval(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.addReplicaSet(1, 2)
		s.waitUntil("B applies C's removal", func() bool { return len(s.b.getStatus().Voters) == 2 })
		s.network.isolateNode(s.c)
		s.a.cutPower()
		s.a.start()
		s.requireNever("A confirmed its disk", func() bool { return s.a.getStatus().State == replica.StateCurrent })
		s.requireRecovery()
	})
}

func TestImageOfTheFounderAloneKeepsItsFloorAcrossRestart(t *testing.T) {
	runTranscript(t, options{replicaCount: 3}, func(s *transcript) {
		s.waitUntil("A has two learners", func() bool { return len(s.a.getStatus().Learners) == 2 })
		image := s.a.disk
		s.network.isolateNode(s.b)
		s.appendEntry()
		s.a.rebootFromImage(image)
		s.waitUntilCurrent(s.a)
		s.network.isolateNode(s.c)
		s.network.connectPair(s.a, s.b)
		s.runFor(time.Second)
		s.a.kill()
		s.a.start()
		s.requireNoElection(s.a, s.b)
		s.requireRecovery()
	})
}
