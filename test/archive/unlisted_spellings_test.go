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
	cluster := harness.StartCluster(t, devcluster.Options{
		FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	cluster.MustRun(harness.FormatEvents("earlier", 1000), "append", "nl/rtm")
	for _, serial := range []string{"A", "B"} {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(storedPrefix+serial), []byte(`{"driver":1}`)))
	}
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
}
