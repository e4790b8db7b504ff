package simulation

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// requireRefusalAfterLossOfB empties the only node with the last receipt, and expects recover to ask for an accepted loss.
func (s *transcript) requireRefusalAfterLossOfB() {
	s.b.wipeDisk()
	s.runFor(observationPeriod)
	if s.options.seed%2 == 0 {
		s.a.kill()
		s.a.start()
	}
	s.network.restoreAllLinks()
	s.b.start()
	s.runFor(observationPeriod)
	s.requireRecoverRefusal(s.c, nil, entry.CodeUnsafeChange, "nodes nl-1,nl-2 have lost data")
}

func TestRecoverDoesNotTrustAReplicaBelowItsFloor(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.commitWithoutC(func(image disk) { s.a.cutPower(); s.a.replaceDisk(image) })
		s.runFor(observationPeriod)
		s.network.connectPair(s.a, s.b)
		s.waitUntilCurrent(s.a)
		s.requireRefusalAfterLossOfB()
	})
}

func TestRecoverDoesNotTrustAReplicaWhoseLossALeaderHasShown(t *testing.T) {
	trusting := threeLedByB
	trusting.trustsDisks = true
	runWithLeader(t, trusting, func(s *transcript) {
		image := s.a.disk
		s.network.isolateNode(s.c)
		s.appendEntry()
		s.a.rebootFromImage(image)
		s.waitUntil("A gives up its log", func() bool { return s.a.process.replica != nil && s.a.getStatus().State == replica.StateStale })
		s.requireRefusalAfterLossOfB()
	})
}
