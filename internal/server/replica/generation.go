package replica

import (
	"slices"
	"time"
)

// generationRandomBits is how many low bits of a generation number are random. They separate
// generations whose founders knew the same numbers.
const generationRandomBits = 30

// logVersion identifies the proposals in a log. It never names a provisional generation, whose
// number may be known to no other node and so says nothing about the order of generations.
type logVersion struct {
	// generation is 0 for an empty log and for records from a backup.
	generation uint64
	last       entryID
}

func appendLogVersion(buffer []byte, v logVersion) []byte {
	return appendNumbers(buffer, v.generation, v.last.term, v.last.index)
}

func (d *decoder) readLogVersion() logVersion {
	return logVersion{generation: d.ReadUvarint(), last: d.readEntryID()}
}

// appendOptionalLogVersion appends nothing for zero, so a flag must precede it.
func appendOptionalLogVersion(buffer []byte, v logVersion) []byte {
	if v == (logVersion{}) {
		return buffer
	}
	return appendLogVersion(buffer, v)
}

func (d *decoder) readOptionalLogVersion(isPresent bool) logVersion {
	if !isPresent {
		return logVersion{}
	}
	return d.readLogVersion()
}

// getLogVersion returns the version of a log that has applied m and ends at last.
func (m membership) getLogVersion(last entryID) logVersion {
	switch {
	case !m.isProvisional:
		return logVersion{generation: m.generation, last: last}
	case !m.lacksOrigin(last):
		return m.origin
	case m.originCommit.generation == m.origin.generation:
		return logVersion{generation: m.origin.generation, last: last}
	}
	return m.originCommit
}

// lacksOrigin reports whether deferred inherited entries follow last.
func (m membership) lacksOrigin(last entryID) bool {
	return m.originCommit != logVersion{} && last.index < m.origin.last.index
}

// dataVersion orders the data of replicas across generations.
type dataVersion struct {
	logVersion
	position uint64
}

// isBefore reports whether v is less recent than other. Raft indexes are comparable within a
// generation, and a later generation continues an earlier one. A backup has only a position.
func (v dataVersion) isBefore(other dataVersion) bool {
	switch {
	case (v.generation == 0 || other.generation == 0) && v.position != other.position:
		return v.position < other.position
	case v.generation != other.generation:
		return v.generation < other.generation
	}
	return v.last.isBefore(other.last)
}

// getDataThrough returns the version of the sender's log through last, or of its records if it has no log.
func (p *report) getDataThrough(last entryID) dataVersion {
	if p.hasLog {
		return dataVersion{p.membership.getLogVersion(last), p.position}
	}
	return dataVersion{p.applied, p.position}
}

// mayHoldReceiptsBeyond reports whether the sender may hold a receipt that other's log lacks. A
// learner's log counts only as far as it is committed.
func (p *report) mayHoldReceiptsBeyond(other *report) bool {
	last := p.committed
	if p.membership.hasVoter(p.id) {
		last = p.last
	}
	return p.hasLog && other.getDataThrough(other.last).isBefore(p.getDataThrough(last))
}

// isOutdated reports whether this replica's generation is provisional, and an answer from another
// generation may hold receipts that it lacks.
func (c *reportCollector) isOutdated() bool {
	if !c.findNewestMembership().isProvisional {
		return false
	}
	own := c.buildReport()
	return slices.ContainsFunc(c.listReports(), func(p *report) bool {
		return p.generation != own.generation && p.mayHoldReceiptsBeyond(own)
	})
}

// isSuperseded reports whether the recovery that froze this replica has started a generation. During a
// move, that can reach enough voters while a quorum of this generation remains.
func (c *reportCollector) isSuperseded() bool {
	own := c.buildReport()
	return c.isFrozen() && !c.membership.isProvisional && slices.ContainsFunc(c.listReports(), func(p *report) bool {
		return p.hasLog && p.generation > own.generation && !own.mayHoldReceiptsBeyond(p)
	})
}

// suspendProvisionalVoter makes a voter of a provisional generation unconfirmed. The answers that
// justified the generation hold only while their senders stay connected: a node that was away may
// have helped another generation to issue receipts, and then lost its disk.
func (r *Replica) suspendProvisionalVoter(reason string) (isSuspended bool) {
	if isSuspended = r.membership.isProvisional && r.isVoter() && !r.isUnconfirmed(); isSuspended {
		r.config.Logger.Warn("the new generation is unconfirmed until its peers answer", "reason", reason)
		r.freeze()
		r.reports.discardReports()
	}
	return isSuspended
}

