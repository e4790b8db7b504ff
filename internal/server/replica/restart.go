package replica

import (
	"maps"
	"math"
	"slices"
	"time"
)

// confirmationTimeout is how long an unconfirmed replica waits for all its peers before it asks to
// be removed, so that it can join under a new Raft ID.
const confirmationTimeout = time.Second

// restoreState classifies the disk as current, unconfirmed or stale. journal/bugs/restart-rule.md gives
// the argument for the rules in this file.
func (r *Replica) restoreState(recovered replay, isComplete bool) {
	r.state = recovered.state
	if !isComplete || r.state.hasLostWrites || r.config.HasLostWrites {
		r.disk.fragments = recovered.fragments
	}
	r.state.hasLostWrites = r.state.hasLostWrites || r.config.HasLostWrites
	if r.state.hasLostWrites {
		// What remains of the log may be the last copy of a receipt.
		hasLink := recovered.hasLinkedRecord || len(recovered.fragments) > 0 && r.applied.membership.generation == r.state.generation
		isComplete, r.state.isNew = recovered.lastIndex > 0 && hasLink, false
	}
	members := r.applied.membership
	if recovered.lastIndex == 0 && !r.buildReport().hasAcknowledgedEntries && len(r.disk.fragments.findContinuation(members.generation, r.applied.id).log.entries) > 0 {
		// The stored records that an earlier start lacked are back, and the fragments continue them.
		r.state.generation, r.state.hasLostWrites, isComplete = members.generation, true, true
		recovered.log = memoryLog{base: r.applied.id}
		r.disk.fragments.extendLog(&r.state, &recovered.log, logFragment{})
	}
	if members.generation != r.state.generation && r.state.isFounder {
		members = newFounderMembership(r.state)
	}
	if !isComplete || members.generation != r.state.generation || getNode(r.state.id) != r.config.Node {
		// After a reboot, the record may be an old image's.
		r.state.isNew = r.state.isNew && (r.config.IsNew || r.state.diskEpoch == r.config.DiskEpoch)
		// A record of an earlier start may know of a loss that Config.IsNew does not.
		r.state.isNew = recovered.lastIndex == 0 && (r.state.isNew || r.config.IsNew && r.state.id == 0 && !r.state.hasLostWrites)
		if recovered.lastIndex > 0 || getNode(r.state.id) != r.config.Node {
			r.state.origin = logVersion{}
		}
		if len(recovered.log.entries) > 0 {
			r.disk.fragments.addEntries(r.state.generation, recovered.log.base, recovered.log.entries)
		}
		r.disk.retained = []retainedWrite{{sequence: 0, lastIndex: math.MaxUint64}}
		r.rejoin("the disk holds no complete Raft log")
		return
	}
	r.resetLog(recovered.log, members)
	r.clearReachedFloor() // the store may be ahead of the last record
	r.disk.retained = []retainedWrite{{sequence: 0, lastIndex: r.log.getLastIndex()}}
	if len(r.disk.fragments) > 0 {
		r.disk.retained[0].lastIndex = math.MaxUint64
	}
	r.queueCommitted(r.log.getRange(r.log.base.index, r.state.commit))
	r.pipeline.recoveredIndex = r.state.commit
	r.reports.discardReports()
	if r.config.TrustDisk && r.state.diskEpoch != 0 {
		if !r.state.hasSupersededDisk {
			r.state.diskEpoch = r.config.DiskEpoch
		}
	}
	r.suspendProvisionalVoter("the process restarted")
	if r.isUnconfirmed() {
		r.config.Logger.Warn("replica is unconfirmed until its peers answer")
		return
	}
	r.startRaft()
}

// SetDiskEpoch replaces Config.DiskEpoch. A new epoch drops the messages that have not been taken.
func (r *Replica) SetDiskEpoch(epoch uint64) {
	if r.isClosed || epoch == r.config.DiskEpoch {
		return
	}
	r.now, r.config.DiskEpoch, r.effects.Messages = r.config.Clock(), epoch, nil
	r.state.hasSupersededDisk = true
	r.stopRaft()
	r.reports.discardReports()
	if !r.hasLog() {
		r.state.isNew = false
		r.rejoin("the node has run on another disk")
	} else {
		r.disk.writeState()
	}
}

// rejoinOnceStored calls rejoin if the records of all committed entries are durable, and otherwise requests
// that, for the caller's next attempt. The other replicas may have skipped those records.
func (r *Replica) rejoinOnceStored(reason string) {
	if p := &r.pipeline; p.isNextBatchDeferred() {
		// The deferred entries become fragments, which continue only a stored point of their generation.
		if r.isAppliedUnstored || p.outstandingCount > 0 || r.applied.membership.generation != r.state.generation {
			return
		}
	} else if slices.ContainsFunc(r.log.getRange(p.storedIndex, p.queuedIndex), isProposal) {
		p.requestedStoreIndex = p.queuedIndex
		return
	}
	r.rejoin(reason)
}

