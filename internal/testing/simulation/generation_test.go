package simulation

import (
	"slices"
	"testing"
	"time"
)

const tenYears = 10 * 365 * 24 * time.Hour

// abandonFounding lets A found the shard with its clock ten years ahead, unknown to B and C. It returns
// A's disk of that time, after the shard has been founded again with the right time and has a receipt.
func (s *transcript) abandonFounding() disk {
	s.a.clockError = tenYears
	s.waitUntil("A starts a generation", func() bool { return s.a.getStatus().Generation != 0 })
	s.network.isolateNode(s.a)
	s.waitUntil("A leads", func() bool { return s.a.getStatus().IsLeader })
	image := s.a.disk
	s.a.wipeDisk()
	s.a.clockError = 0
	s.requireRecovery()
	return image
}

// abandonRecovery runs recover on A, whose clock is ten years ahead, and cuts A off before B hears of
// the generation. Then B and C recover without A, and issue a receipt.
func (s *transcript) abandonRecovery() {
	s.a.clockError = tenYears
	s.network.isolateNode(s.c)
	s.rebootAll()
	s.runFor(time.Second)
	s.require(s.waitForResponse(s.a.requestRecovery(acceptLossOfNodes(s.c))).err == nil, "recover must succeed on A")
	s.network.connectPair(s.b, s.c)
	s.network.isolateNode(s.a)
	s.runFor(time.Second)
	s.require(s.waitForResponse(s.b.requestRecovery(acceptLossOfNodes(s.a))).err == nil, "recover must succeed on B")
	s.appendEntry()
}

// recoverOnAdvice waits until a node advises recover, and runs it there.
func (s *transcript) recoverOnAdvice() {
	needsRecover := func(n *node) bool { return n.getStatus().NeedsRecover }
	s.waitUntil("status advises recover", func() bool { return slices.ContainsFunc(s.nodes, needsRecover) })
	s.nodes[slices.IndexFunc(s.nodes, needsRecover)].requestRecovery(nil)
}

func TestImageOfAnAbandonedGenerationWithAHigherNumberLosesNoReceipt(t *testing.T) {
	runTranscript(t, options{replicaCount: 3}, func(s *transcript) {
		s.a.replaceDisk(s.abandonFounding())
		s.rebootAll()
		s.requireNoElection(s.nodes...)
		s.recoverOnAdvice()
		s.requireRecovery()
	})
}

func TestFounderOfAnAbandonedGenerationWithAHigherNumberRejoins(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.abandonRecovery()
		s.requireRecovery()
	})
}

func TestAbandonedGenerationDoesNotResumeWithAWipedNode(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.abandonRecovery()
		s.network.isolateNode(s.c)
		s.b.wipeDisk()
		s.b.start()
		s.network.connectPair(s.a, s.b)
		s.requireNever("A accepted appends without C's receipt", func() bool { return s.a.getStatus().AcceptsAppends })
		s.network.restoreAllLinks()
		s.recoverOnAdvice()
		s.requireRecovery()
	})
}

func TestOneWrongClockOfTwoMovesNoLogTime(t *testing.T) {
	runWithLeader(t, options{replicaCount: 2, preferredLeader: 1}, func(s *transcript) {
		s.b.clockError = tenYears
		s.runFor(time.Second)
		s.appendEntry()
	})
}

func TestLastClockReadingOfADeadNodeMovesNoLogTime(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.c.clockError = tenYears
		s.runFor(time.Second)
		s.c.kill()
		s.runFor(time.Second)
		s.a.clockError, s.c.clockError = tenYears, 0
		s.runFor(3 * time.Second)
		s.appendEntry()
	})
}

// recoverOnOppositeNodes gives the leader B an entry that no other node holds. It then runs recover on
// first and on second, each with the other named as lost, and leaves both cut off before C has joined.
func (s *transcript) recoverOnOppositeNodes(first, second *node) {
	s.network.isolateNode(s.b)
	s.submitNext(s.b)
	s.runFor(30 * time.Millisecond)
	s.rebootAll()
	s.network.isolateNode(s.a)
	for _, pair := range [][2]*node{{first, second}, {second, first}} {
		s.network.connectPair(pair[0], s.c)
		s.runFor(time.Second)
		s.require(s.waitForResponse(pair[0].requestRecovery(acceptLossOfNodes(pair[1]))).err == nil, "recover must succeed on node %d", pair[0].id)
		s.network.isolateNode(pair[0])
	}
	s.runFor(time.Second)
}

func TestEarlierRecoveryDoesNotOverrideALaterOne(t *testing.T) {
	for _, restartsC := range []bool{false, true} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.recoverOnOppositeNodes(s.a, s.b)
			if restartsC {
				s.c.kill()
				s.c.start()
			}
			s.network.connectPair(s.a, s.c)
			s.requireNever("A accepted appends", func() bool { return s.a.getStatus().AcceptsAppends })
			s.require(slices.Contains(s.a.getStatus().WaitingFor, s.b.id), "A must name B as the node that it waits for")
			s.requireRecovery()
		})
	}
}
