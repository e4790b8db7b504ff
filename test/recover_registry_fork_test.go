package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// waitForRegistrySize returns the size of the registry that process serves, or 0 if it withholds its copy.
func waitForRegistrySize(t *testing.T, process *devcluster.Process) (size uint64) {
	t.Helper()
	target := transport.Target{Address: process.Address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(nil, target)
	defer httpClient.CloseIdleConnections()
	harness.WaitUntil(t, process.Name+" serves or withholds the registry", func() bool {
		response, err := transport.Call(harness.NewContext(t), transport.NewReadClient(httpClient, target.GetURL()).GetHead, &api.GetHeadRequest{Shard: "nl/_registry"})
		if err != nil {
			return strings.Contains(err.Error(), "withholds its copy")
		}
		size = testutil.Must(proof.ParseHead(response.Head)).Size
		return true
	})
	return size
}

// requireWithheldRegistry checks that returned reports its abandoned copy, and that the others apply a new change.
func requireWithheldRegistry(t *testing.T, cluster *harness.Cluster, returned *devcluster.Process) {
	t.Helper()
	if size := waitForRegistrySize(t, returned); size != 0 {
		t.Fatalf("node %s serves the abandoned registry of size %d", returned.Name, size)
	}
	waitForProblem(t, cluster, "node "+returned.Name+" withholds its copy")
	other := cluster.Nodes[(slices.Index(cluster.Nodes, returned)+1)%len(cluster.Nodes)]
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", other.Name)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/ams")
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm")
	cluster.MustRun("", "read", "nl/ams")
}

func TestLostNodeDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	for _, changeCount := range []int{0, 6} {
		t.Run(fmt.Sprint(changeCount, " changes since the recovery"), func(t *testing.T) {
			t.Parallel()
			cluster, lost := restoreBeforeMove(t)
			for i := range changeCount {
				cluster.MustRun("", "network", "set", "nl", fmt.Sprint("127.0.0.0/", 8+changeCount-1-i))
			}
			cluster.MustStart(lost)
			requireWithheldRegistry(t, cluster, lost)
		})
	}
}

func TestLostNodeThatStartsFirstDoesNotServeTheAbandonedRegistry(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	cluster.MustStart(lost)
	var err error
	if size := waitForRegistrySize(t, lost); size != 0 {
		err = fmt.Errorf("node %s serves the abandoned registry of size %d", lost.Name, size)
	}
	testutil.ExpectFailure(t, "serves the abandoned registry", err)
}

func waitForCountryRecovery(t *testing.T, cluster *harness.Cluster, backupDirectory string) {
	t.Helper()
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(backupDirectory, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "status", "--wait")
}