// rejoin abandons the Raft ID, and a leader adds the new one. The records stay, and so do the later
// entries until that leader's log replaces them.
func (r *Replica) rejoin(reason string) {
	r.stopRaft()
	r.cancelSnapshot()
	r.reports.frozenBy = 0
	var origin logVersion
	if own := r.buildReport(); own.hasAcknowledgedEntries {
		origin = own.getDataThrough(own.last).logVersion
	}
	stored := max(r.pipeline.storedIndex, r.log.base.index)
	if entries := r.log.getRange(stored, r.log.getLastIndex()); len(entries) > 0 {
		r.disk.fragments.addEntries(r.state.generation, entryID{r.log.getTerm(stored), stored}, entries)
	}
	r.resetLog(memoryLog{}, membership{})
	r.state = durableState{id: generateRaftID(r.config.Node, r.random), diskEpoch: r.config.DiskEpoch, isNew: r.state.isNew, origin: origin}
	r.config.Logger.Info("replica joins under a new Raft ID", "raft_id", r.state.id, "reason", reason)
	r.disk.rewriteAndHold()
	r.reports.discardReports()
	r.startRaft()
}

// listReports returns the answers in node order.
func (c *reportCollector) listReports() []*report {
	var reports []*report
	for _, node := range slices.Sorted(maps.Keys(c.answers)) {
		reports = append(reports, c.answers[node])
	}
	return reports
}

// listGroupReports returns this replica's report and the answers from logs of its generation.
func (c *reportCollector) listGroupReports() []*report {
	return slices.DeleteFunc(append(c.listReports(), c.buildReport()), func(p *report) bool {
		return !p.hasLog || p.generation != c.state.generation
	})
}

// findNewestMembership returns the newest membership that a report has applied. Its removedVoter is
// cleared if every voter holds the next change, because none of them can vote for it then.
func (c *reportCollector) findNewestMembership() membership {
	newest, reports := c.membership, c.listGroupReports()
	for _, p := range reports {
		if p.membership.version > newest.version {
			newest = p.membership
		}
	}
	holders := slices.DeleteFunc(reports, func(p *report) bool {
		return !newest.hasVoter(p.id) || !slices.ContainsFunc(p.pending, func(m membership) bool { return m.version > newest.version })
	})
	if len(holders) == len(newest.listReplicaVoters()) {
		newest.removedVoter = 0
	}
	return newest
}

// listCandidateMemberships returns the newest applied membership and those that may have followed it.
func (c *reportCollector) listCandidateMemberships() []membership {
	memberships := []membership{c.findNewestMembership()}
	for _, p := range c.listGroupReports() {
		for _, pending := range p.pending {
			if pending.version > memberships[0].version {
				memberships = append(memberships, pending)
			}
		}
	}
	return memberships
}

// listRequiredVoters returns every Raft ID that can have led, or can still win an election, with a
// vote or acknowledgement that this replica has forgotten. A mere intersection with every majority
// is not enough: the forgotten message can complete a majority after the answers were sent.
func (c *reportCollector) listRequiredVoters() (ids []uint64) {
	memberships := c.listCandidateMemberships()
	for _, m := range memberships {
		ids = append(ids, m.listReplicaVoters()...)
	}
	if removed := memberships[0].removedVoter; removed != 0 {
		ids = append(ids, removed)
	}
	return ids
}

// listMissingVoters returns the required voters that have not answered under their Raft ID, or
// are known to have lost writes.
func (c *reportCollector) listMissingVoters() []uint64 {
	return slices.DeleteFunc(c.listRequiredVoters(), func(id uint64) bool {
		answer := c.answers[getNode(id)]
		return id == c.state.id || answer != nil && answer.id == id && answer.hasLog && !answer.hasLostWrites
	})
}

// listMissingNodes returns the nodes whose answers are needed to bound what this replica has lost.
// A sole voter, or a quorum that is a minority of the replica set, commits membership changes that may
// be lost from all those voters. Then the answers lead to the newest membership only if they come from
// the whole placement. Any node may also hold a generation that has replaced a provisional
// or a frozen one.
func (c *reportCollector) listMissingNodes() []NodeID {
	ids, memberships := c.listMissingVoters(), c.listCandidateMemberships()
	if c.isFrozen() && c.hasCurrentDisk && c.coversEveryQuorum() {
		return listNodesOf(ids)
	}
	if c.isFrozen() || memberships[0].isProvisional || slices.ContainsFunc(memberships, func(m membership) bool { return m.isSoleVoter(c.state.id) || c.config.Placement.hasMinorityQuorum(m) }) {
		for _, node := range deleteNode(c.config.Placement.listNodes(), c.config.Node) {
			if c.answers[node] == nil {
				ids = append(ids, uint64(node))
			}
		}
	}
	if c.frozenBy != 0 && c.answers[c.frozenBy] == nil {
		ids = append(ids, uint64(c.frozenBy))
	}
	return listNodesOf(ids)
}

