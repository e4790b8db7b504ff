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

func TestErasureReachesAQuarantineWhoseForkIsEvicted(t *testing.T) {
	t.Parallel()
	store, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	lost := cluster.Nodes[2]
	cluster.MustRun(`{"key":"erased","type":"scanned"}`, "append", shard)
	cluster.MustRun(`{"key":"reused","type":"scanned"}`, "append", shard)
	cluster.MustRun("", "erase", shard, "--key", "reused")
	cluster.MustRun("", "backup", "nl/*", backup)
	appendSegment(t, cluster)
	waitUntilEvicted(t, lost)
	cluster.MustRun(`{"key":"reused","type":"scanned","payload":"MARKER-reused"}`, "append", shard)
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "compact", shard) // syncs every replica
	lost.Stop()
	wipeNodes(t, cluster.Nodes[:2]...)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(store, "nl", "shards")), os.RemoveAll(filepath.Join(store, "nl", "tails"))))
	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]))
	cluster.MustStart(cluster.Nodes[:2]...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(backup, "heads"), "--lost-node", lost.Name).ExitCode == 0
	})
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustStart(lost)
	readQuarantine := func() (content string) {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(lost.DataDirectory, "storage/quarantine/nl.rtm+*/*/*.records"))) {
			content += string(testutil.Must(os.ReadFile(path)))
		}
		return content
	}
	harness.WaitUntil(t, "the quarantine has the event", func() bool { return strings.Contains(readQuarantine(), "MARKER-erased") })

	cluster.MustRun("", "erase", shard, "--key", "erased")
	harness.WaitUntil(t, "compact has erased the event in the quarantine", func() bool {
		cluster.Run("", "compact", shard, "--timeout", "2s")
		return !strings.Contains(readQuarantine(), "MARKER-erased")
	})
	for _, marker := range []string{"MARKER-kept", "MARKER-reused"} {
		if !strings.Contains(readQuarantine(), marker) {
			t.Errorf("the quarantine lacks the event with %s, which is not erased", marker)
		}
	}
}
