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
