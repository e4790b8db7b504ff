package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// logFragment is a run of consecutive entries from some Raft log of a generation.
type logFragment struct {
	generation uint64
	log        memoryLog
}

func newLogFragment(generation uint64, previous entryID, entries []*raftpb.Entry) logFragment {
	fragment := logFragment{generation: generation, log: memoryLog{base: previous}}
	fragment.log.appendEntries(entries)
	return fragment
}

// fragmentSet holds the entries that a damaged disk has kept but cannot link to its stored records.
// They may be the last copy of a receipt, and another replica may hold the missing link.
type fragmentSet []logFragment

// addEntries adds the nonempty entries that follow previous, unless the set holds them.
func (s *fragmentSet) addEntries(generation uint64, previous entryID, entries []*raftpb.Entry) {
	added := newLogFragment(generation, previous, entries)
	last := added.log.getLastID()
	for i := range *s {
		switch log := &(*s)[i].log; {
		case (*s)[i].generation != generation:
		case log.getLastID() == previous:
			log.appendEntries(entries)
			return
		case log.base.index <= previous.index && log.getTerm(last.index) == last.term:
			return
		}
	}
	*s = append(*s, added)
}

// findContinuation returns up to maxRecordBytes of the entries that follow last. By Raft's log matching
// property, a log that ends at last is still the prefix of a leader's log after appending them.
func (s fragmentSet) findContinuation(generation uint64, last entryID) logFragment {
	// A later fragment may have replaced the entries of an earlier one.
	for _, fragment := range slices.Backward(s) {
		source := &fragment.log
		if fragment.generation == generation && last.term != 0 && source.getTerm(last.index) == last.term && source.getLastIndex() > last.index {
			return newLogFragment(generation, last, takePrefix(source.getRange(last.index, source.getLastIndex()), maxRecordBytes))
		}
	}
	return logFragment{}
}

// findReplacement returns up to maxRecordBytes of the entries with which a leader of a later term has replaced
// the end of the log of query, or would have.
func (s fragmentSet) findReplacement(query *report) logFragment {
	for i, fragment := range slices.Backward(s) {
		source := &fragment.log
		if fragment.generation != query.generation || source.getLastID().term <= query.last.term {
			continue
		}
		index := source.base.index + uint64(slices.IndexFunc(source.entries, func(e *raftpb.Entry) bool { return e.GetTerm() > query.last.term }))
		if source.getTerm(index) != query.last.term {
			// Only the committed entries are known to be common.
			index = max(query.committed.index, source.base.index)
		}
		if index < query.last.index {
			return s[i:i+1].findContinuation(query.generation, entryID{source.getTerm(index), index})
		}
	}
	return logFragment{}
}

// canReplaceSuffix reports whether Raft would overwrite the uncommitted end of the log with received.
func (s *localState) canReplaceSuffix(received logFragment) bool {
	base, lastTerm := received.log.base, received.log.getLastID().term
	return received.generation == s.state.generation && base.index >= s.state.commit && base.term != 0 && s.log.getTerm(base.index) == base.term &&
		lastTerm > s.log.getLastID().term && lastTerm >= s.state.term
}

// mergeFragment continues the log with received and the replica's own fragments, and reports whether it has changed.
func (r *Replica) mergeFragment(received logFragment) (hasChanged bool) {
	commonIndex := r.log.getLastIndex()
	if r.canReplaceSuffix(received) {
		commonIndex, hasChanged = received.log.base.index, true
		r.registerProposals(received.log.entries)
		received.appendTo(&r.state, &r.log)
	}
	if hasChanged = r.disk.fragments.extendLog(&r.state, &r.log, received) || hasChanged; hasChanged {
		r.disk.writeEntries(commonIndex, false)
	}
	return hasChanged
}

// findLastProposal returns the most recent proposal in the set, or zero.
func (s fragmentSet) findLastProposal() logVersion {
	var last dataVersion
	for _, fragment := range s {
		for _, e := range slices.Backward(fragment.log.entries) {
			if version := (dataVersion{logVersion: logVersion{fragment.generation, entryID{e.GetTerm(), e.GetIndex()}}}); !last.isBefore(version) {
				break
			} else if isProposal(e) {
				last = version
			}
		}
	}
	return last.logVersion
}

// acceptsFragments reports whether the sender's log is outside Raft and may become that of a recovery.
func (p *report) acceptsFragments() bool {
	return p.hasLog && (p.hasLostWrites || p.isRecovering && p.isUnconfirmed)
}

// extendLog appends to log whatever the set and received continue it with, and reports whether it grew.
func (s fragmentSet) extendLog(state *durableState, log *memoryLog, received logFragment) (hasGrown bool) {
	sources := append(slices.Clip(s), received)
	for {
		next := sources.findContinuation(state.generation, log.getLastID())
		if len(next.log.entries) == 0 {
			return hasGrown
		}
		next.appendTo(state, log)
		hasGrown = true
	}
}

// appendTo replaces log after the fragment's base. The replica may have forgotten a vote in a later term.
func (f logFragment) appendTo(state *durableState, log *memoryLog) {
	log.appendEntries(f.log.entries)
	if term := log.getLastID().term; term > state.term {
		state.term, state.vote = term, state.id
	}
}

// buildRecords returns the WAL records that hold the set.
func (s fragmentSet) buildRecords(raftID uint64) (records []walRecord) {
	for i, fragment := range s {
		for previous := fragment.log.base; previous != fragment.log.getLastID(); {
			part := s[i:i+1].findContinuation(fragment.generation, previous).log
			records = append(records, walRecord{state: durableState{id: raftID, generation: fragment.generation}, previous: previous, entries: part.entries, isFragment: true})
			previous = part.getLastID()
		}
	}
	return records
}

// listUnappliedEntries returns the entries after the applied records: those of the log, or without
// one those that were set aside. The slice is valid until the log changes.
func (s *localState) listUnappliedEntries() []*raftpb.Entry {
	if s.hasLog() {
		return s.log.getRange(s.applied.id.index, s.log.getLastIndex())
	}
	log := memoryLog{base: s.applied.id}
	s.fragments.extendLog(&durableState{generation: s.applied.membership.generation}, &log, logFragment{})
	return log.entries
}
