package erasure

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestReopenedHoldUnderAnUnlistedSpellingOutlastsTheErasureOfItsEvents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	appendHold := func() uint64 {
		return cluster.AppendVerbatim(countryShard, entry.NewEvent("customs_hold.vet", []byte(unrelatedSpelling), nil))
	}
	first := appendHold()
	cluster.MustRun(formatEvent(unrelatedLink, "customs_release.vet"), "append", "nl")
	beforePort := appendHold()
	cluster.CreatePortWithoutSplit(cluster.Client, portShard)
	cluster.MustRun(formatEvent(unrelatedLink, "customs_release.vet")+formatPacking("item", unrelatedLink), "append", "nl/rtm")
	afterPort, last := appendHold(), appendHold()
	cluster.Migrate()

	ctx, shards := t.Context(), []entry.ShardName{countryShard, portShard}
	testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
	v := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: harness.Timeout}))
	t.Cleanup(func() { _ = v.Close() })
	requireHold := func() {
		t.Helper()
		for index, expected := range []uint64{beforePort, afterPort} {
			testutil.Must(v.Get(ctx, shards[index], nil, testutil.Must(cluster.Client.GetConfirmedHead(ctx, shards[index], 0)).Size))
			shipment, _, err := custody.GetShipment(ctx, v, shards[index], unrelatedLink, 0)
			if testutil.RequireNoError(t, err); len(shipment.Holds) != 1 || shipment.Holds[0].Position != expected {
				t.Errorf("the holds in %s are %v, expected one at position %d", shards[index], shipment.Holds, expected)
			}
		}
		if result := cluster.Run("", "erase", "nl/rtm", "--key", "item", "--dry-run"); result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") {
			t.Errorf("expected a refusal for the container's hold: %s", result)
		}
	}
	requireHold()
	for _, position := range []uint64{first, beforePort, afterPort, last} {
		cluster.MustRun("", "erase", "nl", "--position", fmt.Sprint(position))
	}
	requireHold()
}
