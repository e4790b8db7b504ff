package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// futureEpochNumber is above the clocks, which therefore do not raise it.
const futureEpochNumber = 1 << 50

// recoverWithEpoch recovers from a backup of A, and returns the position of the backup.
func (s *transcript) recoverWithEpoch(number uint64) uint64 {
	request := s.prepareEpochRecovery(number)
	s.requireRecoverSuccess(s.a, request)
	return request.Heads[0].Size
}

// prepareEpochRecovery restores A, empties the other disks, and starts all nodes except lostNodes.
func (s *transcript) prepareEpochRecovery(number uint64, lostNodes ...*node) *replica.RecoveryRequest {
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
	return request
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
	checkRecoveryWithOneWrongClockOfTwo(t, -tenYears, -2*time.Minute)
}

func TestOneFastClockOfTwoChangesNoEpochNumber(t *testing.T) {
	checkRecoveryWithOneWrongClockOfTwo(t, tenYears, 2*time.Minute)
}

// checkRecoveryWithOneWrongClockOfTwo applies each of clockErrors to the founder, and separately to its only live peer.
func checkRecoveryWithOneWrongClockOfTwo(t *testing.T, clockErrors ...time.Duration) {
	for _, clockError := range clockErrors {
		for nodeIndex := range 2 {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				skewedNode := []*node{s.a, s.b}[nodeIndex]
				skewedNode.clockError = clockError
				request := s.prepareEpochRecovery(1, s.c)
				for _, expectedText := range []string{"nl-1 shows 20", "nl-2 shows 20"} {
					s.requireRecoverRefusal(s.a, request, entry.CodeUnsafeChange, expectedText)
				}
				skewedNode.clockError = 10 * time.Second // within the accepted skew
				s.runFor(time.Second)
				s.requireRecoverSuccess(s.a, request)
				s.appendEntry()
				_, numbers := s.listEpochs()
				difference := time.UnixMilli(int64(numbers[0])).Sub(time.UnixMicro(s.checker.chain[1].Timestamp))
				s.require(difference > 0 && difference < time.Minute, "epoch number %d is %s after the backup's records, expected 0 to 1m", numbers[0], difference)
			})
		}
	}
}
