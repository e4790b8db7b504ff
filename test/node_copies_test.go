package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestCopyLeftOnAFormerHostIssuesNoSecondReceipt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	moved, holder, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	moved.Stop()
	restoreData, restoreMarker := saveImage(t, moved.DataDirectory), saveImage(t, moved.MarkerDirectory)
	testutil.RequireNoError(t, moved.SimulateReboot())
	cluster.MustStart(moved)
	cluster.MustRun("", "status", "--wait")
	receipts := saveOnTwoNodes(t, cluster)
	restoreData()
	restoreMarker()
	cluster.MustStart(moved, lagging)
	if result := cluster.Run(harness.FormatEvents("second", 1), "append", "nl/rtm", "--timeout", "3s"); result.ExitCode == 0 {
		t.Fatalf("position %d has a receipt, and the shard issued another without it: %s", receipts[0].Position, result)
	}
	cluster.MustStart(holder)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

// cloneNode returns a process with a copy of the data of original, which must be stopped.
func cloneNode(t *testing.T, original *devcluster.Process, markerDirectory string) *devcluster.Process {
	t.Helper()
	directory, command := t.TempDir(), slices.Clone(original.Command)
	configPath := &command[slices.Index(command, "--config")+1]
	config := testutil.Must(node.LoadConfig(*configPath))
	config.DataDirectory, config.MarkerDirectory = filepath.Join(directory, "data"), markerDirectory
	config.ListenAddress, config.MonitoringAddress = "127.0.0.1:0", ""
	testutil.RequireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(original.DataDirectory)))
	*configPath = filepath.Join(directory, "node.json")
	testutil.RequireNoError(t, fileutil.WriteJSON(*configPath, config, 0o600))
	clone := &devcluster.Process{Name: original.Name, Command: command, LogFile: filepath.Join(directory, "log")}
	t.Cleanup(clone.Kill)
	return clone
}

func TestRunningCloneOfANodeIsRefusedAndNamed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	original := cluster.Nodes[0]
	original.Stop()
	onSameHost, onOtherHost := cloneNode(t, original, original.MarkerDirectory), cloneNode(t, original, t.TempDir())
	cluster.MustStart(original)
	cluster.MustRun("", "status", "--wait")
	if err := onSameHost.Start(harness.NewContext(t)); err == nil || !strings.Contains(err.Error(), "another process on this host") {
		t.Errorf("the start on the same host returned %v, expected a refusal", err)
	}
	countChanges := func() int {
		return strings.Count(string(testutil.Must(os.ReadFile(cluster.Nodes[1].LogFile))), "membership changed")
	}
	expectedCount := countChanges()
	testutil.RequireNoError(t, onOtherHost.Start(harness.NewContext(t)))
	harness.WaitUntil(t, "status names the clone", func() bool {
		return strings.Contains(cluster.Run("", "status", "--check").String(), "two processes run as node "+original.Name)
	})
	requireReceiptsInLog(t, cluster, appendForReceipts(t, cluster, 10))
	onOtherHost.Kill()
	cluster.MustRun("", "status", "--wait")
	if count := countChanges(); count != expectedCount {
		t.Fatalf("the clone caused %d membership changes", count-expectedCount)
	}
}

