package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecordThatEveryReplicaHasDamagedIsRepairedFromTheTail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()})
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun(laterEvent, "append", shard)
	waitUntilArchived(t, cluster, shard)
	cluster.MustRun("", "compact", shard) // It makes the replicas sync.
	for _, process := range cluster.Nodes {
		path := testutil.Must(filepath.Glob(process.DataDirectory + "/storage/shards/nl.rtm/*/*.records"))[0]
		// The nodes keep running, since a start would repair the record from the write-ahead log.
		file := testutil.Must(os.OpenFile(path, os.O_WRONLY, 0))
		testutil.Must(file.WriteAt([]byte("X"), int64(bytes.Index(testutil.Must(os.ReadFile(path)), []byte("MARKER-kept")))))
		testutil.RequireNoError(t, file.Close())
	}
	testutil.RequireNoError(t, cluster.Nodes[0].Wipe())
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun("", "status", shard, "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}

func TestRecoverNamesTheRestoreThatAnUnfinishedBackfillNeeds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 10 }})
	survivor := cluster.Nodes[0]
	setBackgroundRate := func(bytesPerSecond int64) {
		config := testutil.Must(node.LoadConfig(getConfigPath(survivor)))
		config.BackgroundBytesPerSecond = bytesPerSecond
		testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(survivor), config, 0o600))
	}
	cluster.MustRun(oldEvents, "append", shard)
	// The history must exceed the burst of the limit on background I/O.
	largeEvent := fmt.Sprintf(`{"key":"large","type":"scanned","payload":%q}`+"\n", harness.GenerateRandomText(60<<10))
	cluster.MustRun(strings.Repeat(largeEvent, 150), "append", shard)
	cluster.MustRun("", "checkpoint", shard)
	cluster.MustRun(laterEvent, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	// A restart drops the Raft log from memory, so an empty replica starts from the checkpoint.
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	setBackgroundRate(1)
	wipeNodes(t, survivor)
	cluster.MustStart(cluster.Nodes...)
	type replicaStatus struct{ State string }
	harness.WaitUntil(t, "every replica votes", func() bool {
		statuses := harness.DecodeLines[struct{ Replicas []replicaStatus }](t, cluster.MustRun("", "status", shard))
		return !slices.ContainsFunc(statuses[0].Replicas, func(replica replicaStatus) bool { return replica.State != "leader" && replica.State != "follower" })
	})
	waitForProblem(t, cluster, "incomplete_history")
	survivor.Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	setBackgroundRate(256 << 20)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "recover names the restore", func() bool {
		result := cluster.RecoverWithLoss(shard)
		if result.ExitCode == 0 {
			t.Fatalf("the shard has resumed without its earlier records: %s", result)
		}
		return strings.Contains(result.Stderr, "has yet to copy") && strings.Contains(result.Stderr, "restore --from-store")
	})

	wipeNodes(t, cluster.Nodes[1])
	restoreNodesFromStore(t, cluster, cluster.Nodes[1])
	cluster.MustStart(cluster.Nodes[1])
	harness.WaitUntil(t, "the country is recovered", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	cluster.MustRun("", "status", shard, "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
	requireOutput(t, cluster.MustRun("", "history", shard, "later"), "MARKER-later")
}
