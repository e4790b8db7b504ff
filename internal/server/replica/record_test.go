package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

// TestReplayRestoresTheLogAfterAnyCrash drives the WAL half of a Replica through appends,
// truncations, rewrites and deletions, and replays every state that a crash can leave.
func TestReplayRestoresTheLogAfterAnyCrash(t *testing.T) {
	largeData := make([]byte, maxRecordBytes/2)
	rapid.Check(t, func(t *rapid.T) {
		stored := entryID{term: 1, index: 1}
		r := &Replica{localState: &localState{config: Config{Clock: func() Time { return Time{} }}, state: durableState{id: 1, term: 1}}}
		r.disk.localState = r.localState
		r.resetLog(memoryLog{base: stored}, membership{})
		var records [][]byte
		deletedCount := 0
		requireLog := func(records [][]byte) {
			recovered, isComplete, err := replayRecords(records, stored)
			if err != nil || !isComplete || recovered.log.getLastIndex() != r.log.getLastIndex() {
				t.Fatalf("replay ends at %d (complete: %t, error: %v), expected %d", recovered.log.getLastIndex(), isComplete, err, r.log.getLastIndex())
			}
			for index := stored.index; index <= r.log.getLastIndex(); index++ {
				if recovered.log.getTerm(index) != r.log.getTerm(index) {
					t.Fatalf("entry %d has term %d, expected %d", index, recovered.log.getTerm(index), r.log.getTerm(index))
				}
			}
		}
		syncWrites := func(afterEach func()) {
			for _, write := range r.effects.Writes {
				records = append(records, bytes.Join(write.Parts, nil))
				afterEach()
			}
			r.effects = Effects{}
			r.ReportDurable(r.disk.lastSequence)
		}
		r.disk.writeState()
		syncWrites(func() {})
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				previous := rapid.Uint64Range(stored.index, r.log.getLastIndex()).Draw(t, "previous index")
				r.state.term++
				var entries []*raftpb.Entry
				for i := range rapid.Uint64Range(1, 3).Draw(t, "entry count") {
					size := rapid.SampledFrom([]int{0, 1, 1, len(largeData)}).Draw(t, "size")
					entries = append(entries, &raftpb.Entry{Term: new(r.state.term), Index: new(previous + 1 + i), Data: largeData[:size]})
				}
				r.log.appendEntries(entries)
				r.disk.writeEntries(previous, false)
				syncWrites(func() {})
			},
			"store": func(t *rapid.T) {
				index := rapid.Uint64Range(stored.index, r.log.getLastIndex()).Draw(t, "stored index")
				stored, r.pipeline.storedIndex = entryID{term: r.log.getTerm(index), index: index}, index
			},
			"rewrite": func(*rapid.T) {
				r.Rewrite()
				syncWrites(func() { requireLog(records) })
			},
			"delete": func(t *rapid.T) {
				count := rapid.IntRange(0, int(r.disk.findReleasedWrite())-1-deletedCount).Draw(t, "record count")
				records, deletedCount = records[count:], deletedCount+count
			},
			"": func(*rapid.T) { requireLog(records) },
		})
	})
}

func encodeTestRecord(previous entryID, terms ...uint64) []byte {
	record := walRecord{state: durableState{id: 1, term: 2, vote: 1}, previous: previous}
	for i, term := range terms {
		record.entries = append(record.entries, &raftpb.Entry{Term: &term, Index: new(previous.index + 1 + uint64(i))})
	}
	return bytes.Join(encodeRecord(record), nil)
}

func TestReplayDropsALogThatAStoredSnapshotReplaced(t *testing.T) {
	point := entryID{term: 3, index: 3}
	recovered, isComplete, err := replayRecords([][]byte{encodeTestRecord(entryID{term: 1, index: 1}, 2, 2, 2)}, point)
	if err != nil || !isComplete || recovered.log.getLastID() != point || recovered.state.term != 3 || recovered.state.vote != 0 {
		t.Errorf("replay gave %+v (complete: %t, error: %v), expected an empty log at %+v in term 3", recovered, isComplete, err, point)
	}
}

func TestReplayDetectsStorageThatLostItsApplyPoint(t *testing.T) {
	_, isComplete, err := replayRecords([][]byte{encodeTestRecord(entryID{term: 2, index: 9}, 2)}, entryID{term: 1, index: 1})
	if err != nil || isComplete {
		t.Errorf("replay is complete: %t, error: %v; expected an incomplete log", isComplete, err)
	}
}

func TestReplaySkipsRecordsThatFollowALostTruncation(t *testing.T) {
	point := entryID{term: 1, index: 1}
	// The lost record replaced entries 2 and 3 by entries of term 3.
	records := [][]byte{encodeTestRecord(point, 2, 2), encodeTestRecord(entryID{term: 3, index: 3}, 3)}
	recovered, isComplete, err := replayRecords(records, point)
	if expected := (entryID{term: 2, index: 3}); err != nil || isComplete || recovered.log.getLastID() != expected {
		t.Fatalf("the log ends at %v (complete %t, error %v), expected an incomplete log through %v", recovered.log.getLastID(), isComplete, err, expected)
	}
}
