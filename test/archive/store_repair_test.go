package archive

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// listChunkPaths returns the complete chunks of the shard whose scope begins with prefix.
func listChunkPaths(cluster *harness.Cluster, prefix string) (paths []string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(strings.TrimPrefix(getStoreURL(cluster), "file://"), "tails", prefix+"-*", "0*"))) {
		if !strings.HasSuffix(path, ".partial") {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPortRestoresAlthoughNoReplicaOfTheRegistryHasStoredItsMove(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun("", "status", "--wait")
	registryNode, portNode := partitionTwoNodes(t, cluster, "nl/_registry")
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", registryNode.Name)
	cluster.MustRun("", "compact", "nl/*")
	storeURL, config := getStoreURL(cluster), testutil.Must(os.ReadFile(getConfigPath(registryNode)))
	registryNode.Stop()
	testutil.RequireNoError(t, os.WriteFile(getConfigPath(registryNode), bytes.Replace(config, []byte(storeURL), []byte(storeURL+"?access=read-only"), 1), 0o600))
	cluster.MustStart(registryNode)
	cluster.MustRun("", "shard", "move", "nl/ams", "--from", registryNode.Name, "--to", portNode.Name)
	cluster.MustRun(oldEvents, "append", "nl/ams")
	waitUntilArchived(t, cluster, "nl/ams")
	wipeNodes(t, cluster.Nodes...)

	requireOutput(t, harness.Run(t, "", "restore", "--from-store", storeURL, "--config", getConfigPath(portNode)).RequireExitCode(t, 0), "nl/ams is restored")
}

func TestCompactReplacesADamagedChunkOfTheRegistry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	for _, path := range listChunkPaths(cluster, "nl._registry") {
		// The node may delete a duplicate at any time.
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); !os.IsNotExist(err) {
			testutil.RequireNoError(t, err)
			testutil.Must(file.WriteString("damaged"))
			testutil.RequireNoError(t, file.Close())
		}
	}
	cluster.MustRun("", "compact", "nl/*")
	wipeNodes(t, cluster.Nodes...)
	restoreNodesFromStore(t, cluster, cluster.Nodes...)
}

func TestCompactReadsTheRegistryFromASlowStore(t *testing.T) {
	const chunkCount, readDelay = 6, 2 * time.Second
	var isSlow atomic.Bool
	var delayedCount atomic.Int64
	store := startInterceptedS3Proxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if isSlow.Load() && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/tails/nl._registry") {
			delayedCount.Add(1)
			time.Sleep(readDelay)
		}
		return false
	})
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: store})
	for index := range chunkCount {
		cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8", fmt.Sprintf("10.%d.0.0/16", index))
		waitUntilArchived(t, cluster, "nl/_registry")
	}
	isSlow.Store(true)
	cluster.MustRun("", "compact", "nl/*")
	if count := delayedCount.Load(); count < chunkCount {
		t.Fatalf("the node has read %d chunks of the registry, expected at least %d", count, chunkCount)
	}
}

func TestIdleShardsReplaceTheChunksThatAnEarlierCopyOfTheStoreLacks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", "nl/*")
	// The owner records stay, as in a copy from before the first upload.
	store := strings.TrimPrefix(getStoreURL(cluster), "file://")
	// The listings after the node's start may repair the first losses.
	for range 3 {
		testutil.RequireNoError(t, os.Rename(filepath.Join(store, "tails"), filepath.Join(t.TempDir(), "tails")))
		harness.WaitUntil(t, "the store has both shards again", func() bool { return hasChunks(store, "nl.rtm") && hasChunks(store, "nl._registry") })
		waitUntilArchived(t, cluster, shard, "nl/_registry")
	}
}
