package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRestoredShardDoesNotResumeUnderARefusedRegistry(t *testing.T) {
	t.Parallel()
	cluster, directory, newerHead := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir(), filepath.Join(t.TempDir(), "newer.head")
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	cluster.MustRun("", "audit", "nl/_registry", "--save-head", newerHead)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], directory)
	cluster.MustStart(cluster.Nodes...)
	heads := filepath.Join(directory, "heads")
	waitForRecoverRefusal(t, cluster, recovery.StaleRegistryReason, "nl/rtm", "--head", heads, "--head", newerHead)
	waitForRecoverRefusal(t, cluster, recovery.StaleRegistryReason, "nl/*", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[2].Position))
	harness.WaitUntil(t, "the registry's refusal decides the exit code", func() bool {
		result := cluster.Run("", "recover", "nl/*", "--head", heads, "--head", newerHead)
		return strings.Contains(result.Stderr, recovery.StaleRegistryReason) && result.ExitCode == 5
	})
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", "recover", "nl/*", "--head", heads).ExitCode == 0 })
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
}

func TestRestoredShardDoesNotResumeBesideALongerDamagedRegistryCopy(t *testing.T) {
	t.Parallel()
	var replicas []*devcluster.Process
	cluster, survivor, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, registryNodes []*devcluster.Process, survivor *devcluster.Process) {
		replicas = registryNodes
		createPortOnSurvivor(cluster, replicas, survivor)
	}, damageCopyState)
	waitForRecoverRefusal(t, cluster, recovery.StaleRegistryReason, "nl/rtm", "--head", heads)
	cluster.WaitForNodeRefusal(replicas[0], "nl/rtm", filepath.Join(heads, "nl.rtm.head"), recovery.StaleRegistryReason, "the damaged copy of the registry on node "+survivor.Name)
	harness.WaitUntil(t, "the dry run with the registry has no refusal", func() bool {
		result := cluster.Run("", "recover", "nl/*", "--head", heads, "--dry-run")
		return result.ExitCode == 0 && !strings.Contains(result.Stdout, `"refusal"`)
	})
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	harness.WaitUntil(t, "the shard resumes", func() bool { return cluster.Run("", "recover", "nl/rtm", "--head", heads).ExitCode == 0 })
	appendForReceipts(t, cluster, 1)
}
