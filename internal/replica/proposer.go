package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxProposalBytes bounds the entries in one proposal, except that one entry always fits.
	maxProposalBytes = 1 << 20
	// maxUnappliedBytes of log entries that are not applied stop proposals.
	maxUnappliedBytes = 16 << 20
	// maxQueuedBytes of waiting submissions make further ones fail as overloaded.
	maxQueuedBytes = 32 << 20
	// submissionOverheadBytes approximates the memory that a Submission takes beyond its data.
	submissionOverheadBytes = 512
	overloadRetryDelay      = 50 * time.Millisecond
	// checkpointTimerInterval spaces the empty proposals that carry a timestamp to an idle shard.
	checkpointTimerInterval = 10 * time.Second
)

// Submission is one signed entry to append.
type Submission struct {
	// Prepared must have no Err. The Replica takes ownership of it.
	Prepared *verifier.Prepared
	// Tag is not nil. It is returned exactly once, in a Failure or a Result.
	Tag any
}

type proposer struct {
	queue          []Submission
	queuedBytes    int
	checkpointTags []any
	// proposals holds, by index, the proposals in the log that are not queued for the Applier.
	proposals map[uint64]*Proposal
	// buffer is reused, because the Raft library copies each proposal.
	buffer []byte
}

// Submit queues entries for the next proposals, in order.
func (r *Replica) Submit(submissions ...Submission) {
	p := &r.proposer
	err := r.checkAcceptsAppends()
	for _, submission := range submissions {
		if err == nil && p.queuedBytes >= maxQueuedBytes {
			err = newOverloadedError("%d bytes of entries already wait for the shard's log", p.queuedBytes)
		}
		if err != nil {
			r.failSubmission(submission.Tag, err, false)
			continue
		}
		p.queue = append(p.queue, submission)
		p.queuedBytes += len(submission.Prepared.Data) + submissionOverheadBytes
	}
}

// RequestCheckpoint asks for a checkpoint entry. It is answered like a Submission.
func (r *Replica) RequestCheckpoint(tag any) {
	p := &r.proposer
	err := r.checkAcceptsAppends()
	if err == nil && len(p.checkpointTags) >= maxPendingReads {
		err = newOverloadedError("%d requests already wait for a checkpoint", len(p.checkpointTags))
	}
	if err != nil {
		r.failSubmission(tag, err, false)
		return
	}
	p.checkpointTags = append(p.checkpointTags, tag)
}

func (r *Replica) checkAcceptsAppends() *entry.Error {
	switch {
	case r.acceptsAppends():
		return nil
	case r.leader != raft.None && !r.isLeader():
		return entry.Errorf(entry.CodeNotLeader, "node %d is not the leader; node %d is", r.config.Node, getNode(r.leader))
	case !r.isLeader() && (r.hasLiveQuorum() || !r.isVoter()) && !r.isUnconfirmed():
		return entry.Errorf(entry.CodeNotLeader, "node %d is not the leader and knows of none", r.config.Node)
	}
	return entry.Errorf(entry.CodeNoQuorum, "node %d cannot reach a current majority of nodes %v", r.config.Node, r.config.Placement.listNodes())
}

func newOverloadedError(format string, arguments ...any) *entry.Error {
	err := entry.Errorf(entry.CodeOverloaded, format, arguments...)
	err.RetryAfter = overloadRetryDelay
	return err
}

func (r *Replica) failSubmission(tag any, err *entry.Error, wasProposed bool) {
	r.effects.Failures = append(r.effects.Failures, Failure{Tag: tag, Err: err, WasProposed: wasProposed})
}

// failQueued answers the requests that were never proposed.
func (r *Replica) failQueued(err *entry.Error) {
	p := &r.proposer
	for _, submission := range p.queue {
		r.failSubmission(submission.Tag, err, false)
	}
	for _, tag := range p.checkpointTags {
		r.failSubmission(tag, err, false)
	}
	p.queue, p.queuedBytes, p.checkpointTags = nil, 0, nil
}

// failProposals answers every request that is not committed, so that its client retries at once.
func (r *Replica) failProposals() {
	if r.isLeader() {
		return
	}
	for _, e := range r.log.getRange(r.pipeline.queuedIndex, r.log.getLastIndex()) {
		r.abandonProposal(r.proposer.proposals[e.GetIndex()])
	}
	r.failQueued(r.checkAcceptsAppends())
}

func (r *Replica) abandonProposal(proposal *Proposal) {
	if proposal == nil || len(proposal.tags)+len(proposal.checkpointTags) == 0 {
		return
	}
	err := entry.Errorf(entry.CodeOutcomeUnknown, "node %d stopped leading after it proposed the entry; send the same entry again", r.config.Node)
	for _, tag := range slices.Concat(proposal.tags, proposal.checkpointTags) {
		if tag != nil {
			r.failSubmission(tag, err, true)
		}
	}
	proposal.tags, proposal.checkpointTags = nil, nil
}

// mayAppend reports whether the leader may append: it is not handing over, and its log has no
// membership change that it has not applied. Every later entry then carries the change's commit, so
// a replica that acknowledges one as a voter knows that it is a voter.
func (r *Replica) mayAppend() bool {
	return r.hasCommittedInTerm() && r.leadership.transferee == raft.None && r.leadership.changeIndex <= r.pipeline.queuedIndex
}

