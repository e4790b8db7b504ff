package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// runWithBareMajority runs script on shards of 5 and of 7 replicas, of which only a majority votes. The
// other nodes answer queries, but their disks are stalled. minority holds the leader and further voters.
func runWithBareMajority(t *testing.T, script func(s *transcript, minority, otherVoters []*node)) {
	t.Helper()
	for _, replicaCount := range []int{5, 7} {
		runTranscript(t, options{replicaCount: replicaCount, preferredLeader: 1}, func(s *transcript) {
			voterCount := replicaCount/2 + 1
			for _, n := range s.nodes[voterCount:] {
				n.stallDisk(time.Hour)
			}
			s.appendEntry()
			s.runFor(time.Second)
			s.require(len(s.a.getStatus().Voters) == voterCount && s.findLeader() == s.a, "A must lead %d voters", voterCount)
			script(s, s.nodes[:voterCount-1], s.nodes[voterCount-1:voterCount])
		})
	}
}

func TestMinorityOfTheSetIssuesNoReceiptAsAMajorityOfTheVoters(t *testing.T) {
	runWithBareMajority(t, func(s *transcript, _, otherVoters []*node) {
		otherVoters[0].stallDisk(time.Hour)
		s.requireNever("a minority issued a receipt", s.submitNext(s.a).isSuccessful)
		s.requireRecovery()
	})
}

func TestRollbackOfAMajorityOfTheVotersLosesNoReceipt(t *testing.T) {
	runWithBareMajority(t, func(s *transcript, minority, otherVoters []*node) {
		var images []disk
		for _, n := range minority {
			images = append(images, n.disk)
		}
		for _, n := range excludeNodes(s.nodes, minority) {
			s.network.blockLink(s.a, n)
		}
		pending := s.a.submitEntry(0, 0, func(response) {})
		if !s.runUntil(100*time.Millisecond, pending.isSuccessful) {
			s.network.restoreLink(s.a, otherVoters[0])
			s.waitUntil("the entry has a receipt", pending.isSuccessful)
		}
		for i, n := range minority {
			n.rebootFromImage(images[i])
		}
		s.requireRecovery()
	})
}

func TestBareMajorityResumesAfterARebootWithoutTheOtherNodes(t *testing.T) {
	runWithBareMajority(t, func(s *transcript, minority, otherVoters []*node) {
		s.rebootAll()
		for _, n := range excludeNodes(excludeNodes(s.nodes, minority), otherVoters) {
			n.cutPower()
		}
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestRecoverResumesAppendsOnThreeOfFiveNodes(t *testing.T) {
	runWithLeader(t, options{replicaCount: 5, preferredLeader: 1}, func(s *transcript) {
		s.rebootAll()
		s.getNode(4).cutPower()
		s.getNode(5).cutPower()
		s.runFor(time.Second)
		s.require(s.waitForResponse(s.a.requestRecovery(acceptLossOfNodes(s.nodes[3:]...))).err == nil, "recover must succeed")
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestRemovalOfTwoWipedVotersKeepsAQuorumOfThree(t *testing.T) {
	runWithLeader(t, options{replicaCount: 5, preferredLeader: 1}, func(s *transcript) {
		for _, id := range []replica.NodeID{4, 5} {
			n := s.getNode(id)
			n.wipeDisk()
			n.start()
			n.stallDisk(time.Hour)
		}
		s.waitUntil("both voters are removed", func() bool { return len(s.a.getStatus().Voters) == 3 })
		s.appendEntry()
		s.c.stallDisk(time.Hour)
		s.requireNever("two replicas issued a receipt", s.submitNext(s.a).isSuccessful)
		s.requireRecovery()
	})
}

func TestProvisionalVotersThatAreBothRolledBackDoNotRepeatATerm(t *testing.T) {
	runTranscript(t, options{replicaCount: 5}, func(s *transcript) {
		for _, n := range s.nodes[2:] {
			n.stallDisk(time.Hour)
		}
		s.waitUntil("B votes", func() bool { return len(s.b.getStatus().Voters) == 2 })
		s.runFor(time.Second)
		imageA, imageB := s.a.disk, s.b.disk
		// rebootFromImages returns the generation and term of the next leader. No other node hears of them.
		rebootFromImages := func() [2]uint64 {
			s.a.cutPower()
			s.b.cutPower()
			s.network.restoreAllLinks()
			s.a.rebootFromImage(imageA)
			s.b.rebootFromImage(imageB)
			s.waitUntil("A and B are confirmed or join", func() bool {
				return !slices.ContainsFunc(s.nodes[:2], func(n *node) bool {
					return n.process.replica == nil || n.getStatus().State == replica.StateUnconfirmed
				})
			})
			for _, n := range s.nodes[2:] {
				s.network.isolateNode(n)
			}
			s.waitUntil("A or B leads", func() bool { return s.a.getStatus().IsLeader || s.b.getStatus().IsLeader })
			status := s.a.getStatus()
			if !status.IsLeader {
				status = s.b.getStatus()
			}
			return [2]uint64{status.Generation, status.Term}
		}
		first := rebootFromImages()
		s.require(rebootFromImages() != first, "generation %d had term %d twice", first[0], first[1])
		s.requireRecovery()
	})
}

func TestHalfOfAnEvenSetIssuesNoReceipt(t *testing.T) {
	for _, replicaCount := range []int{4, 6} {
		runWithLeader(t, options{replicaCount: replicaCount, preferredLeader: 1}, func(s *transcript) {
			wiped := s.nodes[replicaCount-1]
			wiped.wipeDisk()
			wiped.start()
			wiped.stallDisk(time.Hour)
			s.waitUntil("the wiped voter is removed", func() bool { return len(s.a.getStatus().Voters) < replicaCount })
			s.appendEntry()
			for _, n := range s.nodes[replicaCount/2:] {
				n.kill()
			}
			s.requireNever("half of the set issued a receipt", s.submitNext(s.a).isSuccessful)
			s.requireRecovery()
		})
	}
}

func TestReplicaOfFourForgetsNoHeadThatItSigned(t *testing.T) {
	runWithLeader(t, options{replicaCount: 4, preferredLeader: 1}, func(s *transcript) {
		position := s.checker.getSize() + 1
		s.submitNext(s.a)
		s.waitUntil("B signs the head", func() bool { return s.b.getStatus().AppliedPosition == position })
		s.b.cutPower()
		s.network.isolateNode(s.b)
		s.b.start()
		s.waitUntil("B applies the entry again without a leader", func() bool { return s.b.getStatus().AppliedPosition == position })
		s.requireRecovery()
	})
}

func TestOneStalledDiskOfFourStopsNoReceipt(t *testing.T) {
	for _, stalled := range []replica.NodeID{1, 2} {
		runWithLeader(t, options{replicaCount: 4, preferredLeader: 1}, func(s *transcript) {
			s.getNode(stalled).stallDisk(time.Hour)
			s.requireHead(s.c)
			s.requireRecovery()
		})
	}
}
