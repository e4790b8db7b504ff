package replica

import (
	"cmp"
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
	maxProposalEntries      = maxProposalBytes/submissionOverheadBytes + 1
	overloadRetryDelay      = 50 * time.Millisecond
	// checkpointTimerInterval spaces the empty proposals that carry a timestamp to an idle shard.
	checkpointTimerInterval = 10 * time.Second
)

// proposer orders the bundles of all replicas on the leader.
type proposer struct {
	queue          []queuedBundle
	queuedBytes    int
	checkpointTags []any
	pacer          pacer
	// proposals holds, by index, the proposals in the log that are not queued for the Applier.
	proposals map[uint64]*Proposal
	// buffer is reused, because the Raft library copies each proposal.
	buffer []byte
}

type queuedBundle struct {
	*bundle
	// number identifies the bundle at its origin.
	number   uint64
	queuedAt time.Duration
}

// queueBundle adds a bundle to the leader's next proposals.
func (r *Replica) queueBundle(added queuedBundle) {
	p := &r.proposer
	if p.queuedBytes >= maxQueuedBytes {
		r.refuseBundle(added, true)
		return
	}
	added.queuedAt = r.now.Monotonic
	p.pacer.recordArrival(added.bundle, added.queuedAt)
	p.queue = append(p.queue, added)
	p.queuedBytes += added.getCost()
}

// RequestCheckpoint asks the leader for a checkpoint entry. It is answered like a Submission.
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
	return r.newNoQuorumError(r.config.Node)
}

func (r *Replica) newNoQuorumError(node NodeID) *entry.Error {
	return entry.Errorf(entry.CodeNoQuorum, "node %d cannot reach a current majority of nodes %v", node, r.config.Placement.listNodes())
}

func newOverloadedError(format string, arguments ...any) *entry.Error {
	err := entry.Errorf(entry.CodeOverloaded, format, arguments...)
	err.RetryAfter = overloadRetryDelay
	return err
}

func (r *Replica) failSubmission(tag any, err *entry.Error, wasProposed bool) {
	r.effects.Failures = append(r.effects.Failures, Failure{Tag: tag, Err: err, WasProposed: wasProposed})
}

// clearProposerQueue drops the queued bundles, and answers the checkpoint requests that were never proposed.
func (r *Replica) clearProposerQueue() {
	p := &r.proposer
	for _, tag := range p.checkpointTags {
		r.failSubmission(tag, r.checkAcceptsAppends(), false)
	}
	p.queue, p.queuedBytes, p.checkpointTags = nil, 0, nil
}

// stopProposing follows the loss of the leadership. The origins of the uncommitted bundles send them to the next leader.
func (r *Replica) stopProposing() {
	for _, e := range r.log.getRange(r.pipeline.queuedIndex, r.log.getLastIndex()) {
		r.abandonProposal(r.proposer.proposals[e.GetIndex()])
	}
	if index := slices.IndexFunc(r.proposer.queue, func(b queuedBundle) bool { return b.origin == r.config.Node }); index >= 0 {
		r.submitter.withdrawUnproposed(r.proposer.queue[index].number)
	}
	r.clearProposerQueue()
}

