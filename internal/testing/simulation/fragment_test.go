package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// saveOnlyInLogs saves entryCount entries, and kills nodes with their stores as they were before. It
// returns the entries' bytes.
func (s *transcript) saveOnlyInLogs(entryCount int, afterEach func(index int), nodes ...*node) (entries [][]byte) {
	for _, n := range nodes {
		s.waitUntil("no sync of the store is running", func() bool { return !n.process.isStoring })
		n.process.isStoring = true
	}
	for index := range entryCount {
		position := s.appendEntry().position
		entries = append(entries, s.b.process.records[position-1].Data)
		afterEach(index)
	}
	for _, n := range nodes {
		n.kill()
	}
	return entries
}

func (n *node) loseRecordsWith(data []byte) {
	image := n.disk
	image.records = slices.DeleteFunc(slices.Clone(image.records), func(record []byte) bool { return bytes.Contains(record, data) })
	image.epoch, image.hasLostWrites = 0, true
	n.replaceDisk(image)
}

// rewriteAndRestart runs n alone until it has replaced its WAL records.
func (s *transcript) rewriteAndRestart(n *node) {
	n.start()
	s.runFor(observationPeriod)
	n.process.run(n.process.replica.Rewrite)
	s.runFor(observationPeriod)
	n.kill()
}

func TestRecoverMergesLogsThatLackDifferentEntries(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.c.kill()
		entries := s.saveOnlyInLogs(6, func(int) {}, s.a, s.b)
		s.a.loseRecordsWith(entries[0])
		s.a.loseRecordsWith(entries[4])
		s.b.loseRecordsWith(entries[2])
		s.rewriteAndRestart(s.a)
		s.rewriteAndRestart(s.b)
		s.a.start()
		s.b.start()
		s.requireNoElection(s.nodes...)
		s.waitForResponse(s.a.requestRecovery(&replica.RecoveryRequest{LostNodes: []replica.NodeID{s.c.id}, AcceptLossAfter: new(s.checker.getSize())}))
		s.requireRecovery()
	})
}

func TestRecoverUsesTheLogOfAReplicaThatLostItsStore(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(observationPeriod)
		s.saveOnlyInLogs(4, func(index int) {
			if index == 1 {
				s.c.kill()
			}
		}, s.a, s.b)
		s.a.disk.stored, s.a.disk.applyState = nil, nil
		s.b.wipeDisk()
		s.rewriteAndRestart(s.a)
		s.a.start()
		s.c.start()
		s.requireNoElection(s.nodes...)
		s.require(s.waitForResponse(s.c.requestRecovery(acceptLossOfNodes(s.b))).err == nil, "recover must succeed")
		s.requireRecovery()
	})
}

func TestReplicaThatMissedALossyRecoveryKeepsItsEntries(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.c.kill()
		entries := s.saveOnlyInLogs(3, func(int) {}, s.a, s.b)
		s.a.wipeDisk()
		s.a.start()
		s.c.start()
		s.requireNoElection(s.nodes...)
		s.require(s.waitForResponse(s.c.requestRecovery(acceptLossOfNodes(s.b))).err == nil, "recover must succeed")
		s.waitUntilCurrent(s.a)
		for range 2 {
			s.rewriteAndRestart(s.b)
			s.require(bytes.Contains(bytes.Join(s.b.disk.records, nil), entries[2]), "B must keep the only copy of the last entry")
		}
	})
}

// leaveReplacementInFragmentsOfA leaves the isolated B with an entry that a later leader has replaced. Only A's
// write-ahead log has that leader's receipts, and A has lost the records before them.
func (s *transcript) leaveReplacementInFragmentsOfA() {
	s.runFor(observationPeriod)
	for _, n := range []*node{s.a, s.c} {
		s.waitUntil("no sync of the store is running", func() bool { return !n.process.isStoring })
		n.process.isStoring = true
	}
	s.submitWhileIsolated(s.b)
	s.waitUntil("B has stepped down, and A or C leads", func() bool {
		return !s.b.getStatus().IsLeader && (s.a.getStatus().IsLeader || s.c.getStatus().IsLeader)
	})
	s.appendEntry()
	s.appendEntry()
	s.a.kill()
	s.a.disk.stored, s.a.disk.applyState = nil, nil
	s.c.wipeDisk()
	s.rewriteAndRestart(s.a)
	s.network.restoreAllLinks()
	s.a.start()
	s.c.start()
}

func TestRecoverUsesTheFragmentThatReplacedTheEndOfALog(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.leaveReplacementInFragmentsOfA()
		s.b.cutPower()
		s.b.start()
		s.requireNoElection(s.nodes...)
		s.requireRecoverSuccess(s.b, s.acceptLossAfterLatestHead())
		s.requireRecovery()
	})
}

func TestAcceptedLossGivesUpNoFragmentThatReplacesTheEndOfARunningLog(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.leaveReplacementInFragmentsOfA()
		s.requireNoElection(s.nodes...)
		size := s.checker.getSize()
		s.requireRecoverRefusal(s.b, nil, entry.CodeUnsafeChange, fmt.Sprint("--accept-loss-after nl=", size-1))
		// The freeze lets the log take fragments.
		s.requireRecoverRefusal(s.b, &replica.RecoveryRequest{AcceptLossAfter: new(size - 1)}, entry.CodeUnsafeChange, fmt.Sprint("--accept-loss-after nl=", size))
		s.requireRecoverSuccess(s.b, &replica.RecoveryRequest{AcceptLossAfter: &size})
		s.requireRecovery()
	})
}

// A receipt's position and chain hash depend on each earlier entry, and no disk has the missing one.
func TestRecoverKeepsTheReceiptsAfterAGapInEveryLog(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.c.kill()
		gapPosition := s.checker.getSize() + 2
		entries := s.saveOnlyInLogs(4, func(int) {}, s.a, s.b)
		s.a.loseRecordsWith(entries[1])
		s.b.loseRecordsWith(entries[1])
		for _, n := range s.nodes {
			n.start()
		}
		s.requireNoElection(s.nodes...)
		// Neither the default nor an earlier head gives them up.
		const refusal = "hold entries that may be receipts after position"
		s.requireRecoverRefusal(s.b, nil, entry.CodeUnsafeChange, refusal)
		s.requireRecoverRefusal(s.b, &replica.RecoveryRequest{AcceptsLossAfterHeads: true}, entry.CodeUnsafeChange, refusal)
		var err error
		if result := s.waitForResponse(s.b.requestRecovery(s.acceptLossAfterLatestHead())); result.err != nil {
			err = result.err
		}
		testutil.ExpectFailure(t, fmt.Sprintf("lacks positions %d to %d", gapPosition, gapPosition+2), err)
	})
}
