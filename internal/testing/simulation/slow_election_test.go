package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// replaceLeader calls slowDown, and pauses the leader. It fails unless an entry is saved within timeout.
func replaceLeader(t *testing.T, timeout time.Duration, slowDown func(*transcript)) (err error) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		slowDown(s)
		s.b.pause(time.Hour)
		w := s.startWriter(200 * time.Millisecond)
		if !s.runUntil(timeout, func() bool { return w.savedCount > 0 }) {
			err = fmt.Errorf("no entry is saved within %s", timeout)
		}
		s.a.linkDelay, s.a.syncDelay, s.c.syncDelay = 0, time.Millisecond, time.Millisecond
		s.requireRecovery()
	})
	return err
}

func TestMajorityWithALongRoundTripElectsALeaderThatStays(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 650 * time.Millisecond, 2 * time.Second} {
		testutil.RequireNoError(t, replaceLeader(t, time.Minute, func(s *transcript) { s.a.linkDelay = delay }))
	}
}

func TestElectionTakesFewSyncsOfASlowVoter(t *testing.T) {
	const syncDelay = 2 * time.Second
	testutil.RequireNoError(t, replaceLeader(t, 6*syncDelay, func(s *transcript) { s.a.syncDelay = syncDelay }))
	testutil.RequireNoError(t, replaceLeader(t, 6*syncDelay, func(s *transcript) { s.c.syncDelay = syncDelay }))
	// The request and the vote each wait for a sync.
	testutil.RequireNoError(t, replaceLeader(t, 12*syncDelay, func(s *transcript) { s.a.syncDelay, s.c.syncDelay = syncDelay, syncDelay }))
}

func TestLeaderDoesNotAwaitVotersWhoseDisksAreReplaced(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		for _, follower := range []*node{s.a, s.c} {
			follower.wipeDisk()
			follower.start()
		}
		s.require(s.runUntil(3*time.Second, func() bool { return !s.b.getStatus().IsLeader }), "B still leads after 3 s")
		s.requireRecoverSuccess(s.b, s.acceptLossAfterLatestHead())
		s.requireRecovery()
	})
}
