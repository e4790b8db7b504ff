package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// maxRecordBytes bounds the entries in one WAL record, except that one entry always fits.
const maxRecordBytes = 2 << 20

// diskQueue emits the Writes, and tracks them until recovery no longer needs them.
type diskQueue struct {
	*localState
	lastSequence, durableSequence uint64
	// termSequence is the Write that holds the current term and vote.
	termSequence uint64
	pending      []pendingWrite
	// held lists the messages that wait for termSequence.
	held []*raftpb.Message
	// retained lists, in order, the Writes from the first one with an entry that is not stored.
	retained []retainedWrite
}

type pendingWrite struct {
	sequence  uint64
	emittedAt time.Duration
	// responses are delivered once this Write is durable.
	responses []*raftpb.Message
	// supersedesBefore is the first sequence of the rewrite that this Write completes, or 0.
	supersedesBefore uint64
}

type retainedWrite struct {
	sequence, lastIndex uint64
}

func (q *diskQueue) isTermDurable() bool { return q.termSequence <= q.durableSequence }

func (q *diskQueue) discardMessages() {
	q.held = nil
	for i := range q.pending {
		q.pending[i].responses = nil
	}
}

// persist mirrors a MsgStorageAppend in memory and emits its Writes. A change of the commit index
// alone needs none.
func (r *Replica) persist(m *raftpb.Message) {
	hasNewVote := m.Term != nil && (m.GetTerm() != r.state.term || m.GetVote() != r.state.vote)
	if m.Term != nil {
		r.state.term, r.state.vote, r.state.commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	entries := m.GetEntries()
	r.registerProposals(entries)
	r.log.appendEntries(entries)
	if len(entries) > 0 {
		r.disk.writeEntries(entries[0].GetIndex()-1, false)
		if r.clearReachedFloor() {
			r.disk.writeState()
		}
	} else if hasNewVote {
		r.disk.writeState()
	}
	if hasNewVote {
		r.disk.termSequence = r.disk.lastSequence
		r.election.postponeCampaign()
	}
}

func (q *diskQueue) writeState() { q.writeEntries(q.log.getLastIndex(), false) }

// writeEntries emits the records for r.state and the log after previousIndex.
func (q *diskQueue) writeEntries(previousIndex uint64, isRewrite bool) {
	lastIndex := q.log.getLastIndex()
	for {
		record := walRecord{
			state:    q.state,
			previous: entryID{term: q.log.getTerm(previousIndex), index: previousIndex},
			entries:  takePrefix(q.log.getRange(previousIndex, lastIndex), maxRecordBytes),
		}
		previousIndex += uint64(len(record.entries))
		record.state.commit = min(record.state.commit, previousIndex)
		record.isPartial = isRewrite && previousIndex < lastIndex
		q.writeRecord(record, previousIndex)
		if previousIndex == lastIndex {
			return
		}
	}
}

// writeRecord emits a record whose entries are needed until releaseIndex is stored, or until a rewrite.
func (q *diskQueue) writeRecord(record walRecord, releaseIndex uint64) {
	q.lastSequence++
	q.pending = append(q.pending, pendingWrite{sequence: q.lastSequence, emittedAt: q.now.Monotonic})
	if len(record.entries) > 0 {
		q.retained = append(q.retained, retainedWrite{sequence: q.lastSequence, lastIndex: releaseIndex})
	}
	q.effects.Writes = append(q.effects.Writes, Write{Sequence: q.lastSequence, Parts: encodeRecord(record)})
}

// Rewrite emits Writes that hold everything that recovery needs. Once they are durable,
// Effects.ReleasedWrite passes all earlier ones. They are small if the applied state is stored.
func (r *Replica) Rewrite() { r.disk.rewriteLog() }

// CountRewriteBytes returns the size of the log's entries that Rewrite would emit, and of the committed ones among them.
func (r *Replica) CountRewriteBytes() (byteCount, committedBytes int64) {
	lastIndex := r.log.getLastIndex()
	storedIndex := min(r.pipeline.storedIndex, lastIndex)
	return int64(r.log.countBytes(storedIndex, lastIndex)), int64(r.log.countBytes(storedIndex, min(r.state.commit, lastIndex)))
}

func (q *diskQueue) rewriteLog() {
	q.now = q.config.Clock()
	firstSequence := q.lastSequence + 1
	if q.hasLog() && !q.state.hasLostWrites {
		q.fragments = nil
	}
	q.writeFragments(q.fragments)
	q.writeEntries(max(q.pipeline.storedIndex, q.log.base.index), true)
	q.pending[len(q.pending)-1].supersedesBefore = firstSequence
}

// writeFragments emits the records for fragments. A record of the state must follow them.
func (q *diskQueue) writeFragments(fragments fragmentSet) {
	for _, record := range fragments.buildRecords(q.state.id) {
		q.writeRecord(record, math.MaxUint64)
	}
}

// rewriteAndHold makes a change of identity, term or log durable before any Raft message follows.
func (q *diskQueue) rewriteAndHold() {
	q.rewriteLog()
	q.termSequence = q.lastSequence
}

// sendWhenTermIsDurable sends a message that need not wait for entries, which lets a leader
// replicate during its own fsync. It must wait for the term and vote: otherwise a candidate that
// crashes could win the same term twice.
func (r *Replica) sendWhenTermIsDurable(m *raftpb.Message) {
	r.annotateMessage(m)
	if !r.disk.isTermDurable() {
		if len(r.disk.held) < maxHeldMessages {
			r.disk.held = append(r.disk.held, m)
		}
		return
	}
	r.sendRaftMessage(m)
}

// maxHeldMessages bounds what waits for one Write of a stalled disk. Raft tolerates the loss of
// the rest.
const maxHeldMessages = 1024

// deliverWhenDurable delivers responses after every Write emitted so far.
func (r *Replica) deliverWhenDurable(responses []*raftpb.Message) {
	if len(r.disk.pending) == 0 {
		r.deliverResponses(responses)
		return
	}
	last := &r.disk.pending[len(r.disk.pending)-1]
	for _, m := range responses {
		if len(last.responses) < maxHeldMessages || m.GetTo() == r.state.id {
			last.responses = append(last.responses, m)
		}
	}
}

// ReportDurable reports that the Writes up to sequence are synced and recorded in the marker.
func (r *Replica) ReportDurable(sequence uint64) {
	r.now = r.config.Clock()
	q := &r.disk
	var responses []*raftpb.Message
	for len(q.pending) > 0 && q.pending[0].sequence <= sequence {
		write := q.pending[0]
		q.pending[0], q.pending = pendingWrite{}, q.pending[1:]
		q.durableSequence = write.sequence
		responses = append(responses, write.responses...)
		for len(q.retained) > 0 && q.retained[0].sequence < write.supersedesBefore {
			q.retained = q.retained[1:]
		}
		if r.now.Monotonic-write.emittedAt > slowWriteDuration {
			r.election.slowDiskAt = r.now.Monotonic
		}
	}
	if r.raft == nil {
		return
	}
	if q.isTermDurable() {
		for _, m := range q.held {
			r.sendRaftMessage(m)
		}
		q.held = nil
	}
	r.deliverResponses(dropSupersededAcknowledgements(responses))
	r.drainReady()
}

// dropSupersededAcknowledgements keeps one of the acknowledgements that share an fsync, since each
// one makes the leader advance and broadcast its commit index.
func dropSupersededAcknowledgements(responses []*raftpb.Message) []*raftpb.Message {
	isAcknowledgement := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }
	var best *raftpb.Message
	for _, m := range responses {
		if isAcknowledgement(m) && (best == nil || m.GetTerm() > best.GetTerm() || m.GetIndex() >= best.GetIndex()) {
			best = m
		}
	}
	return slices.DeleteFunc(responses, func(m *raftpb.Message) bool {
		return isAcknowledgement(m) && m != best && m.GetTerm() == best.GetTerm() && m.GetTo() == best.GetTo()
	})
}

func (q *diskQueue) findReleasedWrite() uint64 {
	for len(q.retained) > 0 && q.retained[0].lastIndex <= q.pipeline.storedIndex {
		q.retained = q.retained[1:]
	}
	if len(q.retained) > 0 {
		return min(q.retained[0].sequence, q.durableSequence)
	}
	return q.durableSequence
}

// getDelay returns the age of the oldest Write that is not durable.
func (q *diskQueue) getDelay() time.Duration {
	if len(q.pending) == 0 {
		return 0
	}
	return q.now.Monotonic - q.pending[0].emittedAt
}
