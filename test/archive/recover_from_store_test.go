package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// restoreEmptyBackup returns a stopped cluster whose store has a segment and an erasure that followed its backup.
func restoreEmptyBackup(t *testing.T) (cluster *harness.Cluster, backup string) {
	cluster = harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	backup = t.TempDir()
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun(harness.FormatEvents("first", 1), "append", shard)
	cluster.MustRun("", "checkpoint", shard)
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Wipe())
	}
	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]))
	return cluster, backup
}

func TestRecoverContinuesABackupWithTheTail(t *testing.T) {
	t.Parallel()
	cluster, backup := restoreEmptyBackup(t)
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, backup)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "status", shard, "--wait")
	cluster.MustRun("", "compact", shard) // It would fail without the tombstone.
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}

// The object also has a stub whose tombstone is lost with the open segment.
func TestRecoverKeepsTheEventsThatOnlyTheObjectStoreHolds(t *testing.T) {
	t.Parallel()
	cluster, backup := restoreEmptyBackup(t)
	removeTails(t, cluster)
	cluster.MustStart(cluster.Nodes...)

	heads, step := filepath.Join(backup, "heads"), fmt.Sprintf("take positions 2 to %d from the object store", segmentRecordCount)
	harness.WaitUntil(t, "a dry run names the object, and no refusal", func() bool {
		result := cluster.Run("", "recover", "nl/*", "--head", heads, "--dry-run")
		return result.ExitCode == 0 && strings.Contains(result.Stdout, step) && !strings.Contains(result.Stdout, "refusal")
	})
	requireOutput(t, cluster.MustRun("", "recover", "nl/*", "--head", heads), step)
	cluster.MustRun("", "store", "take-over", "nl/*")
	var remedy []string
	harness.WaitUntil(t, "status names the erasure", func() bool {
		remedy = regexp.MustCompile("`chainlog (erase [^`]+)`").FindStringSubmatch(cluster.Run("", "status", shard).Stdout)
		return remedy != nil
	})
	cluster.MustRun("", strings.Fields(remedy[1])...)
	cluster.MustRun("", "status", shard, "--wait")
	cluster.MustRun("", "compact", shard)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}

func TestBackupReplacesALostObjectBeforeOneWhoseTombstoneIsLost(t *testing.T) {
	t.Parallel()
	store, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	cluster.MustRun(harness.FormatEvents("first", segmentRecordCount), "append", shard)
	cluster.MustRun("", "backup", "nl/*", backup)
	appendSegment(t, cluster)
	harness.WaitUntil(t, "no node has the second segment", func() bool {
		return !slices.ContainsFunc(cluster.Nodes, func(process *devcluster.Process) bool { return hasSegment(process, segmentRecordCount+1) })
	})
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)
	wipeNodes(t, cluster.Nodes...)
	removeTails(t, cluster)
	testutil.RequireNoError(t, os.RemoveAll(testutil.Must(filepath.Glob(filepath.Join(store, "nl", "shards", "nl.rtm-*", "0000000000000001")))[0]))

	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]), "--upload-missing")
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	var result harness.Result
	harness.WaitUntil(t, "the shard resumes", func() bool {
		result = cluster.Run("", "recover", shard, "--head", filepath.Join(backup, "heads", "nl.rtm.head"))
		return result.ExitCode == 0
	})
	requireOutput(t, result, fmt.Sprintf("to %d from the object store", 2*segmentRecordCount))
}