// restoreAbandonedBackup recovers a country from an older backup, and then restores its first node from newerDirectory.
func restoreAbandonedBackup(t *testing.T) (cluster *harness.Cluster, newerDirectory string) {
	t.Helper()
	cluster, olderDirectory, newerDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", olderDirectory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	cluster.MustRun("", "backup", "nl/*", newerDirectory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[1], olderDirectory)
	cluster.MustStart(cluster.Nodes...)
	waitForCountryRecovery(t, cluster, olderDirectory)
	restoreIntoRunningRegistry(t, cluster, cluster.Nodes[0], newerDirectory)
	return cluster, newerDirectory
}

func restoreIntoRunningRegistry(t *testing.T, cluster *harness.Cluster, process *devcluster.Process, backupDirectory string) {
	t.Helper()
	wipeNodes(t, process)
	restoreOnNode(cluster, process, backupDirectory)
	cluster.MustRun("", "network", "show", "nl") // waits for a majority of the registry
	cluster.MustStart(process)
}

func TestRestoredNodeDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	cluster, _ := restoreAbandonedBackup(t)
	requireWithheldRegistry(t, cluster, cluster.Nodes[0])
	wipeNodes(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun("", "status", "--wait")
}

func TestCountryIsRecoveredAgainFromAWithheldRegistry(t *testing.T) {
	t.Parallel()
	cluster, newerDirectory := restoreAbandonedBackup(t)
	if size := waitForRegistrySize(t, cluster.Nodes[0]); size != 0 {
		t.Fatalf("the restored node serves the abandoned registry of size %d", size)
	}
	wipeNodes(t, cluster.Nodes[1:]...)
	cluster.MustStart(cluster.Nodes[1:]...)
	waitForCountryRecovery(t, cluster, newerDirectory)
	if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.0/8") {
		t.Fatalf("the registry lacks the newer backup's allowlist: %s", result)
	}
}

func TestShardIsRecoveredFromANodeThatWithholdsItsRegistry(t *testing.T) {
	t.Parallel()
	cluster, olderDirectory, newerDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", olderDirectory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	cluster.MustRun(`{"key":"newer-key","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", newerDirectory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], olderDirectory)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--head", filepath.Join(olderDirectory, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	restored := cluster.Nodes[2]
	restoreIntoRunningRegistry(t, cluster, restored, newerDirectory)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "has the registry up to position", "nl/rtm", "--head", filepath.Join(newerDirectory, "heads", "nl.rtm.head")))
	if result := cluster.MustRun("", "read", "nl/rtm"); !strings.Contains(result.Stdout, "newer-key") {
		t.Fatalf("the shard lacks the newer backup's event: %s", result)
	}
	requireWithheldRegistry(t, cluster, restored)
}

func TestNodeThatWithholdsItsRegistryServesNoRecordOutsideTheAllowlist(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	cluster.MustStart(lost)
	reader := cluster.Client.GetCertificate()
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm"))
	harness.WaitUntil(t, "the lost node has the new record", func() bool {
		return callFromAddress(t, 1, reader, lost, "ReadService/GetHead", fmt.Sprintf(`{"shard":"nl/rtm","minPosition":%d}`, receipt.Position)) == ""
	})
	if code := callFromAddress(t, 2, reader, lost, "ReadService/GetRecords", fmt.Sprintf(`{"shard":"nl/rtm","positions":[%d]}`, receipt.Position)); code != entry.CodeNotReady {
		t.Fatalf("GetRecords from 127.0.0.2 has the code %q, expected %q", code, entry.CodeNotReady)
	}
	cluster.MustRun("", "read", "nl/rtm")
}

// recoverWithoutNode stops lost once it has the whole registry, empties the other nodes, and recovers the country from backupDirectory.
func recoverWithoutNode(t *testing.T, cluster *harness.Cluster, backupDirectory string, restored []*devcluster.Process, lost *devcluster.Process) {
	t.Helper()
	cluster.MustRun("", "status", "--wait")
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, lost.Name+" has copied the registry", func() bool { return waitForRegistrySize(t, lost) >= size })
	lost.Stop()
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(process *devcluster.Process) bool { return process == lost })
	wipeNodes(t, others...)
	for _, process := range restored {
		restoreOnNode(cluster, process, backupDirectory)
	}
	cluster.MustStart(others...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(backupDirectory, "heads"), "--lost-node", lost.Name).ExitCode == 0
	})
}

func TestLostNodeWithholdsARegistryThatMovedItsReplicas(t *testing.T) {
	t.Parallel()
	for _, moveCount := range []int{2, 3} {
		t.Run(fmt.Sprint(moveCount, " abandoned moves"), func(t *testing.T) {
			t.Parallel()
			cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 3 + moveCount}), t.TempDir()
			replicas, others := partitionNodes(t, cluster, "nl/_registry")
			cluster.MustRun("", "backup", "nl/*", directory)
			for i, target := range others {
				cluster.MustRun("", "shard", "move", "nl/_registry", "--from", replicas[i].Name, "--to", target.Name)
			}
			lost := others[len(others)-1]
			dataReplicas, _ := partitionNodes(t, cluster, "nl/rtm")
			restored := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(process *devcluster.Process) bool {
				return process == lost || !slices.Contains(replicas, process) && !slices.Contains(dataReplicas, process)
			})
			recoverWithoutNode(t, cluster, directory, restored, lost)
			cluster.MustRun("", "network", "show", "nl") // waits for a majority of the registry
			cluster.MustStart(lost)
			requireWithheldRegistry(t, cluster, lost)
		})
	}
}

// startWithheldReplica returns a recovered cluster whose registry has size 2, and whose third node withholds a copy of size 4.
func startWithheldReplica(t *testing.T) *harness.Cluster {
	t.Helper()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	for prefixLength := 8; prefixLength <= 10; prefixLength++ {
		cluster.MustRun("", "network", "set", "nl", fmt.Sprint("127.0.0.0/", prefixLength))
	}
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	cluster.MustStart(lost)
	if size := waitForRegistrySize(t, lost); size != 0 {
		t.Fatalf("node %s serves the abandoned registry of size %d", lost.Name, size)
	}
	return cluster
}

func TestRegistryIsRecoveredFromAWithheldCopyWhileALostNodeStaysDown(t *testing.T) {
	t.Parallel()
	cluster := startWithheldReplica(t)
	wipeNodes(t, cluster.Nodes[:2]...)
	cluster.MustStart(cluster.Nodes[1])
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--accept-loss-after", "nl/_registry=4", "--lost-node", cluster.Nodes[0].Name).ExitCode == 0
	})
	if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.0/10") {
		t.Fatalf("the registry lacks the withheld copy's allowlist: %s", result)
	}
}

func TestStatusWithoutALeaderDoesNotReportAWithheldRegistrysPosition(t *testing.T) {
	t.Parallel()
	cluster := startWithheldReplica(t)
	harness.WaitUntil(t, "the first node has copied the registry", func() bool { return waitForRegistrySize(t, cluster.Nodes[0]) == 2 })
	cluster.Nodes[1].Stop()
	status := harness.DecodeLine[struct{ Position uint64 }](t, cluster.Run("", "status", "nl/_registry"))
	if status.Position == 0 || status.Position > 2 {
		t.Fatalf("status reports position %d, expected one of the recovered registry of size 2", status.Position)
	}
}

func TestRegistryStaysWithheldWhileTheRecoveredOneIsOnlyDown(t *testing.T) {
	t.Parallel()
	cluster := startWithheldReplica(t)
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1])
	cluster.MustStart(cluster.Nodes[1])
	var err error
	if wait.PollUntil(harness.NewContext(t), 100*time.Millisecond, func() bool { return waitForRegistrySize(t, cluster.Nodes[2]) != 0 }) == nil {
		err = errors.New("the lost node serves the abandoned registry")
	}
	testutil.ExpectFailure(t, "serves the abandoned registry", err)
}
