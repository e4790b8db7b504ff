package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// pauseArchivedCluster makes the nodes as silent as those behind a partition.
func pauseArchivedCluster(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.MustRun(oldEvents, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Pause())
	}
}

func TestRestoreOntoNewNodesRefusesBesideASilentMajority(t *testing.T) {
	t.Parallel()
	former := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()})
	pauseArchivedCluster(t, former)
	restore := func(flags ...string) harness.Result {
		_, _, arguments := prepareNewNodes(t, former, getStoreURL(former), "new-", "a", "b", "c")
		return harness.Run(t, "", append(append(arguments, "--root-key-file", former.RootKeyPaths[1]), flags...)...)
	}
	requireRefusal(t, restore(), "--lost-node nl-1,nl-2,nl-3")
	restore("--lost-node", "nl-1,nl-2,nl-9").RequireExitCode(t, 2)
	former.Nodes[0].Kill()
	requireRefusal(t, restore(), "--lost-node nl-2,nl-3")
	restore("--lost-node", "nl-2,nl-3").RequireExitCode(t, 0)
}

// resumeFormerNodesAfterAHandover returns a country whose nodes were named as lost and reach no store, and its successor.
// They see only an outage of the object store, during which they must serve.
func resumeFormerNodesAfterAHandover(t *testing.T) (former, restored *harness.Cluster) {
	t.Helper()
	store, mount := t.TempDir(), filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Symlink(filepath.Join(store, "nl"), mount))
	former = harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.ObjectStore = "file://" + mount }})
	pauseArchivedCluster(t, former)
	testutil.RequireNoError(t, os.Remove(mount))
	restored = restoreOntoNewNodes(t, former, "file://"+filepath.Join(store, "nl"), "new-", "--lost-node", "nl-1,nl-2,nl-3")
	restored.MustRun("", "store", "take-over", "nl/*")
	for _, process := range former.Nodes {
		testutil.RequireNoError(t, process.Resume())
	}
	return former, restored
}

func TestFormerNodesThatAreNamedAsLostIssueNoReceiptAfterAHandover(t *testing.T) {
	t.Parallel()
	former, restored := resumeFormerNodesAfterAHandover(t)
	var err error
	result := former.Run(`{"key":"late","type":"scanned","payload":"MARKER-late"}`, "append", shard)
	if result.ExitCode == 0 && !strings.Contains(restored.MustRun("", "history", shard, "late").Stdout, "MARKER-late") {
		err = errors.New("the former nodes issued a receipt that the restored country lacks")
	}
	testutil.ExpectFailure(t, "the former nodes issued a receipt", err)
}

func TestClientThatReachesOnlyFormerNodesReadsNoAbandonedHistory(t *testing.T) {
	t.Parallel()
	former, restored := resumeFormerNodesAfterAHandover(t)
	restored.MustRun("", "erase", shard, "--key", "kept")
	var err error
	if strings.Contains(former.Run("", "history", shard, "kept").Stdout, "MARKER-kept") {
		err = errors.New("the former nodes serve an event that the restored country has erased")
	}
	testutil.ExpectFailure(t, "the former nodes serve an event", err)
}
