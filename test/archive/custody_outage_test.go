package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestHoldsResolveWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartReleasedCluster(t, devcluster.Options{
		FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendEvent := func(eventType, key string) uint64 {
		return cluster.AppendVerbatim("nl", entry.NewEvent(eventType, []byte(key), nil))
	}
	openHold := func(key string) custody.Hold {
		return custody.Hold{Shard: "nl", Key: key, Position: appendEvent("customs_hold", key)}
	}
	const linkPrefix = "https://id.gs1.org/01/04012345123456/21/"
	for _, serial := range []string{"recent", "released", "later", "releasedLater"} {
		appendEvent("gate_in", linkPrefix+serial)
	}
	const erasedSpelling = "https://brand.example/01/04012345123456/21/erased"
	appendEvent("gate_in", erasedSpelling)
	cluster.MustRun("", "erase", "nl", "--key", erasedSpelling)
	evictedHold := openHold(linkPrefix + "evicted")
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	recentHold, releasedHold := openHold(linkPrefix+"recent"), openHold(linkPrefix+"released")
	appendEvent("customs_release", "urn:epc:id:sgtin:4012345.012345.released")
	releasedDuringOutage := openHold("urn:epc:id:sgtin:4012345.012345.releasedLater")
	cluster.Migrate()
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	// The restart empties the cache, which holds whatever the archive has read of the segment.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])

	holdDuringOutage := openHold(linkPrefix + "later")
	appendEvent("customs_release", linkPrefix+"releasedLater")
	for _, hold := range []custody.Hold{recentHold, releasedHold, evictedHold, holdDuringOutage, releasedDuringOutage} {
		_, isOpen, err := custody.ResolveHold(t.Context(), cluster.Client, map[entry.ShardName]client.Query{"nl": {}}, hold)
		if expected := !strings.Contains(hold.Key, "released"); err != nil || isOpen != expected {
			t.Fatalf("ResolveHold of %s = %t, %v; expected %t", hold.Key, isOpen, err, expected)
		}
	}

	if spellings, err := cluster.Client.FindUnlistedSpellings(t.Context(), "nl", []string{linkPrefix + "erased"}, client.Query{}); err != nil || len(spellings) != 0 {
		t.Errorf("FindUnlistedSpellings = %q, %v; expected no spelling of an erased key", spellings, err)
	}
}

func TestHoldFromBeforeAPortsOpeningResolvesWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartCluster(t, devcluster.Options{
		Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendEvent := func(shard entry.ShardName, eventType, key string) uint64 {
		return cluster.AppendVerbatim(shard, entry.NewEvent(eventType, []byte(key), nil))
	}
	var holds []custody.Hold
	for _, key := range []string{"open", "released", "reopened"} {
		holds = append(holds, custody.Hold{Shard: "nl", Key: key, Position: appendEvent("nl", "customs_hold", key)})
		appendEvent("nl", "gate_in", key)
	}
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	// The restart empties the cache.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])

	appendEvent("nl/ams", "gate_in", "open")
	appendEvent("nl/ams", "customs_release", "released")
	appendEvent("nl/ams", "customs_release", "reopened")
	expectedPositions := map[string]uint64{"open": holds[0].Position}
	for _, hold := range holds {
		if hold.Key == "reopened" {
			expectedPositions[hold.Key] = appendEvent("nl", "customs_hold", hold.Key)
		}
		resolved, isOpen, err := custody.ResolveHold(t.Context(), cluster.Client, map[entry.ShardName]client.Query{"nl": {}, "nl/ams": {}}, hold)
		if expected := expectedPositions[hold.Key]; err != nil || isOpen != (expected != 0) || isOpen && resolved.Position != expected {
			t.Errorf("ResolveHold of %s = position %d, %t, %v; expected position %d, or 0 if released", hold.Key, resolved.Position, isOpen, err, expected)
		}
	}
}
