package test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestProcessesThatShareAKeyGetDistinctPositionsInInputOrder(t *testing.T) {
	t.Parallel()
	const processCount, lineCount = 6, 200
	cluster := harness.StartCluster(t, devcluster.Options{})
	results := make([]harness.Result, processCount)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			results[index] = cluster.Run(harness.FormatEvents(fmt.Sprint(index), lineCount), "append", "NLRTM")
		})
	}
	group.Wait()

	for _, node := range cluster.Nodes {
		records := cluster.ReadLog("nl/rtm", "--node", node.Name)
		eventCount := 0
		for _, record := range records {
			eventCount += len(record.Events)
		}
		if eventCount != processCount*lineCount {
			t.Fatalf("%s serves %d events, expected %d", node.Name, eventCount, processCount*lineCount)
		}
		for processIndex, result := range results {
			receipts := harness.DecodeLines[harness.ResultLine](t, result.RequireExitCode(t, 0))
			if len(receipts) != lineCount {
				t.Fatalf("expected %d receipts: %s", lineCount, result)
			}
			for index, receipt := range receipts {
				record := records[receipt.Position-1]
				if record.ChainHash != receipt.ChainHash || record.Events[0].Key != fmt.Sprintf("%d-%d", processIndex, index) {
					t.Fatalf("line %d of process %d has receipt %+v, but %s serves %+v", index+1, processIndex, receipt, node.Name, record)
				}
				if index > 0 && receipt.Position <= receipts[index-1].Position {
					t.Fatalf("line %d of process %d precedes the line before it", index+1, processIndex)
				}
			}
		}
	}
}

func TestKillingTheLeaderAndThenEveryNodeLosesAndDuplicatesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad("nl/rtm", 4)
	load.WaitForReceipts(300)

	cluster.MustFindLeader("nl/rtm").Kill()
	load.WaitForReceipts(300)

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	cluster.MustStart(cluster.Nodes...)
	load.WaitForReceipts(300)
	load.StopAndCheck()
}

func TestShardWithoutAMajorityRefusesWhileAnotherCarriesOn(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}})
	saved := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("before", 1), "append", "nl/rtm"))
	nodes := cluster.ListNodes("nl")
	cluster.ReadLog("nl/rtm", "--node", nodes[0].Name) // The survivor has a signed head for the event.
	nodes[1].Kill()
	nodes[2].Kill()

	failed := cluster.Run(harness.FormatEvents("during", 1), "append", "nl/rtm", "--timeout", "2s")
	line := harness.DecodeLine[harness.ResultLine](t, failed)
	if expected := map[client.Outcome]int{client.Refused: 3, client.Unknown: 4}[line.Outcome]; expected == 0 || failed.ExitCode != expected || line.Position != 0 {
		t.Fatalf("expected a refused or unknown outcome without a position: %s", failed)
	}
	cluster.MustRun(harness.FormatEvents("elsewhere", 1), "append", "de/ham")

	stale := cluster.MustRun("", "read", "nl/rtm")
	if records := harness.DecodeLines[harness.Record](t, stale); uint64(len(records)) != saved.Position || !strings.Contains(stale.Stderr, "majority") {
		t.Errorf("expected %d records and a warning: %s", saved.Position, stale)
	}
	cluster.RequireFailureAtTimeout(2*time.Second, harness.Failure{ExitCode: 3}, "", "read", "nl/rtm", "--min-position", fmt.Sprint(saved.Position+1))
	for _, command := range []string{"read", "audit"} {
		cluster.RequireFailureAtTimeout(2*time.Second, harness.Failure{ExitCode: 3}, "", command, "nl/rtm", "--min-position", fmt.Sprint(saved.Position))
	}

	cluster.MustStart(nodes[1])
	cluster.MustRun(harness.FormatEvents("after", 1), "append", "nl/rtm")
	if log := cluster.MustRun("", "read", "nl/rtm").Stdout; line.Outcome == client.Refused && strings.Contains(log, "during-0") {
		t.Errorf("a refused event is in the log:\n%s", log)
	}
}

func TestViewReflectsAReceiptOrRefusesAtTheDeadline(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 2})
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("shipment", 1), "append", "nl/rtm"))
	for _, view := range cluster.Views {
		result := cluster.MustRun("", "get", "nl/rtm", "shipment-0", "--view", view.Address, "--min-position", fmt.Sprint(receipt.Position))
		row := harness.DecodeLine[struct {
			Position uint64
			Found    bool
		}](t, result)
		if !row.Found || row.Position < receipt.Position {
			t.Errorf("the view does not reflect position %d: %s", receipt.Position, result)
		}
	}
	cluster.RequireFailureAtTimeout(2*time.Second, harness.NewRefusal(entry.CodePositionNotReached), "", "get", "nl/rtm", "shipment-0", "--min-position", "1000000")
}
