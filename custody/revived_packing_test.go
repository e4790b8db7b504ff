package custody

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestHoldingsFollowAPackingIntoAnExpiredParentAfterAWithdrawal(t *testing.T) {
	packing := formatPacking("ADD", "container", "pallet")
	for _, erasesDeclaration := range []bool{true, false} {
		source := memorysource.NewShard(logtest.NewLog(t))
		admin := source.Log.Admin
		admin.AppendEvent("gate_in", "container", `{"holder":"carrier","eventTime":"2019-01-01T00:00:00Z"}`)
		admin.AppendEvent("packing", "container", `{"eventTime":"2020-01-01T00:00:00Z",`+packing+`}`)
		admin.AppendEvent("packing", "pallet", `{"eventTime":"2020-01-01T00:00:00Z",`+packing+`}`)
		declarationPosition := admin.AppendEvent("packing", "pallet", `{"eventTime":"2020-01-01T00:00:00Z",`+packing+errorDeclaration+`}`)
		admin.AppendEvent("delivered", "container", `{}`)
		source.Log.AdvanceClock(2 * day)
		source.Log.AppendCheckpoint()
		source.Publish()
		v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source}, view.Options{}))
		t.Cleanup(func() { _ = v.Close() })
		testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "carrier", source.Log.GetPosition(), 10))
		if erasesDeclaration {
			admin.EraseEvent("pallet", declarationPosition, 0)
		} else {
			admin.AppendEvent("packing", "pallet", `{"eventTime":"2020-01-02T00:00:00Z",`+packing+`}`)
		}
		source.Publish()
		page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "carrier", source.Log.GetPosition(), 10))
		shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "pallet", page.Position)
		if testutil.RequireNoError(t, err); shipment.Holder != "carrier" || !slices.Equal(page.Keys, []string{"pallet"}) {
			t.Errorf("erasesDeclaration %t: Holder = %q and Keys = %v, expected carrier and pallet", erasesDeclaration, shipment.Holder, page.Keys)
		}
	}
}
