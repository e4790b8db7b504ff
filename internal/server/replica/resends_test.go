package replica

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestResendOfAnOverdueEntryIsNotProposedAgain(t *testing.T) {
	g := newInstantGroup(t)
	leader := g.replicas[1]
	submitEntry := func(name byte) Effects {
		leader.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte{name}, Entry: entry.Entry{Kind: entry.KindEvents}, Digest: entry.Hash{name}}, Tag: name})
		return leader.TakeEffects()
	}
	delayed := submitEntry('a')
	g.now += forwardTimeout
	if failures := submitEntry('a').Failures; len(failures) != 1 || failures[0].Err.Code != entry.CodeOutcomeUnknown || !failures[0].WasProposed {
		t.Errorf("the resend has the failures %+v, expected an unknown outcome", failures)
	}
	other := submitEntry('b')
	if len(leader.submitter.pending) != 2 || len(other.Failures) > 0 {
		t.Fatalf("%d bundles are pending and the failures are %+v, expected 2 and none", len(leader.submitter.pending), other.Failures)
	}
	leader.ReportDurable(leader.disk.lastSequence)
	g.deliverMessages(1, append(delayed.Messages, other.Messages...))
	g.advanceTime(heartbeatInterval)
	if failures := submitEntry('a').Failures; len(failures) > 0 || len(leader.submitter.pending) != 1 {
		t.Errorf("after the commit, %d bundles are pending and the failures are %+v, expected 1 and none", len(leader.submitter.pending), failures)
	}
}

func TestRevocationIsProposedAgainWhileItsCopyIsOverdue(t *testing.T) {
	g := newInstantGroup(t)
	leader := g.replicas[1]
	for range 2 {
		leader.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("revocation"), Entry: entry.Entry{Kind: entry.KindRevokeKey}, Digest: entry.Hash{1}}})
		g.now += forwardTimeout
	}
	if count := len(leader.submitter.pending); count != 2 {
		t.Errorf("%d bundles are pending, expected 2", count)
	}
}
