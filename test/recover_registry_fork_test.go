package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// waitForRegistryHead returns the head of the registry that process serves.
func waitForRegistryHead(t *testing.T, process *devcluster.Process) (head proof.Head) {
	t.Helper()
	target := transport.Target{Address: process.Address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(nil, target)
	defer httpClient.CloseIdleConnections()
	harness.WaitUntil(t, process.Name+" serves the registry", func() bool {
		response, err := transport.Call(harness.NewContext(t), transport.NewReadClient(httpClient, target.GetURL()).GetHead, &api.GetHeadRequest{Shard: "nl/_registry"})
		if err == nil {
			head = testutil.Must(proof.ParseHead(response.Head))
		}
		return err == nil
	})
	return head
}

// openNewClient returns a Client that has no copy of the registry.
func openNewClient(t *testing.T, cluster *harness.Cluster) *client.Client {
	t.Helper()
	logClient := testutil.Must(client.New(testutil.Must(client.LoadOptions(testutil.Must(client.LoadConfig(cluster.ConfigPath))))))
	t.Cleanup(logClient.Close)
	return logClient
}

// startWithRecoveredRegistry starts returned, which has an abandoned copy, and requires that its first answer is the recovered head.
func startWithRecoveredRegistry(t *testing.T, cluster *harness.Cluster, returned *devcluster.Process) {
	t.Helper()
	expected := testutil.Must(openNewClient(t, cluster).GetConfirmedHead(harness.NewContext(t), "nl/_registry", 0))
	for _, process := range cluster.Nodes {
		harness.WaitUntil(t, process.Name+" has copied the registry", func() bool { return process == returned || waitForRegistryHead(t, process).Root == expected.Root })
	}
	cluster.MustStart(returned)
	if actual := waitForRegistryHead(t, returned); actual.Root != expected.Root {
		t.Fatalf("node %s serves the abandoned registry of size %d", returned.Name, actual.Size)
	}
}

// requireRecoveredRegistry checks that returned has quarantined its abandoned copy, and that it and the others apply a new change.
func requireRecoveredRegistry(t *testing.T, cluster *harness.Cluster, returned *devcluster.Process) {
	t.Helper()
	harness.WaitUntil(t, returned.Name+" has quarantined its copy", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(returned.DataDirectory, "storage", "quarantine", "zz.registry-copy*")))) > 0
	})
	other := cluster.Nodes[(slices.Index(cluster.Nodes, returned)+1)%len(cluster.Nodes)]
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", other.Name)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/ams")
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm")
	cluster.MustRun("", "read", "nl/ams")
	harness.WaitUntil(t, returned.Name+" follows the registry", func() bool { return waitForRegistryHead(t, returned).Root == waitForRegistryHead(t, other).Root })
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
			startWithRecoveredRegistry(t, cluster, lost)
			requireRecoveredRegistry(t, cluster, lost)
		})
	}
}

func TestLostNodeThatStartsFirstDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	expected := testutil.Must(openNewClient(t, cluster).GetConfirmedHead(harness.NewContext(t), "nl/_registry", 0))
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	cluster.MustStart(lost)
	earlyClient := openNewClient(t, cluster)
	abandoned := testutil.Must(earlyClient.GetCachedRegistry(harness.NewContext(t), "nl"))
	cluster.MustStart(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(process *devcluster.Process) bool { return process == lost })...)
	for _, process := range cluster.Nodes {
		harness.WaitUntil(t, process.Name+" serves the recovered registry", func() bool { return waitForRegistryHead(t, process).Root == expected.Root })
	}
	recovered := testutil.Must(earlyClient.GetConfirmedRegistry(harness.NewContext(t), "nl"))
	if recovered.GetPosition() != expected.Size || slices.Equal(recovered.ListReplicaNodes("nl/rtm"), abandoned.ListReplicaNodes("nl/rtm")) {
		t.Fatalf("the client keeps the abandoned move at position %d, expected the registry of size %d", recovered.GetPosition(), expected.Size)
	}
	requireRecoveredRegistry(t, cluster, lost)
}

func TestLostNodeThatReturnsWithoutARestartGivesUpItsRegistry(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	setThreeAllowlists(cluster)
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost, func() { testutil.RequireNoError(t, lost.Pause()) })
	testutil.RequireNoError(t, lost.Resume())
	requireRecoveredRegistry(t, cluster, lost)
	cluster.MustRun("", "status", "--wait")
}

func setThreeAllowlists(cluster *harness.Cluster) {
	for prefixLength := 8; prefixLength <= 10; prefixLength++ {
		cluster.MustRun("", "network", "set", "nl", fmt.Sprint("127.0.0.0/", prefixLength))
	}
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
	startWithRecoveredRegistry(t, cluster, process)
}

func TestRestoredNodeDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	cluster, _ := restoreAbandonedBackup(t)
	requireRecoveredRegistry(t, cluster, cluster.Nodes[0])
	wipeNodes(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun("", "status", "--wait")
}

func TestCountryIsRecoveredAgainFromAnAbandonedBackup(t *testing.T) {
	t.Parallel()
	cluster, newerDirectory := restoreAbandonedBackup(t)
	abandonedEpoch := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetEpochNumber()
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], newerDirectory)
	cluster.MustStart(cluster.Nodes...)
	waitForCountryRecovery(t, cluster, newerDirectory)
	if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.0/8") {
		t.Fatalf("the registry lacks the newer backup's allowlist: %s", result)
	}
	if epoch := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetEpochNumber(); epoch <= abandonedEpoch {
		t.Fatalf("the client has epoch %d, expected one above %d", epoch, abandonedEpoch)
	}
}