// shouldJoinGeneration reports whether this replica should give up its log for a leader of another
// generation.
func (c *reportCollector) shouldJoinGeneration(leader *report) bool {
	own := c.buildReport()
	switch {
	case c.leader != 0 && c.hasLog() && !c.membership.isProvisional:
		return false
	case leader.membership.isProvisional:
		// Of two provisional generations, the one with the higher number may be outdated, and then has no leader.
		hasLeader := c.leader != 0 || slices.ContainsFunc(c.listGroupReports(), func(p *report) bool { return p.isLeader && c.getPeer(getNode(p.id)).IsAlive })
		isAbandoned := !hasLeader && (!c.hasLog() || c.membership.isProvisional && leader.mayHoldReceiptsBeyond(own))
		return (leader.generation > own.generation || isAbandoned) && !own.mayHoldReceiptsBeyond(leader)
	case c.membership.isProvisional:
		// A deposed leader of the generation that this one continues has committed nothing beyond it.
		return own.getDataThrough(own.last).isBefore(leader.getDataThrough(leader.committed))
	}
	return leader.generation > own.generation || !c.isVoter()
}

// foundShard starts the first generation. Only the first node of the only replica set does, and
// only if every node holds nothing: a majority would not do, since one wiped replica and one that
// never started are a majority.
func (r *Replica) foundShard() {
	sets := r.config.Placement.Sets
	if len(sets) != 1 || sets[0].Nodes[0] != r.config.Node || r.applied.Position > 0 || r.state.generation != 0 || r.snapshot != nil {
		return
	}
	if r.config.GetSalvagedPosition != nil && r.config.GetSalvagedPosition() > 0 {
		return
	}
	newCount := 0
	if r.state.isNew {
		newCount++
	}
	for _, node := range sets[0].Nodes[1:] {
		answer := r.reports.answers[node]
		if answer == nil || answer.hasLog || answer.position > 0 || answer.salvagedPosition > 0 {
			return
		}
		if answer.isNew {
			newCount++
		}
	}
	if newCount >= computeMajority(len(sets[0].Nodes)) || newCount > 0 && !r.config.Placement.IsOfGenesis {
		r.startGeneration()
	}
}

// startGeneration makes this replica, with its whole log, the only voter of a new generation. The
// others join as learners, and appends wait until a majority of the replica set votes.
func (r *Replica) startGeneration() {
	own, generation, epoch := r.buildReport(), r.reports.drawGeneration(), r.reports.selectEpoch()
	r.stopRaft()
	r.cancelSnapshot()
	if !r.hasLog() {
		log := memoryLog{base: r.applied.id}
		log.appendEntries(r.listUnappliedEntries())
		r.resetLog(log, membership{})
		r.state.commit = r.applied.id.index
	}
	r.state = durableState{
		id:           generateRaftID(r.config.Node, r.random),
		generation:   generation,
		diskEpoch:    r.config.DiskEpoch,
		term:         max(r.state.term, r.log.getLastID().term),
		commit:       r.state.commit,
		isFounder:    true,
		origin:       own.getDataThrough(own.last).logVersion,
		originCommit: r.findOriginCommit(),
		epoch:        epoch,
	}
	r.membership = newFounderMembership(r.state)
	r.pipeline.setDeferredMembership(r.membership)
	r.config.Logger.Info("starting a generation", "generation", generation, "raft_id", r.state.id, "position", r.applied.Position, "defers_entries", r.state.originCommit != logVersion{})
	r.disk.rewriteAndHold()
	latest := r.reports.latest
	r.reports.discardReports()
	r.reports.latest = latest
	r.startRaft()
}

// drawGeneration returns a number above every generation that this replica or an answer knows. The
// clock only orders generations of which every copy is lost or unreachable.
func (c *reportCollector) drawGeneration() uint64 {
	known := c.applied.membership.generation
	for _, p := range append(c.listReports(), c.buildReport()) {
		known = max(known, p.generation, p.applied.generation)
	}
	seconds := uint64(min(max(c.now.Wall/time.Second.Microseconds(), 0), 1<<(63-generationRandomBits)))
	return max(seconds, known>>generationRandomBits+1)<<generationRandomBits | c.random.Uint64N(1<<generationRandomBits)
}

func newFounderMembership(state durableState) membership {
	return membership{generation: state.generation, voters: []uint64{state.id}, isProvisional: true, origin: state.origin, originCommit: state.originCommit, epoch: state.epoch}
}
