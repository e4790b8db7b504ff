package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestSalvagedFormerReplicaKeepsRecordsThatARecoveryGaveUp(t *testing.T) {
	checkSalvagedFormerReplica(t, false)
}

func TestRefilledFormerReplicaKeepsRecordsThatARecoveryGaveUp(t *testing.T) {
	checkSalvagedFormerReplica(t, true)
}

// checkSalvagedFormerReplica salvages the store of a former replica with abandoned records. With isRefilled, its write-ahead log restores them.
func checkSalvagedFormerReplica(t *testing.T, isRefilled bool) {
	t.Parallel()
	const payload = "MARKER-abandoned"
	f := startMoveFixtureAfter(t, entry.LatestFeatureLevel, func(outgoing *devcluster.Process) {
		if isRefilled {
			waitForFirstLogErasure(t, outgoing)
		}
	})
	shardID := testutil.Must(f.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	f.MustRun(fmt.Sprintf(`{"key":"abandoned","type":"scanned","payload":%q}`, payload), "append", "nl/rtm")
	var receipts []harness.ResultLine
	if isRefilled {
		// A replica that learns of its removal rewrites its write-ahead log.
		receipts = appendForReceipts(t, f.Cluster, 20)
		// The records of an election follow the last entry, and have its commit index.
		f.current.Stop()
		harness.WaitUntil(t, "nl/rtm has no leader", func() bool {
			status, err := operator.GetShardStatus(harness.NewContext(t), f.Client, "nl/rtm")
			return err == nil && status.Leader == ""
		})
		f.MustStart(f.current, f.lagging)
		f.waitForFullReplication(t)
		f.outgoing.Stop()
		f.MustRun("", "shard", "move", "nl/rtm", "--from", f.outgoing.Name, "--to", f.incoming.Name)
		wipeNodes(t, f.current, f.incoming)
		restoreOnNode(f.Cluster, f.current, f.backupDirectory)
	} else {
		f.loseSuccessors(t)
		f.outgoing.Stop()
	}
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.waitForFullReplication(t)
	salvageStore(t, f.outgoing, shardID)
	report := "has set aside records"
	if isRefilled {
		// News of the recovery would end the refill.
		successors := []*devcluster.Process{f.current, f.lagging, f.incoming}
		for _, process := range successors {
			process.Stop()
		}
		f.MustStart(f.outgoing)
		endpoint := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
		harness.WaitUntil(t, "the write-ahead log has refilled the store", func() bool {
			status, _ := transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).GetStatus, &api.GetStatusRequest{Shards: []string{"nl/rtm"}})
			return len(status.GetShards()) == 1 && status.Shards[0].Position >= receipts[len(receipts)-1].Position && status.Shards[0].GetSalvagedPosition() == 0
		})
		f.MustStart(successors...)
		report = "which the recovered shard has not reached"
	} else {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(f.outgoing.DataDirectory, "wal")))
		f.MustStart(f.outgoing)
	}

	hasRecords := func() bool { return hasFileWithText(t, filepath.Join(f.outgoing.DataDirectory, "storage"), payload) }
	requireFork := func(description string) {
		t.Helper()
		harness.WaitUntil(t, "the former replica reports "+description, func() bool {
			if !hasRecords() {
				t.Fatal("the node has deleted the abandoned records")
			}
			return strings.Contains(f.Run("", "status").Stdout, description)
		})
	}
	requireFork(report)
	appendForReceipts(t, f.Cluster, 60)
	requireFork(", but node ")

	f.MustRun(`{"key":"abandoned","type":"scanned"}`, "append", "nl/rtm")
	f.MustRun("", "erase", "nl/rtm", "--key", "abandoned")
	if result := f.Run("", "compact", "nl/rtm", "--timeout", "3s"); result.ExitCode == 0 && hasRecords() {
		t.Fatalf("compact succeeded while the former replica holds erased content: %s", result)
	}
}

func TestErasureReachesTheSalvagedRecordsOfAFormerReplica(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	shardID := testutil.Must(f.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	for _, key := range []string{"erased", "kept"} {
		f.MustRun(fmt.Sprintf(`{"key":%q,"type":"scanned","payload":"%[1]s-payload"}`, key), "append", "nl/rtm")
	}
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.MustRun("", "erase", "nl/rtm", "--key", "erased")
	salvageStore(t, f.outgoing, shardID)
	// The write-ahead log would refill the store.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(f.outgoing.DataDirectory, "wal")))
	f.MustStart(f.outgoing)
	harness.WaitUntil(t, "the former replica has erased the event", func() bool {
		result := f.Run("", "compact", "nl/rtm", "--timeout", "2s")
		return strings.Contains(result.Stderr, getQuarantinePath(f.outgoing)) && !hasFileWithText(t, f.outgoing.DataDirectory, "erased-payload")
	})
	if !hasFileWithText(t, getQuarantinePath(f.outgoing), "kept-payload") {
		t.Error("the quarantine lacks the event that is not erased")
	}
}
