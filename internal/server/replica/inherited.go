package replica

import "slices"

// A founder inherits proposals that its earlier generation may not have committed. It commits them in Raft alone,
// but a later recovery need not find them, and records are never taken back. So every replica defers applying them
// until a majority has stored that the generation is no longer provisional. Until then a snapshot precedes them,
// and a joiner stores them before it installs one. See journal/decisions/deferred-inherited-entries.md.

// maxDeferredBytes leaves room below maxUnstoredBytes for the membership changes that end the deferral. No
// leader has that many bytes uncommitted, so all earlier entries are committed.
const maxDeferredBytes = maxUnstoredBytes / 2

// findOriginCommit returns the membership.originCommit of a generation that starts from the log, or zero if the
// log has no proposal to defer. Without a recovery, only a deferral in progress continues.
func (s *localState) findOriginCommit() logVersion {
	members, index, lastIndex := s.membership, s.state.commit, s.log.getLastIndex()
	if members.generation == 0 {
		members = s.applied.membership
	}
	if first := slices.IndexFunc(s.pipeline.queue, s.pipeline.isDeferred); first >= 0 {
		members, index = s.pipeline.queue[first].membership, s.pipeline.queue[first].id.index-1
	}
	index = max(index, s.log.findIndexWithin(lastIndex, maxDeferredBytes))
	isEnabled := members.originCommit != logVersion{} || s.recovery != nil
	if !isEnabled || !slices.ContainsFunc(s.log.getRange(index, lastIndex), isProposal) {
		return logVersion{}
	}
	return members.getLogVersion(entryID{s.log.getTerm(index), index})
}

// isDeferred reports whether batch, which is in the queue, must not be applied yet.
func (p *applyPipeline) isDeferred(batch Batch) bool {
	if commit := batch.membership.originCommit; commit == (logVersion{}) || batch.proposal == nil || batch.id.index <= commit.last.index {
		return false
	}
	// A leader appends a proposal or a change only after the previous change is committed, so each
	// acknowledgement of it follows a WAL record with that commit index.
	for i := len(p.queue) - 1; i > 0; i-- {
		previous, next := &p.queue[i-1].membership, &p.queue[i]
		if previous.generation == batch.membership.generation && !previous.isProvisional && (next.proposal != nil || next.membership.version > previous.version) {
			return false
		}
	}
	return true
}

func (p *applyPipeline) isNextBatchDeferred() bool {
	return len(p.queue) > 0 && p.isDeferred(p.queue[0])
}

// setDeferredMembership moves the batches from the first deferred one on to the generation that starts with members.
func (p *applyPipeline) setDeferredMembership(members membership) {
	for i := slices.IndexFunc(p.queue, p.isDeferred); i >= 0 && i < len(p.queue); i++ {
		p.queue[i].membership = members
	}
}

// isApplierLagging reports whether the Applier trails the commit index by more than maxLagBytes without a deferral.
func (s *localState) isApplierLagging() bool {
	return s.log.countBytes(s.applied.id.index, s.state.commit) > maxLagBytes && !s.pipeline.isNextBatchDeferred()
}

// hasJoinerAhead reports whether a joiner has applied records after the leader's, and so refuses its snapshot.
// Such records from a generation before that of originCommit were abandoned, and prove no commit.
// A restored backup has no generation, so its root must match.
func (c *reportCollector) hasJoinerAhead(originCommit logVersion) bool {
	return c.isLeader() && slices.ContainsFunc(c.listReports(), func(p *report) bool {
		isAbandoned := p.applied.generation != 0 && p.applied.generation < originCommit.generation
		return !p.hasLog && p.position > c.applied.Position && !isAbandoned && (p.applied.generation != 0 || c.matchesDeferredEntries(p))
	})
}

// emitDeferredMembership repeats the applied point with the last provisional membership in the queue, because a
// joiner accepts only a snapshot that lists it.
func (r *Replica) emitDeferredMembership() {
	p := &r.pipeline
	if p.outstandingCount == 0 {
		p.emittedGeneration, p.emittedVersion = r.applied.membership.generation, r.applied.membership.version
	}
	for _, batch := range slices.Backward(p.queue) {
		if members := batch.membership; members.isProvisional {
			if members.generation != p.emittedGeneration || members.version > p.emittedVersion {
				r.emitBatch(Batch{id: entryID{r.log.getTerm(p.emittedIndex), p.emittedIndex}, membership: members})
			}
			return
		}
	}
}

// buildJoinLog returns the log that a replica has after it installs point: the inherited entries that follow
// point, as far as the fragments hold them. isComplete is true if the log lacks none.
func (s *localState) buildJoinLog(point ApplyPoint) (log memoryLog, isComplete bool) {
	log, members := memoryLog{base: point.id}, point.membership
	if members.lacksOrigin(point.id) {
		extended := memoryLog{base: point.id}
		s.fragments.extendLog(&durableState{generation: members.generation}, &extended, logFragment{})
		log.appendEntries(extended.getRange(point.id.index, members.origin.last.index))
	}
	return log, !members.lacksOrigin(log.getLastID())
}

// prepareJoinLog reports whether the inherited entries after point are durable, and requests any that are missing.
func (r *Replica) prepareJoinLog(point ApplyPoint) (isDurable bool) {
	if _, isComplete := r.buildJoinLog(point); !isComplete {
		r.reports.joinPoint = point
		r.reports.resetBackoff(0)
		return false
	}
	return !point.membership.lacksOrigin(point.id) || r.disk.isTermDurable()
}

// buildInheritedRequest returns an empty fragment whose base precedes the first missing entry after joinPoint, or zero.
func (c *reportCollector) buildInheritedRequest() logFragment {
	log, isComplete := c.buildJoinLog(c.joinPoint)
	if isComplete || c.hasLog() || c.joinPoint.membership.generation != c.state.generation {
		return logFragment{}
	}
	return newLogFragment(c.state.generation, log.getLastID(), nil)
}

// storeInheritedEntries writes received to the WAL if it answers the current buildInheritedRequest.
func (r *Replica) storeInheritedEntries(received logFragment) {
	request := r.reports.buildInheritedRequest()
	if len(received.log.entries) == 0 || request.generation == 0 || received.generation != request.generation || received.log.base != request.log.base {
		return
	}
	r.fragments.addEntries(received.generation, received.log.base, received.log.entries)
	r.disk.writeFragments(fragmentSet{received})
	r.disk.writeState()
	r.disk.termSequence = r.disk.lastSequence
	r.reports.resetBackoff(0)
}
