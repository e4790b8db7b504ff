package erasure

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// runOnNode runs a command with a node's configuration.
func runOnNode(t *testing.T, process *devcluster.Process, arguments ...string) harness.Result {
	t.Helper()
	configPath := process.Command[slices.Index(process.Command, "--config")+1]
	return harness.Run(t, "", append(arguments, "--json", "--config", configPath)...)
}

// backUp backs up the country, and returns the result of nl/rtm.
func backUp(t *testing.T, cluster *harness.Cluster, directory string, flags ...string) backup.UpdateResult {
	t.Helper()
	return harness.DecodeLines[backup.UpdateResult](t, cluster.MustRun("", append([]string{"backup", "nl/*", directory}, flags...)...))[0]
}

func wipeProcesses(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		if err := process.Wipe(); err != nil {
			t.Fatal(err)
		}
	}
}

// damageRecords flips a bit in the middle of the first segment of nl/rtm under directory.
func damageRecords(t *testing.T, directory string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "storage", "shards", "nl.rtm", "*", "*.records"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no segment: %v", directory, err)
	}
	data, err := os.ReadFile(paths[0])
	if err == nil {
		// A slot may end with unused bytes, so several bytes are changed.
		for offset := len(data) / 2; offset < len(data)/2+64; offset++ {
			data[offset] ^= 1
		}
		err = os.WriteFile(paths[0], data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestCountryThatLostEveryDiskResumesFromItsBackup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	receipts := []harness.ResultLine{appendMarker(t, cluster, "erased", "erased"), appendMarker(t, cluster, "kept", "kept")}
	load := cluster.StartLoad("nl/rtm", 2)
	load.WaitForReceipts(200)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	first := backUp(t, cluster, directory)
	load.WaitForReceipts(200)
	load.StopAndCheck()
	if len(findMarkerFiles(t, directory)["MARKER-erased-payload"]) == 0 {
		t.Fatal("the backup does not hold the marker")
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	second := backUp(t, cluster, directory)
	if second.CopiedCount != second.Position-first.Position || second.ErasedCount != 1 || !second.IsConfirmed {
		t.Fatalf("the run after %+v gave %+v", first, second)
	}
	requireNoMarkers(t, directory, "MARKER-erased-key", "MARKER-erased-payload")
	before := cluster.MustRun("", "read", "nl/rtm").Stdout

	wipeProcesses(t, cluster.Nodes...)
	results := harness.DecodeLines[node.RestoreResult](t, runOnNode(t, cluster.Nodes[1], "restore", "nl/*", directory).RequireExitCode(t, 0))
	if !slices.Contains(results, node.RestoreResult{Shard: "nl/rtm", Position: second.Position, ChainHash: second.ChainHash, IsRestored: true}) {
		t.Fatalf("restore gave %+v after the backup %+v", results, second)
	}
	cluster.MustStart(cluster.Nodes...)
	requireShardUnavailable(t, cluster)
	harness.WaitUntil(t, "recover asks for a head", func() bool {
		result := cluster.Run("", "recover", "nl/rtm")
		if result.ExitCode == 0 {
			t.Fatalf("a restored shard resumed without a head: %s", result)
		}
		return strings.Contains(result.Stderr, "newest known head")
	})
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(directory, backup.HeadsDirectory))

	if receipt := appendMarker(t, cluster, "later", "later"); receipt.Position <= second.Position {
		t.Fatalf("the first append after the restore has position %d, within the backup", receipt.Position)
	}
	for _, process := range cluster.Nodes {
		if after := cluster.MustRun("", "read", "nl/rtm", "--node", process.Name).Stdout; !strings.HasPrefix(after, before) {
			t.Fatalf("%s serves another history than before the loss", process.Name)
		}
	}
	requireChainVerifies(t, cluster, receipts)
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-key", "MARKER-erased-payload")
	backUp(t, cluster, directory)
}

func requireShardUnavailable(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	if result := cluster.Run(harness.FormatEvents("refused", 1), "append", "nl/rtm", "--timeout", "1s"); result.ExitCode == 0 {
		t.Fatalf("a restored shard took an append: %s", result)
	}
	if result := cluster.Run("", "read", "nl/rtm", "--timeout", "1s"); result.ExitCode == 0 || strings.Contains(result.Stdout, "MARKER") {
		t.Fatalf("a restored shard served records: %s", result)
	}
}

func TestOldBackupNeitherForksAShardNorBringsErasedContentBack(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	oldBackup, newerHead := filepath.Join(directory, "backup"), filepath.Join(directory, "newer.head")
	appendMarker(t, cluster, "erased", "erased")
	backUp(t, cluster, oldBackup)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.MustRun("", "compact", "nl/rtm")
	cluster.MustRun("", "audit", "nl/rtm", "--save-head", newerHead)

	// One node is restored while its peers run: it catches up, and erases again.
	restored := cluster.Nodes[0]
	runOnNode(t, restored, "restore", "nl/*", oldBackup).RequireExitCode(t, 1)
	wipeProcesses(t, restored)
	runOnNode(t, restored, "restore", "nl/*", oldBackup).RequireExitCode(t, 0)
	cluster.MustStart(restored)
	if found := findMarkers(cluster.MustRun("", "read", "nl/rtm", "--node", restored.Name).Stdout); len(found) > 0 {
		t.Fatalf("the restored replica serves %v", found)
	}
	requireNoMarkers(t, filepath.Join(restored.DataDirectory, "storage"), "MARKER-erased-payload")
	restored.Stop()
	result := harness.DecodeLine[node.RestoreResult](t, runOnNode(t, restored, "restore", "nl/rtm", oldBackup).RequireExitCode(t, 0))
	if result.IsRestored {
		t.Fatalf("restore replaced newer records: %+v", result)
	}

	// Every node is restored: the newer head keeps the shard stopped.
	wipeProcesses(t, cluster.Nodes...)
	for _, process := range cluster.Nodes {
		runOnNode(t, process, "restore", "nl/*", oldBackup).RequireExitCode(t, 0)
	}
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "recover reports the truncation", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--head", filepath.Join(oldBackup, backup.HeadsDirectory), "--head", newerHead)
		if result.ExitCode == 0 {
			t.Fatalf("the shard resumed behind a known head: %s", result)
		}
		return result.ExitCode == 5 && harness.DecodeLine[entry.Error](t, result).Code == entry.CodeTruncated
	})
	requireShardUnavailable(t, cluster)
}

func TestDamagedBackupIsReportedRefusedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}}), t.TempDir()
	cluster.MustRun(harness.FormatEvents("event", 200), "append", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	backUp(t, cluster, directory)
	cluster.MustRun("", "fsck", "--backup", directory)
	cluster.Run("", "backup", "de/*", directory).RequireExitCode(t, 3)
	cluster.Run("", "backup", "nl/*", cluster.Directory).RequireExitCode(t, 2)

	damageRecords(t, directory)
	cluster.Run("", "fsck", "--backup", directory).RequireExitCode(t, 5)
	restored := cluster.GetNode("nl-1")
	wipeProcesses(t, restored)
	runOnNode(t, restored, "restore", "nl/rtm", directory).RequireExitCode(t, 5)
	if result := backUp(t, cluster, directory, "--scrub"); result.RepairedCount == 0 {
		t.Fatalf("the scrub gave %+v", result)
	}
	cluster.MustRun("", "fsck", "--backup", directory)
	if result := harness.DecodeLine[node.RestoreResult](t, runOnNode(t, restored, "restore", "nl/rtm", directory).RequireExitCode(t, 0)); !result.IsRestored {
		t.Fatalf("the interrupted restore did not continue: %+v", result)
	}
	runOnNode(t, restored, "fsck").RequireExitCode(t, 0)
}

func TestFsckFindsDamageThatTheNodeThenRepairs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(harness.FormatEvents("event", 200), "append", "nl/rtm")
	damaged := cluster.Nodes[0]
	expected := cluster.MustRun("", "read", "nl/rtm", "--node", damaged.Name).Stdout
	runOnNode(t, damaged, "fsck").RequireExitCode(t, 1)
	damaged.Stop()
	runOnNode(t, damaged, "fsck").RequireExitCode(t, 0)

	damageRecords(t, damaged.DataDirectory)
	if report := harness.DecodeLine[node.CheckReport](t, runOnNode(t, damaged, "fsck").RequireExitCode(t, 5)); report.IsIntact() {
		t.Fatalf("fsck reported %+v", report)
	}
	cluster.MustStart(damaged)
	if actual := cluster.MustRun("", "read", "nl/rtm", "--node", damaged.Name).Stdout; actual != expected {
		t.Fatal("the damaged replica serves another log")
	}
	damaged.Stop()
	runOnNode(t, damaged, "fsck").RequireExitCode(t, 0)
}
