package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// durableState is everything but the log that a replica must remember. Every WAL record repeats
// it, so the newest record is sufficient for it.
type durableState struct {
	id         uint64
	generation uint64
	// diskEpoch is the Config.DiskEpoch under which the disk was last known to be current, or 0.
	diskEpoch          uint64
	term, vote, commit uint64
	// floor is the most recent log that a peer reported when the disk was confirmed. It is zero once
	// this replica's log is as recent.
	floor entryID
	// isFounder is true if this Raft ID began as the only voter of its generation, with the log origin.
	// For a replica without a log, origin is the intact log that it has set aside, or zero.
	isFounder bool
	origin    logVersion
	// originCommit and epoch are those of a founder's first membership, or zero.
	originCommit logVersion
	epoch        *Epoch
	// isNew is Config.IsNew, kept until the replica first has a log.
	isNew bool
	// hasLostWrites is Config.HasLostWrites, kept until the replica gives up this Raft ID.
	hasLostWrites bool
	// hasSupersededDisk is true from SetDiskEpoch, or a leader's proof of a loss, until the disk is confirmed or the log is given up.
	hasSupersededDisk bool
}

// walRecord says: the log continues after previous with entries, and unless isPartial ends there.
type walRecord struct {
	state    durableState
	previous entryID
	entries  []*raftpb.Entry
	// isPartial marks a rewritten copy of entries that more copies follow. It must not truncate the
	// log, because a crash may lose the following copies.
	isPartial bool
	// isFragment marks entries of state.generation that are not part of the log. The other fields of
	// state are unset, except id.
	isFragment bool
}

// appendEntryParts returns the encoding of header followed by entries, without copying their data.
func appendEntryParts(header []byte, entries []*raftpb.Entry) [][]byte {
	parts := make([][]byte, 0, 1+2*len(entries))
	header = appendNumbers(header, uint64(len(entries)))
	for _, e := range entries {
		header = appendNumbers(header, e.GetTerm(), uint64(e.GetType()), uint64(len(e.GetData())))
		if len(e.GetData()) > 0 {
			parts, header = append(parts, header, e.GetData()), header[len(header):]
		}
	}
	if len(header) > 0 {
		parts = append(parts, header)
	}
	return parts
}

// readEntries decodes the entries of appendEntryParts and numbers them after previousIndex.
func (d *decoder) readEntries(previousIndex uint64) []*raftpb.Entry {
	return codec.ReadList(&d.Reader, codec.NoLimit, func(*codec.Reader) *raftpb.Entry {
		previousIndex++
		return &raftpb.Entry{
			Index: new(previousIndex),
			Term:  new(d.ReadUvarint()),
			Type:  new(raftpb.EntryType(d.ReadUvarint())),
			Data:  d.ReadBytes(),
		}
	})
}

func encodeRecord(record walRecord) [][]byte {
	s := record.state
	header := appendFlags(append(make([]byte, 0, 96), formatVersion), record.isPartial, s.isFounder, s.isNew, s.hasLostWrites, record.isFragment, s.hasSupersededDisk, s.epoch != nil,
		s.originCommit != logVersion{})
	header = appendNumbers(header, s.id, s.generation, s.diskEpoch, s.term, s.vote, s.commit)
	header = appendNumbers(header, s.floor.term, s.floor.index, record.previous.term, record.previous.index)
	return appendEntryParts(appendOptionalLogVersion(appendEpoch(appendLogVersion(header, s.origin), s.epoch), s.originCommit), record.entries)
}

func (d *decoder) readEntryID() entryID {
	return entryID{term: d.ReadUvarint(), index: d.ReadUvarint()}
}

func decodeRecord(data []byte) (record walRecord, err error) {
	d, s := newDecoder(data), &record.state
	var hasEpoch, hasOriginCommit bool
	d.readFlags(&record.isPartial, &s.isFounder, &s.isNew, &s.hasLostWrites, &record.isFragment, &s.hasSupersededDisk, &hasEpoch, &hasOriginCommit)
	s.id, s.generation, s.diskEpoch = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	s.term, s.vote, s.commit = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	s.floor, record.previous, s.origin = d.readEntryID(), d.readEntryID(), d.readLogVersion()
	s.epoch, s.originCommit = d.readEpoch(hasEpoch), d.readOptionalLogVersion(hasOriginCommit)
	record.entries = d.readEntries(record.previous.index)
	return record, d.Finish()
}

