package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestTwoStoresRepairEachOtherAndEitherRestoresTheCountry(t *testing.T) {
	t.Parallel()
	parent, second := t.TempDir(), filepath.Join(t.TempDir(), "second")
	first := filepath.Join(parent, "nl")
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + parent, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	stopAndConfigure := func(change func(*node.Config)) {
		for _, process := range cluster.Nodes {
			process.Stop()
			config := testutil.Must(node.LoadConfig(getConfigPath(process)))
			change(&config)
			testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(process), config, 0o600))
		}
	}
	markStore := func(directory string) {
		testutil.RequireNoError(t, objectstore.Claim(t.Context(), testutil.Must(objectstore.Open("file://"+directory)), "nl"))
	}
	waitForCompaction := func() {
		harness.WaitUntil(t, "compact succeeds", func() bool { return cluster.Run("", "compact", shard).ExitCode == 0 })
	}
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	markStore(second)
	stopAndConfigure(func(config *node.Config) { config.SecondObjectStore = "file://" + second })
	cluster.MustStart(cluster.Nodes...)
	waitForCompaction()
	readOnlyObject(t, second)

	stopAndConfigure(func(config *node.Config) { config.ScrubInterval = node.Duration(5 * time.Second) })
	damagedPath, _ := readOnlyObject(t, first)
	content := testutil.Must(os.ReadFile(damagedPath))
	clear(content[100:200])
	testutil.RequireNoError(t, os.WriteFile(damagedPath, content, 0o600))
	cluster.MustStart(cluster.Nodes...)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
	harness.WaitUntil(t, "the scrub has replaced the damaged object", func() bool { return len(testutil.Must(filepath.Glob(damagedPath))) == 0 })

	stopAndConfigure(func(config *node.Config) { config.ScrubInterval = 0 })
	testutil.RequireNoError(t, os.RemoveAll(first))
	cluster.MustStart(cluster.Nodes...)
	requireOutput(t, cluster.MustRun("", "history", shard, "erased"), "MARKER-erased")
	cluster.MustRun("", "erase", shard, "--key", "erased")
	waitForProblem(t, cluster, "object_store: it has no marker")
	if _, err := os.Stat(first); err == nil {
		t.Fatal("a node wrote to the store without a marker")
	}
	markStore(first)
	waitForCompaction()
	for _, directory := range []string{first, second} {
		if _, content := readOnlyObject(t, directory); strings.Contains(content, "MARKER-erased") || !strings.Contains(content, "MARKER-kept") {
			t.Fatalf("the object in %s has the erased event, or lacks the other", directory)
		}
	}

	waitUntilArchived(t, cluster, shard, "nl/_registry")
	stopAndConfigure(func(config *node.Config) { config.SecondObjectStore = "" })
	testutil.RequireNoError(t, os.Remove(filepath.Join(strings.TrimPrefix(getStoreURL(cluster), "file://"), "owners", "registry", "second-store")))
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Wipe())
		harness.Run(t, "", "restore", "--from-store", getStoreURL(cluster), "--config", getConfigPath(process)).RequireExitCode(t, 0)
	}
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "status", "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}
