package simulation

import (
	"fmt"
	"testing"
	"time"
)

// runAtEachJoinDelay runs script with delays that cover the time from a recovery until it accepts appends.
func runAtEachJoinDelay(t *testing.T, script func(s *transcript, delay time.Duration)) {
	t.Helper()
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += *delayStep {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			runWithLeader(t, threeLedByB, func(s *transcript) { script(s, delay) })
		})
	}
}

// recoverAndIsolateB runs recover on B with A named as lost, and isolates B after delay.
func (s *transcript) recoverAndIsolateB(delay time.Duration) {
	s.network.isolateNode(s.a)
	s.network.connectPair(s.b, s.c)
	s.rebootAll()
	s.runFor(time.Second)
	s.require(s.requireRecoverSuccess(s.b, acceptLossOfNodes(s.a)) == s.b, "B must be the founder")
	s.runFor(delay)
	s.require(delay < 380*time.Millisecond || s.b.getStatus().AcceptsAppends, "the longest delay must end after the join")
	s.network.isolateNode(s.b)
}

// recoverWithoutB restarts B and C for some seeds, and gets a receipt from A and C.
func (s *transcript) recoverWithoutB() {
	if s.options.seed > 0 {
		s.rebootAll()
	}
	s.network.connectPair(s.a, s.c)
	s.runFor(5 * time.Second)
	s.requireRecoverSuccess(s.a, acceptLossOfNodes(s.b))
	s.appendEntry()
}

// submitWhileIsolated gives leader an entry that no other node holds.
func (s *transcript) submitWhileIsolated(leader *node) {
	s.network.isolateNode(leader)
	s.submitNext(leader)
	s.runFor(30 * time.Millisecond)
}

// The checker reports a fork if B has applied a record that the later recovery lacks.
func TestFounderThatIsNamedAsLostKeepsNoRecordWithoutAReceipt(t *testing.T) {
	runAtEachJoinDelay(t, func(s *transcript, delay time.Duration) {
		s.submitWhileIsolated(s.b)
		s.recoverAndIsolateB(delay)
		s.recoverWithoutB()
		s.requireRecovery()
	})
}

func TestFounderAppliesNoEntryThatALaterTermOfTheOldGenerationReplaces(t *testing.T) {
	runAtEachJoinDelay(t, func(s *transcript, delay time.Duration) {
		s.submitWhileIsolated(s.b)
		s.waitUntil("A or C leads", func() bool { return s.a.getStatus().IsLeader || s.c.getStatus().IsLeader })
		if s.c.getStatus().IsLeader {
			s.a, s.c = s.c, s.a
		}
		s.c.cutPower()
		s.runFor(30 * time.Millisecond)
		s.recoverAndIsolateB(delay)
		s.recoverWithoutB()
		s.requireRecovery()
	})
}

func TestJoinerKeepsAnInheritedReceiptWhenTheFounderIsLost(t *testing.T) {
	runAtEachJoinDelay(t, func(s *transcript, delay time.Duration) {
		s.network.isolateNode(s.a)
		s.appendEntry()
		s.recoverAndIsolateB(delay)
		s.b.wipeDisk()
		s.recoverWithoutB()
		s.requireRecovery()
	})
}

func TestJoinerThatHasAppliedAnInheritedEntryJoins(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.kill()
		receipt := s.appendEntry()
		s.waitUntil("C has applied the entry", func() bool { return s.c.getStatus().AppliedPosition == receipt.position })
		s.b.cutPower()
		s.b.start()
		s.runFor(5 * time.Second)
		s.require(s.b.getStatus().AppliedPosition < receipt.position, "B must have lost its commit index")
		s.require(s.requireRecoverSuccess(s.b, acceptLossOfNodes(s.a)) == s.b, "B must be the founder")
		s.appendEntry()
	})
}
