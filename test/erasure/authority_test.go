package erasure

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoveryNamesAKeyThatWasRevokedAfterTheBackup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	stolenKey := entry.GenerateSigner().GetPublicKey().String()
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", stolenKey, "--subject", "scanner", "--allow", "read")
	backUp(t, cluster, directory)
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", stolenKey)
	wipeProcesses(t, cluster.Nodes...)
	runOnNode(t, cluster.Nodes[1], "restore", "nl/*", directory).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)

	arguments := []string{"recover", "nl/*", "--head", filepath.Join(directory, backup.HeadsDirectory)}
	preview := cluster.MustRun("", append(arguments, "--dry-run")...)
	requireShardUnavailable(t, cluster)
	for _, result := range []harness.Result{preview, cluster.MustRun("", arguments...)} {
		if !strings.Contains(result.Stderr, stolenKey) || !strings.Contains(result.Stdout, stolenKey) {
			t.Fatalf("recover does not name the revoked key %s: %s", stolenKey, result)
		}
	}
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", stolenKey)
}

func TestCompactWaitsForAFormerReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	appendMarker(t, cluster, "erased", "erased")
	former := cluster.MustFindLeader("nl/rtm")
	former.Stop()
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", former.Name)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.RequireFailureAtTimeout(time.Second, harness.Failure{ExitCode: 1, Texts: []string{"replica " + former.Name}}, "", "compact", "nl/rtm")
	cluster.MustStart(former)
	if result := harness.DecodeLine[operator.Compaction](t, cluster.MustRun("", "compact", "nl/rtm")); !slices.Contains(result.Replicas, former.Name) {
		t.Fatalf("compact gave %+v, expected it to include %s", result, former.Name)
	}
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-payload")
}

// A damaged log is kept while one of its shards has no majority. The other shards' erasures must reach it.
func TestCompactErasesInsideADamagedLogThatAnotherShardNeeds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	damaged, away := cluster.Nodes[0], cluster.Nodes[1]
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", damaged.Name+","+away.Name)
	cluster.MustRun(`{"key":"MARKER-kept-key","type":"scanned","payload":"MARKER-kept-payload"}`, "append", "nl/ams")
	appendMarker(t, cluster, "damaged", "damaged")
	appendMarker(t, cluster, "erased", "erased")
	cluster.MustRun(harness.FormatEvents("later", 1), "append", "nl/ams")
	for _, process := range []*devcluster.Process{damaged, away} {
		process.Kill()
		for _, path := range findMarkerFiles(t, filepath.Join(process.DataDirectory, "wal"))["MARKER-damaged-payload"] {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "damaged-payload", "DAMAGED-payload")), 0o600))
		}
		cluster.MustStart(process)
		cluster.MustRun("", "status", "nl/rtm", "--wait")
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-damaged-key")
	cluster.MustRun("", "compact", "nl/rtm")
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-payload", "MARKER-damaged-key")
	if len(findMarkerFiles(t, damaged.DataDirectory)["MARKER-kept-payload"]) == 0 {
		t.Fatalf("%s lost the event of the shard without a majority", damaged.Name)
	}
}
