package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// replaceLeader applies slowDown to a follower, and pauses the leader. It fails unless an entry is saved within timeout.
func replaceLeader(t *testing.T, timeout time.Duration, slowDown func(*node)) (err error) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		slowDown(s.a)
		s.b.pause(time.Hour)
		w := s.startWriter(200 * time.Millisecond)
		if !s.runUntil(timeout, func() bool { return w.savedCount > 0 }) {
			err = fmt.Errorf("no entry is saved within %s", timeout)
		}
		s.a.linkDelay, s.a.syncDelay = 0, time.Millisecond
		s.requireRecovery()
	})
	return err
}

func TestMajorityWithALongRoundTripElectsALeaderThatStays(t *testing.T) {
	testutil.RequireNoError(t, replaceLeader(t, time.Minute, func(n *node) { n.linkDelay = 300 * time.Millisecond }))
	testutil.ExpectFailure(t, "no entry is saved", replaceLeader(t, time.Minute, func(n *node) { n.linkDelay = 650 * time.Millisecond }))
}

func TestElectionTakesFewSyncsOfASlowVoter(t *testing.T) {
	const syncDelay = 2 * time.Second
	slowDown := func(n *node) { n.syncDelay = syncDelay }
	testutil.RequireNoError(t, replaceLeader(t, 60*syncDelay, slowDown))
	testutil.ExpectFailure(t, "no entry is saved", replaceLeader(t, 6*syncDelay, slowDown))
}