func (r *Replica) abandonProposal(proposal *Proposal) {
	if proposal == nil || len(proposal.tags)+len(proposal.checkpointTags) == 0 {
		return
	}
	r.effects.Failures = append(r.effects.Failures, Batch{proposal: proposal}.ListFailures(r.newUnknownOutcomeError())...)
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
		for _, refused := range p.queue {
			r.refuseBundle(refused, false)
		}
		r.clearProposerQueue()
		return
	}
	if r.applied.Position == 0 && !r.leadership.hasProposedGenesis {
		// If an earlier leader's genesis is still in the log, this one gets no position.
		genesis := newBundle(r.config.Node, []Submission{{Prepared: &verifier.Prepare(r.config.ShardID, [][]byte{r.config.Genesis})[0]}})
		if r.leadership.hasProposedGenesis = r.canPropose() && r.propose([]*bundle{genesis}, nil); !r.leadership.hasProposedGenesis {
			return
		}
	}
	r.proposeEpoch()
	for len(p.queue)+len(p.checkpointTags) > 0 && r.getProposalDelay() == 0 && r.canPropose() {
		var bundles []*bundle
		count, size := 0, 0
		for ; count < len(p.queue) && (count == 0 || size+p.queue[count].getCost() <= maxProposalBytes); count++ {
			bundles, size = append(bundles, p.queue[count].bundle), size+p.queue[count].getCost()
		}
		if !r.propose(bundles, p.checkpointTags) {
			return
		}
		r.leadership.proposedAt = r.now.Monotonic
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

// getProposalDelay returns how long the queued bundles wait for more.
func (r *Replica) getProposalDelay() time.Duration {
	if p := &r.proposer; len(p.queue) > 0 && p.queuedBytes < maxProposalBytes {
		return max(p.pacer.computeDeadline(p.queue[0].queuedAt)-r.now.Monotonic, 0)
	}
	return 0
}

// IdleCheckpointInterval is the time between the checkpoints of a shard without new events. Views
// remove expired rows only at checkpoints.
const IdleCheckpointInterval = 24 * time.Hour

// proposeCheckpointTimer proposes no entries, only a timestamp, if that makes a checkpoint due.
func (r *Replica) proposeCheckpointTimer() {
	l, dueAt := &r.leadership, cmp.Or(r.pipeline.checkpointDueAt, r.pipeline.idleCheckpointDueAt)
	if dueAt == 0 || r.now.Monotonic < l.timerProposedAt+checkpointTimerInterval || !r.acceptsAppends() || !r.canPropose() {
		return
	}
	if timestamp, isKnown := r.computeTimestamp(); isKnown && r.subtractInitialAge(timestamp) >= dueAt && r.propose(nil, nil) {
		l.timerProposedAt = r.now.Monotonic
	}
}

// propose appends one proposal to the log, or returns false if that is not possible now.
func (r *Replica) propose(bundles []*bundle, checkpointTags []any) bool {
	timestamp, isKnown := r.computeTimestamp()
	if !isKnown {
		return false
	}
	if len(checkpointTags) == 0 {
		timestamp = r.subtractInitialAge(timestamp)
	}
	timestamp = max(timestamp, r.applied.minTimestamp, r.log.findLastTimestamp())
	p := &r.proposer
	proposal := &Proposal{shardID: r.config.ShardID, bundles: bundles, timestamp: timestamp, needsCheckpoint: len(checkpointTags) > 0, checkpointTags: checkpointTags}
	if dueAt := r.pipeline.idleCheckpointDueAt; len(bundles) == 0 && dueAt != 0 && timestamp >= dueAt {
		proposal.needsCheckpoint = true
	}
	proposal.epoch = r.getPendingEpoch()
	p.buffer = proposal.appendEncoding(p.buffer[:0])
	if !r.leadership.needsHeartbeat() {
		r.leadership.heartbeatAt = r.now.Monotonic // the append to an idle shard serves as its heartbeat
	}
	if r.raft.Propose(p.buffer) != nil {
		return false
	}
	r.storeProposal(r.log.getLastIndex()+1, proposal)
	r.drainReady()
	return true
}

// subtractInitialAge returns timestamp minus Config.InitialLogAge, unless the log's time is later than that,
// or a grant has expired at timestamp.
// Like a wrong clock, the setting of a minority of nodes has no effect.
func (r *Replica) subtractInitialAge(timestamp int64) int64 {
	age := r.config.InitialLogAge.Microseconds()
	if expiry := r.pipeline.earliestExpiry; expiry != 0 && expiry <= timestamp {
		return timestamp
	}
	// Half of the age tolerates clocks that step back.
	if age == 0 || max(r.pipeline.idleCheckpointDueAt-IdleCheckpointInterval.Microseconds(), r.log.findLastTimestamp()) > timestamp-age/2 ||
		!r.config.Monitor.hasMajorityWithLogAge(r.config.Placement.listNodes(), r.config.InitialLogAge) {
		return timestamp
	}
	return timestamp - age
}

// computeTimestamp returns the lower median of the clocks of the voters' nodes, so that a minority of
// wrong clocks cannot move log time forward. A node counts once, even under two Raft IDs, and only
// while it is alive: the last reading of a dead node may be of a clock that has been corrected since.
func (r *Replica) computeTimestamp() (timestamp int64, isKnown bool) {
	clocks := r.config.Monitor.listClocks(listNodesOf(r.membership.voters), r.now)
	_, duplicateCount := r.membership.countVoterNodes()
	majority := computeMajority(len(r.membership.voters) - duplicateCount) // a placeholder is an unknown clock
	if len(clocks) < majority {
		return 0, false
	}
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
			for _, reference := range r.resolver.current {
				if reference.index == e.GetIndex() {
					proposal.references = append(proposal.references, reference)
				}
			}
			r.storeProposal(e.GetIndex(), proposal)
			r.effects.Prepare = append(r.effects.Prepare, proposal)
		}
	}
}

func (r *Replica) takeProposal(e *raftpb.Entry) *Proposal {
	proposal := r.proposer.proposals[e.GetIndex()]
	if proposal == nil {
		proposal = newReceivedProposal(r.config.ShardID, e.GetData())
	}
	delete(r.proposer.proposals, e.GetIndex())
	proposal.tags = r.submitter.takeTags(e, r.now.Monotonic)
	return proposal
}
