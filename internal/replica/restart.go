package replica

import (
	"maps"
	"slices"
	"time"
)

// confirmationTimeout is how long an unconfirmed replica waits for all its peers before it asks to
// be removed, so that it can join under a new Raft ID.
const confirmationTimeout = time.Second

// restoreState classifies the disk as current, unconfirmed or stale. journal/restart-rule.md gives
// the argument for the rules in this file.
func (r *Replica) restoreState(recovered replay, isComplete bool) {
	r.state = recovered.state
	members := r.applied.membership
	if members.generation != r.state.generation && r.state.isFounder {
		members = newFounderMembership(r.state)
	}
	if !isComplete || members.generation != r.state.generation || getNode(r.state.id) != r.config.Node {
		r.state.isNew = recovered.lastIndex == 0 && (r.state.isNew || r.config.IsNew)
		r.rejoin("the disk holds no complete Raft log")
		return
	}
	r.resetLog(recovered.log, members)
	r.clearReachedFloor() // the store may be ahead of the last record
	r.disk.retained = []retainedWrite{{sequence: 0, lastIndex: r.log.getLastIndex()}}
	r.queueCommitted(r.log.getRange(r.log.base.index, r.state.commit))
	r.pipeline.recoveredIndex = r.state.commit
	r.restartSurvey()
	if r.config.TrustDisk && r.state.diskEpoch != 0 {
		r.state.diskEpoch = r.config.DiskEpoch
	}
	r.suspendProvisionalVoter("the process restarted")
	if r.isUnconfirmed() {
		r.config.Logger.Warn("replica is unconfirmed until its peers answer")
		return
	}
	r.startRaft()
}

// rejoin abandons the Raft ID and its log. The records stay, and a leader adds the new ID.
func (r *Replica) rejoin(reason string) {
	r.stopRaft()
	r.cancelSnapshot()
	r.frozenBy = 0
	r.resetLog(memoryLog{}, membership{})
	r.state = durableState{id: generateRaftID(r.config.Node, r.random), diskEpoch: r.config.DiskEpoch, isNew: r.state.isNew}
	r.config.Logger.Info("replica joins under a new Raft ID", "raft_id", r.state.id, "reason", reason)
	r.rewriteAndHold()
	r.restartSurvey()
	r.startRaft()
}

// listReports returns the answers in node order.
func (r *Replica) listReports() []*report {
	var reports []*report
	for _, node := range slices.Sorted(maps.Keys(r.survey.answers)) {
		reports = append(reports, r.survey.answers[node])
	}
	return reports
}

// listGroupReports returns this replica's report and the answers from logs of its generation.
func (r *Replica) listGroupReports() []*report {
	return slices.DeleteFunc(append(r.listReports(), r.buildReport()), func(p *report) bool {
		return !p.hasLog || p.generation != r.state.generation
	})
}

