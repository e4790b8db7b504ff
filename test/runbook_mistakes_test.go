package test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func appendForReceipts(t *testing.T, cluster *harness.Cluster, count int) []harness.ResultLine {
	t.Helper()
	return harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("key", count), "append", "nl/rtm"))
}

func requireReceiptsInLog(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine) {
	t.Helper()
	records := cluster.ReadLog("nl/rtm")
	for _, receipt := range receipts {
		if receipt.Position > uint64(len(records)) || records[receipt.Position-1].ChainHash != receipt.ChainHash {
			t.Fatalf("the log of %d records lacks the receipt for position %d", len(records), receipt.Position)
		}
	}
}

func swapDirectories(t *testing.T, first, second string) {
	t.Helper()
	testutil.RequireNoError(t, os.Rename(first, first+".swap"))
	testutil.RequireNoError(t, os.Rename(second, first))
	testutil.RequireNoError(t, os.Rename(first+".swap", second))
}

// saveImage copies directory, and returns a function that restores the copy.
func saveImage(t *testing.T, directory string) (restoreImage func()) {
	t.Helper()
	image := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(directory)))
	return func() {
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(image)))
	}
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	t.Helper()
	hashes := map[string][sha256.Size]byte{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// saveOnTwoNodes returns receipts that only the first two nodes hold, and kills every node.
func saveOnTwoNodes(t *testing.T, cluster *harness.Cluster) []harness.ResultLine {
	t.Helper()
	cluster.Nodes[2].Kill()
	receipts := appendForReceipts(t, cluster, 100)
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	return receipts
}

// recoverAfterReceipts recovers a country whose majority has lost data, and accepts no loss of receipts.
func recoverAfterReceipts(cluster *harness.Cluster, receipts []harness.ResultLine) {
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", fmt.Sprint("nl/_registry=1,nl/rtm=", receipts[len(receipts)-1].Position))
}

func recoverCountry(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine) {
	t.Helper()
	harness.WaitUntil(t, "status names recover", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "needs_recover") })
	recoverAfterReceipts(cluster, receipts)
	cluster.MustRun("", "status", "--wait")
}

func TestSwappedDirectoriesAreRefusedUnchanged(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		swappedPath, unchangedPath string
		hasOwnerFile               bool
	}{
		"data directory":        {".", ".", true},
		"write-ahead log alone": {"wal", "wal", true},
		"no owner file":         {".", "wal", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			receipts, pair := saveOnTwoNodes(t, cluster), cluster.Nodes[:2]
			first, second := filepath.Join(pair[0].DataDirectory, test.swappedPath), filepath.Join(pair[1].DataDirectory, test.swappedPath)
			swapDirectories(t, first, second)
			for index, process := range pair {
				if !test.hasOwnerFile {
					testutil.RequireNoError(t, os.RemoveAll(filepath.Join(process.DataDirectory, "owner.json")))
				}
				directory := filepath.Join(process.DataDirectory, test.unchangedPath)
				expectedHashes, expectedText := hashFiles(t, directory), fmt.Sprintf("holds the data of node %q", pair[1-index].Name)
				if err := process.Start(harness.NewContext(t)); err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), `\"`, `"`), expectedText) {
					t.Fatalf("the start of %s returned %v, expected %q", process.Name, err, expectedText)
				}
				if !maps.Equal(hashFiles(t, directory), expectedHashes) {
					t.Fatalf("the refused start changed files in %s", directory)
				}
			}
			swapDirectories(t, first, second)
			cluster.MustStart(pair...)
			requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
		})
	}
}

func TestRecoverUsesVolumesThatWereNotMountedAtAnEarlierStart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := saveOnTwoNodes(t, cluster)
	for _, process := range cluster.Nodes[:2] {
		mountVolume := saveImage(t, process.DataDirectory)
		testutil.RequireNoError(t, process.Wipe())
		cluster.MustStart(process)
		process.Kill()
		mountVolume()
		// The marker now names another log. The receipts must also survive a restart after that finding.
		cluster.MustStart(process)
		process.Kill()
	}
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, receipts)
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverUsesTheIntactBatchesOfDamagedLogs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := saveOnTwoNodes(t, cluster)
	for _, process := range cluster.Nodes[:2] {
		paths, err := filepath.Glob(filepath.Join(process.DataDirectory, "wal", "*.wal"))
		testutil.RequireNoError(t, err)
		content, err := os.ReadFile(paths[0])
		testutil.RequireNoError(t, err)
		content[0] ^= 1
		testutil.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))
	}
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, receipts)
	requireReceiptsInLog(t, cluster, receipts)
}