// findFloor returns the most recent log that a voter reported, or zero if this replica's log is as
// recent. A learner's log does not count: it commits nothing, and it could never win an election.
// For the same reason, a removed voter counts only with what it knows to be committed.
func (c *reportCollector) findFloor() (floor entryID) {
	newest := c.findNewestMembership()
	for _, p := range c.listGroupReports() {
		last := p.last
		if p.id == newest.removedVoter {
			last = p.committed
		} else if !newest.hasVoter(p.id) {
			continue
		}
		if floor.isBefore(last) && c.log.getLastID().isBefore(last) {
			floor = last
		}
	}
	return floor
}

// confirmDisk makes an unconfirmed replica current once every required voter has answered.
func (r *Replica) confirmDisk() {
	if r.state.hasLostWrites || len(r.reports.listMissingNodes()) > 0 || r.reports.isOutdated() || r.reports.isSuperseded() {
		return
	}
	r.reports.frozenBy, r.state.hasSupersededDisk = 0, false
	if r.reports.findNewestMembership().isSoleVoter(r.state.id) {
		r.confirmSoleVoter()
		return
	}
	if ids := r.reports.listUnconfirmedProvisionalVoters(); len(ids) > 1 && slices.Contains(ids, r.state.id) {
		// Together they may have forgotten a whole term or commit, of which no answer knows. The
		// generation has issued no receipt, so one of them replaces it and the others join.
		if r.state.id == slices.Min(ids) {
			r.startGeneration()
		}
		return
	}
	for _, p := range r.reports.listGroupReports() {
		if p.term > r.state.term {
			r.state.term, r.state.vote = p.term, 0
		}
	}
	if r.state.vote == 0 {
		r.state.vote = r.state.id // the forgotten writes may include a vote in this term
	}
	r.state.floor, r.state.diskEpoch = r.reports.findFloor(), r.config.DiskEpoch
	r.config.Logger.Info("disk confirmed", "term", r.state.term, "floor_index", r.state.floor.index)
	r.disk.rewriteAndHold()
	r.startRaft()
}

// listUnconfirmedProvisionalVoters returns the required voters that are unconfirmed, if the generation
// is provisional and a minority of the replica set is a quorum of it.
func (c *reportCollector) listUnconfirmedProvisionalVoters() (ids []uint64) {
	if newest := c.findNewestMembership(); !newest.isProvisional || !c.config.Placement.hasMinorityQuorum(newest) {
		return nil
	}
	required := c.listRequiredVoters()
	for _, p := range c.listGroupReports() {
		if p.isUnconfirmed && slices.Contains(required, p.id) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// confirmSoleVoter handles a disk that lists no other voter. Nobody can bound what it has lost. Unless
// an answer shows a loss, it starts a generation, in which no forgotten message is valid.
func (r *Replica) confirmSoleVoter() {
	hasLost := slices.ContainsFunc(r.reports.listReports(), func(p *report) bool {
		return p.hasLog && (p.generation > r.state.generation || p.generation == r.state.generation && p.committed.index > r.log.getLastIndex())
	})
	if !hasLost {
		r.startGeneration()
	}
}

// clearReachedFloor removes the floor once the log is as recent, and reports whether it did.
func (s *localState) clearReachedFloor() bool {
	isReached := s.state.floor != entryID{} && !s.log.getLastID().isBefore(s.state.floor)
	if isReached {
		s.state.floor = entryID{}
	}
	return isReached
}

// lowerFloor replaces the floor by that of newer answers. The entries that set it may never have
// committed, and may be gone from every log.
func (r *Replica) lowerFloor() {
	if floor := r.reports.findFloor(); floor.isBefore(r.state.floor) && len(r.reports.listMissingNodes()) == 0 &&
		!r.reports.findNewestMembership().isSoleVoter(r.state.id) {
		r.state.floor = floor
		r.disk.writeState()
	}
}

// receiveLeaderReport gives up the Raft ID if a leader shows it to be obsolete.
func (r *Replica) receiveLeaderReport(leader *report) {
	switch {
	case r.recovery != nil || r.state.generation == 0:
	case r.state.hasLostWrites && !r.buildReport().mayHoldReceiptsBeyond(leader):
		r.rejoinOnceStored("the log has lost writes, and the leader's is as recent")
	case r.isRemovedBy(leader):
		r.rejoinOnceStored("the leader has removed the Raft ID")
	case leader.generation != r.state.generation && r.reports.shouldJoinGeneration(leader):
		r.rejoinOnceStored("the shard continues in another generation")
	}
}

// isRemovedBy reports whether this replica has left the leader's membership, and no other replica
// needs its answers any more.
func (s *localState) isRemovedBy(leader *report) bool {
	members := leader.membership
	return s.hasLog() && members.generation == s.state.generation && members.version >= s.membership.version &&
		!members.hasMember(s.state.id) && members.removedVoter != s.state.id
}
