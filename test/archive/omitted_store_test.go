package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// replaceStore puts an empty, marked store at directory.
func replaceStore(t *testing.T, directory string) {
	t.Helper()
	if err := os.Rename(directory, filepath.Join(t.TempDir(), "lost")); !errors.Is(err, os.ErrNotExist) {
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), testutil.Must(objectstore.Open("file://"+directory)), "nl"))
}

func hasChunks(directory, shardName string) bool {
	return slices.ContainsFunc(testutil.Must(filepath.Glob(filepath.Join(directory, "tails", shardName+"-*", "*"))), func(path string) bool { return !strings.HasSuffix(path, ".partial") })
}

func startClusterWithTwoStores(t *testing.T) (_ *harness.Cluster, first, second string) {
	parent, second := t.TempDir(), filepath.Join(t.TempDir(), "second")
	replaceStore(t, second)
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + parent, ConfigureNode: func(config *node.Config) { config.SecondObjectStore = "file://" + second }})
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	return cluster, filepath.Join(parent, "nl"), second
}

func TestReplacedStoreOfAnIdleCountryIsFilled(t *testing.T) {
	t.Parallel()
	cluster, _, second := startClusterWithTwoStores(t)
	isFilled := func() bool { return hasChunks(second, "nl.rtm") && hasChunks(second, "nl._registry") }
	replaceStore(t, second)
	if cluster.MustRun("", "compact", "nl/*"); !isFilled() {
		t.Fatal("compact has succeeded, but the new store lacks the shard or the registry")
	}
	replaceStore(t, second)
	harness.WaitUntil(t, "the nodes have filled the new store by themselves", isFilled)
}

func TestNodeWithoutTheSecondStoreNeitherCompactsNorJoins(t *testing.T) {
	t.Parallel()
	cluster, first, _ := startClusterWithTwoStores(t)
	removeSecondStore := func(config *node.Config) { config.SecondObjectStore = "" }
	process := cluster.Nodes[0]
	restartWithConfig(t, cluster, process, removeSecondStore)
	waitForProblem(t, cluster, process.Name+" has no second_object_store")
	testutil.RequireNoError(t, process.Wipe())
	cluster.MustStart(process)
	waitForProblem(t, cluster, "use an object store, but this node has no second_object_store")

	for _, other := range cluster.Nodes[1:] {
		other.Stop()
		config := testutil.Must(node.LoadConfig(getConfigPath(other)))
		removeSecondStore(&config)
		testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(other), config, 0o600))
		cluster.MustStart(other)
	}
	cluster.MustRun("", "status", "--wait")
	waitForProblem(t, cluster, "owners/registry/second-store")
	requireOutput(t, cluster.Run("", "compact", shard).RequireExitCode(t, 3), "owners/registry/second-store")
	testutil.RequireNoError(t, os.Remove(filepath.Join(first, "owners/registry/second-store")))
	cluster.MustRun("", "compact", shard)
}

func TestShardWithOnlyChunksDoesNotMoveToANodeWithoutTheStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4, ObjectStore: "file://" + t.TempDir()})
	state := testutil.Must(cluster.Client.GetRegistry(t.Context(), "nl"))
	members := state.ListReplicaNodes(shard)
	spare := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool {
		return !slices.ContainsFunc(members, func(member entry.Node) bool { return member.Name == process.Name })
	})]
	restartWithConfig(t, cluster, spare, func(config *node.Config) { config.ObjectStore, config.LocalHistoryBytes = "", 0 })
	requireOutput(t, cluster.Run("", "shard", "move", shard, "--from", members[0].Name, "--to", spare.Name).RequireExitCode(t, 3), "has no object_store")
}

func TestAddedNodeHasTheStoresOfTheCountry(t *testing.T) {
	t.Parallel()
	cluster, _, second := startClusterWithTwoStores(t)
	// One node's settings do not decide.
	restartWithConfig(t, cluster, cluster.Nodes[0], func(config *node.Config) { config.SecondObjectStore = "" })
	directory := t.TempDir()
	cluster.MustRun("", "node", "add", "nl", "nl-4", "--address", testutil.Must(cluster.Ports.AllocateAddress()), "--failure-domain", "d", "--directory", directory)
	config := testutil.Must(node.LoadConfig(filepath.Join(directory, "node.json")))
	if config.ObjectStore != getStoreURL(cluster) || config.SecondObjectStore != "file://"+second {
		t.Fatalf("the added node has the stores %q and %q, expected %q and %q", config.ObjectStore, config.SecondObjectStore, getStoreURL(cluster), "file://"+second)
	}
}