// GetRecordNode returns the node whose replica wrote a WAL record, or 0 if data has no valid header.
func GetRecordNode(data []byte) NodeID {
	d := newDecoder(data)
	d.readFlags()
	return getNode(d.ReadUvarint())
}

// HasRecordProposals reports whether a WAL record holds entries of the shard's log.
func HasRecordProposals(data []byte) bool {
	record, err := decodeRecord(data)
	return err == nil && slices.ContainsFunc(record.entries, isProposal)
}

// replay is the state that a sequence of WAL records describes, relative to a stored apply point.
type replay struct {
	state durableState
	// log starts at the apply point's index, with the term that the records give for that index.
	log memoryLog
	// lastIndex is where the records say that the log ends. It is 0 for a replica without a log.
	lastIndex uint64
	// hasLinkedRecord is set if any record continues log, and isLastRecordLinked if the last one does.
	hasLinkedRecord, isLastRecordLinked bool
	// fragments holds the entries of the records without a link.
	fragments fragmentSet
}

// replayRecords rebuilds the log after point. isComplete is false if the replica had no log, or if
// neither records nor point cover some of its entries.
func replayRecords(records [][]byte, point entryID) (result replay, isComplete bool, err error) {
	point = findReplayBase(records, point)
	for i, data := range records {
		record, err := decodeRecord(data)
		if err != nil {
			return replay{}, false, fmt.Errorf("decode WAL record %d of %d: %w", i+1, len(records), err)
		}
		if record.isFragment {
			result.state.hasLostWrites = true // a crash may have cut off the rest of the rewrite
		} else {
			if record.state.id != result.state.id {
				result = replay{log: memoryLog{base: point}, fragments: result.fragments}
			}
			result.addRecord(record)
		}
		if len(record.entries) > 0 && (record.isFragment || !result.isLastRecordLinked) {
			result.fragments.addEntries(record.state.generation, record.previous, record.entries)
		}
	}
	isComplete = result.lastIndex > 0 && result.isLastRecordLinked && result.log.getLastIndex() >= result.lastIndex
	if len(result.log.entries) == 0 || result.log.base != point {
		// The point may come from a snapshot that replaced a conflicting log just before a crash.
		result.log = memoryLog{base: point}
	}
	if result.state.term < point.term {
		result.state.term, result.state.vote = point.term, 0
	}
	result.state.commit = min(max(result.state.commit, point.index), result.log.getLastIndex())
	return result, isComplete, nil
}

func (p *replay) addRecord(record walRecord) {
	commit := p.state.commit
	p.state = record.state
	p.state.commit = commit
	previous, entries := record.previous, record.entries
	lastIndex := previous.index + uint64(len(entries))
	skipThrough := p.log.base.index
	if record.isPartial {
		lastIndex, skipThrough = max(lastIndex, p.lastIndex), p.log.getLastIndex()
	}
	p.lastIndex = lastIndex
	for len(entries) > 0 && previous.index < skipThrough {
		previous, entries = entryID{term: entries[0].GetTerm(), index: entries[0].GetIndex()}, entries[1:]
	}
	// Without a link, the preceding records are lost, or were deleted after a rewrite that follows.
	// With one, Raft's log matching property shows that no lost record changed the earlier entries.
	p.isLastRecordLinked = previous.index <= p.log.base.index || previous.index <= p.log.getLastIndex() && p.log.getTerm(previous.index) == previous.term
	if !p.isLastRecordLinked {
		return
	}
	p.hasLinkedRecord, p.state.commit = true, max(commit, record.state.commit)
	switch {
	case record.isPartial && len(entries) == 0:
	case previous.index <= p.log.base.index:
		p.log = memoryLog{base: entryID{term: previous.term, index: p.log.base.index}}
		p.log.appendEntries(entries)
	default:
		p.log.appendEntries(entries)
	}
}
