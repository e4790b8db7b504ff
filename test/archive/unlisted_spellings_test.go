package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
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

func TestUnscannedReplicaDelaysFinalizeAndThenReportsNoAbsence(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "HTTPS://BRAND.EXAMPLE/00/195212340000000010"
	cluster := harness.StartCluster(t, devcluster.Options{
		FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + filepath.Join(t.TempDir(), "store"),
		ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	replica := cluster.Nodes[0]
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(storedKey), nil))
	appendSegment(t, cluster)
	waitUntilEvicted(t, replica)
	stallNewScan := func() {
		replica.Kill()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "storage", "index")))
		restartWithConfig(t, cluster, replica, func(config *node.Config) { config.BackgroundBytesPerSecond = 1 })
	}
	resumeScan := func() {
		restartWithConfig(t, cluster, replica, func(config *node.Config) { config.BackgroundBytesPerSecond = 0 })
	}
	appendFirstEvent := func(key string, flags ...string) harness.Result {
		return cluster.Run(`{"key":"`+key+`","type":"customs_release","if_last_position":0}`, append([]string{"append", "nl/rtm"}, flags...)...)
	}
	requireLinkRefusal := func(code entry.Code) {
		t.Helper()
		if result := appendFirstEvent(link); result.ExitCode != 3 || !strings.Contains(result.Stdout, `"code":"`+string(code)+`"`) {
			t.Fatalf("expected a refusal with the code %s: %s", code, result)
		}
	}

	stallNewScan()
	appendFirstEvent("before-finalize").RequireExitCode(t, 0)
	requireLinkRefusal(entry.CodeUnsupportedVersion)
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	_, err := (&operator.Operator{Client: cluster.Client, Country: "nl", OnWait: func(string) { cancel() }}).FinalizeUpgrade(ctx)
	status := harness.DecodeLine[operator.UpgradeStatus](t, cluster.MustRun("", "upgrade", "status", "nl"))
	if !errors.Is(err, context.Canceled) || status.FeatureLevel != entry.FeatureLevelInitial || status.Nodes[0].UnscannedCount == 0 {
		t.Errorf("FinalizeUpgrade = %+v, %v; expected it to wait for the scan", status, err)
	}
	resumeScan()
	cluster.MustRun("", "upgrade", "finalize", "nl")

	stallNewScan()
	appendFirstEvent("plain").RequireExitCode(t, 0)
	cluster.MustRun("", "history", "nl/rtm", "plain")
	for _, result := range []harness.Result{cluster.Run("", "history", "nl/rtm", link, "--timeout", "3s"), appendFirstEvent(link, "--timeout", "3s")} {
		if result.ExitCode == 0 {
			t.Errorf("expected a refusal before the scan: %s", result)
		}
	}
	resumeScan()
	requireLinkRefusal(entry.CodeConditionFailed)
}
