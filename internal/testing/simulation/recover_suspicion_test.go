package simulation

import (
	"testing"
	"time"
)

func TestRecoverWaitsForANodeThatIsBrieflySilent(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.network.isolateNode(s.a)
		s.appendEntry()
		s.c.corruptWAL()
		s.network.restoreAllLinks()
		s.rebootAll()
		s.requireNoElection(s.nodes...)
		s.a.pause(time.Minute)
		s.require(s.runUntil(time.Minute/2, func() bool { return !s.b.process.monitor.GetPeer(s.a.id).IsAlive }), "B must suspect A")
		request := s.b.requestRecovery(nil)
		s.runFor(time.Second)
		s.require(!request.isFinished, "recover must wait for the connected A")
		s.a.resume()
		s.require(s.waitForResponse(request).err == nil, "recover must succeed")
		s.requireRecovery()
	})
}
