package simulation

import (
	"testing"
	"time"
)

func TestNewLeaderKeepsAVoterThatJoinedWithoutItsKnowledge(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		// A hears the report of C's first empty disk, and none of its second.
		s.c.wipeDisk()
		s.c.start()
		s.waitUntilConverged()
		s.network.disconnectPair(s.a, s.c)
		s.c.wipeDisk()
		s.c.start()
		s.runFor(3 * time.Second)
		s.network.restoreAllLinks()
		s.waitUntilConverged()
		s.runFor(15 * time.Second)

		s.b.process.monitor.SetDeclinesLeadership(true)
		s.c.process.monitor.SetDeclinesLeadership(true)
		s.requireNever("a voter is removed", func() bool { return len(s.a.getStatus().Voters) < 3 })
		s.waitUntilLeads(s.a)
		s.b.kill()
		s.appendEntry()
	})
}
