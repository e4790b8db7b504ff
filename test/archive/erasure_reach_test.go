package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestCompactNamesTheObjectsOfALostShardWithItsName(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	createObject := func(directory string) string {
		path := filepath.Join(store, "nl/shards", directory, sealed.Name{First: segmentRecordCount + 1, Generation: 1}.String())
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(oldEvents), 0o600))
		return path
	}
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard) // The cluster then owns the store.
	createObject("nl.rtm-2-0123456789abcdef")
	cluster.MustRun("", "compact", shard)
	path := createObject("nl.rtm-0123456789abcdef")
	requireOutput(t, cluster.Run("", "compact", shard).RequireExitCode(t, 3), "nl.rtm-0123456789abcdef")
	waitForProblem(t, cluster, "nl.rtm-0123456789abcdef")
	waitForProblem(t, cluster, "object_unknown")
	testutil.RequireNoError(t, os.Remove(path))
	cluster.MustRun("", "compact", shard)
}

func TestNodeWithoutTheStoreNeitherCompactsNorJoinsAnArchivedShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()})
	appendSegment(t, cluster)
	process := cluster.Nodes[0]
	original := testutil.Must(node.LoadConfig(getConfigPath(process)))
	config := original
	config.ObjectStore, config.LocalHistoryBytes = "", 0
	process.Stop()
	testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(process), config, 0o600))
	cluster.MustStart(process)
	waitForProblem(t, cluster, "archive_failed")
	if result := cluster.Run("", "compact", shard, "--timeout", "3s"); result.ExitCode == 0 {
		t.Fatalf("expected a failure: %s", result)
	}

	testutil.RequireNoError(t, process.Wipe())
	cluster.MustStart(process)
	harness.WaitUntil(t, "the empty replica refuses to catch up", func() bool {
		return strings.Contains(cluster.Run("", "status", shard).Stdout, "this node has no object_store")
	})
	if hasFirstSegment(process) {
		t.Fatal("the replica has copied records")
	}
	restartWithConfig(t, cluster, process, func(config *node.Config) { *config = original })
}
