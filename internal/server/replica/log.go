package replica

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes approximates the memory that a log entry takes beyond its data.
const entryOverheadBytes = 256

// entryID identifies a Raft entry, and by Raft's log matching property the log that ends with it.
type entryID struct {
	term, index uint64
}

// isBefore reports whether a log that ends at id is less recent than one that ends at other.
func (id entryID) isBefore(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

// memoryLog is the tail of the Raft log, including entries that are not durable yet.
type memoryLog struct {
	// base precedes entries[0]. It is zero for a replica without a log; a log starts at index 1 or
	// later, so such a replica always receives a snapshot first.
	base    entryID
	entries []*raftpb.Entry
	// endOffsets[i] is baseOffset plus the size of entries[:i+1].
	endOffsets []uint64
	baseOffset uint64
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *memoryLog) getLastID() entryID {
	index := l.getLastIndex()
	return entryID{term: l.getTerm(index), index: index}
}

// getTerm returns the term at index, or 0 if index is outside the log.
func (l *memoryLog) getTerm(index uint64) uint64 {
	switch {
	case index == l.base.index:
		return l.base.term
	case index < l.base.index || index > l.getLastIndex():
		return 0
	}
	return l.entries[index-l.base.index-1].GetTerm()
}

// clampCount returns how many of the entries have an index of at most index.
func (l *memoryLog) clampCount(index uint64) int {
	return int(min(max(index, l.base.index), l.getLastIndex()) - l.base.index)
}

// getRange returns the entries in (after, through]. The slice is valid until the log changes.
func (l *memoryLog) getRange(after, through uint64) []*raftpb.Entry {
	return l.entries[l.clampCount(after):l.clampCount(max(after, through))]
}

func (l *memoryLog) getOffset(index uint64) uint64 {
	if count := l.clampCount(index); count > 0 {
		return l.endOffsets[count-1]
	}
	return l.baseOffset
}

// countBytes returns the size of the entries in (after, through].
func (l *memoryLog) countBytes(after, through uint64) uint64 {
	return l.getOffset(max(after, through)) - l.getOffset(after)
}

// findIndexWithin returns the lowest index such that the entries in (index, through] take at most
// maxBytes.
func (l *memoryLog) findIndexWithin(through, maxBytes uint64) uint64 {
	return l.base.index + uint64(sort.Search(l.clampCount(through), func(count int) bool {
		return l.countBytes(l.base.index+uint64(count), through) <= maxBytes
	}))
}

// appendEntries replaces the log from the index of entries[0] on.
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	previous := entries[0].GetIndex() - 1
	if previous < l.base.index || previous > l.getLastIndex() {
		panic(fmt.Sprintf("append after index %d is outside the log [%d, %d]", previous, l.base.index, l.getLastIndex()))
	}
	count, offset := l.clampCount(previous), l.getOffset(previous)
	clear(l.entries[count:])
	l.entries, l.endOffsets = append(l.entries[:count], entries...), l.endOffsets[:count]
	for _, e := range entries {
		offset += uint64(len(e.GetData())) + entryOverheadBytes
		l.endOffsets = append(l.endOffsets, offset)
	}
}

// findLastTimestamp returns the timestamp of the last proposal among the entries, or 0.
func (l *memoryLog) findLastTimestamp() int64 {
	for _, e := range slices.Backward(l.entries) {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			_, timestamp, _ := newDecoder(e.GetData()).readProposalHeader()
			return timestamp
		}
	}
	return 0
}

// discardThrough releases the entries up to index.
func (l *memoryLog) discardThrough(index uint64) {
	count := l.clampCount(index)
	if count == 0 {
		return
	}
	last := l.entries[count-1]
	l.base, l.baseOffset = entryID{term: last.GetTerm(), index: last.GetIndex()}, l.endOffsets[count-1]
	clear(l.entries[:count])
	l.entries, l.endOffsets = l.entries[count:], l.endOffsets[count:]
}

// raftStorage presents a Replica's state to the Raft library.
type raftStorage struct {
	*localState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.state.term), Vote: new(s.state.vote), Commit: new(s.state.commit)},
		s.membership.buildConfState(), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	if high > s.log.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	return slices.Clone(takePrefix(s.log.getRange(low-1, high-1), maxBytes)), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.base.index {
		return 0, raft.ErrCompacted
	}
	if index > s.log.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	point := s.applied
	if point.membership.generation != s.state.generation {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{
		Data:     encodeSnapshot(point),
		Metadata: &raftpb.SnapshotMetadata{Index: new(point.id.index), Term: new(point.id.term)},
	}, nil
}

// takePrefix returns the longest prefix of entries within maxBytes, but at least one entry.
func takePrefix(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	var size uint64
	for i, e := range entries {
		size += uint64(len(e.GetData())) + entryOverheadBytes
		if size > maxBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}
