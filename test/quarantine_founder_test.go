package test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func restartWithReserve(t *testing.T, cluster *harness.Cluster, process *devcluster.Process, reserveBytes int64) {
	t.Helper()
	process.Stop()
	path := filepath.Join(filepath.Dir(process.DataDirectory), "node.json")
	var config map[string]any
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &config))
	config["reserve_bytes"] = reserveBytes
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(json.Marshal(config)), 0o600))
	cluster.MustStart(process)
}

func TestFounderOfAnOverriddenRecoveryQuarantinesItsRecordsAndRejoins(t *testing.T) {
	t.Parallel()
	cluster, olderDirectory, newerDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	first, second, third := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.MustRun("", "backup", "nl/*", olderDirectory)
	cluster.MustRun(`{"key":"key","type":"gate_in","payload":"`+abandonedPayload+`"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", newerDirectory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, first, newerDirectory)
	restoreOnNode(cluster, second, olderDirectory)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--head", filepath.Join(olderDirectory, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "status", "nl/_registry", "--wait")

	// Below its reserve, the third node answers the first recovery, but cannot join it.
	restartWithReserve(t, cluster, third, 1<<50)
	waitForProblem(t, cluster, "disk_full")
	second.Stop()
	head := testutil.Must(proof.ParseHead(testutil.Must(os.ReadFile(filepath.Join(newerDirectory, "heads", "nl.rtm.head")))))
	harness.WaitUntil(t, "the first node starts a generation", func() (isApplied bool) {
		ctx, cancel := context.WithCancel(harness.NewContext(t))
		defer cancel()
		options := operator.RecoveryOptions{KnownHeads: []proof.Head{head}, LostNodes: []string{second.Name}, OnApplied: func(operator.RecoveryPlan) {
			isApplied = true
			cancel()
		}}
		_, err := (&operator.Operator{Client: cluster.Client, Country: "nl"}).RecoverShard(ctx, "nl/rtm", options)
		t.Log("first recovery:", err)
		return isApplied
	})
	testutil.RequireNoError(t, first.Pause())
	restartWithReserve(t, cluster, third, 0)
	cluster.MustStart(second)
	harness.WaitUntil(t, "the second node resumes the shard", func() bool {
		return cluster.Run("", "recover", "nl/rtm", "--head", filepath.Join(olderDirectory, "heads", "nl.rtm.head"), "--lost-node", first.Name).ExitCode == 0
	})
	receipts := appendForReceipts(t, cluster, 1)

	testutil.RequireNoError(t, first.Resume())
	waitForProblem(t, cluster, "records_quarantined")
	harness.WaitUntil(t, "the first node holds the second recovery's history", func() bool {
		status, err := operator.GetShardStatus(harness.NewContext(t), cluster.Client, "nl/rtm")
		return err == nil && status.IsFullyReplicated() && len(status.UnderReplicated) == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
	if !hasFileWithText(t, filepath.Join(first.DataDirectory, "storage", "quarantine"), abandonedPayload) {
		t.Error("the quarantine lacks the event that only the first founder held")
	}
	if result := cluster.MustRun("", "read", "nl/rtm"); strings.Contains(result.Stdout, abandonedPayload) {
		t.Errorf("a reader gets the abandoned event: %s", result)
	}
}
