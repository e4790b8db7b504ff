package commands

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestConditionOfAnAnswerNeedsNoViewAndOmitsLaterEvents(t *testing.T) {
	t.Parallel()
	cluster, countryPosition := openPortAfterHold(t)
	const scan = `{"key":"box","type":"gate_in"}`
	portPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(scan, "append", "nl/ams")).Position
	ctx, reader := harness.NewContext(t), newCustodyReader(cluster, custody.Query{Shard: "nl/ams", MinPosition: portPosition}, custody.Query{Shard: "nl", MinPosition: countryPosition})
	reader.Predecessors = []entry.ShardName{"nl"}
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

func TestConditionFromGetHoldsForAKeyWithoutARow(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	for _, erasedShards := range []string{"nl", "nl/ams,nl"} {
		cluster.MustRun("", "erase", erasedShards, "--key", "box", "--remove-hold", "all")
		answer := harness.DecodeLine[struct {
			IfLastPosition uint64 `json:"if_last_position"`
		}](t, cluster.MustRun("", "get", "nl/ams", "box"))
		cluster.MustRun(formatRelease(answer.IfLastPosition), "append", "nl/ams")
	}
}
