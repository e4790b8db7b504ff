package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestFounderAtFeatureLevel1KeepsNoRecordWithoutAReceipt(t *testing.T) {
	o := threeLedByB
	o.hasFeatureLevel1 = true
	runWithLeader(t, o, func(s *transcript) {
		s.submitWhileIsolated(s.b)
		s.recoverAndIsolateB(0)
		s.runFor(time.Second)
		s.recoverWithoutB()
		s.requireRecovery()
	})
}

// truncateChain discards the records after lastPosition, whose loss a recovery accepts.
func (k *checker) truncateChain(lastPosition uint64) {
	k.chain, k.roots, k.frontier, k.lastReceiptPosition = k.chain[:lastPosition], k.roots[:lastPosition], proof.Frontier{}, lastPosition
	for _, record := range k.chain {
		k.frontier.Append(record.ChainHash)
	}
	maps.DeleteFunc(k.positions, func(_ string, position uint64) bool { return position > lastPosition })
}

// abandonRecordsOfA resumes B and C from a backup. A stays down, with more records than the shard has.
func (s *transcript) abandonRecordsOfA() (abandonedBackup disk) {
	backup, request, savedCount := s.createBackup(s.b), s.acceptLossAfterLatestHead(), s.savedCount
	for range 5 {
		s.appendEntry()
	}
	s.runFor(5 * time.Second)
	abandonedBackup = s.createBackup(s.a)
	s.a.cutPower()
	s.b.replaceDisk(backup)
	s.c.wipeDisk()
	s.checker.truncateChain(request.Heads[0].Size)
	s.savedCount = savedCount
	s.b.start()
	s.c.start()
	s.runFor(time.Second)
	request.LostNodes, request.Epoch = []replica.NodeID{s.a.id}, &replica.Epoch{Number: 1}
	s.requireRecoverSuccess(s.b, request)
	s.appendEntry()
	s.runFor(5 * time.Second)
	return abandonedBackup
}

// recoverBWithEmptyC makes B the founder, with an entry that no other node holds and with A named as lost.
func (s *transcript) recoverBWithEmptyC(startedNodes ...*node) {
	s.submitWhileIsolated(s.b)
	s.b.cutPower()
	s.c.wipeDisk()
	s.network.restoreAllLinks()
	for _, n := range startedNodes {
		n.start()
	}
	s.runFor(time.Second)
	request := acceptLossOfNodes(s.a)
	request.AcceptLossAfter = new(s.checker.lastReceiptPosition + 1)
	s.require(s.requireRecoverSuccess(s.b, request) == s.b, "B must be the founder")
}

func TestJoinerWithAbandonedRecordsEndsNoDeferral(t *testing.T) {
	for _, startsA := range []bool{false, true} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.abandonRecordsOfA()
			backup, laterRequest := s.createBackup(s.c), s.acceptLossAfterLatestHead()
			if startsA {
				s.recoverBWithEmptyC(s.a, s.b, s.c)
			} else {
				s.recoverBWithEmptyC(s.b, s.c)
			}
			s.network.isolateNode(s.c)
			s.runFor(5 * time.Second)
			s.require(len(s.b.getStatus().Voters) == 1, "no node must have joined B")

			s.network.isolateNode(s.b)
			s.a.wipeDisk()
			s.c.replaceDisk(backup)
			s.network.connectPair(s.a, s.c)
			s.rebootAll()
			s.runFor(5 * time.Second)
			laterRequest.LostNodes = []replica.NodeID{s.b.id}
			s.requireRecoverSuccess(s.c, laterRequest)
			s.appendEntry()
		})
	}
}

func TestJoinerWithAnAbandonedBackupEndsNoDeferral(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.replaceDisk(s.abandonRecordsOfA())
		s.recoverBWithEmptyC(s.b, s.c)
		s.c.stallDisk(3 * observationPeriod)
		requireDeferral := func() {
			s.requireNever("B applied its entry alone", func() bool { return s.checker.getSize() > s.checker.lastReceiptPosition })
		}
		requireDeferral()
		s.a.start()
		requireDeferral()
	})
}

func TestJoinerWithABackupOfTheDeferredEntriesEndsTheDeferral(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		// A stores an entry, and does not learn of its commit.
		s.network.holdLink(s.a, s.b)
		s.network.holdLink(s.c, s.b)
		s.submitNext(s.b)
		s.runFor(30 * time.Millisecond)
		s.a.kill()
		s.network.restoreAllLinks()
		s.runFor(time.Second)
		s.b.replaceDisk(s.createBackup(s.b))
		s.c.wipeDisk()
		s.a.start()
		s.c.start()
		s.runFor(time.Second)
		size, request := s.checker.getSize(), acceptLossOfNodes(s.b)
		request.AcceptLossAfter = &size
		s.require(s.requireRecoverSuccess(s.a, request) == s.a, "A must be the founder")
		s.c.stallDisk(time.Minute)
		s.runFor(time.Second)
		s.require(s.a.process.applier.GetPoint().Position < size, "A must defer the entry")
		s.b.start()
		s.runFor(5 * time.Second)
		s.require(len(s.a.getStatus().Voters) > 1, "B must have joined")
	})
}
