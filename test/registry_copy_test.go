package test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOnlyNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica(t *testing.T) {
	checkStartWithDamagedRegistryCopy(t, (*devcluster.Process).Stop)
}

func TestKilledNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica(t *testing.T) {
	checkStartWithDamagedRegistryCopy(t, (*devcluster.Process).Kill)
}

func corruptRegistryCopy(t *testing.T, process *devcluster.Process, shard string) {
	t.Helper()
	paths := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "shards", "zz.registry-copy", "*", "*.records")))
	testutil.RequireNoError(t, os.WriteFile(paths[0], bytes.Replace(testutil.Must(os.ReadFile(paths[0])), []byte(shard), []byte("nl/xxx"), 1), 0o600))
}

func checkStartWithDamagedRegistryCopy(t *testing.T, stopProcess func(*devcluster.Process)) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	successor := addNode(t, cluster)
	cluster.MustRun("", "node", "replace", "nl", "nl-1", "--with", successor.Name)
	cluster.Nodes[0].Stop()
	stopProcess(successor)
	corruptRegistryCopy(t, successor, "nl/rtm")

	cluster.MustStart(successor)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm")
}

func TestRecoverResumesWhenNoNodeHasASignedHeadOfTheRegistry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	position, survivor := harness.AppendAndGetPosition(t, cluster, 1), cluster.Nodes[0]
	cluster.MustRun("", "compact", "nl/rtm")
	survivor.Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	for _, name := range []string{"zz.registry-copy", "nl._registry"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "storage", "shards", name)))
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/_registry=0", "nl/*", "--timeout", "2s")
	var keyFile string
	harness.WaitUntil(t, "the node with the most recent log refuses a position that it lacks", func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(process *devcluster.Process) bool {
			keyFile = filepath.Join(cluster.Directory, "nl", process.Name, "node.key")
			return strings.Contains(cluster.Run("", "recover", "nl/_registry", "--accept-loss-after", "nl/_registry=1000", "--key-file", keyFile).Stderr, "lacks positions")
		})
	})
	cluster.MustRun("", "recover", "nl/_registry", "--timeout", "15s", "--accept-loss-after", "nl/_registry=0", "--key-file", keyFile)
	waitForRecoverRefusal(t, cluster, fmt.Sprint("--accept-loss-after nl/rtm=", position), "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--timeout", "15s", "--accept-loss-after", fmt.Sprint("nl/_registry=0,nl/rtm=", position))
	if next := harness.AppendAndGetPosition(t, cluster, 1); next != position+2 {
		t.Errorf("the next receipt has position %d, expected %d, after the epoch", next, position+2)
	}
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRefusedRecoverDoesNotRestartALostRegistry(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	cluster.MustRun("", "shard", "create", "nl/vli", "--nodes", "nl-1")
	cluster.MustRun("", "backup", "nl/*", directory)
	wipeNodes(t, cluster.Nodes...)
	cluster.MustStart(cluster.Nodes...)
	for _, pattern := range []string{"nl/*", "nl/_registry"} {
		waitForRecoverRefusal(t, cluster, "restore a", pattern, "--accept-loss-after", "nl/_registry=0", "--timeout", "2s",
			"--head", filepath.Join(directory, "heads", "nl.vli.head"), "--key-file", filepath.Join(cluster.Directory, "nl", "nl-1", "node.key"))
	}
	cluster.Nodes[0].Stop()
	restoreOnNode(cluster, cluster.Nodes[0], directory)
}

func TestNodeRunsWithTheFilesOfAnEarlierShardOfTheSameName(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	process := cluster.Nodes[0]
	process.Stop()
	store := testutil.Must(storage.Open(filepath.Join(process.DataDirectory, "storage"), storage.Options{Logger: slog.New(slog.DiscardHandler)}))
	testutil.RequireNoError(t, testutil.Must(store.OpenShard("nl/vli", entry.Hash{1})).Close())
	testutil.RequireNoError(t, store.Close())
	cluster.MustStart(process)
	cluster.MustRun("", "status", "--wait")
	harness.WaitUntil(t, "status reports the files of the earlier shard", func() bool {
		cluster.Run("", "shard", "create", "nl/vli", "--timeout", "2s") // waits for the replica that cannot open
		return strings.Contains(cluster.Run("", "status").Stdout, "belong to shard ID")
	})
	directory := filepath.Join(process.DataDirectory, "storage", "shards", "nl.vli")
	testutil.RequireNoError(t, os.Rename(directory, filepath.Join(cluster.Directory, "earlier-shard")))
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/vli")
}

func TestLostShardProblemClearsOnceTheRegistryCopyCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	laggingReplica, copyHolder := replicas[0], others[0]
	laggingReplica.Stop()
	cluster.MustRun("", "shard", "create", "nl/vli", "--nodes", replicas[1].Name+","+replicas[2].Name+","+copyHolder.Name)
	cluster.MustRun(harness.FormatEvents("logged-key", 1), "append", "nl/vli")
	harness.WaitUntil(t, "the write-ahead log has the event", func() bool { return len(harness.FindWriteAheadFiles(copyHolder, "logged-key")) > 0 })
	for _, process := range cluster.Nodes {
		process.Kill()
	}
	corruptRegistryCopy(t, copyHolder, "nl/vli")
	cluster.MustStart(laggingReplica, copyHolder)
	harness.WaitUntil(t, "the node reports log_erasure_overdue", func() bool { return strings.Contains(copyHolder.ReadLogTail(), "log_erasure_overdue") })
	cluster.MustStart(replicas[1:]...)
	cluster.MustRun("", "status", "--wait")
}
