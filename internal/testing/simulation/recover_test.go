package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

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

func TestRecoverUsesTheLogsOfReplicasThatLostWrites(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.c.kill()
		s.appendEntry()
		for _, n := range []*node{s.a, s.b} {
			n.kill()
			n.marker++
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.requireNoElection(s.nodes...)
		s.require(s.waitForResponse(s.c.requestRecovery(&replica.RecoveryRequest{AcceptLossAfter: new(s.checker.getSize())})).bestNode != 0, "the lagging C must refer to another node")
		s.requireRecovery()
	})
}

func TestRecoverResumesShardWhosePeerIsGoneForGood(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.rebootAll()
		s.c.cutPower()
		s.requireNoElection(s.a, s.b)
		s.require(strings.Contains(s.a.getStatus().Problem, "nodes [3]"), "A must name the missing node")
		s.requireRecoverRefusal(s.a, nil, entry.CodeUnsafeChange, "--lost-node nl-3")
		s.require(s.waitForResponse(s.a.requestRecovery(acceptLossOfNodes(s.c))).err == nil, "recover must succeed")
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

		size := s.checker.getSize()
		s.requireRefusal(s.a.requestRecovery(acceptLossAfterHead(size+1, entry.Hash{})), entry.CodeTruncated)
		s.requireRefusal(s.a.requestRecovery(acceptLossAfterHead(size, entry.Hash{1})), entry.CodeForkDetected)
		s.require(s.waitForResponse(s.a.requestRecovery(acceptLossAfterHead(size, s.checker.roots[size-1]))).err == nil, "recover must succeed")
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
