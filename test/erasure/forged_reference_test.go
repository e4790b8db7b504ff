package erasure

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestForgedHoldReferencePutsNoShipmentOnHold(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/00/195212340000000010"
	cluster, ctx := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.Context()
	cluster.MustRun(formatEvent(link, "gate_in"), "append", "nl/rtm")
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(formatEvent("parcel", "customs_hold.vet"), "append", "nl/rtm")).Position
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position))
	reference := entry.Target{KeyHash: epcis.HashHoldReference(testutil.Must(cluster.Client.GetShardID(ctx, "nl/rtm")), link), Position: position}
	testutil.RequireNoError(t, cluster.Client.AppendEntries(ctx, "nl/rtm", entry.NewTombstones([]entry.Target{reference})...)[0].Err)
	var err error
	if answer := cluster.MustRun("", "get", "nl/rtm", link).Stdout; strings.Contains(answer, `"name":"vet"`) {
		err = fmt.Errorf("get shows another key's hold: %s", answer)
	}
	testutil.ExpectFailure(t, "get shows another key's hold", err)
}
