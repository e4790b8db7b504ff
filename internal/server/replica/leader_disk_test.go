package replica

import (
	"bytes"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

// submitMebibytes submits count entries of 1 MiB to node 1, one in each tick.
func (g *instantGroup) submitMebibytes(count int) {
	data := make([]byte, 1<<20)
	for i := range count {
		g.replicas[1].Submit(Submission{Prepared: &verifier.Prepared{Data: data}, Tag: i})
		g.advanceTime(busyTickInterval)
	}
}

func TestLeaderAppliesAheadOfItsDiskAndKeepsLeading(t *testing.T) {
	g := newInstantGroup(t)
	leader := g.replicas[1]
	g.frames, g.stalledNode = nil, 1
	g.submitMebibytes(maxUnloggedBytes>>20 - 1)
	for range 30 {
		g.advanceTime(slowDiskTimeout)
	}
	if lastIndex := leader.log.getLastIndex(); leader.applied.id.index != lastIndex || !leader.isLeader() {
		t.Fatalf("node 1 has applied %d of %d entries and has status %+v, expected a leader that has applied all", leader.applied.id.index, lastIndex, leader.GetStatus())
	}
	// The library delivers the entries again, although they are stored and have expired.
	g.stalledNode = 0
	leader.ReportDurable(leader.disk.lastSequence)
	if effects := leader.TakeEffects(); len(effects.Batches) != 0 {
		t.Errorf("%d batches were emitted a second time", len(effects.Batches))
	}
	for range 2*retentionPeriod/time.Second + 1 {
		g.advanceTime(time.Second)
	}
	if count := len(leader.log.entries); count > 0 {
		t.Errorf("the leader still holds %d entries", count)
	}
}

func TestLeaderWhoseDiskDelaysReceiptsHandsOver(t *testing.T) {
	g := newInstantGroup(t)
	leader := g.replicas[1]
	g.frames, g.stalledNode = nil, 1
	g.submitMebibytes((maxUnloggedBytes + maxUnappliedBytes) >> 20)
	if byteCount := leader.log.countBytes(leader.pipeline.loggedIndex, leader.applied.id.index); byteCount > maxUnloggedBytes || !leader.isLeader() {
		t.Fatalf("node 1 has applied %d bytes ahead of its disk and has status %+v, expected a leader and at most %d", byteCount, leader.GetStatus(), maxUnloggedBytes)
	}
	for range slowDiskTimeout / busyTickInterval {
		g.advanceTime(busyTickInterval)
	}
	if leader.isLeader() || !g.replicas[2].isLeader() && !g.replicas[3].isLeader() {
		t.Errorf("node 1 has status %+v, expected it to follow a successor", leader.GetStatus())
	}
}

// A store ahead of a WAL that holds another leader's entry would make a restart forget that entry's
// acknowledgement under the same Raft ID.
func TestFollowerAppliesNothingAheadOfADiskThatHoldsAConflictingEntry(t *testing.T) {
	g := newInstantGroup(t)
	follower := g.replicas[2]
	last := follower.log.getLastID()
	receiveAppend := func(from NodeID, term, commit uint64, entryTerms ...uint64) {
		m := &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &g.replicas[from].state.id, To: &follower.state.id,
			Term: &term, LogTerm: &last.term, Index: &last.index, Commit: &commit,
		}
		for _, entryTerm := range entryTerms {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: &entryTerm})
		}
		if err := follower.Receive(from, bytes.Join(encodeRaftMessage(follower.state.generation, m), nil)); err != nil {
			t.Fatal(err)
		}
	}
	receiveAppend(3, last.term+1, last.index, last.term+1)
	follower.ReportDurable(follower.disk.lastSequence)
	receiveAppend(1, last.term+2, last.index+2, last.term, last.term+2)
	if count := len(follower.TakeEffects().Batches); count != 0 {
		t.Errorf("%d batches were emitted before the conflicting entry was replaced on disk, expected 0", count)
	}
	follower.ReportDurable(follower.disk.lastSequence)
	if count := len(follower.TakeEffects().Batches); count != 2 {
		t.Errorf("%d batches were emitted after the sync, expected 2", count)
	}
}
