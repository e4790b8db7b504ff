package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// partitionTwoNodes returns the node with the only replica of name, and the other one.
func partitionTwoNodes(t *testing.T, cluster *harness.Cluster, name entry.ShardName) (replica, other *devcluster.Process) {
	t.Helper()
	index := slices.Index(cluster.Nodes, cluster.MustFindLeader(name))
	return cluster.Nodes[index], cluster.Nodes[1-index]
}

func TestRecoverResumesNoShardThatOnlyTheStoredRegistryHasMoved(t *testing.T) {
	t.Parallel()
	cluster, backup := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, ObjectStore: "file://" + t.TempDir()}), t.TempDir()
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "backup", "nl/*", backup)
	position := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	waitUntilArchived(t, cluster, shard)
	source, target := partitionTwoNodes(t, cluster, shard)
	cluster.MustRun("", "shard", "move", shard, "--from", source.Name, "--to", target.Name)
	waitUntilArchived(t, cluster, "nl/_registry")
	wipeNodes(t, cluster.Nodes...)
	for _, process := range cluster.Nodes {
		cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(process))
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRefusal := func(text string, flags ...string) (result harness.Result) {
		harness.WaitUntil(t, "recover names "+text, func() bool {
			if result = cluster.Run("", append([]string{"recover", shard}, flags...)...); result.ExitCode == 0 {
				t.Fatalf("the shard has resumed on its former node: %s", result)
			}
			return strings.Contains(result.Stderr, text)
		})
		return result
	}
	offer := regexp.MustCompile(`nl/rtm=\d+`).FindString(waitForRefusal("has moved shard nl/rtm").Stderr)
	waitForRefusal(recovery.StaleRegistryReason, "--head", filepath.Join(backup, "heads", "nl.rtm.head"))
	cluster.WaitForNodeRefusal(source, shard, filepath.Join(backup, "heads", "nl.rtm.head"), recovery.StaleRegistryReason, "has moved shard nl/rtm")
	waitForRefusal(recovery.StaleRegistryReason, "--accept-loss-after", offer)
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(backup, "heads"), "--accept-loss-after", fmt.Sprint("nl/_registry=", position))
	cluster.MustRun(laterEvent, "append", shard)
}

func TestPortRestoresAlthoughNoReplicaOfTheRegistryHasStoredItsCreation(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun("", "status", "--wait")
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	registryNode, portNode := partitionTwoNodes(t, cluster, "nl/_registry")
	storeURL, config := getStoreURL(cluster), testutil.Must(os.ReadFile(getConfigPath(registryNode)))
	registryNode.Stop()
	testutil.RequireNoError(t, os.WriteFile(getConfigPath(registryNode), bytes.Replace(config, []byte(storeURL), []byte(storeURL+"?access=read-only"), 1), 0o600))
	cluster.MustStart(registryNode)
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", portNode.Name)
	cluster.MustRun(oldEvents, "append", "nl/ams")
	waitUntilArchived(t, cluster, "nl/ams")
	wipeNodes(t, cluster.Nodes...)
	testutil.RequireNoError(t, os.WriteFile(getConfigPath(registryNode), config, 0o600))

	restoreNodesFromStore(t, cluster, cluster.Nodes...)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(registryNode.DataDirectory, "heads"), "--head", filepath.Join(portNode.DataDirectory, "heads")).ExitCode == 0
	})
	requireOutput(t, cluster.MustRun("", "read", "nl/ams"), "MARKER-kept")
}
