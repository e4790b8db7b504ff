package recovery

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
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
