package test

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// partitionNodes returns the nodes with and without a replica of shard.
func partitionNodes(t *testing.T, cluster *harness.Cluster, shard entry.ShardName) (replicas, others []*devcluster.Process) {
	t.Helper()
	for _, node := range testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).ListReplicaNodes(shard) {
		replicas = append(replicas, cluster.GetNode(node.Name))
	}
	return replicas, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(process *devcluster.Process) bool { return slices.Contains(replicas, process) })
}

func wipeNodes(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		testutil.RequireNoError(t, process.Wipe())
	}
}

func restoreOnNode(cluster *harness.Cluster, process *devcluster.Process, directory string) harness.Result {
	return cluster.MustRun("", "restore", "nl/*", directory, "--config", process.Command[slices.Index(process.Command, "--config")+1])
}

// waitForRecoverRefusal runs recover, which must never succeed, until the nodes have started and it prints text.
func waitForRecoverRefusal(t *testing.T, cluster *harness.Cluster, text string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, "recover names "+text, func() bool {
		result := cluster.Run("", append([]string{"recover"}, arguments...)...)
		if result.ExitCode == 0 {
			t.Fatalf("expected a refusal with %q: %s", text, result)
		}
		return strings.Contains(result.Stderr, text)
	})
}

func waitForProblem(t *testing.T, cluster *harness.Cluster, code string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, "status reports "+code, func() bool {
		return strings.Contains(cluster.Run("", append([]string{"status"}, arguments...)...).Stdout, code)
	})
}

// extendRegistry returns the registry's replicas and size, once copyHolder, which has no replica, has copied a new entry.
func extendRegistry(t *testing.T, cluster *harness.Cluster) (replicas []*devcluster.Process, copyHolder *devcluster.Process, size uint64) {
	t.Helper()
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", others[0].Name)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/ams")
	return replicas, others[0], testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).GetPosition()
}

func TestRecoverContinuesTheRegistryFromANodesCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	replicas, _, size := extendRegistry(t, cluster)
	wipeNodes(t, replicas...)
	cluster.MustStart(replicas...)
	acceptance := fmt.Sprint("nl/_registry=", size)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after "+acceptance, "nl/_registry")
	cluster.MustRun("", "recover", "nl/_registry", "--accept-loss-after", acceptance)
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}))
	harness.WaitUntil(t, "the other node applies the allowlist", func() bool { return cluster.Run("", "read", "nl/ams").ExitCode == 3 })
}

func TestRegistryCopyThatMissedALossyRecoveryIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4}), filepath.Join(t.TempDir(), "backup")
	cluster.MustRun("", "backup", "nl/*", directory)
	replicas, copyHolder, _ := extendRegistry(t, cluster)
	copyHolder.Stop()
	wipeNodes(t, replicas...)
	restoreOnNode(cluster, replicas[0], directory)
	cluster.MustStart(replicas...)
	waitForProblem(t, cluster, "needs_recover", "nl/_registry")
	waitForRecoverRefusal(t, cluster, "--lost-node "+copyHolder.Name, "nl/_registry", "--head", filepath.Join(directory, "heads"))
	cluster.MustRun("", "recover", "nl/_registry", "--head", filepath.Join(directory, "heads"), "--lost-node", copyHolder.Name)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	startWithRecoveredRegistry(t, cluster, copyHolder)
	waitForProblem(t, cluster, "a shard that the registry has lost")
}

func TestRestoreNamesTheShardThatRecoverThenRefusesToEmpty(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4}), filepath.Join(t.TempDir(), "backup")
	receipts, heads := appendForReceipts(t, cluster, 10), filepath.Join(directory, "heads")
	replicas, others := partitionNodes(t, cluster, "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	wipeNodes(t, cluster.Nodes...)
	if result := restoreOnNode(cluster, others[0], directory); !strings.Contains(result.Stderr, "nl/rtm was not restored") {
		t.Errorf("restore does not name nl/rtm: %s", result)
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "lacks positions 1 to", "nl/rtm", "--head", heads)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=0", "nl/rtm")
	for _, process := range replicas {
		process.Stop()
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(replicas...)
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", "recover", "nl/*", "--head", heads).ExitCode == 0 })
	requireReceiptsInLog(t, cluster, receipts)
}

func TestCountryResumesFromABackupThatPredatesItsCA(t *testing.T) {
	t.Parallel()
	cluster, directory, newCA := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "ca")
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "backup", "nl/*", directory)
	renewCertificates := func(caDirectory string) {
		for _, process := range cluster.Nodes {
			cluster.MustRun("", "certificate", "renew", "nl", process.Name, "--ca-directory", caDirectory, "--output", filepath.Join(cluster.Directory, "nl", process.Name, "node.crt"))
		}
	}
	// No predecessor certifies this CA.
	testutil.Must(provision.LoadOrCreateCA(newCA, "nl", nil))
	cluster.MustRun("", "certificate", "add-ca", "nl", newCA)
	renewCertificates(newCA)
	wipeNodes(t, cluster.Nodes...)
	if result := restoreOnNode(cluster, cluster.Nodes[0], directory); !strings.Contains(result.Stderr, "certificate renew") {
		t.Errorf("restore does not name the certificate: %s", result)
	}
	cluster.MustStart(cluster.Nodes...)
	waitForProblem(t, cluster, "certificate_untrusted")
	t.Run("with the present certificates", func(t *testing.T) {
		var err error
		if result := cluster.Run("", "recover", "nl/_registry", "--head", filepath.Join(directory, "heads")); result.ExitCode != 0 {
			err = errors.New(result.Stderr)
		}
		testutil.ExpectFailure(t, "no replica of nl/_registry answers", err)
	})
	renewCertificates(filepath.Join(cluster.Directory, "nl"))
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads")).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
}

func TestCountryResumesFromABackupThatPredatesTheOperatorKey(t *testing.T) {
	t.Parallel()
	cluster, directory, proposal := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "rotation.json")
	cluster.MustRun("", "backup", "nl/*", directory)
	keyFile, publicKey := generateKey(t)
	cluster.MustRun("", "rotate", "nl/*", "--grant", "1", "--new-public-key", publicKey, "--prepare", proposal)
	for _, name := range []string{"root-1.key", "root-2.key"} {
		cluster.MustRun("", "sign", proposal, "--key-file", filepath.Join(cluster.Directory, name))
	}
	cluster.MustRun("", "submit", proposal, "--key-file", keyFile)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.GetNode("nl-2"), directory)
	cluster.MustStart(cluster.Nodes...)
	heads := filepath.Join(directory, "heads")
	waitForRecoverRefusal(t, cluster, "the key_file of node", "nl/_registry", "--head", heads, "--key-file", keyFile)
	harness.WaitUntil(t, "a dry run with the key of an empty node names the restored one", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--dry-run", "--key-file", filepath.Join(cluster.Directory, "nl", "nl-1", "node.key"))
		return result.ExitCode != 0 && strings.Contains(result.Stderr, "node nl-2 has applied more records")
	})
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", heads, "--key-file", filepath.Join(cluster.Directory, "nl", "nl-2", "node.key")).ExitCode == 0
	})
	cluster.MustRun("", "submit", proposal, "--key-file", keyFile)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm", "--key-file", keyFile)
}
