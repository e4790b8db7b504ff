package erasure

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestErasedReleaseStillLiftsItsHold(t *testing.T) {
	t.Parallel()
	cases := []struct {
		holdKey, releaseKey string
		releaseShard        entry.ShardName
		erasesWholeKey      bool
		releasePosition     uint64
	}{
		{holdKey: "event", releaseKey: "event", releaseShard: countryShard},
		{holdKey: "key", releaseKey: "key", releaseShard: countryShard, erasesWholeKey: true},
		{holdKey: "CSQU3054383", releaseKey: "urn:epc:id:bic:CSQU3054383", releaseShard: countryShard, erasesWholeKey: true},
		{holdKey: "urn:epc:id:bic:MSKU9070323", releaseKey: "MSKU9070323", releaseShard: countryShard, erasesWholeKey: true},
		{holdKey: "https://id.gs1.org/01/04012345123456/21/1", releaseKey: "urn:epc:id:sgtin:4012345.012345.1", releaseShard: countryShard, erasesWholeKey: true},
		{holdKey: "port-event", releaseKey: "port-event", releaseShard: portShard},
		{holdKey: "port-key", releaseKey: "port-key", releaseShard: portShard, erasesWholeKey: true},
	}
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1}), t.Context()
	appendReleases := func(shard entry.ShardName) {
		for index, testCase := range cases {
			if testCase.releaseShard == shard {
				cases[index].releasePosition = cluster.AppendVerbatim(shard, entry.NewEvent("customs_release.vet", []byte(testCase.releaseKey), nil))
			}
		}
	}
	for _, testCase := range cases {
		cluster.AppendVerbatim(countryShard, entry.NewEvent("customs_hold.vet", []byte(testCase.holdKey), nil))
	}
	cluster.AppendVerbatim(countryShard, entry.NewEvent("customs_hold.vet", []byte("unreleased"), nil))
	appendReleases(countryShard)
	cluster.Migrate()
	cluster.MustRun("", "shard", "create", string(portShard))
	testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
	appendReleases(portShard)

	shards := []entry.ShardName{countryShard, portShard}
	requireNoReopenedHold := func(stage string) {
		t.Helper()
		v := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: harness.Timeout}))
		defer func() { _ = v.Close() }()
		for _, shard := range shards {
			testutil.Must(v.Get(ctx, shard, nil, testutil.Must(cluster.Client.GetConfirmedHead(ctx, shard, 0)).Size))
		}
		isHeld := func(key string) bool {
			shipment, _, err := custody.GetShipment(ctx, v, portShard, key, 0)
			testutil.RequireNoError(t, err)
			return shipment != nil && shipment.IsOnCustomsHold
		}
		for _, testCase := range cases {
			if isHeld(testCase.holdKey) {
				t.Errorf("%s is on hold %s", testCase.holdKey, stage)
			}
		}
		if !isHeld("unreleased") {
			t.Errorf("the key without a release has no hold %s", stage)
		}
	}
	requireNoReopenedHold("before the erasure")
	for _, testCase := range cases {
		if testCase.erasesWholeKey {
			// Unlike the command, this tombstone covers only the given spelling.
			tombstones := cluster.NewKeyTombstones(testCase.releaseShard, []byte(testCase.releaseKey))
			testutil.RequireNoError(t, cluster.Client.AppendEntries(ctx, testCase.releaseShard, tombstones...)[0].Err)
		} else {
			cluster.MustRun("", "erase", string(testCase.releaseShard), "--position", fmt.Sprint(testCase.releasePosition))
		}
	}
	requireNoReopenedHold("after the erasure")
	cluster.MustRun("", "compact", "nl/*")
	requireNoReopenedHold("after the compaction")
}