func TestRecoverDeletesNoRecordsOfDamagedStores(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	testutil.RequireNoError(t, cluster.Nodes[2].Wipe())
	for _, process := range cluster.Nodes[:2] {
		process.Stop()
	}
	mountVolume := saveImage(t, cluster.Nodes[1].DataDirectory)
	for _, process := range cluster.Nodes[:2] {
		damageStateFiles(t, process)
	}
	cluster.MustStart(cluster.Nodes[:2]...)
	if result := cluster.Run("", "recover", "nl/rtm", "--lost-node", "nl-3"); result.ExitCode == 0 || !strings.Contains(result.String(), "--accept-loss-after nl/rtm=11") {
		t.Fatalf("expected a refusal: %s", result)
	}
	cluster.Nodes[1].Kill()
	mountVolume()
	cluster.MustStart(cluster.Nodes[1:]...)
	recoverCountry(t, cluster, receipts)
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverNeedsNoAcceptedLossWhenOnlyStateFilesAreDamaged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	receipts, process := appendForReceipts(t, cluster, 10), cluster.Nodes[0]
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead log
	process.Stop()
	paths := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "*", "*rtm*", "state")))
	testutil.RequireNoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	cluster.MustStart(process)
	cluster.MustRun("", "recover", "nl/rtm")
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverFromABackupWaitsForTheSurvivingReplica(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts, restored := appendForReceipts(t, cluster, 10), cluster.Nodes[0]
	cluster.MustRun("", "status", "--wait")
	cluster.Nodes[2].Kill()
	for _, process := range cluster.Nodes[:2] {
		testutil.RequireNoError(t, process.Wipe())
	}
	cluster.MustRun("", "restore", "nl/*", directory, "--config", restored.Command[slices.Index(restored.Command, "--config")+1])
	cluster.MustStart(cluster.Nodes[:2]...)
	arguments := []string{"recover", "nl/*", "--head", filepath.Join(directory, "heads")}
	if result := cluster.Run("", arguments...); result.ExitCode == 0 || !strings.Contains(result.String(), "--lost-node nl-3") {
		t.Fatalf("expected a refusal: %s", result)
	}
	cluster.MustStart(cluster.Nodes[2])
	harness.WaitUntil(t, "status names recover", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "needs_recover") })
	cluster.MustRun("", arguments...)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func damageStateFiles(t *testing.T, process *devcluster.Process) {
	t.Helper()
	for _, name := range []string{"state", "state.copy"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", name), []byte("damaged"), 0o600))
	}
}

func TestRecoverContinuesFromTheIntactPrefixOfAStoreThatDoesNotOpen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts, damaged := appendForReceipts(t, cluster, 10), cluster.Nodes[2]
	cluster.MustRun(`{"key":"damaged-record","type":"gate_in"}`, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	damaged.Stop()
	wipeNodes(t, cluster.Nodes[:2]...)
	damageStateFiles(t, damaged)
	path := testutil.Must(filepath.Glob(filepath.Join(damaged.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte("damaged-record"), []byte("DAMAGED-record")), 0o600))
	cluster.MustStart(cluster.Nodes...)
	acceptance := fmt.Sprint("nl/rtm=", receipts[len(receipts)-1].Position)
	waitForProblem(t, cluster, "needs_recover", "nl/rtm")
	if result := cluster.Run("", "recover", "nl/rtm").RequireExitCode(t, 3); !strings.Contains(result.Stderr, "--accept-loss-after "+acceptance) {
		t.Fatalf("the refusal does not offer %s: %s", acceptance, result)
	}
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,"+acceptance)
	if !hasFileWithText(t, getQuarantinePath(damaged), "DAMAGED-record") {
		t.Fatal("the quarantine lacks the damaged record")
	}
	testutil.RequireNoError(t, os.RemoveAll(getQuarantinePath(damaged)))
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRecoverOffersNoPrefixWithAStubWhoseTombstoneFollowsIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(`{"key":"erased-early","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased-early")
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun(`{"key":"erased-late","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun(`{"key":"damaged-record","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased-late")
	requireRecoveryFromPrefix(t, cluster, receipts[len(receipts)-1].Position)
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverOffersNoPrefixWithDamageBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun(`{"key":"damaged-record","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun(`{"key":"damaged-record","type":"gate_out"}`, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	requireRecoveryFromPrefix(t, cluster, receipts[len(receipts)-1].Position)
	requireReceiptsInLog(t, cluster, receipts)
}

// requireRecoveryFromPrefix leaves one store, with damage to its state and to each event of key damaged-record,
// and expects the shard to resume at position.
func requireRecoveryFromPrefix(t *testing.T, cluster *harness.Cluster, position uint64) {
	damaged := cluster.Nodes[2]
	cluster.MustRun("", "compact", "nl/rtm")
	damaged.Stop()
	wipeNodes(t, cluster.Nodes[:2]...)
	damageStateFiles(t, damaged)
	path := testutil.Must(filepath.Glob(filepath.Join(damaged.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte("damaged-record"), []byte("DAMAGED-record")), 0o600))
	cluster.MustStart(cluster.Nodes...)
	acceptance := fmt.Sprint("nl/rtm=", position)
	waitForProblem(t, cluster, "needs_recover", "nl/rtm")
	if result := cluster.Run("", "recover", "nl/rtm").RequireExitCode(t, 3); !strings.Contains(result.Stderr, "--accept-loss-after "+acceptance) {
		t.Fatalf("the refusal does not offer %s: %s", acceptance, result)
	}
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,"+acceptance)
	appendForReceipts(t, cluster, 1)
	cluster.MustRun("", "audit", "nl/rtm")
}
