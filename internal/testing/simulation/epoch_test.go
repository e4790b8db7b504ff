package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// futureEpochNumber is above the clocks, which therefore do not raise it.
const futureEpochNumber = 1 << 50

// recoverWithEpoch restores A, empties the other disks, and recovers without lostNodes. It returns the position of the backup.
func (s *transcript) recoverWithEpoch(number uint64, lostNodes ...*node) uint64 {
	s.appendEntry()
	s.waitUntilConverged()
	backup, request := s.createBackup(s.a), s.acceptLossAfterLatestHead()
	for _, n := range s.nodes {
		n.kill()
	}
	s.a.replaceDisk(backup)
	s.b.wipeDisk()
	s.c.wipeDisk()
	for _, n := range s.nodes {
		if slices.Contains(lostNodes, n) {
			request.LostNodes = append(request.LostNodes, n.id)
		} else {
			n.start()
		}
	}
	s.runFor(time.Second)
	request.Epoch = &replica.Epoch{Number: number}
	s.requireRecoverSuccess(s.a, request)
	return request.Heads[0].Size
}

func (s *transcript) listEpochs() (positions, numbers []uint64) {
	for _, record := range s.checker.chain {
		if record.Entry.Kind == entry.KindEpoch {
			positions, numbers = append(positions, record.Position), append(numbers, record.Entry.Epoch.Number)
		}
	}
	return positions, numbers
}

func TestEpochPrecedesEveryNewEntryDespiteARestartOfTheFounder(t *testing.T) {
	for _, delay := range []time.Duration{20, 50, 100, 200, 400} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			basePosition := s.recoverWithEpoch(futureEpochNumber)
			s.waitUntil("the generation is durable", func() bool { return s.a.getStatus().IsLeader })
			s.runFor((delay - 20) * time.Millisecond)
			s.a.kill()
			s.a.start()
			s.appendEntry()
			positions, numbers := s.listEpochs()
			s.require(slices.Equal(positions, []uint64{basePosition + 1}) && numbers[0] == futureEpochNumber, "epochs %v are at positions %v, expected %d at %d", numbers, positions, futureEpochNumber, basePosition+1)
		})
	}
}

func TestRecoveryThatNoMajorityJoinsLeavesNoEpoch(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		basePosition := s.recoverWithEpoch(futureEpochNumber)
		s.network.isolateNode(s.a)
		s.requireNever("the founder applied a record alone", func() bool { return s.checker.getSize() > basePosition })
		s.network.connectPair(s.a, s.b)
		s.network.connectPair(s.a, s.c)
		s.waitUntil("the idle shard records its epoch", func() bool { return s.checker.getSize() == basePosition+1 })
	})
}

func TestOneWrongClockChangesNoEpochNumber(t *testing.T) {
	for _, clockError := range []time.Duration{-tenYears, tenYears} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.a.clockError = clockError
			s.recoverWithEpoch(1)
			s.appendEntry()
			positions, numbers := s.listEpochs()
			difference := time.UnixMilli(int64(numbers[0])).Sub(time.UnixMicro(s.checker.chain[positions[0]-1].Timestamp))
			s.require(difference.Abs() < time.Minute, "epoch number %d is %s from the time of its record", numbers[0], difference)
		})
	}
}

func TestOneSlowClockOfTwoChangesNoEpochNumber(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.clockError = -tenYears
		s.recoverWithEpoch(1, s.c)
		s.appendEntry()
		_, numbers := s.listEpochs()
		var err error
		if difference := time.UnixMicro(s.checker.chain[1].Timestamp).Sub(time.UnixMilli(int64(numbers[0]))); difference > time.Minute {
			err = fmt.Errorf("epoch number %d precedes the backup's records by %s", numbers[0], difference)
		}
		testutil.ExpectFailure(t, "precedes the backup's records", err)
	})
}
