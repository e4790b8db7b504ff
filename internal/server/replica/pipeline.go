package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// maxOutstandingBytes bounds the Batches that are emitted and not applied.
	maxOutstandingBytes = 32 << 20
	// storeThresholdBytes of applied entries that are not stored set Effects.NeedsStore.
	storeThresholdBytes = 64 << 20
	// maxUnstoredBytes of entries that are not stored stop proposals and appends.
	maxUnstoredBytes     = 256 << 20
	defaultRetainedBytes = 16 << 20
	// maxUnloggedBytes bounds the entries that a replica applies before they are in its own WAL.
	maxUnloggedBytes = 64 << 20
	// laggingRetentionFactor multiplies Config.RetainedBytes on a leader whose follower needs the entries.
	laggingRetentionFactor = 16
	// retentionPeriod bounds, to twice its value, how long stored entries stay in memory. They may
	// hold content that is erased later.
	retentionPeriod = 10 * time.Second
)

// applyPipeline tracks entries from their commit until their records are durable in storage:
// storedIndex <= Replica.applied.id.index <= emittedIndex <= queuedIndex <= commit index.
type applyPipeline struct {
	storedIndex, emittedIndex, queuedIndex uint64
	queue                                  []Batch
	outstandingCount                       int
	// emittedGeneration and emittedVersion identify the membership of the last outstanding Batch.
	emittedGeneration, emittedVersion uint64
	// loggedIndex is the last entry that the Raft library has delivered, which it does once the entry
	// is committed and in the WAL. It trails queuedIndex only through queueAheadOfDisk.
	loggedIndex uint64
	// requestedStoreIndex sets Effects.NeedsStore from when it is applied until it is stored.
	requestedStoreIndex uint64
	// writtenCommit is the commit index in the Write with commitSequence, and durableCommit one in a durable
	// Write. Only advanceDurableCommit maintains them.
	writtenCommit, commitSequence, durableCommit uint64
	// recoveredIndex is the commit index that the WAL held at the start.
	recoveredIndex uint64
	// epochNumber, checkpointDueAt, idleCheckpointDueAt and earliestExpiry are those of the latest Progress.
	epochNumber                          uint64
	checkpointDueAt, idleCheckpointDueAt int64
	earliestExpiry                       int64
	// expiringIndex is released from memory at expiresAt.
	expiringIndex uint64
	expiresAt     time.Duration
	// replayedRoots holds the result of each deferredReplay.
	replayedRoots map[replayTarget]entry.Hash
}

// resetLog replaces the log by one whose base is applied and stored.
func (r *Replica) resetLog(log memoryLog, members membership) {
	r.dropQueuedBatches()
	clear(r.proposer.proposals)
	r.log, r.membership = log, members
	base := log.base.index
	r.pipeline = applyPipeline{storedIndex: base, emittedIndex: base, queuedIndex: base, outstandingCount: r.pipeline.outstandingCount}
}

func (r *Replica) dropQueuedBatches() {
	for _, batch := range r.pipeline.queue {
		r.abandonProposal(batch.proposal)
	}
	r.pipeline.queue = nil
}

// queueCommitted queues one Batch for each committed entry. Membership changes take effect here,
// not in the Applier, so that a slow Applier delays no election.
func (r *Replica) queueCommitted(entries []*raftpb.Entry) {
	for _, e := range entries {
		if e.GetIndex() <= r.pipeline.queuedIndex {
			continue
		}
		batch := Batch{id: entryID{term: e.GetTerm(), index: e.GetIndex()}}
		if e.GetType() == raftpb.EntryConfChangeV2 {
			r.applyChange(e)
		} else if len(e.GetData()) > 0 {
			batch.proposal = r.takeProposal(e)
		}
		batch.membership = r.membership
		r.pipeline.queue = append(r.pipeline.queue, batch)
		r.pipeline.queuedIndex = e.GetIndex()
	}
}

// queueAheadOfDisk queues the entries that a majority has committed without this replica's disk, so
// that neither receipts nor readers wait for it. It needs an entry of the current term in the WAL,
// which therefore holds none that conflicts with them. Membership changes wait for the library, whose
// checks of further changes depend on having delivered them.
func (r *Replica) queueAheadOfDisk() {
	p := &r.pipeline
	if r.log.getTerm(p.loggedIndex) != r.state.term {
		return
	}
	entries := r.log.getRange(p.queuedIndex, r.state.commit)
	if end := slices.IndexFunc(entries, func(e *raftpb.Entry) bool {
		return e.GetType() != raftpb.EntryNormal || r.log.countBytes(p.loggedIndex, e.GetIndex()) > maxUnloggedBytes
	}); end >= 0 {
		entries = entries[:end]
	}
	r.queueCommitted(entries)
}