func (r *Replica) canPropose() bool {
	lastIndex := r.log.getLastIndex()
	return r.mayAppend() && !r.membership.isProvisional &&
		r.log.countBytes(r.applied.id.index, lastIndex) < maxUnappliedBytes &&
		r.log.countBytes(r.pipeline.storedIndex, lastIndex) < maxUnstoredBytes
}

func (r *Replica) proposeQueued() {
	p := &r.proposer
	if !r.isLeader() {
		return
	}
	if !r.acceptsAppends() {
		r.failQueued(r.checkAcceptsAppends())
		return
	}
	if r.applied.Position == 0 && !r.leadership.hasProposedGenesis {
		// If an earlier leader's genesis is still in the log, this one gets no position.
		genesis := Submission{Prepared: &verifier.Prepare(r.config.ShardID, [][]byte{r.config.Genesis})[0]}
		if r.leadership.hasProposedGenesis = r.canPropose() && r.propose([]Submission{genesis}, nil); !r.leadership.hasProposedGenesis {
			return
		}
	}
	for len(p.queue)+len(p.checkpointTags) > 0 && r.canPropose() {
		count, size := 0, 0
		for ; count < len(p.queue) && (count == 0 || size+len(p.queue[count].Prepared.Data) <= maxProposalBytes); count++ {
			size += len(p.queue[count].Prepared.Data) + submissionOverheadBytes
		}
		if !r.propose(p.queue[:count], p.checkpointTags) {
			return
		}
		clear(p.queue[:count])
		if count == len(p.queue) && cap(p.queue) <= 1024 {
			p.queue = p.queue[:0]
		} else {
			p.queue = p.queue[count:]
		}
		p.queuedBytes -= size
		p.checkpointTags = nil
	}
}

// proposeCheckpointTimer proposes no entries, only a timestamp, if that makes a checkpoint due.
func (r *Replica) proposeCheckpointTimer() {
	l, dueAt := &r.leadership, r.pipeline.checkpointDueAt
	if dueAt == 0 || r.now.Monotonic < l.timerProposedAt+checkpointTimerInterval || !r.acceptsAppends() || !r.canPropose() {
		return
	}
	if timestamp, isKnown := r.computeTimestamp(); isKnown && timestamp >= dueAt && r.propose(nil, nil) {
		l.timerProposedAt = r.now.Monotonic
	}
}

// propose appends one proposal to the log, or returns false if that is not possible now.
func (r *Replica) propose(submissions []Submission, checkpointTags []any) bool {
	timestamp, isKnown := r.computeTimestamp()
	if !isKnown {
		return false
	}
	p := &r.proposer
	proposal := newOwnProposal(timestamp, submissions, checkpointTags)
	p.buffer = proposal.appendEncoding(p.buffer[:0])
	if r.raft.Propose(p.buffer) != nil {
		return false
	}
	r.storeProposal(r.log.getLastIndex()+1, proposal)
	r.drainReady()
	return true
}

// computeTimestamp returns the lower median of the clocks of the voters' nodes, so that a minority of
// wrong clocks cannot move log time forward. A node counts once, even under two Raft IDs, and only
// while it is alive: the last reading of a dead node may be of a clock that has been corrected since.
func (r *Replica) computeTimestamp() (timestamp int64, isKnown bool) {
	nodes, clocks := listNodesOf(r.membership.voters), make([]int64, 0, 8)
	for _, node := range nodes {
		if node == r.config.Node {
			clocks = append(clocks, r.now.Wall)
		} else if peer := r.config.Monitor.GetPeer(node); peer.IsAlive {
			clocks = append(clocks, r.now.Monotonic.Microseconds()+peer.clockOffset)
		}
	}
	_, duplicateCount := r.membership.countVoterNodes()
	majority := computeMajority(len(r.membership.voters) - duplicateCount) // a placeholder is an unknown clock
	if len(clocks) < majority {
		return 0, false
	}
	slices.Sort(clocks)
	// A majority of all nodes has reached this time, whatever the unknown clocks show.
	return max(clocks[len(clocks)-majority], 0), true
}

func (r *Replica) storeProposal(index uint64, proposal *Proposal) {
	if r.proposer.proposals == nil {
		r.proposer.proposals = make(map[uint64]*Proposal)
	}
	r.proposer.proposals[index] = proposal
}

// registerProposals prepares the proposals among entries, which are about to replace the log from
// their first index on, and abandons those that they replace.
func (r *Replica) registerProposals(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	for _, replaced := range r.log.getRange(entries[0].GetIndex()-1, r.log.getLastIndex()) {
		r.abandonProposal(r.proposer.proposals[replaced.GetIndex()])
		delete(r.proposer.proposals, replaced.GetIndex())
	}
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 && r.proposer.proposals[e.GetIndex()] == nil {
			proposal := newReceivedProposal(r.config.ShardID, e.GetData())
			r.storeProposal(e.GetIndex(), proposal)
			r.effects.Prepare = append(r.effects.Prepare, proposal)
		}
	}
}

func (r *Replica) takeProposal(e *raftpb.Entry) *Proposal {
	proposal := r.proposer.proposals[e.GetIndex()]
	if proposal == nil {
		return newReceivedProposal(r.config.ShardID, e.GetData())
	}
	delete(r.proposer.proposals, e.GetIndex())
	return proposal
}
