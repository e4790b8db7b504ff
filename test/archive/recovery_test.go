package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestStatusNamesTheErasureThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	appendWithoutCheckpoint := func(_ *testing.T, cluster *harness.Cluster) {
		cluster.MustRun(oldEvents, "append", shard)
		cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", shard)
		cluster.MustRun("", "compact", shard)
	}
	for name, appendEvents := range map[string]func(*testing.T, *harness.Cluster){
		"checkpoint after the event": func(t *testing.T, cluster *harness.Cluster) { appendSegment(t, cluster) },
		"checkpoint before the event": func(t *testing.T, cluster *harness.Cluster) {
			cluster.MustRun(harness.FormatEvents("first", 1), "append", shard)
			cluster.MustRun("", "checkpoint", shard)
			appendWithoutCheckpoint(t, cluster)
		},
		"no checkpoint": appendWithoutCheckpoint,
	} {
		t.Run(name, func(t *testing.T) { checkRecoveryThatLosesAnErasure(t, appendEvents) })
	}
}

// removeTails leaves the directory store of a stopped cluster without the records after its sealed segments.
func removeTails(t *testing.T, cluster *harness.Cluster) {
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(strings.TrimPrefix(getStoreURL(cluster), "file://"), "tails")))
}

func checkRecoveryThatLosesAnErasure(t *testing.T, appendEvents func(*testing.T, *harness.Cluster)) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	appendEvents(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	survivor, image := cluster.Nodes[0], t.TempDir()
	survivor.Stop()
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(survivor.DataDirectory)))
	cluster.MustStart(survivor)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)

	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, errors.Join(process.Wipe(), process.SimulateReboot()))
	}
	removeTails(t, cluster)
	testutil.RequireNoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(image)))
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the country is recovered", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	cluster.MustRun("", "store", "take-over", "nl/*")
	var remedy []string
	harness.WaitUntil(t, "status names the erasure", func() bool {
		remedy = regexp.MustCompile("`chainlog (erase [^`]+)`").FindStringSubmatch(cluster.Run("", "status", shard).Stdout)
		return remedy != nil
	})
	cluster.RunBeforeTimeout("", strings.Fields(remedy[1])...).RequireExitCode(t, 0)
	cluster.MustRun("", "status", shard, "--wait")
	cluster.MustRun("", "compact", shard)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
	cluster.MustRun("", "audit", shard)
	cluster.Run("", "erase", shard, "--position", "1", "--index", "0", "--key-hash", strings.Repeat("0", 32)).RequireExitCode(t, 3)
}

func TestRecoverRepairsTheLastCopyFromTheObjectStore(t *testing.T) {
	t.Parallel()
	checkRepairFromObjectStore(t, func(records []byte) []byte {
		return bytes.ReplaceAll(records, []byte("MARKER-kept"), []byte("MARKER-KEPT"))
	})
}

func TestRecoverRepairsAZeroedGenesisFromTheObjectStore(t *testing.T) {
	t.Parallel()
	checkRepairFromObjectStore(t, func(records []byte) []byte {
		clear(records[:4096])
		return records
	})
}

func checkRepairFromObjectStore(t *testing.T, corruptRecords func([]byte) []byte) {
	t.Helper()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 << 30 }})
	appendSegment(t, cluster)
	survivor := cluster.Nodes[0]
	findSegmentFiles := func(suffix string) []string {
		return testutil.Must(filepath.Glob(survivor.DataDirectory + "/storage/shards/nl.rtm/*/0000000000000001" + suffix))
	}
	harness.WaitUntil(t, "the segment is uploaded", func() bool { return len(findSegmentFiles(".object")) > 0 })
	survivor.Stop()
	testutil.RequireNoError(t, errors.Join(cluster.Nodes[1].Wipe(), cluster.Nodes[2].Wipe()))
	path := findSegmentFiles(".records")[0]
	testutil.RequireNoError(t, os.WriteFile(path, corruptRecords(testutil.Must(os.ReadFile(path))), 0o600))
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the country is recovered", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "status", shard, "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}
