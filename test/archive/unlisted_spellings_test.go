package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEvictedEventsUnderAnotherHostsLink(t *testing.T) {
	t.Parallel()
	const linkPrefix, storedPrefix = "https://id.gs1.org/01/09521234000013/21/", "https://brand.example/01/09521234000013/21/"
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartReleasedCluster(t, devcluster.Options{
		FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	cluster.MustRun(harness.FormatEvents("earlier", 1000), "append", "nl/rtm")
	for _, serial := range []string{"A", "B"} {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(storedPrefix+serial), []byte(`{"driver":1}`)))
	}
	cluster.Migrate()
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes[0])
	localPosition := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(linkPrefix+"A"), []byte(`{"driver":1}`)))
	hasContent := func(key string) bool {
		return strings.Contains(cluster.MustRun("", "history", "nl/rtm", key).Stdout, "driver")
	}

	// The restart empties the node's caches, which could otherwise serve the evicted record.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun(harness.FormatEvents("restarted", 1), "append", "nl/rtm") // Its receipt shows that the node leads.
	result := cluster.Run("", "erase", "nl/rtm", "--key", linkPrefix+"A", "--timeout", "10s")
	if output := result.Stdout + result.Stderr; result.ExitCode == 0 || !strings.Contains(output, "may be incomplete") || !strings.Contains(output, "object store") {
		t.Errorf("erase returned %v without the store, expected an incomplete erasure", result)
	}
	if record := testutil.Must(cluster.Client.GetRecord(harness.NewContext(t), "nl/rtm", localPosition)); !record.Entry.HasStubs() {
		t.Error("the failed search prevented the erasure of the Digital Link")
	}
	testutil.RequireNoError(t, os.Rename(store+".offline", store))
	if cluster.MustRun("", "erase", "nl/rtm", "--key", linkPrefix+"A"); hasContent(storedPrefix+"A") || !hasContent(linkPrefix+"B") {
		t.Error("expected that only serial number A is erased")
	}

	cluster.Nodes[0].Kill()
	indexDirectory := filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "index")
	testutil.RequireNoError(t, os.Rename(indexDirectory, filepath.Join(t.TempDir(), "index")))
	restartWithConfig(t, cluster, cluster.Nodes[0], func(*node.Config) {})
	harness.WaitUntil(t, "the rebuilt index has the evicted event", func() bool { return hasContent(linkPrefix + "B") })
	cluster.Run(`{"key":"`+linkPrefix+`B","type":"customs_release","if_last_position":0}`, "append", "nl/rtm").RequireExitCode(t, 3)
	// That index lacks the postings by which the earlier release searches.
	cluster.Executable = harness.BuildRelease(t, harness.LatestRelease)
	if result := cluster.Run("", "history", "nl/rtm", linkPrefix+"B"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "upgrade the program") {
		t.Errorf("expected a refusal of the earlier release's search: %s", result)
	}
	cluster.MustRun("", "history", "nl/rtm", linkPrefix+"C")
}

func TestMigrationReadsEvictedSpellings(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "HTTPS://BRAND.EXAMPLE/00/195212340000000010"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{
		FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + filepath.Join(t.TempDir(), "store"),
		ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	replica := cluster.Nodes[0]
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(storedKey), nil))
	appendSegment(t, cluster)
	waitUntilEvicted(t, replica)
	// The earlier release's own scan makes no progress.
	replica.Kill()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "storage", "index")))
	restartWithConfig(t, cluster, replica, func(config *node.Config) { config.BackgroundBytesPerSecond = 1 })
	cluster.Migrate()
	if result := cluster.Run(`{"key":"`+link+`","type":"customs_release","if_last_position":0}`, "append", "nl/rtm"); result.ExitCode != 3 || !strings.Contains(result.Stdout, `"code":"condition_failed"`) {
		t.Errorf("expected a failed condition: %s", result)
	}
	if history := cluster.MustRun("", "history", "nl/rtm", link); !strings.Contains(history.Stdout, "customs_hold") {
		t.Errorf("expected the hold: %s", history)
	}
}
