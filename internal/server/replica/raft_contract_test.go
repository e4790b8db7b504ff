package replica

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// encodeRaftMessage and decodeReadCount rely on behavior of the Raft library that is not part of its API.
func TestRaftLibraryLeavesAnnotatedFieldsUnusedAndCountsReads(t *testing.T) {
	const annotation = uint64(1 << 40)
	var nodes [3]*raft.RawNode
	var storages [3]*raft.MemoryStorage
	for id := uint64(1); id <= 2; id++ {
		storages[id] = raft.NewMemoryStorage()
		metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}}}
		testutil.RequireNoError(t, storages[id].ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
		nodes[id] = testutil.Must(raft.NewRawNode(&raft.Config{
			ID: id, ElectionTick: 10, HeartbeatTick: 1, Storage: storages[id], MaxInflightMsgs: 8, MaxSizePerMsg: 1 << 10,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		}))
	}
	var heartbeatReadCount, responseReadCount, confirmedReadCount uint64
	annotate := func(m *raftpb.Message) {
		switch m.GetType() {
		case raftpb.MsgHeartbeat:
			if m.GetIndex() != 0 || m.GetLogTerm() != 0 {
				t.Errorf("the library sets Index or LogTerm in %v", m)
			}
			m.Index, m.LogTerm, heartbeatReadCount = new(annotation), new(annotation), decodeReadCount(m)
		case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
			if m.GetCommit() != 0 {
				t.Errorf("the library sets Commit in %v", m)
			}
			m.Commit, responseReadCount = new(annotation), max(responseReadCount, decodeReadCount(m))
		}
	}
	deliverMessages := func() {
		for id := 1; nodes[1].HasReady() || nodes[2].HasReady(); id = 3 - id {
			ready := nodes[id].Ready()
			testutil.RequireNoError(t, storages[id].Append(ready.Entries))
			for _, m := range ready.Messages {
				annotate(m)
				testutil.RequireNoError(t, nodes[m.GetTo()].Step(m))
			}
			confirmedReadCount += uint64(len(ready.ReadStates))
			nodes[id].Advance(ready)
		}
	}
	testutil.RequireNoError(t, nodes[1].Campaign())
	deliverMessages()
	for expected := uint64(1); expected <= 3; expected++ {
		nodes[1].ReadIndex([]byte("the caller's context"))
		if deliverMessages(); heartbeatReadCount != expected || responseReadCount != expected || confirmedReadCount != expected {
			t.Errorf("the heartbeat counts %d reads, its response %d, and %d are confirmed; expected %d", heartbeatReadCount, responseReadCount, confirmedReadCount, expected)
		}
	}
	for _, node := range nodes[1:] {
		if commit := node.BasicStatus().GetCommit(); commit != 2 {
			t.Errorf("the commit index is %d, expected 2", commit)
		}
	}
}
