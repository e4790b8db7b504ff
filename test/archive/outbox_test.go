package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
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
	first := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("first", 1), "append", shard, "--outbox-directory", outbox))
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	// A running node may still have the evicted records in memory.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, offline))
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun(harness.FormatEvents("restarted", 1), "append", shard)

	// The first line's receipt cannot be proved, and the second line is saved regardless.
	grown := harness.FormatEvents("first", 2)
	result := cluster.Run(grown, "append", shard, "--assume-repeat", "--outbox-directory", outbox, "--timeout", "3s").RequireExitCode(t, 4)
	lines := harness.DecodeLines[harness.ResultLine](t, result)
	if len(lines) != 2 || lines[0].Outcome != client.Unknown || lines[1].Outcome != client.Saved {
		t.Fatalf("expected an unknown and a saved line: %s", result)
	}
	cluster.MustRun(harness.FormatEvents("second", 1), "append", shard, "--outbox-directory", outbox, "--timeout", "3s")

	testutil.RequireNoError(t, os.Rename(offline, store))
	repeated := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(grown, "append", shard, "--assume-repeat", "--outbox-directory", outbox))
	if repeated[0].Position != first.Position || repeated[1].Position != lines[1].Position {
		t.Errorf("append printed %+v, expected positions %d and %d", repeated, first.Position, lines[1].Position)
	}
}
