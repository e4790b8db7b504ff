package recovery

import (
	"bytes"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestWriteAheadLogRepairsInheritEntriesCheckpointsAndEpochs(t *testing.T) {
	t.Parallel()
	country := appendEventsThrough(logtest.NewCountry(t, "nl").CreateShard("nl"), 10)
	country.AddWriter("scanner", entry.PermissionAppend)
	port := country.CreatePendingPort("nl/rtm")
	inheritance := testutil.Must(verifier.BuildInheritance(country.AppendSplit(port)))
	port.AppendInherited(inheritance...)
	appendEventsThrough(port, 10).AppendCheckpoint()
	port.AppendData(port.CopyVerifier().BuildEpoch(1, nil).Data)
	n := newTestNode(t, appendEventsThrough(port, 15), 15)
	n.inheritance = inheritance
	genesisEnd := headerBytes + len(port.GetRecord(1).Data)
	n.changeFiles(".records", func(content []byte) []byte { return content[:genesisEnd] })
	n.start()
	n.repairFromProposals(2)
	n.requireRecords(15)
}

func TestWriteAheadLogRepairsARecordAfterManyThatItLacks(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, appendEventsThrough(logtest.NewLog(t), lastPosition), lastPosition)
	for position := uint64(2); position < firstLoggedPosition; position++ {
		n.damageFrame(position)
	}
	n.damageFrame(lastPosition - 1)
	n.start()
	n.repairFromProposals(firstLoggedPosition)
	testutil.Must(n.shard.GetRecord(lastPosition - 1))
}

func TestWriteAheadLogRestoresNoErasedBody(t *testing.T) {
	t.Parallel()
	intact := newTestNode(t, newErasedHistory(t), lastPosition)
	for _, hasIndex := range []bool{true, false} {
		n := intact.cloneDisk(t)
		if n.changeFiles(formatSegmentFile(erasedPosition, ".records"), deleteFile); !hasIndex {
			testutil.RequireNoError(t, n.fileSystem.RemoveAll(storageDirectory+"/index"))
		}
		n.start()
		n.repairFromProposals(firstLoggedPosition)
		for range 2 {
			if record := testutil.Must(n.shard.GetRecord(erasedPosition)); bytes.Contains(record.Data, []byte(erasedPayload)) {
				t.Fatalf("with hasIndex %t, position %d has its erased body", hasIndex, erasedPosition)
			}
			n.stop()
			n.start()
		}
		if !hasIndex {
			testutil.Must(n.shard.Compact(t.Context())) // The damage hid the tombstone during the repair.
		}
		n.requireNoErasedPayload()
	}
}

func TestStartChecksNoRecordThatPrecedesItsWriteAheadLog(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), firstLoggedPosition-1)
	history.AdvanceClock(time.Second)
	n := newTestNode(t, appendEventsThrough(history, lastPosition), lastPosition)
	n.damageFrame(10)
	n.start()
	bounds := replica.ProposalBounds{MaxRecordCount: lastPosition, MinTimestamp: history.GetRecord(firstLoggedPosition).Timestamp}
	testutil.RequireNoError(t, RepairFromProposals(t.Context(), n.shard, bounds, func() []replica.ProposedEntry {
		t.Error("the scan reached position 10, whose timestamp is below MinTimestamp")
		return nil
	}))
}
