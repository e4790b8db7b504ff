package erasure

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestBackupThatStopsAfterOneShardStaysRestorable(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", "nl-1")
	backUp(t, cluster, directory)
	cluster.MustRun("", "shard", "move", "nl/ams", "--from", "nl-1", "--to", "nl-2")
	cluster.MustRun(harness.FormatEvents("later", 3), "append", "nl/ams")

	ctx := harness.NewContext(t)
	interrupted := testutil.Must(backup.Open(directory, "nl", testutil.Must(cluster.Client.GetShardID(ctx, "nl/_registry")), slog.Default()))
	expected, err := interrupted.Update(ctx, cluster.Client, "nl/ams", backup.UpdateOptions{})
	testutil.RequireNoError(t, errors.Join(err, interrupted.Close()))

	cluster.MustRun("", "fsck", "--backup", directory)
	restored := cluster.GetNode("nl-2")
	wipeProcesses(t, restored)
	if actual := harness.DecodeLine[node.RestoreResult](t, runOnNode(t, restored, "restore", "nl/ams", directory).RequireExitCode(t, 0)); actual.ChainHash != expected.ChainHash {
		t.Fatalf("restore gave %+v after the backup %+v", actual, expected)
	}
}

func TestScrubRepairsARecordThatWasErasedSince(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	appendMarker(t, cluster, "erased", "erased")
	appendMarker(t, cluster, "kept", "kept")
	first := backUp(t, cluster, directory)
	path := testutil.Must(filepath.Glob(filepath.Join(directory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(testutil.Must(os.ReadFile(path)), []byte("erased-payload"), []byte("erased-pbyload"), 1), 0o600))
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	if second := backUp(t, cluster, directory, "--scrub"); second.RepairedCount != 1 || second.Position <= first.Position {
		t.Fatalf("the scrub after %+v gave %+v", first, second)
	}
	cluster.MustRun("", "fsck", "--backup", directory)
	requireNoMarkers(t, directory, "MARKER-erased-key")
}

func TestBackupSucceedsWhileAnyOneNodeIsPaused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	for _, paused := range cluster.Nodes {
		receipt := appendMarker(t, cluster, "kept", "kept")
		testutil.RequireNoError(t, paused.Pause())
		if result := backUp(t, cluster, t.TempDir()); result.Position < receipt.Position {
			t.Fatalf("with %s paused, the backup gave %+v, expected position %d", paused.Name, result, receipt.Position)
		}
		testutil.RequireNoError(t, errors.Join(paused.Resume(), cluster.WaitUntilHealthy(harness.NewContext(t))))
	}
}

func TestScrubRepairsTheLastRowAndTheStateFile(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	for name, pattern := range map[string]string{"row": "*/*.table", "state": "state"} {
		appendMarker(t, cluster, name, name)
		backUp(t, cluster, directory)
		path := testutil.Must(filepath.Glob(filepath.Join(directory, "storage", "shards", "nl.rtm", pattern)))[0]
		content := testutil.Must(os.ReadFile(path))
		content[len(content)-20] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-"+name+"-key")
		backUp(t, cluster, directory, "--scrub")
		cluster.MustRun("", "fsck", "--backup", directory)
		requireNoMarkers(t, directory, "MARKER-"+name+"-key")
	}
}

// The cluster may have lost an object of the earlier records, so the scrub must not copy those again.
func TestScrubOfATruncatedBackupCopiesOnlyItsEnd(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	appendMarker(t, cluster, "kept", "kept")
	appendMarker(t, cluster, "truncated", "truncated")
	first := backUp(t, cluster, directory)
	for suffix, removedBytes := range map[string]int64{".table": 1, ".records": 100} {
		path := testutil.Must(filepath.Glob(filepath.Join(directory, "storage", "shards", "nl.rtm", "*", "*"+suffix)))[0]
		testutil.RequireNoError(t, os.Truncate(path, testutil.Must(os.Stat(path)).Size()-removedBytes))
	}
	if second := backUp(t, cluster, directory, "--scrub"); second.CopiedCount != second.Position-first.Position+1 {
		t.Fatalf("the scrub after %+v gave %+v", first, second)
	}
	cluster.MustRun("", "fsck", "--backup", directory)
}
