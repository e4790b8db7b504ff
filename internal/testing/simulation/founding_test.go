package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFoundingResumesAfterTheFounderLosesItsDisk(t *testing.T) {
	runTranscript(t, options{replicaCount: 3}, func(s *transcript) {
		s.waitUntil("B or C is a learner", func() bool { return len(s.b.getStatus().Learners) > 0 || len(s.c.getStatus().Learners) > 0 })
		s.require(len(s.a.getStatus().Voters) == 1, "the founder A must be the only voter")
		s.a.wipeDisk()
		s.a.start()
		var err error
		if !s.runUntil(time.Minute, func() bool { return s.findLeader() != nil }) {
			err = errors.New(s.a.getStatus().Problem)
			s.requireRecoverSuccess(s.b, nil)
		}
		s.requireRecovery()
		testutil.ExpectFailure(t, "too many replicas have lost", err)
	})
}

func TestUnfoundedShardWithACutLinkNeedsNoRecovery(t *testing.T) {
	runTranscript(t, options{replicaCount: 3}, func(s *transcript) {
		s.network.disconnectPair(s.a, s.c)
		s.requireNoElection(s.nodes...)
		var err error
		if status := s.b.getStatus(); status.NeedsRecover {
			err = errors.New(status.Problem)
		}
		s.requireRecovery()
		testutil.ExpectFailure(t, "too many replicas have lost", err)
	})
}