func TestVolumesThatReturnFromAnotherHostNeedNoRecover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	var markerRestorers []func()
	for _, process := range cluster.Nodes[:2] {
		process.Stop()
		markerRestorers = append(markerRestorers, saveImage(t, process.MarkerDirectory))
		testutil.RequireNoError(t, process.SimulateReboot())
		cluster.MustStart(process)
		cluster.MustRun("", "status", "--wait")
	}
	// The wipe of the write-ahead log removes the batches that the first hosts' markers name.
	cluster.MustRun("", "compact", "nl/rtm")
	receipts := saveOnTwoNodes(t, cluster)
	for _, restoreMarker := range markerRestorers {
		restoreMarker()
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestMarkerThatIsRestoredWithTheDataConfirmsNoDisk(t *testing.T) {
	t.Parallel()
	getMarkerDirectory := func(dataDirectory string) string { return filepath.Join(filepath.Dir(dataDirectory), "marker") }
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MarkerDirectory = getMarkerDirectory(config.DataDirectory) }})
	restored, holder, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	restored.Stop()
	restoreData, restoreMarker := saveImage(t, restored.DataDirectory), saveImage(t, getMarkerDirectory(restored.DataDirectory))
	cluster.MustStart(restored)
	cluster.MustRun("", "status", "--wait")
	receipts := saveOnTwoNodes(t, cluster)
	restoreData()
	restoreMarker()
	cluster.MustStart(restored, lagging)
	if result := cluster.Run(harness.FormatEvents("second", 1), "append", "nl/rtm", "--timeout", "5s"); result.ExitCode == 0 {
		t.Fatalf("position %d has a receipt, and the shard issued another without it: %s", receipts[0].Position, result)
	}
	cluster.MustStart(holder)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func getReadinessCode(t *testing.T, process *devcluster.Process) int {
	t.Helper()
	response, err := http.Get("http://" + process.MonitoringAddress + "/readyz")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func setBackgroundRate(t *testing.T, process *devcluster.Process, bytesPerSecond int64) {
	t.Helper()
	path := process.Command[slices.Index(process.Command, "--config")+1]
	config, err := node.LoadConfig(path)
	testutil.RequireNoError(t, err)
	config.BackgroundBytesPerSecond = bytesPerSecond
	testutil.RequireNoError(t, fileutil.WriteJSON(path, config, 0o600))
}

func waitUntilEveryReplicaVotes(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "every replica votes", func() bool {
		type replicaStatus struct{ State string }
		for _, status := range harness.DecodeLines[struct{ Replicas []replicaStatus }](t, cluster.MustRun("", "status")) {
			if slices.ContainsFunc(status.Replicas, func(replica replicaStatus) bool { return replica.State != "leader" && replica.State != "follower" }) {
				return false
			}
		}
		return true
	})
}

func TestReplicaIsUnhealthyUntilItHoldsTheWholeHistory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 10 }})
	// The history must exceed the burst of the limit on background I/O.
	largeEvent := fmt.Sprintf(`{"key":"large","type":"scanned","payload":%q}`+"\n", harness.GenerateRandomText(60<<10))
	cluster.MustRun(strings.Repeat(largeEvent, 150), "append", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 5)
	// A restart drops the Raft log from memory, so an empty replica starts from the checkpoint.
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	slow := cluster.Nodes[0]
	setBackgroundRate(t, slow, 1)
	testutil.RequireNoError(t, slow.Wipe())
	cluster.MustStart(cluster.Nodes...)
	waitUntilEveryReplicaVotes(t, cluster)
	// The replica misses a second checkpoint, and must keep the records that follow the first.
	slow.Stop()
	appendForReceipts(t, cluster, 20)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.Nodes[1].Stop()
	cluster.Nodes[2].Stop()
	cluster.MustStart(cluster.Nodes...)
	waitUntilEveryReplicaVotes(t, cluster)
	expected := fmt.Sprintf("positions 1 to %d of nl/rtm have 2 of 3 copies", receipts[len(receipts)-1].Position)
	for _, flag := range []string{"--wait", "--check"} {
		cluster.RequireFailureAtTimeout(3*time.Second, harness.Failure{ExitCode: 1, Texts: []string{expected}}, "", "status", flag)
	}
	if code := getReadinessCode(t, slow); code != http.StatusServiceUnavailable {
		t.Fatalf("/readyz returned %d during the backfill", code)
	}

	setBackgroundRate(t, slow, 8<<20)
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Wipe())
		cluster.MustStart(process)
		cluster.MustRun("", "status", "--wait")
	}
	requireReceiptsInLog(t, cluster, receipts)
}

func TestCertificateRenewalReplacesNoKeyAndNoCA(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	for _, name := range []string{"nl/nl-1/node.key", "nl/ca.key", "nl/ca.crt"} {
		path := filepath.Join(cluster.Directory, name)
		expectedHashes := hashFiles(t, path)
		result := cluster.Run("", "certificate", "renew", "nl", "nl-1", "--output", path)
		if !strings.Contains(result.String(), "was not replaced") || !maps.Equal(hashFiles(t, path), expectedHashes) {
			t.Errorf("expected a refusal that leaves %s unchanged: %s", name, result)
		}
	}
}
