package archive

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestViewWithAnEvictedKeptHeadStartsWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartCluster(t, devcluster.Options{
		Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	options := view.Options{CacheDirectory: t.TempDir(), SharedMemoryDirectory: t.TempDir(), MinAttestationCount: 1, Logger: slog.New(slog.DiscardHandler)}
	openView := func() *view.View {
		v := testutil.Must(view.Open(t.Context(), cluster.Client, custody.NewDefinition(), []entry.ShardName{"nl"}, options))
		t.Cleanup(func() { _ = v.Close() })
		return v
	}
	requireReady := func() {
		v := openView()
		harness.WaitUntil(t, "the view serves", func() bool { return v.GetStatus()[0].HasServed })
		testutil.RequireNoError(t, v.Close())
	}
	// The hashes around the first entries stay on the replica.
	cluster.MustRun(harness.FormatEvents("early", 1001), "append", "nl")
	requireReady()
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	harness.WaitUntil(t, "a snapshot follows the evicted segment", func() bool {
		snapshots, _ := view.ListSnapshots(t.Context(), cluster.Client, "nl", view.SnapshotFilter{MinCheckpoint: segmentRecordCount})
		return len(snapshots) != 0
	})
	// The restart empties the cache, which holds whatever the archive has read of the segment.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])

	v := openView()
	harness.WaitUntil(t, "the view has restored the snapshot", func() bool { return v.GetStatus()[0].StartPosition != 0 })
	harness.WaitUntil(t, "the view serves or names the outage", func() bool {
		status := v.GetStatus()[0]
		return status.HasServed || strings.Contains(status.Reason, "is consistent with the known head")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := v.Get(ctx, "nl", []byte("key"), 0)
	testutil.RequireNoError(t, v.Close())
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(options.CacheDirectory, "custody.heads")))
	requireReady()
	testutil.ExpectFailure(t, "is consistent with the known head", err)
}

func TestStubStopsNoOtherGS1IdentifierWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	checkStubWhileTheStoreIsDown(t, entry.LatestFeatureLevel, linkPrefix+"stub")
}

func TestStubInAnUpgradedShardStopsOnlyItsOwnGS1Identifier(t *testing.T) {
	t.Parallel()
	for name, stubKey := range map[string]string{"unlisted": "https://brand.example/01/04012345123456/21/stub", "URN": "urn:epc:id:sgtin:4012345.012345.stub"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkStubWhileTheStoreIsDown(t, entry.FeatureLevelInitial, stubKey)
		})
	}
}

const linkPrefix = "https://id.gs1.org/01/04012345123456/21/"

// checkStubWhileTheStoreIsDown starts a view from a snapshot in which stubKey, a spelling of linkPrefix+"stub", is a stub with an evicted history.
func checkStubWhileTheStoreIsDown(t *testing.T, level entry.FeatureLevel, stubKey string) {
	store := filepath.Join(t.TempDir(), "store")
	startCluster := harness.StartCluster
	if level == entry.FeatureLevelInitial {
		startCluster = harness.StartReleasedCluster
	}
	cluster := startCluster(t, devcluster.Options{
		FeatureLevel: level, Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendHandOver := func(key string) uint64 {
		return cluster.AppendVerbatim("nl", entry.NewEvent("loaded", []byte(key), []byte(`{"holder":"carrier"}`)))
	}
	appendHandOver(stubKey)
	appendHandOver(linkPrefix + "other")
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	erasedPosition := appendHandOver(stubKey)
	if level == entry.FeatureLevelInitial {
		cluster.Migrate()
		testutil.Must(cluster.Client.GetRegistry(t.Context(), "nl"))
	}
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	harness.WaitUntil(t, "a snapshot has the event", func() bool {
		snapshots, _ := view.ListSnapshots(t.Context(), cluster.Client, "nl", view.SnapshotFilter{ViewName: custody.Name, ViewVersion: custody.Version, MinCheckpoint: erasedPosition})
		return len(snapshots) != 0
	})
	cluster.Views[0].Stop()
	// The restart empties the cache.
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])
	target := entry.Target{KeyHash: entry.HashKey(testutil.Must(cluster.Client.GetShardID(t.Context(), "nl")), []byte(stubKey)), Position: erasedPosition}
	erasure := cluster.Client.AppendEntries(t.Context(), "nl", entry.NewTombstones([]entry.Target{target})...)[0]
	testutil.RequireNoError(t, erasure.Err)

	v := testutil.Must(view.Open(t.Context(), cluster.Client, custody.NewDefinition(), []entry.ShardName{"nl"}, view.Options{MinAttestationCount: 1, Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = v.Close() })
	harness.WaitUntil(t, "the view serves the tombstone", func() bool { return v.GetStatus()[0].Position >= erasure.Receipt.Position })
	harness.WaitUntil(t, "a read of the stub names the outage", func() bool {
		_, err := v.Get(t.Context(), "nl", []byte(stubKey), 0)
		return err != nil && strings.Contains(err.Error(), "cannot read the old records")
	})
	ctx, cancel := context.WithTimeout(t.Context(), testutil.WaitTimeout)
	defer cancel()
	if shipment, _, err := custody.GetShipment(ctx, v, "nl", linkPrefix+"other", 0); err != nil || shipment.Holder != "carrier" {
		t.Errorf("GetShipment = %+v, %v; expected the holder carrier", shipment, err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if shipment, _, err := custody.GetShipment(ctx, v, "nl", linkPrefix+"stub", 0); err == nil {
		t.Errorf("GetShipment of the stub = %+v, expected a refusal", shipment)
	}
}