func TestShardIsRecoveredFromANodeWithAnAbandonedRegistry(t *testing.T) {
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
	requireRecoveredRegistry(t, cluster, restored)
}

func TestLostNodeServesNoRecordOutsideTheAllowlist(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost, lost.Stop)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	cluster.MustStart(lost)
	reader := cluster.Client.GetCertificate()
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm"))
	harness.WaitUntil(t, "the lost node has the new record", func() bool {
		return callFromAddress(t, 1, reader, lost, "ReadService/GetRecords", fmt.Sprintf(`{"shard":"nl/rtm","positions":[%d]}`, receipt.Position)) == ""
	})
	if code := callFromAddress(t, 2, reader, lost, "ReadService/GetRecords", fmt.Sprintf(`{"shard":"nl/rtm","positions":[%d]}`, receipt.Position)); code != entry.CodeNetworkNotAllowed {
		t.Fatalf("GetRecords from 127.0.0.2 has the code %q, expected %q", code, entry.CodeNetworkNotAllowed)
	}
	cluster.MustRun("", "read", "nl/rtm")
}

// recoverWithoutNode calls stopLost once lost has the whole registry, empties the other nodes, and recovers the country from backupDirectory.
func recoverWithoutNode(t *testing.T, cluster *harness.Cluster, backupDirectory string, restored []*devcluster.Process, lost *devcluster.Process, stopLost func()) {
	t.Helper()
	cluster.MustRun("", "status", "--wait")
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, lost.Name+" has copied the registry", func() bool { return waitForRegistryHead(t, lost).Size >= size })
	stopLost()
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

func TestLostNodeGivesUpARegistryThatMovedItsReplicas(t *testing.T) {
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
			recoverWithoutNode(t, cluster, directory, restored, lost, lost.Stop)
			// The abandoned copy has retired the signers of the recovery.
			startWithWithheldRegistry(t, cluster, lost)
			cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
			proposalPath := filepath.Join(t.TempDir(), "proposal.json")
			cluster.MustRun("", "shard", "endorse", "nl/_registry", "--prepare", proposalPath)
			for _, rootKeyPath := range cluster.RootKeyPaths[:2] {
				cluster.MustRun("", "sign", proposalPath, "--key-file", rootKeyPath)
			}
			cluster.MustRun("", "submit", proposalPath)
			requireRecoveredRegistry(t, cluster, lost)
		})
	}
}

// startReturnedReplica returns a recovered cluster whose registry has size 3, and whose third node has returned with a copy of size 4.
func startReturnedReplica(t *testing.T) *harness.Cluster {
	t.Helper()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	setThreeAllowlists(cluster)
	lost := cluster.Nodes[2]
	recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost, lost.Stop)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	startWithRecoveredRegistry(t, cluster, lost)
	return cluster
}

func TestRecoveredRegistrySurvivesOnTheNodeThatWasLost(t *testing.T) {
	t.Parallel()
	cluster := startReturnedReplica(t)
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1])
	cluster.MustStart(cluster.Nodes[1])
	if size := waitForRegistryHead(t, cluster.Nodes[1]).Size; size != 3 {
		t.Fatalf("the empty node copied a registry of size %d, expected the recovered one of size 3", size)
	}
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--accept-loss-after", "nl/_registry=3", "--lost-node", cluster.Nodes[0].Name).ExitCode == 0
	})
	if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.1/32") {
		t.Fatalf("the registry lacks the allowlist of the first recovery: %s", result)
	}
}

func TestStatusWithoutALeaderDoesNotReportAnAbandonedRegistrysPosition(t *testing.T) {
	t.Parallel()
	cluster := startReturnedReplica(t)
	cluster.Nodes[1].Stop()
	status := harness.DecodeLine[struct{ Position uint64 }](t, cluster.Run("", "status", "nl/_registry"))
	if status.Position == 0 || status.Position > 3 {
		t.Fatalf("status reports position %d, expected one of the recovered registry of size 3", status.Position)
	}
}

func TestShardWhoseOnlyReplicaWasLostServesReadersAndBackups(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	lost := cluster.Nodes[2]
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", lost.Name)
	cluster.MustRun(`{"key":"kept-key","type":"gate_in"}`, "append", "nl/ams")
	cluster.MustRun("", "backup", "nl/*", directory)
	setThreeAllowlists(cluster)
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, lost.Name+" has copied the registry", func() bool { return waitForRegistryHead(t, lost).Size >= size })
	lost.Stop()
	wipeNodes(t, cluster.Nodes[:2]...)
	restoreOnNode(cluster, cluster.Nodes[0], directory)
	cluster.MustStart(cluster.Nodes[:2]...)
	for _, shard := range []string{"nl/_registry", "nl/rtm"} {
		headPath := filepath.Join(directory, "heads", strings.ReplaceAll(shard, "/", ".")+".head")
		harness.WaitUntil(t, shard+" resumes", func() bool {
			return cluster.Run("", "recover", shard, "--head", headPath, "--lost-node", lost.Name).ExitCode == 0
		})
	}
	startWithRecoveredRegistry(t, cluster, lost)
	if result := cluster.MustRun("", "read", "nl/ams"); !strings.Contains(result.Stdout, "kept-key") {
		t.Fatalf("the shard lacks its event: %s", result)
	}
	cluster.MustRun("", "backup", "nl/*", directory)
}
