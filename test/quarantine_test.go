package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLostReplicaQuarantinesItsRecordsAndRejoins(t *testing.T) {
	t.Parallel()
	for _, newEventCount := range []int{1, 20} {
		t.Run(fmt.Sprint(newEventCount, " events since the recovery"), func(t *testing.T) {
			t.Parallel()
			cluster, backupDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
			lost := cluster.Nodes[0]
			cluster.MustRun("", "backup", "nl/*", backupDirectory)
			cluster.MustRun(`{"key":"key","type":"gate_in","payload":"`+abandonedPayload+`"}`, "append", "nl/rtm")
			waitForPositionOnFirstNode(t, cluster, "nl/rtm", harness.AppendAndGetPosition(t, cluster, 10))
			recoverWithoutNode(t, cluster, backupDirectory, cluster.Nodes[1:], lost, lost.Stop)
			receipts := appendForReceipts(t, cluster, newEventCount)

			cluster.MustStart(lost)
			harness.WaitUntil(t, "the lost node holds the recovered history", func() bool {
				status, err := operator.GetShardStatus(harness.NewContext(t), cluster.Client, "nl/rtm")
				return err == nil && status.IsFullyReplicated() && len(status.UnderReplicated) == 0
			})
			requireReceiptsInLog(t, cluster, receipts)
			waitForProblem(t, cluster, "records_quarantined")
			quarantine := filepath.Join(lost.DataDirectory, "storage", "quarantine")
			if result := cluster.Run("", "compact", "nl/rtm").RequireExitCode(t, 3); !strings.Contains(result.Stdout, quarantine) || !hasFileWithText(t, quarantine, abandonedPayload) {
				t.Fatalf("expected the abandoned event in %s, and compact to name that directory: %s", quarantine, result)
			}
			testutil.RequireNoError(t, os.RemoveAll(quarantine))
			cluster.MustRun("", "compact", "nl/rtm")
			cluster.MustRun("", "status", "--wait")
			if hasFileWithText(t, lost.DataDirectory, abandonedPayload) {
				t.Errorf("node %s holds the abandoned event outside the quarantine", lost.Name)
			}
		})
	}
}

func TestStatusReportsTheQuarantinedRegistryOfAnUnrelatedRecovery(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], backupDirectory)
	cluster.MustStart(cluster.Nodes...)
	waitForCountryRecovery(t, cluster, backupDirectory)
	setThreeAllowlists(cluster)
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, backupDirectory, cluster.Nodes[:2], lost, lost.Stop)

	cluster.MustStart(lost)
	waitForProblem(t, cluster, "from a recovery that the current history does not record")
	cluster.Run("", "status", "--check").RequireExitCode(t, 1)
	requireRecoveredRegistry(t, cluster, lost)
}

func TestErasureReachesTheQuarantineAndAShardThatTheRestoredRegistryLacks(t *testing.T) {
	t.Parallel()
	const sharedPayload, portPayload = "payload-in-both-histories", "payload-of-the-lost-port"
	const singlePayload, keptPayload = "payload-that-is-erased-by-position", "payload-that-no-tombstone-names"
	cluster, backupDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	appendPayload := func(shard, payload string) {
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"`+payload+`"}`, "append", shard)
	}
	lost := cluster.Nodes[0]
	appendSingle := func(payload string) uint64 {
		return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"single","type":"gate_in","payload":"`+payload+`"}`, "append", "nl/rtm")).Position
	}
	appendPayload("nl/rtm", sharedPayload)
	singlePosition := appendSingle(singlePayload)
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	appendPayload("nl/rtm", abandonedPayload)
	// The recovered shard gets an event of this key at one of these positions.
	var keptPosition uint64
	for range 8 {
		keptPosition = appendSingle(keptPayload)
	}
	cluster.MustRun("", "shard", "create", "nl/ams")
	appendPayload("nl/ams", portPayload)
	waitForPositionOnFirstNode(t, cluster, "nl/ams", harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("later", 1), "append", "nl/ams")).Position)
	waitForPositionOnFirstNode(t, cluster, "nl/rtm", harness.AppendAndGetPosition(t, cluster, 10))
	recoverWithoutNode(t, cluster, backupDirectory, cluster.Nodes[1:], lost, lost.Stop)
	appendForReceipts(t, cluster, 1)
	reusedPosition := appendSingle("new")
	if reusedPosition > keptPosition || reusedPosition <= keptPosition-8 {
		t.Fatalf("the new event has position %d, expected one of the 8 up to %d", reusedPosition, keptPosition)
	}
	cluster.MustStart(lost)
	waitForProblem(t, cluster, "records_quarantined")
	harness.WaitUntil(t, "the lost node holds the recovered history", func() bool {
		status, err := operator.GetShardStatus(harness.NewContext(t), cluster.Client, "nl/rtm")
		return err == nil && status.IsFullyReplicated() && len(status.UnderReplicated) == 0
	})
	countInQuarantine := func(payload string) (count int) {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(lost.DataDirectory, "storage/quarantine/nl.rtm+*/log-*/*"))) {
			count += strings.Count(string(testutil.Must(os.ReadFile(path))), payload)
		}
		return count
	}
	if countInQuarantine(sharedPayload) != 1 || countInQuarantine(singlePayload) != 1 || countInQuarantine(abandonedPayload) != 1 {
		t.Fatal("the quarantine lacks an event before its erasure")
	}

	for _, position := range []uint64{singlePosition, reusedPosition} {
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position))
	}
	cluster.MustRun("", "erase", "nl/*", "--key", "erased")
	endpoint := testutil.Must(cluster.Client.GetEndpoint(harness.NewContext(t), "nl", lost.Name))
	var compactErr error
	// The node checks for unlisted shards after it has erased the listed one.
	harness.WaitUntil(t, "the lost node has compacted nl/rtm", func() bool {
		_, compactErr = transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).Compact, &api.CompactRequest{Shard: "nl/rtm"})
		return compactErr == nil || strings.Contains(compactErr.Error(), "a shard that the registry has lost")
	})
	for payload, expectedCount := range map[string]int{sharedPayload: 0, singlePayload: 0, abandonedPayload: 0, keptPayload: 8} {
		if actual := countInQuarantine(payload); actual != expectedCount {
			t.Errorf("the quarantine has %s %d times, expected %d", payload, actual, expectedCount)
		}
		if expectedCount == 0 && hasFileWithText(t, getQuarantinePath(lost), payload) {
			t.Errorf("a file of the quarantine has %s", payload)
		}
	}
	var err error
	if hasFileWithText(t, lost.DataDirectory, portPayload) {
		if err = fmt.Errorf("the node keeps %s", portPayload); compactErr == nil {
			t.Fatalf("Compact has succeeded, although %v", err)
		}
	}
	testutil.ExpectFailure(t, "keeps "+portPayload, err)
}

func TestEraseCoversAKeyThatOnlyTheQuarantineOfAFormerNodeHas(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	former, spare := cluster.Nodes[0], addNode(t, cluster)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
	damageLastReplica(t, cluster)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=1", "nl/rtm")
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=2,nl/rtm=1").ExitCode == 0
	})
	if !hasFileWithText(t, getQuarantinePath(former), "erased-payload") {
		t.Fatal("the quarantine lacks the event after the damaged record")
	}
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", former.Name, "--to", spare.Name)
	harness.WaitUntil(t, "the former replica is deleted", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(former.DataDirectory, "storage", "shards", "nl.rtm")))) == 0
	})
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
}
