package simulation

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/replica"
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
		s.require(s.waitForResponse(s.a.requestRecovery(nil)).err == nil, "recover must succeed")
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
