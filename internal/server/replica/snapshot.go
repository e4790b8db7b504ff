package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// pendingSnapshot is a snapshot that the caller has to install. Until it answers, the replica votes
// but accepts no entry and does not campaign.
type pendingSnapshot struct {
	point        ApplyPoint
	leader, term uint64
	isEmitted    bool
}

// receiveSnapshot handles MsgSnap without the Raft library, which would acknowledge the snapshot
// before its records have been fetched.
func (r *Replica) receiveSnapshot(m *raftpb.Message) error {
	d := newDecoder(m.GetContext())
	point := d.readPoint()
	point.Root, point.minTimestamp = d.readHash(), int64(m.GetCommit())
	if point.membership.generation != r.state.generation || point.id.index == 0 || point.id.term == 0 {
		d.Fail("entry %d of generation %d is not in generation %d", point.id.index, point.membership.generation, r.state.generation)
	}
	if point.id.term > m.GetTerm() || point.id.index > maxCounter {
		d.Fail("entry %d of term %d cannot be in the log of a leader of term %d", point.id.index, point.id.term, m.GetTerm())
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("decode snapshot: %w", err)
	}
	switch {
	case r.snapshot != nil:
	case r.hasLog() && r.state.commit >= m.GetIndex():
		// The leader still has the entries that follow, and only needs to learn this.
		r.acknowledgeThrough(entryID{term: r.log.getTerm(r.state.commit), index: r.state.commit}, m.GetFrom(), m.GetTerm())
	case r.log.getTerm(point.id.index) == point.id.term:
		r.acknowledgeThrough(point.id, m.GetFrom(), m.GetTerm())
	case point.Position < r.applied.Position:
		// Any response would make the leader repeat the snapshot at once, without end.
		r.isAheadOfLeader = true
	case !r.hasLog() && !point.membership.hasMember(r.state.id):
		// Only a point after this Raft ID's addition covers all that the node acknowledged under earlier
		// ones. The leader repeats the snapshot after its next heartbeat.
	case !r.prepareJoinLog(point):
		// The leader repeats the snapshot after its next heartbeat.
	default:
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term})
		r.snapshot = &pendingSnapshot{point: point, leader: m.GetFrom(), term: m.GetTerm()}
	}
	return nil
}

// acknowledgeThrough commits the log through id, which is committed, and acknowledges it to leader.
func (r *Replica) acknowledgeThrough(id entryID, leader, term uint64) {
	r.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &leader, To: new(r.state.id), Term: &term,
		LogTerm: &id.term, Index: &id.index, Commit: &id.index,
	})
}

// emitSnapshot hands the pending snapshot to the caller once the Applier is idle.
func (r *Replica) emitSnapshot() {
	if r.snapshot == nil || r.snapshot.isEmitted || r.pipeline.outstandingCount > 0 {
		return
	}
	if r.isAheadOfLeader = r.snapshot.point.Position < r.applied.Position; r.isAheadOfLeader {
		// Records are never taken back. The leader offers a later snapshot once it has applied more.
		r.snapshot = nil
		return
	}
	r.snapshot.isEmitted = true
	r.effects.Snapshot = &Snapshot{Point: r.snapshot.point, Source: getNode(r.snapshot.leader)}
}

// ReportSnapshot answers Effects.Snapshot. isInstalled must be true if [Applier.Install] succeeded,
// and then the Applier's state must be durable.
func (r *Replica) ReportSnapshot(isInstalled bool) {
	r.now = r.config.Clock()
	snapshot := r.snapshot
	r.snapshot = nil
	if !isInstalled || r.isClosed {
		return
	}
	point := snapshot.point
	r.applied, r.isAppliedUnstored = point, false
	if point.membership.generation != r.state.generation || snapshot.term == 0 {
		return // the replica took a new Raft ID meanwhile, and keeps only the records
	}
	r.config.Logger.Info("installed snapshot", "position", point.Position, "index", point.id.index)
	r.stopRaft()
	log, _ := r.buildJoinLog(point)
	r.resetLog(log, point.membership)
	r.state.commit, r.state.isNew = point.id.index, false
	r.state.isFounder, r.state.origin, r.state.originCommit, r.state.epoch = false, logVersion{}, logVersion{}, nil
	r.clearReachedFloor()
	r.disk.rewriteAndHold()
	if !r.isUnconfirmed() {
		r.startRaft()
		r.acknowledgeThrough(point.id, snapshot.leader, snapshot.term)
	}
}

// cancelSnapshot prevents the pending snapshot from becoming the log.
func (s *localState) cancelSnapshot() {
	if s.snapshot != nil && s.snapshot.isEmitted {
		s.snapshot.term = 0
	} else {
		s.snapshot = nil
	}
}
