package erasure

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestErasureFindsAContainersHoldUnderAnUnlistedSpelling(t *testing.T) {
	t.Parallel()
	const pallet, spelling = "https://id.gs1.org/00/195212340000000010", "HTTPS://ID.GS1.ORG/00/195212340000000010"
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1}), t.Context()
	cluster.MustRun(formatPacking("box", pallet), "append", "nl/rtm")
	hold := cluster.SignVerbatim("nl/rtm", entry.NewEvent("customs_hold.vet", []byte(spelling), nil))
	testutil.RequireNoError(t, cluster.Client.Submit(ctx, "nl/rtm", hold)[0].Err)
	cluster.Migrate()
	_, err := cluster.Client.Erase(ctx, "nl/rtm", []byte("box"))
	requireHoldRefusal(t, err)

	cluster.MustRun(formatEvent(pallet, "customs_release.vet"), "append", "nl/rtm")
	testutil.RequireNoError(t, testutil.Must(cluster.Client.Erase(ctx, "nl/rtm", []byte("box")))[0].Err)
}
