package archive

import (
	"errors"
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

func TestCompactNamesAReplacedStoreUntilItIsEmpty(t *testing.T) {
	t.Parallel()
	cluster, _, second := startClusterWithTwoStores(t)
	third := filepath.Join(t.TempDir(), "third")
	replaceStore(t, third)
	for _, process := range cluster.Nodes {
		restartWithConfig(t, cluster, process, func(config *node.Config) { config.SecondObjectStore = "file://" + third })
	}
	cluster.MustRun("", "compact", shard) // Nothing is erased yet.
	waitForProblem(t, cluster, "store_replaced")
	cluster.MustRun("", "erase", shard, "--key", "erased")
	requireOutput(t, cluster.Run("", "compact", shard).RequireExitCode(t, 3), second+", which keeps tails/nl.rtm-")

	// A store that is no longer mounted is not empty.
	testutil.RequireNoError(t, os.RemoveAll(second))
	requireOutput(t, cluster.Run("", "compact", shard).RequireExitCode(t, 3), second+", which cannot be checked")
	replaceStore(t, second)
	cluster.MustRun("", "compact", shard)
}

func TestCompactNamesAStoreThatWasReplacedBeforeNodesRecordedTheirStores(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	original, duplicate := filepath.Join(parent, "nl"), filepath.Join(parent, "copy")
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	process := cluster.Nodes[0]
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	process.Stop()
	testutil.RequireNoError(t, os.CopyFS(duplicate, os.DirFS(original)))
	// An earlier release has no such directory.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(process.DataDirectory, "object-stores")))
	restartWithConfig(t, cluster, process, func(config *node.Config) { config.ObjectStore = "file://" + duplicate })
	cluster.MustRun("", "erase", shard, "--key", "erased")
	var err error
	if cluster.Run("", "compact", shard).ExitCode == 0 {
		err = errors.New("compact has passed over the former store")
	}
	testutil.ExpectFailure(t, "passed over the former store", err)
}

func TestStatusDoesNotAdviseEmptyingTheStoreWhileItsNewMountPointIsEmpty(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	original, mountPoint := filepath.Join(parent, "nl"), filepath.Join(parent, "mount")
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	process := cluster.Nodes[0]
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	process.Stop()
	testutil.RequireNoError(t, os.Mkdir(mountPoint, 0o700))
	config := testutil.Must(node.LoadConfig(getConfigPath(process)))
	config.ObjectStore = "file://" + mountPoint
	testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(process), config, 0o600))
	cluster.MustStart(process)
	hasProblem := func() bool {
		status := cluster.Run("", "status", shard).Stdout
		if strings.Contains(status, "which keeps") {
			t.Fatalf("status takes the only store for a former one: %s", status)
		}
		return strings.Contains(status, "cannot be compared")
	}
	harness.WaitUntil(t, "status reports the failed comparison", hasProblem)
	testutil.RequireNoError(t, errors.Join(os.Remove(mountPoint), os.Symlink(original, mountPoint)))
	harness.WaitUntil(t, "the node has repeated the comparison", func() bool { return !hasProblem() })
}

func TestCompactTellsAnotherURLOfTheOnlyStoreFromACopyOfIt(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	original, link, duplicate := filepath.Join(parent, "nl"), filepath.Join(parent, "link"), filepath.Join(parent, "copy")
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	process := cluster.Nodes[0]
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	testutil.RequireNoError(t, os.Symlink(original, link))
	restartWithConfig(t, cluster, process, func(config *node.Config) { config.ObjectStore = "file://" + link })
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)

	process.Stop()
	testutil.RequireNoError(t, os.CopyFS(duplicate, os.DirFS(original)))
	restartWithConfig(t, cluster, process, func(config *node.Config) { config.ObjectStore = "file://" + duplicate })
	cluster.MustRun("", "erase", shard, "--key", "kept")
	refusal := cluster.Run("", "compact", shard).RequireExitCode(t, 3)
	requireOutput(t, refusal, "which keeps tails/nl.rtm-")
	requireOutput(t, refusal, "if another cluster uses it, as when this disk is a copy, only delete")

	for _, path := range testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "object-stores", "*"))) {
		testutil.RequireNoError(t, os.Remove(path))
	}
	cluster.MustRun("", "compact", shard)
	harness.WaitUntil(t, "status has no problem", func() bool { return !strings.Contains(cluster.Run("", "status", shard).Stdout, "store_replaced") })
}