func (r *Replica) applyChange(e *raftpb.Entry) {
	change, next, err := decodeChange(e.GetData())
	if err != nil || !r.membership.isFollowedBy(change, next) {
		return // a change of the generation before a recovery, or of a malicious leader
	}
	r.membership = next
	r.config.Logger.Info("membership changed", "voters", listNodesOf(next.voters), "learners", listNodesOf(next.learners))
	if r.raft != nil {
		r.raft.ApplyConfChange(change)
		r.leadership.followers = slices.DeleteFunc(r.leadership.followers, func(f followerState) bool { return !next.hasMember(f.id) })
		// With the commit index durable, a rebooted replica does not wait for a removed member.
		r.disk.writeState()
	}
}

// needsDurableCommit reports whether two majorities of an open set share an honest replica beside one
// malicious node. That prevents a fork only if no crash lets the replica replace an entry whose head it has
// signed, so it applies an entry only once its WAL says that the entry is committed.
func (p Placement) needsDurableCommit() bool {
	return slices.ContainsFunc(p.Sets, func(set ReplicaSet) bool { return set.isOpen() && len(set.Nodes) >= 4 && len(set.Nodes)%2 == 0 })
}

// advanceDurableCommit keeps one Write of the commit index in flight while queued entries need one, and
// returns the durable commit index.
func (r *Replica) advanceDurableCommit() uint64 {
	p := &r.pipeline
	if r.disk.durableSequence >= p.commitSequence {
		if p.durableCommit = max(p.writtenCommit, p.recoveredIndex, p.emittedIndex); p.queuedIndex > p.durableCommit {
			r.disk.writeState()
			p.writtenCommit, p.commitSequence = p.queuedIndex, r.disk.lastSequence
		}
	}
	return p.durableCommit
}

func (r *Replica) emitBatches() {
	p := &r.pipeline
	lastIndex := p.queuedIndex
	if r.config.Placement.needsDurableCommit() {
		lastIndex = r.advanceDurableCommit()
	}
	for len(p.queue) > 0 && p.queue[0].id.index <= lastIndex && p.outstandingCount < MaxOutstandingBatches &&
		(p.outstandingCount == 0 || r.log.countBytes(r.applied.id.index, p.emittedIndex) < maxOutstandingBytes) &&
		(r.snapshot == nil || !r.snapshot.isEmitted) {
		if p.isNextBatchDeferred() {
			r.emitDeferredMembership()
			if p.outstandingCount > 0 || !r.reports.hasJoinerAhead(p.queue[0].membership.originCommit) {
				break
			}
		}
		r.emitBatch(p.queue[0])
		p.queue[0], p.queue = Batch{}, p.queue[1:]
	}
	r.emitSnapshot()
}

func (s *localState) emitBatch(batch Batch) {
	p := &s.pipeline
	s.effects.Batches = append(s.effects.Batches, batch)
	p.emittedIndex, p.emittedGeneration, p.emittedVersion = batch.id.index, batch.membership.generation, batch.membership.version
	p.outstandingCount++
}

// ReportApplied reports, once for each Batch and in order, that its records are in storage.
func (r *Replica) ReportApplied(progress Progress) {
	r.applied, r.isAppliedUnstored = progress.point, true
	r.pipeline.checkpointDueAt, r.pipeline.idleCheckpointDueAt = progress.checkpointDueAt, progress.idleCheckpointDueAt
	r.pipeline.epochNumber, r.pipeline.earliestExpiry = progress.epochNumber, progress.earliestExpiry
	r.pipeline.outstandingCount--
	if replay := progress.replay; replay != nil {
		if r.pipeline.replayedRoots == nil {
			r.pipeline.replayedRoots = map[replayTarget]entry.Hash{}
		}
		r.pipeline.replayedRoots[replay.target] = replay.root
	}
}

// ReportStored reports that the state and records at point, a result of [Applier.GetPoint], are
// durable.
func (r *Replica) ReportStored(point ApplyPoint) {
	r.isAppliedUnstored = r.isAppliedUnstored && (point.id != r.applied.id || point.membership.generation != r.applied.membership.generation)
	if point.id.index <= r.pipeline.emittedIndex && r.log.getTerm(point.id.index) == point.id.term {
		r.pipeline.storedIndex = max(r.pipeline.storedIndex, point.id.index)
		r.compactLog()
	}
}

// compactLog releases stored entries that exceed Config.RetainedBytes or retentionPeriod. A leader
// keeps more for a lagging follower: on a busy shard, one that installs a snapshot would otherwise
// find the entries after it released, again and again.
func (r *Replica) compactLog() {
	p := &r.pipeline
	unneededIndex := min(r.log.findIndexWithin(p.storedIndex, r.config.RetainedBytes), r.leadership.findLowestFollowerIndex())
	r.discardLog(max(unneededIndex, r.log.findIndexWithin(p.storedIndex, laggingRetentionFactor*r.config.RetainedBytes)))
	if r.now.Monotonic >= p.expiresAt {
		r.discardLog(p.expiringIndex)
		r.proposer.buffer = nil
		p.expiringIndex, p.expiresAt = p.storedIndex, r.now.Monotonic+retentionPeriod
	}
}

// discardLog releases the entries up to index, except those that the Raft library has yet to deliver.
func (r *Replica) discardLog(index uint64) {
	if r.raft != nil {
		index = min(index, r.pipeline.loggedIndex)
	}
	r.log.discardThrough(index)
}
