package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestDelayedHeartbeatResponsesRepeatOneAppendForEachHeartbeat(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[3]
	g.frames, g.isolatedNode = nil, 3
	g.submitMebibytes(2)
	leader.probeFollower(3, true)
	response := Message{To: 1, Parts: encodeRaftMessage(follower.state.generation, &raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), From: &follower.state.id, To: &leader.state.id, Term: &follower.state.term,
	})}
	for range 2 {
		g.advanceTime(heartbeatInterval)
		for range 40 {
			g.deliverMessages(3, []Message{response})
		}
		// These appends are lost, so the next heartbeat must allow another.
		if count := len(leader.TakeEffects().Messages); count != 1 {
			t.Fatalf("the leader answered 40 delayed heartbeat responses with %d messages, expected 1", count)
		}
	}
	g.isolatedNode = 0
	if g.advanceTime(heartbeatInterval); follower.state.commit != leader.state.commit {
		t.Errorf("the follower is at index %d after the next heartbeat, expected %d", follower.state.commit, leader.state.commit)
	}
}

func TestFormerLeaderCatchesUpUnderLoadOnceItsDiskRecovers(t *testing.T) {
	g := newInstantGroup(t)
	former := g.replicas[1]
	g.frames, g.stalledNode = nil, 1
	g.submitMebibytes((maxUnloggedBytes + maxUnappliedBytes) >> 20)
	g.runLoad(slowDiskTimeout + 2*time.Second)
	if former.isLeader() || former.applied.id.index >= g.replicas[2].applied.id.index {
		t.Fatalf("node 1 has status %+v, expected a lagging follower", former.GetStatus())
	}
	g.stalledNode = 0
	former.ReportDurable(former.disk.lastSequence)
	g.runLoad(time.Second)
	if actual, expected := former.applied.id.index, g.replicas[2].applied.id.index; actual != expected {
		t.Errorf("node 1 has applied %d entries, expected %d", actual, expected)
	}
}

func TestAppendsAreRepeatedAfterALossButNotAfterSilence(t *testing.T) {
	for _, hasLoss := range []bool{false, true} {
		g := newInstantGroup(t)
		leader, follower := g.replicas[1], g.replicas[3]
		g.frames, g.isolatedNode = nil, 3
		g.submitMebibytes(1)
		for monitor := leader.config.Monitor; monitor.GetPeer(3).IsAlive; leader.Tick() {
			g.now += PingInterval
			monitor.ObserveTraffic(2)
			monitor.Tick()
		}
		if leader.config.Monitor.ObserveTraffic(3); hasLoss {
			leader.config.Monitor.ReportLoss(3)
		}
		g.advanceTime(heartbeatInterval)
		g.deliverMessages(3, []Message{{To: 1, Parts: encodeRaftMessage(follower.state.generation, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &follower.state.id, To: &leader.state.id, Term: &follower.state.term,
		})}})
		isRepeated := slices.ContainsFunc(leader.TakeEffects().Messages, func(sent Message) bool { return len(slices.Concat(sent.Parts...)) > 1<<20 })
		if isRepeated != hasLoss {
			t.Errorf("with hasLoss %t, isRepeated is %t", hasLoss, isRepeated)
		}
		g.isolatedNode = 0
		if g.advanceTime(heartbeatInterval); follower.state.commit != leader.state.commit {
			t.Errorf("with hasLoss %t, the follower is at index %d, expected %d", hasLoss, follower.state.commit, leader.state.commit)
		}
	}
}