// findNewestMembership returns the newest membership that a report has applied. Its removedVoter is
// cleared if every voter holds the next change, because none of them can vote for it then.
func (r *Replica) findNewestMembership() membership {
	newest, reports := r.membership, r.listGroupReports()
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
func (r *Replica) listCandidateMemberships() []membership {
	memberships := []membership{r.findNewestMembership()}
	for _, p := range r.listGroupReports() {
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
func (r *Replica) listRequiredVoters() (ids []uint64) {
	memberships := r.listCandidateMemberships()
	for _, m := range memberships {
		ids = append(ids, m.listReplicaVoters()...)
	}
	if removed := memberships[0].removedVoter; removed != 0 {
		ids = append(ids, removed)
	}
	return ids
}

// listMissingVoters returns the required voters that have not answered under their Raft ID.
func (r *Replica) listMissingVoters() []uint64 {
	return slices.DeleteFunc(r.listRequiredVoters(), func(id uint64) bool {
		answer := r.survey.answers[getNode(id)]
		return id == r.state.id || answer != nil && answer.id == id && answer.hasLog
	})
}

// listMissingNodes returns the nodes whose answers are needed to bound what this replica has lost.
// A sole voter, or a quorum that is a minority of the replica set, commits membership changes that may
// be lost from all those voters. Then the answers lead to the newest membership only if they come from
// the whole placement. Any node may also hold a generation that has replaced a provisional one.
func (r *Replica) listMissingNodes() []NodeID {
	ids, memberships := r.listMissingVoters(), r.listCandidateMemberships()
	if memberships[0].isProvisional || slices.ContainsFunc(memberships, func(m membership) bool { return m.isSoleVoter(r.state.id) || r.hasMinorityQuorum(m) }) {
		for _, node := range deleteNode(r.config.Placement.listNodes(), r.config.Node) {
			if r.survey.answers[node] == nil {
				ids = append(ids, uint64(node))
			}
		}
	}
	if r.frozenBy != 0 && r.survey.answers[r.frozenBy] == nil {
		ids = append(ids, uint64(r.frozenBy))
	}
	return listNodesOf(ids)
}

// findFloor returns the most recent log that a voter reported, or zero if this replica's log is as
// recent. A learner's log does not count: it commits nothing, and it could never win an election.
// For the same reason, a removed voter counts only with what it knows to be committed.
func (r *Replica) findFloor() (floor entryID) {
	newest := r.findNewestMembership()
	for _, p := range r.listGroupReports() {
		last := p.last
		if p.id == newest.removedVoter {
			last = p.committed
		} else if !newest.hasVoter(p.id) {
			continue
		}
		if floor.isBefore(last) && r.log.getLastID().isBefore(last) {
			floor = last
		}
	}
	return floor
}

// confirmDisk makes an unconfirmed replica current once every required voter has answered.
func (r *Replica) confirmDisk() {
	if len(r.listMissingNodes()) > 0 || r.isOutdated() {
		return
	}
	r.frozenBy = 0
	if r.findNewestMembership().isSoleVoter(r.state.id) {
		r.confirmSoleVoter()
		return
	}
	if ids := r.listUnconfirmedProvisionalVoters(); len(ids) > 1 && slices.Contains(ids, r.state.id) {
		// Together they may have forgotten a whole term or commit, of which no answer knows. The
		// generation has issued no receipt, so one of them replaces it and the others join.
		if r.state.id == slices.Min(ids) {
			r.startGeneration()
		}
		return
	}
	for _, p := range r.listGroupReports() {
		if p.term > r.state.term {
			r.state.term, r.state.vote = p.term, 0
		}
	}
	if r.state.vote == 0 {
		r.state.vote = r.state.id // the forgotten writes may include a vote in this term
	}
	r.state.floor, r.state.diskEpoch = r.findFloor(), r.config.DiskEpoch
	r.config.Logger.Info("disk confirmed", "term", r.state.term, "floor_index", r.state.floor.index)
	r.rewriteAndHold()
	r.startRaft()
}

// listUnconfirmedProvisionalVoters returns the required voters that are unconfirmed, if the generation
// is provisional and a minority of the replica set is a quorum of it.
func (r *Replica) listUnconfirmedProvisionalVoters() (ids []uint64) {
	if newest := r.findNewestMembership(); !newest.isProvisional || !r.hasMinorityQuorum(newest) {
		return nil
	}
	required := r.listRequiredVoters()
	for _, p := range r.listGroupReports() {
		if p.isUnconfirmed && slices.Contains(required, p.id) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// confirmSoleVoter handles a disk that lists no other voter. Nobody can bound what it has lost. Unless
// an answer shows a loss, it starts a generation, in which no forgotten message is valid.
func (r *Replica) confirmSoleVoter() {
	hasLost := slices.ContainsFunc(r.listReports(), func(p *report) bool {
		return p.hasLog && (p.generation > r.state.generation || p.generation == r.state.generation && p.committed.index > r.log.getLastIndex())
	})
	if !hasLost {
		r.startGeneration()
	}
}

// clearReachedFloor removes the floor once the log is as recent, and reports whether it did.
func (r *Replica) clearReachedFloor() bool {
	isReached := r.state.floor != entryID{} && !r.log.getLastID().isBefore(r.state.floor)
	if isReached {
		r.state.floor = entryID{}
	}
	return isReached
}

// lowerFloor replaces the floor by that of newer answers. The entries that set it may never have
// committed, and may be gone from every log.
func (r *Replica) lowerFloor() {
	if floor := r.findFloor(); floor.isBefore(r.state.floor) && len(r.listMissingNodes()) == 0 &&
		!r.findNewestMembership().isSoleVoter(r.state.id) {
		r.state.floor = floor
		r.writeState()
	}
}

// receiveLeaderReport gives up the Raft ID if a leader shows it to be obsolete.
func (r *Replica) receiveLeaderReport(leader *report) {
	switch {
	case r.recovery != nil || r.state.generation == 0:
	case r.isRemovedBy(leader):
		r.rejoin("the leader has removed the Raft ID")
	case leader.generation != r.state.generation && r.shouldJoinGeneration(leader):
		r.rejoin("the shard continues in another generation")
	}
}

// isRemovedBy reports whether this replica has left the leader's membership, and no other replica
// needs its answers any more.
func (r *Replica) isRemovedBy(leader *report) bool {
	members := leader.membership
	return r.hasLog() && members.generation == r.state.generation && members.version >= r.membership.version &&
		!members.hasMember(r.state.id) && members.removedVoter != r.state.id
}
