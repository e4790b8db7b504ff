package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestSalvagedFormerReplicaKeepsRecordsThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	const payload = "MARKER-abandoned"
	f := startMoveFixture(t)
	shardID := testutil.Must(f.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	f.MustRun(fmt.Sprintf(`{"key":"abandoned","type":"scanned","payload":%q}`, payload), "append", "nl/rtm")
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.waitForFullReplication(t)
	salvageStore(t, f.outgoing, shardID)
	// The write-ahead log could refill the store, which would leave no set-aside records.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(f.outgoing.DataDirectory, "wal")))

	f.MustStart(f.outgoing)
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
	requireFork("has set aside records")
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
