package replica

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestForwardedEntryIsRefusedOnlyIfNoLeaderMayProposeIt(t *testing.T) {
	disconnectPeers := func(g *instantGroup) {
		g.replicas[2].config.Monitor.ReportDisconnect(1)
		g.replicas[2].config.Monitor.ReportDisconnect(3)
		g.replicas[2].Tick()
	}
	for name, test := range map[string]struct {
		before, after func(*instantGroup)
		expected      entry.Code
	}{
		"unreachable leader":      {before: disconnectPeers, expected: entry.CodeNoQuorum},
		"overloaded leader":       {before: func(g *instantGroup) { g.replicas[1].proposer.queuedBytes = maxQueuedBytes }, expected: entry.CodeOverloaded},
		"silent leader":           {after: func(g *instantGroup) { g.now += forwardTimeout }, expected: entry.CodeOutcomeUnknown},
		"leader that disconnects": {after: disconnectPeers, expected: entry.CodeOutcomeUnknown},
		"lost messages":           {after: func(g *instantGroup) { g.replicas[2].config.Monitor.ReportLoss(1) }, expected: entry.CodeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			g := newInstantGroup(t)
			leader, follower := g.replicas[1], g.replicas[2]
			if test.before != nil {
				test.before(g)
			}
			follower.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("entry")}, Tag: 1})
			effects := follower.TakeEffects()
			if g.deliverMessages(2, effects.Messages); test.after != nil {
				test.after(g)
			}
			g.deliverMessages(1, leader.TakeEffects().Messages)
			follower.Tick()
			failures := slices.Concat(effects.Failures, follower.TakeEffects().Failures)
			if len(failures) != 1 || failures[0].Err.Code != test.expected || failures[0].WasProposed != (test.expected == entry.CodeOutcomeUnknown) {
				t.Fatalf("failures are %+v, expected one with code %s", failures, test.expected)
			}
		})
	}
}

func TestLeaderSendsOnlyTheBodiesThatAFollowerLacks(t *testing.T) {
	for name, alterDirectCopy := range map[string]func(*Message){
		"delivered": nil,
		"lost":      func(direct *Message) { direct.To = 0 },
		"replaced": func(direct *Message) {
			direct.Parts = [][]byte{direct.Parts[0], bytes.ReplaceAll(direct.Parts[1], []byte("body"), []byte("fake"))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, body := newInstantGroup(t), bytes.Repeat([]byte("body"), minSharedBytes)
			leader, origin, third := g.replicas[1], g.replicas[2], g.replicas[3]
			leader.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("literal")}, Tag: 1})
			origin.Submit(Submission{Prepared: &verifier.Prepared{Data: body}, Tag: 2})
			messages, expectedCount := origin.TakeEffects().Messages, 0
			if alterDirectCopy != nil {
				alterDirectCopy(&messages[1])
				expectedCount = 1
			}
			g.deliverMessages(2, messages)
			g.executeEffects()
			g.advanceTime(fetchDelay)
			if count := bytes.Count(bytes.Join(g.frames, nil), body); count != expectedCount {
				t.Errorf("the leader sent the body %d times, expected %d", count, expectedCount)
			}
			index := leader.state.commit
			expected := leader.log.getRange(index-1, index)[0].GetData()
			if third.state.commit != index || !bytes.Contains(expected, body) || !bytes.Equal(third.log.getRange(index-1, index)[0].GetData(), expected) {
				t.Errorf("the third replica has committed index %d, and lacks the leader's entry %d", third.state.commit, index)
			}
		})
	}
}

func TestLeaderStepsDownWithAQueuedBundleThatAnEqualOneHasAnswered(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[2]
	leader.proposer.pacer.origins = []bundleOrigin{{node: 3, arrivedAt: g.now - maxBundlePeriod, period: maxBundlePeriod, entryCount: minPeriodicEntries}}
	prepared := &verifier.Prepared{Data: make([]byte, maxProposalBytes*3/4)}
	follower.Submit(Submission{Prepared: prepared, Tag: 1})
	g.deliverMessages(2, follower.TakeEffects().Messages)
	leader.Submit(Submission{Prepared: prepared, Tag: 2})
	g.executeEffects()
	if len(leader.proposer.queue) != 1 || len(leader.submitter.pending) != 0 {
		t.Fatalf("%d bundles are queued and %d pending, expected 1 and 0", len(leader.proposer.queue), len(leader.submitter.pending))
	}
	leader.Close()
	if failures := leader.TakeEffects().Failures; len(failures) > 0 {
		t.Fatalf("failures are %+v, expected none", failures)
	}
}

func TestBundleBehindOnesThatCommitIsNotFailed(t *testing.T) {
	g := newInstantGroup(t)
	follower := g.replicas[2]
	var delayed [][]Message
	for _, data := range []string{"first", "second"} {
		follower.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte(data)}, Tag: data})
		delayed = append(delayed, follower.TakeEffects().Messages)
	}
	for index, messages := range delayed {
		if g.advanceTime(forwardTimeout * 3 / 4); len(follower.submitter.pending) != len(delayed)-index {
			t.Fatalf("%d bundles are pending before bundle %d arrives, expected %d", len(follower.submitter.pending), index, len(delayed)-index)
		}
		g.deliverMessages(2, messages)
		g.executeEffects()
	}
}

func TestLateBundlesAreFetchedWithinABudgetUntilTheyCountAsLost(t *testing.T) {
	g, body := newInstantGroup(t), bytes.Repeat([]byte("body"), minSharedBytes)
	const bundleCount = 4
	for index := range byte(bundleCount) {
		g.replicas[2].Submit(Submission{Prepared: &verifier.Prepared{Data: append([]byte{index}, body...)}, Tag: index})
		g.deliverMessages(2, g.replicas[2].TakeEffects().Messages[:1])
		g.executeEffects()
		g.advanceTime(fetchDelay)
	}
	if count := bytes.Count(bytes.Join(g.frames, nil), body); count != 1 {
		t.Errorf("the leader sent %d of %d late bundles, expected 1", count, bundleCount)
	}
	if g.advanceTime(lossDelay); g.replicas[3].state.commit != g.replicas[1].state.commit {
		t.Errorf("the third replica has committed index %d, expected %d", g.replicas[3].state.commit, g.replicas[1].state.commit)
	}
}
