package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const laterEvent = `{"key":"later","type":"scanned","payload":"MARKER-later"}`

func wipeNodes(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		testutil.RequireNoError(t, process.Wipe())
	}
}

func restoreNodesFromStore(t *testing.T, cluster *harness.Cluster, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		harness.Run(t, "", "restore", "--from-store", getStoreURL(cluster), "--config", getConfigPath(process)).RequireExitCode(t, 0)
	}
}

// waitForRecoverRefusal requires that `recover` with the heads of directory fails, and waits until its message has text.
func waitForRecoverRefusal(t *testing.T, cluster *harness.Cluster, directory, text string) {
	t.Helper()
	harness.WaitUntil(t, "recover refuses with "+text, func() bool {
		result := cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"))
		if result.ExitCode == 0 {
			t.Fatalf("expected a refusal: %s", result)
		}
		return strings.Contains(result.Stderr, text)
	})
}

func TestRecoverKeepsAPortThatOnlyTheStoreHas(t *testing.T) {
	t.Parallel()
	cluster, backup := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(laterEvent, "append", "nl/ams")
	waitUntilArchived(t, cluster, "nl/ams", "nl/_registry")
	wipeNodes(t, cluster.Nodes...)
	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]))
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, backup, "to keep those records run `chainlog restore --from-store`")

	wipeNodes(t, cluster.Nodes[1])
	restoreNodesFromStore(t, cluster, cluster.Nodes[1])
	cluster.MustStart(cluster.Nodes[1])
	recoverCountry(t, cluster, cluster.Nodes[1].DataDirectory)
	requireOutput(t, cluster.MustRun("", "history", "nl/ams", "later"), "MARKER-later")
}

func TestNodeWithoutTheStoreGivesUpNoStoredReceipt(t *testing.T) {
	t.Parallel()
	cluster, backup := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun(laterEvent, "append", shard)
	waitUntilArchived(t, cluster, shard)
	wipeNodes(t, cluster.Nodes...)
	restored, configPath := cluster.Nodes[0], getConfigPath(cluster.Nodes[0])
	original, config := testutil.Must(os.ReadFile(configPath)), testutil.Must(node.LoadConfig(configPath))
	config.ObjectStore, config.LocalHistoryBytes = "", 0
	testutil.RequireNoError(t, fileutil.WriteJSON(configPath, config, 0o600))
	cluster.MustRun("", "restore", "nl/*", backup, "--config", configPath)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, backup, "has an object_store, which node.json of "+restored.Name+" lacks")

	restored.Stop()
	testutil.RequireNoError(t, os.WriteFile(configPath, original, 0o600))
	cluster.MustStart(restored)
	recoverCountry(t, cluster, backup)
	requireOutput(t, cluster.MustRun("", "history", shard, "later"), "MARKER-later")
}

func TestRestoreTakesTheHistoryThatHasReversedAHandover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun(oldEvents, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.SimulateReboot())
		testutil.RequireNoError(t, os.Rename(process.DataDirectory, process.DataDirectory+".original"))
	}
	restoreNodesFromStore(t, cluster, cluster.Nodes...)
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun(`{"key":"mistaken","type":"scanned","payload":"MARKER-mistaken"}`, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")

	wipeNodes(t, cluster.Nodes...)
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.SimulateReboot())
		testutil.RequireNoError(t, os.Rename(process.DataDirectory+".original", process.DataDirectory))
	}
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the handover is reversed", func() bool { return cluster.Run("", "store", "take-over", "nl/*").ExitCode == 0 })
	cluster.MustRun(laterEvent, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")

	wipeNodes(t, cluster.Nodes...)
	restoreNodesFromStore(t, cluster, cluster.Nodes...)
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	requireOutput(t, cluster.MustRun("", "history", shard, "later"), "MARKER-later")
	if result := cluster.MustRun("", "history", shard, "mistaken"); strings.Contains(result.Stdout, "MARKER") {
		t.Fatalf("the event of the reversed history is served: %s", result)
	}
}