func TestRepeatedProbeHasNoEntries(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[3]
	g.frames, g.isolatedNode = nil, 3
	g.submitMebibytes(2)
	leader.probeFollower(3, true)
	sentBytes := 0
	for range 8 {
		g.advanceTime(heartbeatInterval)
		g.deliverMessages(3, []Message{{To: 1, Parts: encodeRaftMessage(follower.state.generation, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &follower.state.id, To: &leader.state.id, Term: &follower.state.term,
		})}})
		for _, sent := range leader.TakeEffects().Messages {
			sentBytes += len(slices.Concat(sent.Parts...))
		}
	}
	if sentBytes>>20 != 1 {
		t.Errorf("the probes have %d bytes, expected one entry of 1 MiB", sentBytes)
	}
	// A follower that trails counts as late, and has lost the first probe.
	leader.config.Monitor.updatePeer(3, func(peer *peerRecord) { peer.link.exceedsLimit, peer.link.lateTickCount = true, minLateTickCount })
	g.isolatedNode = 0
	if g.advanceTime(heartbeatInterval); follower.state.commit != leader.state.commit {
		t.Errorf("the follower is at index %d after the next heartbeat, expected %d", follower.state.commit, leader.state.commit)
	}
}

func TestFollowerWithoutAnotherMajorityKeepsTheAppendsOfALeaderThatSuspectsIt(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[2]
	follower.config.Monitor.ReportDisconnect(3)
	follower.config.Monitor.updatePeer(1, func(peer *peerRecord) { peer.suspectsUs = true })
	follower.Tick()
	leader.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("entry")}})
	if g.executeEffects(); follower.log.getLastIndex() != leader.log.getLastIndex() {
		t.Errorf("the follower's log ends at index %d, expected %d", follower.log.getLastIndex(), leader.log.getLastIndex())
	}
}

func TestForwardedBundleOutlastsAStallOfALateLink(t *testing.T) {
	for _, wasLate := range []bool{false, true} {
		g := newInstantGroup(t)
		follower := g.replicas[2]
		monitor := follower.config.Monitor
		monitor.ReportDisconnect(3)
		follower.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("entry")}, Tag: 1})
		for _, isStalled := range []bool{true, false} {
			monitor.updatePeer(1, func(peer *peerRecord) {
				if peer.suspectsUs = isStalled; wasLate {
					peer.link.lateUntil = time.Hour
				}
			})
			follower.Tick()
			g.deliverMessages(1, g.replicas[1].TakeEffects().Messages)
			follower.TakeEffects()
		}
		if isPending := len(follower.submitter.pending) == 1; isPending != wasLate {
			t.Errorf("with wasLate %t, isPending is %t", wasLate, isPending)
		}
		monitor.ReportLoss(1)
		g.now += forwardTimeout
		follower.Tick()
		if follower.TakeEffects(); len(follower.submitter.pending) > 0 {
			t.Errorf("with wasLate %t, the bundle is pending after a loss and forwardTimeout", wasLate)
		}
	}
}

func TestRefusalCountsWhileAFollowerHasForgottenItsLeader(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[2]
	monitor := follower.config.Monitor
	monitor.ReportDisconnect(3)
	follower.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("refused")}, Tag: 1})
	follower.TakeEffects()
	// The late link stalls, and then delivers the refusal before the next heartbeat.
	monitor.updatePeer(1, func(peer *peerRecord) { peer.suspectsUs, peer.link.lateUntil = true, time.Hour })
	if follower.Tick(); follower.leader != raft.None || len(follower.submitter.pending) != 1 {
		t.Fatalf("the follower has leader %d and %d pending bundles, expected none and 1", follower.leader, len(follower.submitter.pending))
	}
	leader.refuseBundle(queuedBundle{bundle: follower.submitter.pending[0].bundle, number: follower.submitter.lastNumber}, false)
	for _, sent := range leader.TakeEffects().Messages {
		testutil.RequireNoError(t, follower.Receive(1, slices.Concat(sent.Parts...)))
	}
	failures := follower.TakeEffects().Failures
	if len(failures) != 1 || failures[0].WasProposed || failures[0].Err.Code != entry.CodeNoQuorum || len(follower.submitter.pending) > 0 {
		t.Errorf("the refusal caused the failures %v, and %d bundles are pending", failures, len(follower.submitter.pending))
	}
}
