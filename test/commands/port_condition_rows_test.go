package commands

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/shipments"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestConditionOfAnAnswerNeedsNoViewAndOmitsLaterEvents(t *testing.T) {
	t.Parallel()
	cluster, countryPosition := openPortAfterHold(t)
	const scan = `{"key":"box","type":"gate_in"}`
	portPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(scan, "append", "nl/ams")).Position
	addresses := []string{cluster.ListViews("nl")[0].Address}
	ctx, reader := harness.NewContext(t), &shipments.Reader{
		Views:        &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout},
		Queries:      []viewservice.Query{{Shard: "nl/ams", Addresses: addresses, MinPosition: portPosition}, {Shard: "nl", Addresses: addresses, MinPosition: countryPosition}},
		Predecessors: []entry.ShardName{"nl"},
	}
	shipment := testutil.Must(reader.GetShipment(ctx, "box"))
	for _, view := range cluster.ListViews("nl") {
		view.Kill()
	}
	for _, shard := range []string{"nl", "nl/ams"} {
		cluster.MustRun(scan, "append", shard)
	}
	if actual := testutil.Must(reader.GetCondition(ctx, "box", shipment)); actual != countryPosition+portPosition {
		t.Errorf("the condition is %d, expected %d + %d", actual, countryPosition, portPosition)
	}
}
