package custody

import (
	"log/slog"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestShipmentsWhileTheHistoryOfAStubIsUnavailable(t *testing.T) {
	const path = "/01/04012345123456/21/"
	testutil.RunBubble(t, func(t *testing.T) {
		source := memorysource.NewShard(logtest.NewLog(t))
		writer := source.Log.Admin
		for _, key := range []string{"box", "https://id.gs1.org" + path + "1", "https://id.gs1.org" + path + "2"} {
			writer.AppendEvent("loaded", key, `{"holder":"carrier"}`)
		}
		writer.AppendEvent("customs_hold", "https://brand.example"+path+"1", `{}`)
		position := writer.AppendEvent("scanned", "https://brand.example"+path+"1", `{}`)
		alias := spelling.NewAlias(source.Log.ID, "https://brand.example"+path+"1")
		writer.AppendEvent(alias.Type, string(alias.Key), string(alias.Payload))
		attesters := []*logtest.Writer{source.Log.AddWriter("first", entry.PermissionAttest), source.Log.AddWriter("second", entry.PermissionAttest)}
		writer.AppendEvent("delivered", "expired", `{}`)
		source.Log.AdvanceClock(2 * day)
		checkpoint := source.Log.AppendCheckpoint()
		source.Publish()
		for _, attester := range attesters {
			v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: &memorysource.Attester{Source: source, Writer: attester}},
				view.Options{Logger: slog.New(slog.DiscardHandler), Attest: true}))
			testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return v.GetStatus()[0].AttestedCheckpoint == checkpoint })
			testutil.RequireNoError(t, v.Close())
		}
		writer.EraseEvent("https://brand.example"+path+"1", position, 0)
		source.Compact()
		v := openSlowView(t, source)
		if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "box", 0); err != nil || shipment.Holder != "carrier" {
			t.Errorf("GetShipment of box = %+v, %v; expected the holder carrier", shipment, err)
		}
		// The stub has this key's hold.
		_, _, err := GetShipment(t.Context(), v, viewtest.Shard, "https://id.gs1.org"+path+"1", 0)
		testutil.RequireCode(t, err, entry.CodeNotReady)
		if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "https://id.gs1.org"+path+"2", 0); err != nil || shipment.Holder != "carrier" {
			t.Errorf("GetShipment of another GS1 identifier = %+v, %v; expected the holder carrier", shipment, err)
		}
	})
}
