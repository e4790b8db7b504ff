package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxWithAnEvictedReceiptAppendsWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store, offline, outbox := filepath.Join(directory, "store"), filepath.Join(directory, "offline"), filepath.Join(directory, "outbox")
	cluster := harness.StartCluster(t, devcluster.Options{
		NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	// The receipt's tile has no grant, so its chain hashes do not stay local.
	cluster.MustRun(harness.FormatEvents("earlier", 1000), "append", shard)
	cluster.MustRun(harness.FormatEvents("first", 1), "append", shard, "--outbox-directory", outbox)
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	testutil.RequireNoError(t, os.Rename(store, offline))

	var err error
	if result := cluster.Run(harness.FormatEvents("second", 1), "append", shard, "--outbox-directory", outbox, "--timeout", "3s"); result.ExitCode != 0 {
		err = errors.New(result.String())
	}
	testutil.ExpectFailure(t, "exited with 4", err)
	testutil.RequireNoError(t, os.Rename(offline, store))
	cluster.MustRun(harness.FormatEvents("second", 1), "append", shard, "--outbox-directory", outbox)
}
