package test

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRestoreOfAnOlderBackupKeepsNoStubOfAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	process, older, newer := cluster.Nodes[0], filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	shardID := testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	cluster.MustRun(`{"key":"erased","type":"scanned","payload":"MARKER"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", older)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	cluster.MustRun("", "backup", "nl/*", newer)
	wipeNodes(t, process)
	restoreOnNode(cluster, process, newer)
	// The apply point is the last thing that a restore writes.
	store := testutil.Must(storage.Open(filepath.Join(process.DataDirectory, "storage"), storage.Options{Logger: slog.New(slog.DiscardHandler)}))
	restored := testutil.Must(store.OpenShard("nl/rtm", shardID))
	testutil.RequireNoError(t, errors.Join(restored.Sync(restored.GetPosition(), nil), store.Close()))

	restoreOnNode(cluster, process, older)
	cluster.MustStart(process)
	harness.WaitUntil(t, "the country is recovered", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(older, "heads")).ExitCode == 0
	})
	if result := cluster.MustRun("", "read", "nl/rtm"); !strings.Contains(result.Stdout, "MARKER") {
		t.Fatalf("expected the event of the older backup: %s", result)
	}
}
